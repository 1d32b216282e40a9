package dev.ridethrough.migration;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** A stored sample of an earlier release in memory, which returns a few records at a time. */
final class SampleLog implements SourceLog {
  static final Path DIRECTORY = Path.of("../simulation/src/test/resources");
  private static final int RECORDS_PER_READ = 16;

  private final Map<LogPartition, List<LogRecord>> partitions = new LinkedHashMap<>();
  private final UUID jobId;

  /** Each line of the file has a topic, partition, offset, timestamp and Base64 value. */
  SampleLog(String name) throws IOException {
    for (String line : Files.readAllLines(DIRECTORY.resolve(name))) {
      String[] fields = line.split(" ", -1);
      getRecords(new LogPartition(fields[0], Integer.parseInt(fields[1])))
          .add(
              new LogRecord(
                  Long.parseLong(fields[2]),
                  Long.parseLong(fields[3]),
                  Base64.getDecoder().decode(fields[4])));
    }
    jobId =
        partitions.keySet().stream()
            .flatMap(partition -> Topics.findJobId(partition.topic()).stream())
            .findFirst()
            .orElseThrow();
    for (TopicSpec topic : Topics.listJobTopics(jobId, 2)) {
      IntStream.range(0, topic.partitionCount())
          .forEach(index -> getRecords(new LogPartition(topic.name(), index)));
    }
  }

  UUID getJobId() {
    return jobId;
  }

  /** Returns a view, through which a test changes the log. */
  Set<LogPartition> getPartitions() {
    return partitions.keySet();
  }

  /** Returns a view, through which a test changes the log. */
  List<LogRecord> getRecords(LogPartition partition) {
    return partitions.computeIfAbsent(partition, _ -> new ArrayList<>());
  }

  void repeatLastRecord(LogPartition partition) {
    LogRecord last = getRecords(partition).getLast();
    getRecords(partition)
        .add(new LogRecord(last.offset() + 1, last.timestampMillis(), last.value()));
  }

  @Override
  public List<Range> listRanges(String topic) {
    return partitions.keySet().stream()
        .filter(partition -> partition.topic().equals(topic))
        .sorted(Comparator.comparingInt(LogPartition::index))
        .map(
            partition -> {
              List<LogRecord> records = getRecords(partition);
              return records.isEmpty()
                  ? new Range(partition, "id", 0, 0)
                  : new Range(
                      partition, "id", records.getFirst().offset(), records.getLast().offset() + 1);
            })
        .toList();
  }

  @Override
  public void readRecords(Range range, Consumer<List<LogRecord>> consumer) {
    List.copyOf(partitions.get(range.partition())).stream()
        .filter(
            record -> record.offset() >= range.startOffset() && record.offset() < range.endOffset())
        .gather(Gatherers.windowFixed(RECORDS_PER_READ))
        .forEach(consumer);
  }
}
