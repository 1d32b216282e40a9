package dev.ridethrough.benchmarks.operator;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.worker.state.approximation.BackupHeader;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.approximation.ScaleHints;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import dev.ridethrough.worker.state.segment.Segment;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/**
 * Open-pane backups the per-meter state of each pane at several phases, restores every partition
 * from each open-pane backup, and checks the pane's results. Times are thread CPU time.
 */
@Command(
    name = "open-pane-backup",
    description = "Times the open-pane backups of the short windows.")
final class OpenPaneBackupBenchmark implements Callable<Integer> {
  private static final int WARMUP_PANE_COUNT = 3;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** The share of the error budget that the controller gives a first open-pane backup. */
  private static final double BUDGET_SHARE = 0.25;

  private enum Variant {
    EXACT_WHOLE,
    EXACT,
    ROUNDED,
    HEAVY_KEYS
  }

  @Mixin private final InputOptions options = new InputOptions();

  @Option(names = "--panes")
  private int paneCount = 8;

  @Option(names = "--phases", split = ",", description = "Percentages of the pane, ascending.")
  private List<Integer> phasePercents = List.of(65, 90, 98);

  @Option(names = "--variants", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Variant> variants = List.of(Variant.values());

  private final Map<String, Map<String, Double>> totalsByCase = new LinkedHashMap<>();
  private long violationCount;

  @Override
  public Integer call() throws IOException {
    GridwellInput input = new GridwellInput(options);
    long paneMillis = input.getPlan().paneMillis();
    List<Run> runs = variants.stream().map(variant -> new Run(input, variant)).toList();
    List<Integer> ends = Stream.concat(phasePercents.stream(), Stream.of(100)).toList();
    for (int pane = 0; pane < WARMUP_PANE_COUNT + paneCount; pane++) {
      if (pane == WARMUP_PANE_COUNT) {
        totalsByCase.clear();
      }
      List<List<Block>> blocksByStep = new ArrayList<>();
      long fromMillis = pane * paneMillis;
      for (int percent : ends) {
        long toMillis = pane * paneMillis + percent * paneMillis / 100;
        blocksByStep.add(input.createBlocks(fromMillis, toMillis));
        fromMillis = toMillis;
      }
      runs.forEach(run -> run.runPane(blocksByStep));
    }
    totalsByCase.forEach(
        (name, totals) -> {
          totals.replaceAll((_, value) -> Math.round(100 * value) / 100.0);
          System.out.println(new JsonMapper().writeValueAsString(Map.of(name, totals)));
        });
    System.out.println("{\"violation_count\":" + violationCount + "}");
    return violationCount == 0 ? 0 : 1;
  }

  private static long getCpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  /** One variant's state in every partition. */
  private final class Run {
    private final Variant variant;
    private final long paneMillis;
    private final PartitionedAggregation aggregation;
    private final OmittedKeyStatistics gains = new OmittedKeyStatistics();
    private @Nullable ScaleHints hints;

    Run(GridwellInput input, Variant variant) {
      this.variant = variant;
      paneMillis = input.getPlan().paneMillis();
      aggregation =
          PartitionedAggregation.createAggregations(input.getPlan()).stream()
              .filter(PartitionedAggregation::hasMembers)
              .findFirst()
              .orElseThrow();
    }

    void runPane(List<List<Block>> blocksByStep) {
      Segment[] pane = aggregation.createSegments();
      Segment[][] restored = new Segment[phasePercents.size()][pane.length];
      for (int partition = 0; partition < pane.length; partition++) {
        List<byte[]> chain = new ArrayList<>();
        for (int step = 0; step < blocksByStep.size(); step++) {
          for (int earlier = 0; earlier < step; earlier++) {
            blocksByStep.get(step).forEach(restored[earlier][partition]::addRows);
            restored[earlier][partition].flushRows();
          }
          blocksByStep.get(step).forEach(pane[partition]::addRows);
          pane[partition].flushRows();
          if (step < restored.length) {
            restored[step][partition] =
                copySegment(aggregation.getState(partition), pane[partition], step, chain);
          }
        }
      }
      Map<String, WindowResult> expected =
          aggregation.buildResults(List.<Segment[]>of(pane), paneMillis, true);
      for (int step = 0; step < restored.length; step++) {
        long startNanos = getCpuNanos();
        Map<String, WindowResult> results =
            aggregation.buildResults(List.<Segment[]>of(restored[step]), paneMillis, false);
        addTotal(
            step,
            "close_ns_per_meter",
            (getCpuNanos() - startNanos) / ((double) options.meterCount * paneCount));
        ResultComparison comparison = ResultComparison.compareResults(results, expected);
        violationCount += comparison.violationCount();
        addTotal(step, "unavailable_group_count", (double) comparison.unavailableGroupCount());
      }
      hints = aggregation.computeHints(pane, paneMillis);
      Arrays.stream(pane).forEach(Segment::release);
    }

    private Segment copySegment(
        AggregationState state, Segment segment, int step, List<byte[]> chain) {
      Completeness completeness =
          switch (variant) {
            case EXACT_WHOLE, EXACT -> Completeness.EXACT;
            case ROUNDED, HEAVY_KEYS ->
                aggregation.createCompleteness(
                    BUDGET_SHARE,
                    phasePercents.get(step) * paneMillis / 100,
                    paneMillis,
                    variant == Variant.HEAVY_KEYS ? gains : null,
                    hints);
          };
      long startNanos = getCpuNanos();
      byte[] backup =
          state.encodeOpenPaneBackup(
              segment, completeness, variant != Variant.EXACT_WHOLE, List.of());
      long encodedNanos = getCpuNanos();
      if (!BackupHeader.fromBackup(backup).incremental()) {
        chain.clear();
      }
      chain.add(backup);
      Segment copy = state.decodeBackups(chain);
      double divisor = (double) options.meterCount * paneCount;
      addTotal(step, "decode_ns_per_meter", (getCpuNanos() - encodedNanos) / divisor);
      addTotal(step, "encode_ns_per_meter", (encodedNanos - startNanos) / divisor);
      addTotal(step, "bits_per_meter", Byte.SIZE * backup.length / divisor);
      return copy;
    }

    private void addTotal(int step, String field, double value) {
      String name = variant.name().toLowerCase(Locale.ROOT) + "_at_" + phasePercents.get(step);
      totalsByCase.computeIfAbsent(name, _ -> new TreeMap<>()).merge(field, value, Double::sum);
    }
  }
}
