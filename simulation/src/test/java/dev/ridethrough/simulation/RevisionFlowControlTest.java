package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.simulator.RecordDefect;
import dev.ridethrough.simulator.StoredPartition;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Revisions whose partials exceed a worker's limit, or that follow revisions with lost input. */
class RevisionFlowControlTest {
  private static final String QUERY =
      """
        counts:
          sql: >
            SELECT window_end, item, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_end, item
      """;
  private static final long DEADLINE_MILLIS = 300_000;
  private static final long SMALL_HEAP_BYTES = 8 << 20;
  private static final int ITEM_COUNT = 200;
  private static final int WINDOWS_PER_REQUEST = 20;

  private RevisionFixture fixture;
  private long nowSeconds;
  private long nextSecond;
  private long nextBatchId = 1L << 40;

  @Test
  void revisesRoundAbovePartialsLimitWithinDeadline() {
    startJob(12);
    postWindows(-800, 0, ITEM_COUNT);
    closeWindows();
    fixture.worker.killProcess();

    startRound(LongStream.range(-800, 0));
    startSmallWorker();

    assertRevisedWithinDeadline(-800, 0);
  }

  @Test
  void revisesRoundInDeepMergeTreeWithinDeadline() {
    startJob(12, "merge: {fan_in: 2}\n");
    postWindows(-1_400, 0, ITEM_COUNT);
    closeWindows();
    fixture.worker.killProcess();

    startRound(LongStream.range(-1_400, 0));
    startSmallWorker();

    assertRevisedWithinDeadline(-1_400, 0);
  }

  /** The other partition's partials of the lost windows exceed the limit for good. */
  @Test
  void revisesWindowsBehindLostOnesAbovePartialsLimit() {
    startJob(2);
    postWindows(-1_000, -100, ITEM_COUNT);
    closeWindows();
    killWorkerAndLoseBlocks();

    startRound(LongStream.range(-1_000, -100));
    startSmallWorker();
    fixture.scheduler.runFor(30_000);
    startRound(LongStream.range(-20, 0));

    assertRevisedWithinDeadline(-20, 0);
    assertThat(fixture.job.findLostPanes()).isEqualTo(createTimes(-1_000, -100));
  }

  @Test
  void countsSlowRoundsWithOneLostWindowAgainstLimit() {
    startJob(1);
    postWindows(-200, -180, 1);
    closeWindows();
    killWorkerAndLoseBlocks();
    startRound(LongStream.of(-200));
    fixture.startWorker();
    fixture.scheduler.runFor(30_000);
    fixture.worker.killProcess();
    LongStream.range(-199, -180).forEach(second -> startRound(LongStream.of(second, second + 100)));
    fixture.startWorker();
    assertThat(fixture.scheduler.runUntil(() -> fixture.countResults() > 20, 60_000)).isTrue();

    // A window finishes only with its progress record in the control topic.
    fixture.worker.getLog().setBlockedRequestPartitions(Topics.CONTROL::equals);
    fixture.scheduler.runFor(20_000);

    assertThat(fixture.countResults()).isEqualTo(20 + 8);
    fixture.worker.getLog().setBlockedRequestPartitions(_ -> false);
    assertRevisedWithinDeadline(-100, 0);
  }

  @Test
  void limitsRoundsWithLostInputUntilItReturns() {
    startJob(2);
    postWindows(-200, -160, ITEM_COUNT);
    closeWindows();
    killWorkerAndLoseBlocks();
    fixture.startWorker();
    LongStream.range(-200, -180).forEach(second -> startRound(LongStream.of(second)));
    long stateBytes = fixture.worker.getAgent().getMetrics().stateBytes();

    LongStream.range(-180, -160).forEach(second -> startRound(LongStream.of(second)));

    // The other partition's partials of all rounds would nearly double the state.
    assertThat(fixture.worker.getAgent().getMetrics().stateBytes()).isLessThan(stateBytes * 3 / 2);
    getFirstInputPartition().repairReplica(StoredPartition.LEADER_INDEX);
    assertRevisedWithinDeadline(-200, -160);
  }

  @Test
  void revisesWindowsWhoseInputReturnsWhileEarlierInputStaysLost() {
    startJob(1);
    postWindows(-200, -180, 1);
    long firstRangeEndOffset = getFirstInputPartition().getOffsetRange().endOffset();
    postWindows(-100, -80, 1);
    closeWindows();
    killWorkerAndLoseBlocks();
    startRound(LongStream.of(-200, -100));
    fixture.startWorker();
    fixture.scheduler.runFor(60_000);
    assertThat(fixture.job.findLostPanes().ranges()).hasSize(2);

    getFirstInputPartition().repairReplica(StoredPartition.LEADER_INDEX);
    loseBlocksBefore(firstRangeEndOffset);

    assertRevisedWithinDeadline(-100, -80);
    fixture.scheduler.runFor(1_000);
    assertThat(fixture.job.findLostPanes()).isEqualTo(createTimes(-200, -180));
  }

  /** Allocation stands for work here, because it does not depend on the machine's load. */
  @ParameterizedTest
  @CsvSource({"1, 1", "150, 2"})
  void addsLittleWorkForRevisionsThatNeedManyLostRanges(int roundCount, int logPartitionCount) {
    fixture =
        new RevisionFixture(
            RevisionFixture.formatJob(40, 4, 1, "'1' SECOND")
                .replace("queries:", "  log_partitions: " + logPartitionCount + "\nqueries:"));
    nowSeconds = fixture.scheduler.getEpochMillis() / 1_000 - 3_600;
    nextSecond = nowSeconds;
    long[] lostSeconds = LongStream.range(0, 150).map(index -> 4 * index - 1_000).toArray();
    for (long second : lostSeconds) {
      fixture.postRows(LongStream.generate(() -> nowSeconds + second).limit(100));
    }
    closeWindows();
    long usualBytes = measureWindowAllocation();

    killWorkerAndLoseBlocks();
    int windowCount = lostSeconds.length / roundCount;
    for (int index = 0; index < lostSeconds.length; index += windowCount) {
      startRound(Arrays.stream(lostSeconds, index, index + windowCount));
    }
    fixture.startWorker();
    fixture.scheduler.runUntil(
        () -> fixture.job.findLostPanes().ranges().size() >= 150, DEADLINE_MILLIS);
    // The first close seals the pane of the late records, which every round then reads once.
    measureWindowAllocation();

    assertThat(fixture.job.findLostPanes().ranges()).hasSizeGreaterThanOrEqualTo(150);
    assertThat(measureWindowAllocation()).isLessThan(4 * usualBytes);
  }

  /** Returns the bytes that the cluster allocates to finish ten further windows in ten seconds. */
  private long measureWindowAllocation() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int second = 0; second < 10; second++) {
      fixture.postRows(LongStream.of(nextSecond++));
      fixture
          .gateway
          .getIngestService()
          .closeWindows(fixture.job.getId(), nextSecond * 1_000, Callback.ignoreOutcome());
      fixture.scheduler.runFor(1_000);
    }
    assertThat(fixture.job.findUnfinishedStartMillis()).isEqualTo(nextSecond * 1_000);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private void startJob(int partitionCount) {
    startJob(partitionCount, "");
  }

  private void startJob(int partitionCount, String jobFileSuffix) {
    fixture =
        new RevisionFixture(
            RevisionFixture.formatJob(0, partitionCount, 1, "")
                    .replace("allowed_lateness: 2h", "allowed_lateness: 160m")
                    .replace("queries:", "  log_partitions: " + partitionCount + "\nqueries:")
                + QUERY
                + jobFileSuffix);
    nowSeconds = fixture.scheduler.getEpochMillis() / 1_000;
  }

  private void startSmallWorker() {
    fixture.startWorker();
    fixture.worker.setHeapBytes(SMALL_HEAP_BYTES);
  }

  /** All seconds in this class are relative to {@link #nowSeconds}. */
  private void postWindows(long startSecond, long endSecond, int itemCount) {
    List<List<Long>> rows = new ArrayList<>();
    for (long second = startSecond; second < endSecond; second++) {
      for (long item = 0; item < itemCount; item++) {
        rows.add(List.of(item * 1_000_003, (nowSeconds + second) * 1_000));
      }
      if (rows.size() == WINDOWS_PER_REQUEST * itemCount) {
        RowBatch batch = RowBatch.fromRows(fixture.job.getPlan(), rows);
        BatchRequest request = new BatchRequest(null, nextBatchId++);
        IngestReply reply =
            CountingJob.waitForResult(
                fixture.scheduler,
                callback ->
                    fixture
                        .gateway
                        .getIngestService()
                        .ingestBatch(fixture.job.getId(), request, batch, callback));
        assertThat(reply.acceptedCount()).isEqualTo(rows.size());
        rows.clear();
      }
    }
    assertThat(rows).isEmpty();
  }

  private void closeWindows() {
    fixture.closeWindows(nowSeconds);
    TimeRanges ends = TimeRanges.of(1, nowSeconds * 1_000);
    assertThat(
            fixture.scheduler.runUntil(
                () -> fixture.job.getFinishedEnds(0).containsAll(ends), DEADLINE_MILLIS))
        .isTrue();
  }

  private void startRound(LongStream seconds) {
    long roundCount = fixture.job.getRevisions().getRoundCount();
    fixture.postRows(seconds.map(second -> nowSeconds + second));
    fixture.scheduler.runFor(3_000);
    assertThat(fixture.job.getRevisions().getRoundCount()).isEqualTo(roundCount + 1);
  }

  /** Loses the blocks of the first partition on every replica. */
  private void killWorkerAndLoseBlocks() {
    fixture.worker.killProcess();
    loseBlocksBefore(getFirstInputPartition().getOffsetRange().endOffset());
  }

  private void loseBlocksBefore(long endOffset) {
    StoredPartition input = getFirstInputPartition();
    for (long offset = 0; offset < endOffset; offset++) {
      if (!InputRecordCodec.isManifest(input.getRecord(offset).value())) {
        for (int replicaIndex = 0; replicaIndex < StoredPartition.REPLICA_COUNT; replicaIndex++) {
          input.setDefect(replicaIndex, offset, RecordDefect.SKIPPED);
        }
      }
    }
  }

  private StoredPartition getFirstInputPartition() {
    return fixture.cluster.getBroker().findPartition(Topics.getInput(fixture.job.getId(), 0));
  }

  private TimeRanges createTimes(long startSecond, long endSecond) {
    return TimeRanges.of((nowSeconds + startSecond) * 1_000, (nowSeconds + endSecond) * 1_000);
  }

  private long countUnrevisedWindows(long startSecond, long endSecond) {
    WindowSpec window = fixture.job.getPlan().queries().getFirst().window();
    return WindowEnds.countWindows(
        window,
        WindowEnds.findCoveredEnds(window, createTimes(startSecond, endSecond))
            .intersectRanges(fixture.job.getRevisions().findUnrevisedEnds(0)));
  }

  private void assertRevisedWithinDeadline(long startSecond, long endSecond) {
    fixture.scheduler.runUntil(
        () -> countUnrevisedWindows(startSecond, endSecond) == 0, DEADLINE_MILLIS);
    assertThat(countUnrevisedWindows(startSecond, endSecond)).as("unrevised windows").isZero();
  }
}
