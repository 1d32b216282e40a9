package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.Topics;
import dev.ridethrough.simulation.InputFaultFixture.Mode;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An evicted worker reads the input before the control topic. */
class ReturningWorkerTest {
  @Test
  void doesNotReportTrimmedInputAsLost() {
    InputFaultFixture fixture = new InputFaultFixture(Mode.LIVE);
    fixture.setReadsBlocked(true);
    fixture.postAndCloseWindows(2);
    var evicted = fixture.addWorker();
    evicted.pauseProcess(600_000);
    fixture.postAndCloseWindows(40);
    fixture.assertExactWithin(60_000);
    fixture.runFor(30_000);
    assertThat(fixture.getInput().getOffsetRange().startOffset()).isPositive();

    evicted.getLog().setBlockedReadPartitions(Set.of(Topics.CONTROL));
    evicted.resumeProcess();

    for (int elapsedMillis = 0; elapsedMillis < 60_000; elapsedMillis += 20) {
      fixture.runFor(20);
      assertThat(fixture.hasLostPanes()).as("elapsedMillis=%d", elapsedMillis).isFalse();
    }
  }
}
