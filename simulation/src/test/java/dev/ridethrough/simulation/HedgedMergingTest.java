package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mergers that stop or lag around a close, before any eviction. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class HedgedMergingTest {
  private static final long MAX_DELAY_MILLIS = 300;

  private final boolean mergesEarly;
  private final LiveJobFixture fixture;
  private final MergeTree tree;

  HedgedMergingTest(boolean mergesEarly) {
    this.mergesEarly = mergesEarly;
    fixture = createFixture(4);
    tree = fixture.job.getMergeTree();
  }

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

  /** At -100 ms the root already has the early partials, and at -600 ms it has none. */
  @ParameterizedTest
  @ValueSource(longs = {-600, -100})
  void publishesThroughAlternateWhileRootAnswersOnlyHeartbeats(long offsetMillis) {
    long endMillis = fixture.selectWindowEnd();
    fixture.scheduleAtClose(
        endMillis,
        offsetMillis,
        () -> getWorker(tree.getRoot()).setHandler(Channel.MERGE, (_, _) -> {}));

    assertThat(fixture.measureDelayMillis(endMillis)).isLessThan(400);
  }

  private LiveJobFixture createFixture(int partitionCount) {
    return mergesEarly
        ? new LiveJobFixture(partitionCount)
        : LiveJobFixture.createWithLateness(partitionCount);
  }

  private SimulatedProcess<WorkerNode> getWorker(MergerId merger) {
    NodeIdentity primary = fixture.job.getMergerAssignment(merger).primary();
    return fixture.getWorker(primary);
  }
}
