package dev.ridethrough.simulation.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.core.status.SuspectWindows;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import dev.ridethrough.worker.checkpoint.CheckpointPolicy;
import dev.ridethrough.worker.memory.HeapMonitor;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Continues jobs that each release has updated at random, and compares every window with the
 * acknowledged rows. A directory such as {@code v5-final-v6-final} has passed through two releases.
 * Never change an existing sample.
 */
class UpdateFormatsTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/stored-updates");
  private static final CheckpointPolicy EAGER_POLICY = new CheckpointPolicy(0, 0, 0, 0, 0, 1 << 20);

  /** The release whose samples may already lack rows. */
  private static final String LOSSY_RELEASE = "v6-final";

  static List<Path> listSamples() throws IOException {
    return LogSample.listSamples(DIRECTORY).stream()
        .filter(file -> file.toString().endsWith(".txt"))
        .toList();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void countsEveryRowOfSampleOrNamesItsWindow(Path file) throws IOException {
    SampleCluster sample = new SampleCluster(LogSample.loadCluster(file, 3));
    List<Long> rowTimes =
        Files.readAllLines(Path.of(file.toString().replace(".txt", ".rows"))).stream()
            .map(Long::valueOf)
            .toList();
    Random random = new Random(rowTimes.hashCode());
    RandomUpdateJob job = new RandomUpdateJob(sample, random, rowTimes);
    SimulatedProcess<WorkerNode> worker = startWorker(sample);
    JobState state = sample.findJob();
    List<TimeRanges> suspectEnds =
        IntStream.range(0, state.getPlan().queries().size())
            .mapToObj(index -> SuspectWindows.findEnds(state, index))
            .toList();

    runSteps(sample, job, worker, random, 12);

    assertCounts(sample, job, file.toString().contains(LOSSY_RELEASE) ? suspectEnds : List.of());
  }

  @Test
  void namesTheWindowsThatAnEarlierUpgradeMayHaveDamaged() throws IOException {
    SampleCluster sample =
        new SampleCluster(LogSample.loadCluster(DIRECTORY.resolve("v5-final-v6-final/48.txt"), 3));
    startWorker(sample);

    JobProblem problem = SuspectWindows.findProblem(sample.findJob(), (_, _) -> true).orElseThrow();

    assertThat(problem.code()).isEqualTo(JobProblem.Code.SUSPECT_WINDOWS);
    assertThat(problem.cause())
        .endsWith(
            "query=query_0 with window_end from 2022-01-08T04:00:00Z to 2022-01-08T09:00:00Z");
  }

  @Test
  void namesTheWindowsThatAnEarlierUpgradeHasReopened() throws IOException {
    SimulatedCluster cluster =
        LogSample.loadCluster(DIRECTORY.resolve("v5-final-v6-final/48.txt"), 3);
    UUID jobId =
        cluster.getBroker().listPartitions().stream()
            .flatMap(partition -> Topics.findJobId(partition.topic()).stream())
            .findFirst()
            .orElseThrow();
    long closedMillis = Instant.parse("2022-01-09T00:00:00Z").toEpochMilli();
    ControlRecord record = new ControlRecord.JobClosed(jobId, closedMillis, false, null);
    cluster.getBroker().appendRecord(Topics.CONTROL, 0, record.encodeRecord());
    SampleCluster sample = new SampleCluster(cluster);
    startWorker(sample);

    assertThat(SuspectWindows.findEnds(sample.findJob(), 0).containsTime(closedMillis)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void countsEveryRowThroughUpdatesAndRestartsFromCheckpoints(int seed) {
    SampleCluster sample = new SampleCluster(new SimulatedCluster(seed));
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    RandomUpdateJob job = new RandomUpdateJob(sample, random, List.of());
    SimulatedProcess<WorkerNode> worker = startWorker(sample);
    job.submitJob();
    job.updateJob();
    job.updateJob();

    runSteps(sample, job, worker, random, 50);

    assertCounts(sample, job, List.of());
  }

  private static SimulatedProcess<WorkerNode> startWorker(SampleCluster sample) {
    SimulatedProcess<WorkerNode> worker =
        sample.cluster.startProcess(
            "worker",
            Role.WORKER,
            "rack-1",
            environment -> new WorkerNode(environment, HeapMonitor.DISABLED, EAGER_POLICY));
    sample.cluster.getScheduler().runFor(6_000);
    return worker;
  }

  /** Adds restarts of the worker, and an update that adds lateness, to the job's own steps. */
  private static void runSteps(
      SampleCluster sample,
      RandomUpdateJob job,
      SimulatedProcess<WorkerNode> firstWorker,
      Random random,
      int stepCount) {
    SimulatedProcess<WorkerNode> worker = firstWorker;
    for (int step = 0; step < stepCount; step++) {
      job.runStep();
      if (random.nextInt(6) == 0) {
        worker.killProcess();
        worker = startWorker(sample);
      }
      JobState state = sample.findJob();
      if (random.nextInt(60) == 0 && !state.getPlan().source().allowsLateness()) {
        job.updateJob(
            state,
            state.getSourceText().replace("queries:", "  allowed_lateness: 1h\nqueries:"),
            Set.of());
      }
    }
  }

  /** {@code suspectEnds} has, by query index, the windows that may be too low. */
  private static void assertCounts(
      SampleCluster sample, RandomUpdateJob job, List<TimeRanges> suspectEnds) {
    long lastMillis = Collections.max(job.rowTimes);
    job.closeUntil(lastMillis + 600 * RandomUpdateJob.MINUTE_MILLIS);
    JobState state = sample.findJob();
    JobPlan plan = state.getPlan();
    // Rows that a ledger has dropped may leave a suspect window without any exact result.
    sample
        .cluster
        .getScheduler()
        .runUntil(() -> state.findNonFinalStartMillis() > lastMillis, 130_000);
    for (int index = 0; index < plan.queries().size(); index++) {
      TimeRanges suspect = index < suspectEnds.size() ? suspectEnds.get(index) : TimeRanges.EMPTY;
      if (suspectEnds.isEmpty()) {
        assertThat(SuspectWindows.findEnds(state, index)).isEqualTo(TimeRanges.EMPTY);
      }
      if (plan.isDiscarded(index)) {
        continue;
      }
      Map<Long, Long> expected = countRows(plan, index, job.rowTimes);
      Map<Long, Long> actual = readCounts(sample, state, index);
      expected.forEach(
          (endMillis, count) -> {
            if (suspect.containsTime(endMillis) && actual.getOrDefault(endMillis, 0L) < count) {
              actual.put(endMillis, count);
            }
          });
      assertThat(actual)
          .as("query=%d of %s, %s", index, plan.source().lateness(), plan.history())
          .isEqualTo(expected);
    }
  }

  private static Map<Long, Long> countRows(JobPlan plan, int queryIndex, List<Long> rowTimes) {
    WindowSpec window = plan.queries().get(queryIndex).window();
    Map<Long, Long> counts = new TreeMap<>();
    for (long timeMillis : rowTimes) {
      long firstEndMillis = timeMillis - timeMillis % window.slideMillis() + window.slideMillis();
      for (long endMillis = firstEndMillis;
          endMillis - window.sizeMillis() <= timeMillis;
          endMillis += window.slideMillis()) {
        if (plan.getActiveEnds(queryIndex).containsTime(endMillis)) {
          counts.merge(endMillis, 1L, Long::sum);
        }
      }
    }
    return counts;
  }

  private static Map<Long, Long> readCounts(SampleCluster sample, JobState job, int queryIndex) {
    QueryHandle query = new QueryHandle(job.getId(), job.getPlan(), queryIndex);
    ResultPage page =
        sample.callGateway(
            (node, callback) ->
                node.getResultService().listResults(query, 0, Long.MAX_VALUE, 1_000, callback));
    Map<Long, Long> counts = new TreeMap<>();
    for (WindowResult result : page.results().stream().map(ServedResult::decodeResult).toList()) {
      result.groups().stream()
          .filter(_ -> result.status() == ResultStatus.EXACT)
          .forEach(
              group ->
                  counts.put(
                      result.windowEndMillis(),
                      ((BigDecimal) group.rows().getFirst().values().getLast()).longValueExact()));
    }
    return counts;
  }
}
