package dev.ridethrough.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.faults.Sandbox;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The short form of {@code verification/run faults}. Its output names any violation. */
class FaultsIT {
  @Test
  void keepsPromisesThroughFaultsOfEveryRole() throws Exception {
    int exitCode =
        Sandbox.runCommand(
            List.of(
                "faults",
                "--once",
                "--faults=^(kill:rack|pause:rack-workers|partition:gateway|old-disk:broker|wrong-clock:gateway)$",
                "--max-fault-duration=10s",
                "--ignore-delays",
                "--workers=3",
                "--meters=20000",
                "--rate=5000",
                "--poll-interval=200ms"));
    assertThat(exitCode).isZero();
  }
}
