package dev.ridethrough.benchmarks.operator;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.result.ReducedTable;
import dev.ridethrough.core.result.ResultBuilder;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.state.operator.Completeness;
import dev.ridethrough.core.state.operator.ScaleHints;
import dev.ridethrough.core.state.operator.Segment;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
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
    long paneMillis = input.getPlan().paneMillis();
    Segment[] previousWindow = aggregation.createSegments();
    for (long startMillis = 0; startMillis < windowMillis; startMillis += paneMillis) {
      PartitionedAggregation.addSegments(
          previousWindow, foldRange(input, aggregation, startMillis, startMillis + paneMillis));
    }
    Map<HintSource, ScaleHints> hints = new HashMap<>();
    hints.put(HintSource.WINDOW, aggregation.computeHints(previousWindow, windowMillis));
    Segment[] window = aggregation.createSegments();
    Map<Integer, Segment[]> suffixes = new TreeMap<>();
    List<Backup> backups = new ArrayList<>();
    for (int step = 1; step <= STEP_COUNT; step++) {
      long coveredMillis = step * windowMillis / STEP_COUNT;
      long endMillis = windowMillis + coveredMillis;
      Segment[] rows =
          foldRange(
              input, aggregation, windowMillis + (step - 1) * windowMillis / STEP_COUNT, endMillis);
      PartitionedAggregation.addSegments(window, rows);
      suffixes.values().forEach(suffix -> PartitionedAggregation.addSegments(suffix, rows));
      if (backupSteps.contains(step)) {
        suffixes.put(step, aggregation.createSegments());
        long paneEndMillis = endMillis / paneMillis * paneMillis;
        hints.put(
            HintSource.PANE,
            aggregation.computeHints(
                foldRange(input, aggregation, paneEndMillis - paneMillis, paneEndMillis),
                paneMillis));
        for (HintSource source : HintSource.values()) {
          for (boolean omitsLightKeys :
              aggregation.hasMembers() ? List.of(false, true) : List.of(false)) {
            Completeness completeness =
                aggregation.createCompleteness(
                    coveredMillis, windowMillis, omitsLightKeys, hints.get(source));
            backups.add(
                new Backup(
                    step, source, omitsLightKeys, aggregation.encodeBackups(window, completeness)));
          }
        }
      }
    }
    Map<String, WindowResult> exactResults =
        buildResults(input.getPlan(), aggregation, List.<Segment[]>of(window), true);
    return backups.stream()
        .map(
            backup ->
                restoreBackup(
                    input.getPlan(),
                    aggregation,
                    backup,
                    Objects.requireNonNull(suffixes.get(backup.step())),
                    exactResults))
        .toList();
  }

  private Outcome restoreBackup(
      JobPlan plan,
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
        buildResults(plan, aggregation, List.of(restored, suffix), false);
    long unavailableCount = 0;
    long violationCount = 0;
    for (Map.Entry<String, WindowResult> entry : exactResults.entrySet()) {
      List<WindowResult.Group> groups =
          Objects.requireNonNull(results.get(entry.getKey())).groups();
      List<WindowResult.Group> exactGroups = entry.getValue().groups();
      for (int index = 0; index < exactGroups.size(); index++) {
        if (groups.isEmpty() || groups.get(index).status() == ResultStatus.UNAVAILABLE) {
          unavailableCount++;
        } else if (!containsGroup(groups.get(index), exactGroups.get(index))) {
          violationCount++;
        }
      }
    }
    return new Outcome(
        List.copyOf(results.keySet()),
        100 * backup.step() / STEP_COUNT,
        backup.hints(),
        backup.omitsLightKeys(),
        backup.bytes().stream().mapToLong(bytes -> bytes.length).sum(),
        unavailableCount,
        violationCount);
  }

  /** Returns whether the last column's bounds contain the exact value at each position. */
  private static boolean containsGroup(WindowResult.Group group, WindowResult.Group exactGroup) {
    return group.key().equals(exactGroup.key())
        && group.rows().size() == exactGroup.rows().size()
        && IntStream.range(0, group.rows().size())
            .allMatch(
                index -> {
                  BigDecimal value =
                      (BigDecimal)
                          Objects.requireNonNull(exactGroup.rows().get(index).values().getLast());
                  WindowResult.Bounds bounds =
                      Objects.requireNonNull(group.rows().get(index).bounds().getLast());
                  return bounds.lower().compareTo(value) <= 0
                      && value.compareTo(bounds.upper()) <= 0;
                });
  }

  private Map<String, WindowResult> buildResults(
      JobPlan plan, PartitionedAggregation aggregation, List<Segment[]> parts, boolean exact) {
    Map<String, WindowResult> results = new LinkedHashMap<>();
    for (int queryIndex = 0; queryIndex < plan.queries().size(); queryIndex++) {
      QueryPlan query = plan.queries().get(queryIndex);
      Reduction reduction = query.reductions().getFirst();
      if (query.window().sizeMillis() == windowMillis
          && reduction.aggregationIndex() == aggregation.getIndex()) {
        ReducedTable table =
            aggregation
                .mergePartials(reduction, aggregation.encodePartials(reduction, parts))
                .buildTable();
        results.put(
            query.name(),
            new ResultBuilder(plan, queryIndex)
                .buildResult(2 * windowMillis, 0, exact, List.of(table)));
      }
    }
    return results;
  }

  private static Segment[] foldRange(
      GridwellInput input, PartitionedAggregation aggregation, long fromMillis, long toMillis) {
    InputRecordCodec codec = new InputRecordCodec(input.getPlan());
    List<Block> blocks =
        input.encodeBlocks(fromMillis, toMillis).stream()
            .map(block -> (Block) codec.decodeRecord(block.bytes()))
            .toList();
    Segment[] segments = aggregation.createSegments();
    aggregation
        .listPartitions()
        .parallel()
        .forEach(partition -> blocks.forEach(segments[partition]::addRows));
    return segments;
  }
}
