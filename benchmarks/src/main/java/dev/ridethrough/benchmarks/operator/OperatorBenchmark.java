package dev.ridethrough.benchmarks.operator;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.EncodedBlock;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.execution.IntervalTable;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.approximation.ScaleHints;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.Segment;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/**
 * Times one thread that owns every partition of the Gridwell job, pane by pane, and then its
 * backups and a takeover. Prints the median of each stage's thread CPU time as one JSON line.
 */
@Command(name = "speed", description = "Times the aggregation, the close, backups and a takeover.")
final class OperatorBenchmark implements Callable<Integer> {
  private static final int WARMUP_PANE_COUNT = 3;
  private static final int RESTORED_KEY_COUNT = 3_000_000;
  private static final int REPETITION_COUNT = 5;

  @Mixin private final InputOptions options = new InputOptions();

  @Option(names = "--panes")
  private int paneCount = 10;

  private final Map<String, List<Double>> samples = new LinkedHashMap<>();

  /** The blocks of one batch, which a restored partition aggregates. */
  private final List<Block> firstBlocks = new ArrayList<>();

  private long violationCount;

  @Override
  public Integer call() throws IOException {
    GridwellInput input = new GridwellInput(options);
    JobPlan plan = input.getPlan();
    List<PartitionedAggregation> aggregations = PartitionedAggregation.createAggregations(plan);
    List<Segment[]> windows =
        aggregations.stream().map(PartitionedAggregation::createSegments).toList();
    InputRecordCodec codec = new InputRecordCodec(plan);
    input
        .encodeBlocks(0, 1)
        .forEach(block -> firstBlocks.add((Block) codec.decodeRecord(block.bytes())));
    for (int pane = 0; pane < paneCount; pane++) {
      if (pane == WARMUP_PANE_COUNT) {
        samples.clear();
      }
      runPane(input, aggregations, windows, pane);
    }
    for (PartitionedAggregation aggregation : aggregations) {
      if (aggregation.hasMembers()) {
        measureBackups(plan, aggregation, windows.get(aggregation.getIndex()));
      }
    }
    Map<String, Object> report = new LinkedHashMap<>();
    samples.forEach(
        (name, values) ->
            report.put(
                name,
                Math.round(100 * values.stream().sorted().toList().get(values.size() / 2))
                    / 100.0));
    report.put("violation_count", violationCount);
    System.out.println(new JsonMapper().writeValueAsString(report));
    return violationCount == 0 ? 0 : 1;
  }

  private void runPane(
      GridwellInput input,
      List<PartitionedAggregation> aggregations,
      List<Segment[]> windows,
      int pane) {
    JobPlan plan = input.getPlan();
    long startMillis = pane * plan.paneMillis();
    List<EncodedBlock> blocks = input.encodeBlocks(startMillis, startMillis + plan.paneMillis());
    double readingCount = blocks.stream().mapToLong(EncodedBlock::rowCount).sum();
    List<Segment[]> panes =
        aggregations.stream().map(PartitionedAggregation::createSegments).toList();
    Map<Reduction, List<byte[]>> partials = new LinkedHashMap<>();
    Map<Reduction, IntervalTable> tables = new LinkedHashMap<>();
    recordTime(
        "total_ns_per_reading",
        readingCount,
        () -> {
          recordTime(
              "aggregation_ns_per_reading",
              readingCount,
              () -> aggregateBlocks(plan, blocks, panes));
          recordTime(
              "partials_ns_per_reading",
              readingCount,
              () -> {
                for (PartitionedAggregation aggregation : aggregations) {
                  List<Segment[]> parts = List.<Segment[]>of(panes.get(aggregation.getIndex()));
                  aggregation
                      .listReductions()
                      .forEach(
                          reduction ->
                              partials.put(
                                  reduction, aggregation.encodePartials(reduction, parts)));
                }
              });
          recordTime(
              "roll_up_ns_per_reading",
              readingCount,
              () -> {
                for (int index = 0; index < panes.size(); index++) {
                  PartitionedAggregation.addSegments(windows.get(index), panes.get(index));
                }
              });
        });
    recordTime(
        "merge_ms",
        1e6,
        () ->
            partials.forEach(
                (reduction, bytes) ->
                    tables.put(
                        reduction,
                        aggregations
                            .get(reduction.aggregationIndex())
                            .mergePartials(reduction, bytes)
                            .buildTable(findExchange(plan, reduction)))));
    recordSample(
        "partials_mb",
        partials.values().stream().mapToDouble(OperatorBenchmark::countMegabytes).sum());
    if (pane == paneCount - 1) {
      PaneOracle oracle = new PaneOracle(input, startMillis, startMillis + plan.paneMillis());
      tables.forEach(
          (reduction, table) -> violationCount += oracle.countViolations(reduction, table));
      long stateBytes =
          aggregations.stream()
              .mapToLong(
                  aggregation ->
                      aggregation
                          .listPartitions()
                          .mapToLong(
                              partition -> aggregation.getState(partition).getRetainedBytes())
                          .sum())
              .sum();
      long segmentBytes =
          Stream.concat(panes.stream(), windows.stream())
              .flatMap(Arrays::stream)
              .mapToLong(Segment::getRetainedBytes)
              .sum();
      recordSample(
          "primary_bytes_per_meter", (double) (stateBytes + segmentBytes) / options.meterCount);
    }
    panes.stream().flatMap(Arrays::stream).forEach(Segment::release);
  }

  private static void aggregateBlocks(
      JobPlan plan, List<EncodedBlock> blocks, List<Segment[]> panes) {
    InputRecordCodec codec = new InputRecordCodec(plan);
    for (EncodedBlock encoded : blocks) {
      Block block = (Block) codec.decodeRecord(encoded.bytes());
      int endPartition = plan.layout().getFirstPartition(encoded.logPartition() + 1);
      for (int partition = plan.layout().getFirstPartition(encoded.logPartition());
          partition < endPartition;
          partition++) {
        for (Segment[] pane : panes) {
          pane[partition].addRows(block);
        }
      }
    }
    // Counting the keys aggregates the rows that are still buffered.
    panes.stream().flatMap(Arrays::stream).forEach(Segment::getPresentKeyCount);
  }

  private void measureBackups(JobPlan plan, PartitionedAggregation aggregation, Segment[] window) {
    long coveredMillis = paneCount * plan.paneMillis();
    ScaleHints hints = aggregation.computeHints(window, coveredMillis);
    double keyCount = Arrays.stream(window).mapToLong(Segment::getPresentKeyCount).sum();
    Map<String, Completeness> variants = new LinkedHashMap<>();
    variants.put("exact", Completeness.EXACT);
    variants.put(
        "rounded",
        aggregation.createCompleteness(1, coveredMillis, 2 * coveredMillis, null, hints));

    variants.forEach(
        (name, completeness) -> {
          List<byte[]> backups = new ArrayList<>();
          for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
            backups.clear();
            recordTime(
                name + "_backup_ns_per_key",
                keyCount,
                () -> backups.addAll(aggregation.encodeBackups(window, completeness)));
            measureTakeover(plan, aggregation, backups, name);
          }
          recordSample(name + "_backup_mb", countMegabytes(backups));
        });
  }

  /** Restores partitions with about 3M keys in all; the first row makes each build its index. */
  private void measureTakeover(
      JobPlan plan, PartitionedAggregation aggregation, List<byte[]> backups, String name) {
    List<AggregationState> replicas = new ArrayList<>();
    long keyCount = 0;
    while (keyCount < RESTORED_KEY_COUNT && replicas.size() < backups.size()) {
      AggregationState primary = aggregation.getState(replicas.size());
      replicas.add(new AggregationState(plan, aggregation.getIndex(), replicas.size()));
      replicas.getLast().appendKeys(primary.encodeKeys(0, primary.getKeyCount()));
      keyCount += primary.getKeyCount();
    }
    recordSample(
        "replica_bytes_per_key",
        (double) replicas.stream().mapToLong(AggregationState::getRetainedBytes).sum() / keyCount);
    recordTime(
        name + "_takeover_ms",
        1e6,
        () -> {
          for (int partition = 0; partition < replicas.size(); partition++) {
            AggregationState replica = replicas.get(partition);
            Segment restored = replica.decodeBackup(backups.get(partition));
            firstBlocks.forEach(restored::addRows);
            restored.getPresentKeyCount();
          }
        });
  }

  private static PlanNode.Exchange findExchange(JobPlan plan, Reduction reduction) {
    return plan.queries().stream()
        .flatMap(query -> query.listExchanges().stream())
        .filter(exchange -> exchange.reduction().equals(reduction))
        .findFirst()
        .orElseThrow();
  }

  private static double countMegabytes(List<byte[]> messages) {
    return messages.stream().mapToLong(bytes -> bytes.length).sum() / 1e6;
  }

  private void recordTime(String name, double divisor, Runnable stage) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    stage.run();
    long endNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    recordSample(name, (endNanos - startNanos) / divisor);
  }

  private void recordSample(String name, double value) {
    samples.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }
}
