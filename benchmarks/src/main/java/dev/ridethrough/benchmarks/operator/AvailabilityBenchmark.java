package dev.ridethrough.benchmarks.operator;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.approximation.ScaleHints;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import dev.ridethrough.worker.state.segment.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * Backs up a window of the Gridwell job at several phases, restores every partition from each
 * backup, and counts the groups that cannot be served at the window's end.
 */
@Command(
    name = "availability",
    description = "Prints backup size and availability by window phase.")
final class AvailabilityBenchmark implements Callable<Integer> {
  private static final int STEP_COUNT = 30;

  /** The source of a backup's hints. */
  enum HintSource {
    NONE,
    PANE,
    WINDOW
  }

  /** The outcome of one backup of all partitions of an aggregation. */
  record Outcome(
      List<String> queries,
      int phasePercent,
      HintSource hints,
      boolean omitsLightKeys,
      long backupBytes,
      long unavailableGroupCount,
      long violationCount) {}

  private record Backup(int step, HintSource hints, boolean omitsLightKeys, List<byte[]> bytes) {}

  @Mixin final InputOptions options = new InputOptions();

  @Option(names = "--window-millis")
  long windowMillis = 300_000;

  @Option(
      names = "--backup-steps",
      split = ",",
      description = "Phases, in thirtieths of the window.")
  private List<Integer> backupSteps = List.of(3, 9, 15, 21, 27, 29);

  @Override
  public Integer call() throws IOException {
    List<Outcome> outcomes = measureOutcomes();
    JsonMapper mapper =
        JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
    outcomes.forEach(outcome -> System.out.println(mapper.writeValueAsString(outcome)));
    return outcomes.stream().allMatch(outcome -> outcome.violationCount() == 0) ? 0 : 1;
  }

  List<Outcome> measureOutcomes() throws IOException {
    GridwellInput input = new GridwellInput(options);
    return PartitionedAggregation.createAggregations(input.getPlan()).stream()
        .flatMap(aggregation -> measureAggregation(input, aggregation).stream())
        .toList();
  }

  private List<Outcome> measureAggregation(
      GridwellInput input, PartitionedAggregation aggregation) {

    Map<HintSource, ScaleHints> hints = new HashMap<>();
    Map<HintSource, OmittedKeyStatistics> gains = new HashMap<>();
    // The first window gives the hints, and the second the evidence for omitting light keys.
    runWindow(input, aggregation, 0, hints, gains);
    runWindow(input, aggregation, windowMillis, hints, gains);
    return runWindow(input, aggregation, 2 * windowMillis, hints, gains);
  }

  private List<Outcome> runWindow(
      GridwellInput input,
      PartitionedAggregation aggregation,
      long startMillis,
      Map<HintSource, ScaleHints> hints,
      Map<HintSource, OmittedKeyStatistics> gains) {
    Segment[] window = aggregation.createSegments();
    Map<Integer, Segment[]> suffixes = new TreeMap<>();
    List<Backup> backups = new ArrayList<>();
    for (int step = 1; step <= STEP_COUNT; step++) {
      long coveredMillis = step * windowMillis / STEP_COUNT;
      long endMillis = startMillis + coveredMillis;
      Segment[] rows =
          aggregateRange(
              input, aggregation, startMillis + (step - 1) * windowMillis / STEP_COUNT, endMillis);
      PartitionedAggregation.addSegments(window, rows);
      suffixes.values().forEach(suffix -> PartitionedAggregation.addSegments(suffix, rows));
      if (backupSteps.contains(step)) {
        suffixes.put(step, aggregation.createSegments());
        hints.put(HintSource.PANE, computePaneHints(input, aggregation, endMillis));
        for (HintSource source : HintSource.values()) {
          for (boolean omitsLightKeys :
              aggregation.hasMembers() ? List.of(false, true) : List.of(false)) {
            Completeness completeness =
                aggregation.createCompleteness(
                    1,
                    coveredMillis,
                    windowMillis,
                    omitsLightKeys
                        ? gains.computeIfAbsent(source, _ -> new OmittedKeyStatistics())
                        : null,
                    hints.get(source));
            backups.add(
                new Backup(
                    step, source, omitsLightKeys, aggregation.encodeBackups(window, completeness)));
          }
        }
      }
    }
    Map<String, WindowResult> exactResults =
        aggregation.buildResults(List.<Segment[]>of(window), windowMillis, true);
    hints.put(HintSource.WINDOW, aggregation.computeHints(window, windowMillis));
    return backups.stream()
        .map(
            backup ->
                restoreBackup(
                    aggregation,
                    backup,
                    Objects.requireNonNull(suffixes.get(backup.step())),
                    exactResults))
        .toList();
  }

  private Outcome restoreBackup(
      PartitionedAggregation aggregation,
      Backup backup,
      Segment[] suffix,
      Map<String, WindowResult> exactResults) {
    Segment[] restored =
        aggregation
            .listPartitions()
            .parallel()
            .mapToObj(
                partition ->
                    aggregation.getState(partition).decodeBackup(backup.bytes().get(partition)))
            .toArray(Segment[]::new);
    Map<String, WindowResult> results =
        aggregation.buildResults(List.of(restored, suffix), windowMillis, false);
    ResultComparison comparison = ResultComparison.compareResults(results, exactResults);
    return new Outcome(
        List.copyOf(results.keySet()),
        100 * backup.step() / STEP_COUNT,
        backup.hints(),
        backup.omitsLightKeys(),
        backup.bytes().stream().mapToLong(bytes -> bytes.length).sum(),
        comparison.unavailableGroupCount(),
        comparison.violationCount());
  }

  /** Returns the hints of the last whole pane before {@code endMillis}, or else of the first. */
  private static ScaleHints computePaneHints(
      GridwellInput input, PartitionedAggregation aggregation, long endMillis) {
    long paneMillis = input.getPlan().paneMillis();
    long paneEndMillis = Math.max(1, endMillis / paneMillis) * paneMillis;
    return aggregation.computeHints(
        aggregateRange(input, aggregation, paneEndMillis - paneMillis, paneEndMillis), paneMillis);
  }

  private static Segment[] aggregateRange(
      GridwellInput input, PartitionedAggregation aggregation, long fromMillis, long toMillis) {
    List<Block> blocks = input.createBlocks(fromMillis, toMillis);
    Segment[] segments = aggregation.createSegments();
    aggregation
        .listPartitions()
        .parallel()
        .forEach(partition -> blocks.forEach(segments[partition]::addRows));
    return segments;
  }
}
