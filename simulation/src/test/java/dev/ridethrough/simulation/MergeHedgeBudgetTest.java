package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A job with late rows has no early merge, whose replicas would make the hedges superfluous. */
class MergeHedgeBudgetTest {
  private final LiveJobFixture fixture = LiveJobFixture.createWithLateness(4);
  private final MergeTree tree = fixture.job.getMergeTree();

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
    fixture.setMergeListener(
        (message, messageBytes) -> {
          if (!(message instanceof MergeMessage.KeepAlive)) {
            byteCount.addAndGet(messageBytes);
          }
        });
    for (int index = 0; index < closeCount; index++) {
      getWorker(tree.getRoot()).pauseProcess(pauseMillis);
      fixture.scheduler.runFor(LiveJobFixture.WINDOW_MILLIS);
    }
    return byteCount.get();
  }

  private SimulatedProcess<WorkerNode> getWorker(MergerId merger) {
    NodeIdentity primary = fixture.job.getMergerAssignment(merger).primary();
    return fixture.getWorker(primary);
  }
}
