package dev.ridethrough.benchmarks.flink;

import dev.ridethrough.benchmarks.support.KafkaTopic;
import dev.ridethrough.benchmarks.support.Tasks;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.job.QueryKind;
import dev.ridethrough.verification.oracle.ExpectedRow;
import dev.ridethrough.verification.run.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Collects a Flink job's result rows, "window_size,window_end,output_name,...", by window. */
final class FlinkOutput implements AutoCloseable {
  /** All rows of one window, with the clock and Flink's CPU time when the last one arrived. */
  record Answer(
      long sizeMillis,
      long endMillis,
      List<String> messages,
      long arrivalMillis,
      double cpuSeconds) {}

  private static final int ROWS_PER_WINDOW =
      BaselineReadings.FEEDER_COUNT
          + BaselineReadings.DISTRICT_COUNT * (QueryKind.DISTRICT_TOP20.getRowLimit() + 1);
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final DoubleSupplier cpuSeconds;
  private final Map<List<Long>, List<String>> incompleteWindows = new HashMap<>();
  private final Map<List<Long>, Long> rowCounts = new HashMap<>();
  private final List<Answer> answers = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> reader;
  private volatile boolean closed;

  FlinkOutput(KafkaTopic topic, DoubleSupplier cpuSeconds) {
    this.cpuSeconds = cpuSeconds;
    reader = Tasks.startTask(() -> topic.readMessages(this::addMessage, () -> closed));
  }

  /** Waits for the first answer that satisfies {@code condition}. */
  Answer waitForAnswer(long sizeMillis, Predicate<Answer> condition) {
    return Waits.waitForValue(
        "a window from Flink with sizeMillis=" + sizeMillis,
        TIMEOUT,
        () ->
            answers.stream()
                .filter(answer -> answer.sizeMillis() == sizeMillis)
                .filter(condition)
                .findFirst());
  }

  int countAnswers() {
    return answers.size();
  }

  /** Counts the wrong answers, and the windows in (startMillis, endMillis] that have none. */
  long countViolations(ExpectedAnswers expected, JobShape shape, long startMillis, long endMillis) {
    long violationCount = 0;
    Set<List<Long>> answeredWindows = new HashSet<>();
    for (Answer answer : answers) {
      answeredWindows.add(List.of(answer.sizeMillis(), answer.endMillis()));
      Set<String> rows =
          answer.messages().stream().flatMap(String::lines).collect(Collectors.toSet());
      if (!rows.equals(formatExpectedRows(expected, answer, startMillis))) {
        Progress.printLine(
            "VIOLATION Flink's window sizeMillis=%d endMillis=%d is wrong"
                .formatted(answer.sizeMillis(), answer.endMillis()));
        violationCount++;
      }
    }
    for (long sizeMillis : List.of(shape.shortWindowMillis(), shape.longWindowMillis())) {
      for (long index = startMillis / sizeMillis + 1; index <= endMillis / sizeMillis; index++) {
        if (!answeredWindows.contains(List.of(sizeMillis, index * sizeMillis))) {
          Progress.printLine(
              "VIOLATION Flink's window sizeMillis=%d endMillis=%d is missing"
                  .formatted(sizeMillis, index * sizeMillis));
          violationCount++;
        }
      }
    }
    return violationCount;
  }

  @Override
  public void close() {
    closed = true;
    reader.join();
  }

  /** A message holds one row, or all rows of one window. */
  private void addMessage(String message) {
    String[] fields = message.split(",", 3);
    List<Long> window = List.of(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    List<String> messages = incompleteWindows.computeIfAbsent(window, _ -> new ArrayList<>());
    messages.add(message);
    if (rowCounts.merge(window, message.lines().count(), Long::sum) >= ROWS_PER_WINDOW) {
      answers.add(
          new Answer(
              window.getFirst(),
              window.getLast(),
              messages,
              System.currentTimeMillis(),
              cpuSeconds.getAsDouble()));
      incompleteWindows.remove(window);
      rowCounts.remove(window);
    }
  }

  private static Set<String> formatExpectedRows(
      ExpectedAnswers expected, Answer answer, long inputStartMillis) {
    long startMillis = Math.max(inputStartMillis, answer.endMillis() - answer.sizeMillis());
    String prefix = answer.sizeMillis() + "," + answer.endMillis();
    Set<String> lines = new HashSet<>();
    for (QueryKind kind : QueryKind.values()) {
      expected
          .computeRows(kind, startMillis, answer.endMillis())
          .forEach(
              (key, rows) -> {
                for (int rank = 1; rank <= Math.min(rows.size(), kind.getRowLimit()); rank++) {
                  ExpectedRow row = rows.get(rank - 1);
                  String group =
                      switch (kind) {
                        case FEEDER_LOAD -> "feeder," + key;
                        case DISTRICT_METERS -> "distinct," + key;
                        case DISTRICT_TOP20 -> "top," + key + "," + rank + "," + row.meterId();
                      };
                  lines.add(prefix + "," + group + "," + row.value());
                }
              });
    }
    return lines;
  }
}
