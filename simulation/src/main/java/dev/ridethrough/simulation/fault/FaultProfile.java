package dev.ridethrough.simulation.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The faults of one seed. Each seed enables a random subset of the kinds, because some kinds hide
 * the effects of others.
 *
 * @param workersOnly whether gateways and the log stay healthy
 * @param holdsReplay whether replay stalls until the faults end, which makes results approximate
 * @param maxFaultMillis the longest duration of one fault
 * @param durationMillis the time during which faults start
 * @param maxDelayMillis the limit of P4 that applies under these faults, if one does
 */
public record FaultProfile(
    List<FaultKind> kinds,
    boolean workersOnly,
    boolean holdsReplay,
    long meanGapMillis,
    long maxFaultMillis,
    long durationMillis,
    @Nullable Long maxDelayMillis) {
  private static final long NORMAL_DELAY_MILLIS = 2_000;
  private static final long RECOVERY_DELAY_MILLIS = 15_000;
  private static final List<FaultKind> PLANNED_KINDS =
      List.of(FaultKind.DRAIN, FaultKind.NEW_WORKER);
  private static final List<FaultKind> WORKER_KINDS =
      List.of(FaultKind.KILL, FaultKind.POWER_LOSS, FaultKind.PAUSE, FaultKind.REPLAY_STALL);

  public static FaultProfile drawProfile(RandomGenerator random) {
    int percentile = random.nextInt(100);
    // Long seeds reach what happens after 30 s of lag, and the longest reach the ledger's trim.
    boolean trimsLedger = random.nextInt(1_000) == 0;
    long timeScale = trimsLedger || random.nextInt(25) == 0 ? 4 : 1;
    long meanGapMillis = timeScale * random.nextLong(400, 3_000);
    long maxFaultMillis = timeScale * 16_000;
    long durationMillis = trimsLedger ? 1_200_000 : random.nextLong(5_000, timeScale * 24_000);
    if (percentile < 3) {
      return new FaultProfile(
          PLANNED_KINDS,
          true,
          false,
          2 * meanGapMillis,
          maxFaultMillis,
          durationMillis,
          NORMAL_DELAY_MILLIS);
    }
    if (percentile < 40) {
      return new FaultProfile(
          WORKER_KINDS,
          true,
          percentile >= 10,
          2 * meanGapMillis,
          maxFaultMillis,
          durationMillis,
          RECOVERY_DELAY_MILLIS);
    }
    List<FaultKind> kinds = new ArrayList<>();
    while (kinds.isEmpty()) {
      for (FaultKind kind : FaultKind.values()) {
        if (random.nextBoolean()) {
          kinds.add(kind);
        }
      }
    }
    return new FaultProfile(
        List.copyOf(kinds),
        false,
        random.nextInt(4) == 0,
        meanGapMillis,
        maxFaultMillis,
        durationMillis,
        null);
  }
}
