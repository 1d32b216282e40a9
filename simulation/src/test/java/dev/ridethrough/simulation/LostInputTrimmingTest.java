package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.simulator.RecordDefect;
import dev.ridethrough.simulator.StoredPartition;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A job must keep running within its log's limit after one block has been lost for good. */
final class LostInputTrimmingTest {
  private final InputFaultFixture fixture = new InputFaultFixture(InputFaultFixture.Mode.BACKFILL);

  @Test
  @ExpectedToFail(
      value = "the log is trimmed only as a prefix, which ends at a window with a lost block",
      withExceptions = AssertionError.class)
  void trimsFinishedWindowsAfterALostBlock() {
    long laterOffset = loseBlockAndContinue();
    fixture.runFor(60_000);

    assertThat(fixture.getInput().getOffsetRange().startOffset()).isGreaterThan(laterOffset);
  }

  @Test
  void trimsOnceTheQueryOfTheLostBlockIsDiscarded() {
    long laterOffset = loseBlockAndContinue();

    fixture.redefineQuery();
    fixture.postAndCloseWindows(5);
    fixture.runFor(60_000);

    assertThat(fixture.getInput().getOffsetRange().startOffset()).isGreaterThan(laterOffset);
    assertThat(fixture.hasLostPanes()).isFalse();
  }

  /** Returns the offset of a block of the next window. */
  private long loseBlockAndContinue() {
    fixture.setReadsBlocked(true);
    long lostOffset = fixture.postWindow().getFirst().offset();
    long lostEndMillis = fixture.getLastWindowEnd();
    for (int replicaIndex = 0; replicaIndex < StoredPartition.REPLICA_COUNT; replicaIndex++) {
      fixture.getInput().setDefect(replicaIndex, lostOffset, RecordDefect.SKIPPED);
    }
    fixture.setReadsBlocked(false);
    long laterOffset = fixture.postWindow().getLast().offset();
    fixture.postAndCloseWindows(20);
    fixture.assertExactWithin(60_000, lostEndMillis);
    return laterOffset;
  }
}
