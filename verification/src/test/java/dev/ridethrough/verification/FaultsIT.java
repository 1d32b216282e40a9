package dev.ridethrough.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ridethrough.verification.faults.Sandbox;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Short forms of {@code verification/run faults}. Their output names any violation. */
class FaultsIT {
  @Test
  void keepsPromisesThroughFaultsOfEveryRole() throws Exception {
    assertThat(Sandbox.supportsNetworkFaults() || System.getenv("CI") == null)
        .as("CI needs a network namespace and tc for partition:gateway")
        .isTrue();
    assertNoViolation(
        "--faults=^(kill:rack|pause:rack-workers|partition:gateway|old-disk:broker|wrong-clock:gateway)$",
        "--meters=20000",
        "--rate=5000",
        "--overlap-percent=0",
        // At this rate, replay often ends before the next close.
        "--allow-exact-only",
        "--skip-unsupported");
    assumeTrue(
        Sandbox.supportsNetworkFaults(),
        "partition:gateway was left out, since this machine permits no network namespace");
  }

  @Test
  void keepsPromisesOfKafkaSourceWithLatenessThroughOverlappingFaults() throws Exception {
    assertNoViolation(
        "--faults=^(kill:worker|pause:gateway|kill:controller)$",
        "--overlap-percent=100",
        "--meters=100000",
        "--rate=20000",
        // Few partitions make the sums large enough to be rounded in backups.
        "--set=source.partitions=6",
        "--source=kafka",
        "--allowed-lateness=6s",
        "--max-lateness=6s",
        "--late-percent=3");
  }

  @Test
  void keepsRunningTotalsFromCheckpointsThroughALossOfAllNodes() throws Exception {
    assertNoViolation(
        "--faults=^kill:cluster$",
        "--overlap-percent=0",
        "--meters=10000",
        "--rate=80000",
        "--long-window=4s",
        "--running-total=1h",
        // A small log makes checkpoints due every few seconds.
        "--set=source.log_partitions=1",
        "--set=source.max_log_size=64MiB",
        "--set=replay.max_records_per_second=1000000",
        "--allow-exact-only");
  }

  private static void assertNoViolation(String... options) throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "faults",
                "--once",
                "--max-fault-duration=10s",
                "--shared-machine",
                "--workers=3",
                "--poll-interval=200ms"));
    arguments.addAll(List.of(options));
    assertThat(Sandbox.runCommand(arguments)).isZero();
  }
}
