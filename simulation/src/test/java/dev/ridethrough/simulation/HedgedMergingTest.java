package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mergers that stop or lag around a close, before any eviction. */
class HedgedMergingTest {
  private static final long MAX_DELAY_MILLIS = 300;

  private final LiveJobFixture fixture = createFixture(4);
  private final MergeTree tree = fixture.job.getMergeTree();

  /** The steps of 2 ms include the time between a merger's acknowledgement and its output. */
  @ParameterizedTest
  @ValueSource(longs = {300, 3_000})
  void publishesOnTimeWhileAnyMergerPauses(long pauseMillis) {
    for (int offsetMillis :
        IntStream.concat(IntStream.of(-250), IntStream.range(0, 25).map(step -> 2 * step))
            .toArray()) {
      for (MergerId merger : new MergerId[] {tree.getLeafMerger(0), tree.getRoot()}) {
        long endMillis = fixture.selectWindowEnd();
        fixture.scheduleAtClose(
            endMillis, offsetMillis, () -> getWorker(merger).pauseProcess(pauseMillis));

        assertThat(fixture.measureDelayMillis(endMillis))
            .as("delay with %s paused at offsetMillis=%d", merger, offsetMillis)
            .isLessThan(MAX_DELAY_MILLIS);
        fixture.scheduler.runFor(pauseMillis);
      }
    }
  }

  @Test
  void bypassesRootThatIsAlreadySilentWithoutAnyTimeout() {
    long endMillis = fixture.selectWindowEnd();
    fixture.scheduleAtClose(endMillis, -400, getWorker(tree.getRoot())::cutPower);

    assertThat(fixture.measureDelayMillis(endMillis)).isLessThan(100);
  }

  @Test
  void countsEachPartitionOnceWhenCombinedHedgesOverlapAStandbysPartials() {
    LiveJobFixture run = createFixture(36);
    MergerId root = run.job.getMergeTree().getRoot();
    for (int offsetMillis = -200; offsetMillis < 50; offsetMillis += 10) {
      long endMillis = run.selectWindowEnd();
      run.scheduleAtClose(
          endMillis,
          offsetMillis,
          () -> run.getWorker(run.job.getMergerAssignment(root).primary()).pauseProcess(300));

      assertThat(run.measureDelayMillis(endMillis)).isLessThan(400);
    }
  }

  @Test
  void publishesThroughAlternateWhileRootAnswersOnlyHeartbeats() {
    long endMillis = fixture.selectWindowEnd();
    fixture.scheduleAtClose(
        endMillis, -100, () -> getWorker(tree.getRoot()).setHandler(Channel.MERGE, (_, _) -> {}));

    assertThat(fixture.measureDelayMillis(endMillis)).isLessThan(400);
  }

  @Test
  void stopsHedgingWhileRootStallsAtEveryCloseAndResumesAfterwards() {
    // With its reports, the stalling worker would stop being the root.
    getWorker(tree.getRoot())
        .getLog()
        .setDroppedControlRecords(ControlRecord.NodeStalled.class::isInstance);
    long normalBytes = measureMergeBytes(5, 0);

    assertThat(measureMergeBytes(5, 400)).isGreaterThan(normalBytes * 11 / 10);
    measureMergeBytes(10, 400);
    assertThat(measureMergeBytes(40, 400)).isLessThan(8 * normalBytes * 11 / 10);
    measureMergeBytes(10, 0);
    assertThat(measureMergeBytes(5, 400)).isGreaterThan(normalBytes * 11 / 10);
  }

  /** Returns the traffic of {@code closeCount} closes, at each of which the root pauses. */
  private long measureMergeBytes(int closeCount, long pauseMillis) {
    long delayMillis = fixture.job.getPlan().source().watermarkDelayMillis();
    fixture.scheduler.runFor(
        Math.floorMod(
            delayMillis - fixture.scheduler.getEpochMillis(), LiveJobFixture.WINDOW_MILLIS));
    AtomicLong byteCount = new AtomicLong();
    fixture
        .cluster
        .getNetwork()
        .setSendListener(
            (channel, bytes) -> {
              if (channel == Channel.MERGE
                  && !(MergeMessage.decodeMessage(bytes) instanceof MergeMessage.KeepAlive)) {
                byteCount.addAndGet(bytes.length);
              }
            });
    for (int index = 0; index < closeCount; index++) {
      getWorker(tree.getRoot()).pauseProcess(pauseMillis);
      fixture.scheduler.runFor(LiveJobFixture.WINDOW_MILLIS);
    }
    return byteCount.get();
  }

  /** A job with late rows has no early merge, whose replicas would make the hedges superfluous. */
  private static LiveJobFixture createFixture(int partitionCount) {
    return new LiveJobFixture(
        partitionCount,
        4,
        jobFile -> jobFile.replace("  event_time:", "  allowed_lateness: 1s\n  event_time:"));
  }

  private SimulatedProcess<WorkerNode> getWorker(MergerId merger) {
    NodeIdentity primary = fixture.job.getMergerAssignment(merger).primary();
    return fixture.getWorker(primary);
  }
}
