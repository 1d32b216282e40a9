package dev.ridethrough.simulation.fault;

import dev.ridethrough.simulation.check.DelayLimit;
import dev.ridethrough.simulation.workload.Draws;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The faults of one seed.
 *
 * @param holdsReplay whether replay stalls until the faults end, which makes results approximate
 * @param maxFaultMillis the longest duration of one fault
 * @param durationMillis the time during which faults start
 */
public record FaultProfile(
    Scope scope,
    List<FaultKind> kinds,
    boolean holdsReplay,
    long meanGapMillis,
    long maxFaultMillis,
    long durationMillis) {
  /** What may fail. The narrower the scope, the stricter the limit on delay. */
  public enum Scope {
    /** Workers drain, return and join. */
    PLANNED_CHANGES,
    /** One production broker fails in any way, at any time. */
    ONE_BROKER,
    /** One rack of workers fails once, with any production brokers in it, and returns. */
    ONE_RACK,
    /**
     * Two of five racks fail once, together or in turn, with their workers and brokers. At a fault
     * tolerance of 2 they are any two, and may lose their disks. Otherwise one voter at most fails.
     */
    TWO_RACKS,
    /**
     * One worker loses its link to another, to its input or to the results, until the faults end.
     */
    ONE_LINK,
    /** Any workers fail at any time, while gateways and the log stay healthy. */
    WORKERS,
    EVERYTHING
  }

  private static final List<FaultKind> PLANNED_KINDS =
      List.of(FaultKind.DRAIN, FaultKind.NEW_WORKER);
  static final List<FaultKind> CRASH_KINDS =
      List.of(FaultKind.KILL, FaultKind.POWER_LOSS, FaultKind.PAUSE);
  private static final List<FaultKind> BROKER_KINDS =
      Stream.concat(
              Collections.nCopies(12, FaultKind.LOG_OUTAGE).stream(),
              Stream.concat(CRASH_KINDS.stream(), Stream.of(FaultKind.UNRELIABLE_NETWORK)))
          .toList();
  private static final List<FaultKind> LINK_KINDS =
      List.of(
          FaultKind.BROKEN_LINK, FaultKind.INPUT_DISCONNECTION, FaultKind.RESULTS_DISCONNECTION);

  public static FaultProfile drawProfile(
      RandomGenerator random, boolean allowsLongRun, boolean hasReplicatedBrokers) {
    // Long seeds reach what happens after 30 s of lag, and the longest reach the ledger's trim.
    boolean trimsLedger = allowsLongRun && random.nextInt(1_000) == 0;
    long timeScale = trimsLedger || (allowsLongRun && random.nextInt(25) == 0) ? 4 : 1;
    long gapMillis = timeScale * random.nextLong(400, 3_000);
    long faultMillis = timeScale * 16_000;
    long durationMillis = trimsLedger ? 1_200_000 : random.nextLong(5_000, timeScale * 24_000);
    if (hasReplicatedBrokers && !trimsLedger && random.nextInt(6) == 0) {
      return new FaultProfile(
          Scope.ONE_BROKER,
          List.of(FaultKind.LOG_OUTAGE),
          false,
          gapMillis,
          faultMillis,
          durationMillis);
    }
    if (hasReplicatedBrokers && !trimsLedger && random.nextInt(4) == 0) {
      // Elections and repairs go wrong only if several faults of brokers overlap.
      return new FaultProfile(
          Scope.EVERYTHING, BROKER_KINDS, false, gapMillis / 3, faultMillis / 3, durationMillis);
    }
    int percentile = trimsLedger ? 100 : random.nextInt(100);
    if (percentile < 3) {
      return new FaultProfile(
          Scope.PLANNED_CHANGES, PLANNED_KINDS, false, 2 * gapMillis, faultMillis, durationMillis);
    }
    if (percentile < 8) {
      return new FaultProfile(Scope.ONE_RACK, CRASH_KINDS, false, 2_000, 8_000, 32_000);
    }
    if (percentile < 40) {
      return new FaultProfile(
          Scope.WORKERS, CRASH_KINDS, percentile >= 14, 2 * gapMillis, faultMillis, durationMillis);
    }
    if (percentile < 44) {
      return new FaultProfile(Scope.ONE_LINK, LINK_KINDS, false, 2_000, 48_000, 48_000);
    }
    boolean holdsReplay = random.nextInt(4) == 0;
    return new FaultProfile(
        Scope.EVERYTHING, drawKinds(random), holdsReplay, gapMillis, faultMillis, durationMillis);
  }

  /** Returns the loss of two racks, which last long enough for a stall to exceed the limit. */
  public static FaultProfile createTwoRackProfile() {
    return new FaultProfile(Scope.TWO_RACKS, CRASH_KINDS, false, 2_000, 24_000, 56_000);
  }

  /** Returns crashes of workers while replay is held, so that results come from backups. */
  public static FaultProfile createTakeoverProfile() {
    return new FaultProfile(Scope.WORKERS, CRASH_KINDS, true, 3_000, 8_000, 30_000);
  }

  /** Returns crashes of workers, half of the time while replay is held. */
  public static FaultProfile drawSlowRackProfile(RandomGenerator random) {
    return new FaultProfile(Scope.WORKERS, CRASH_KINDS, random.nextBoolean(), 3_000, 8_000, 20_000);
  }

  long drawFaultMillis(RandomGenerator random) {
    if (scope == Scope.ONE_LINK || scope == Scope.TWO_RACKS) {
      return maxFaultMillis;
    }
    return random.nextBoolean()
        ? Draws.drawLogUniform(random, maxFaultMillis)
        : random.nextLong(maxFaultMillis);
  }

  /** Returns the limit for a live job. A throttled replay may make a result late or unavailable. */
  public DelayLimit getDelayLimit(boolean throttlesReplay) {
    return switch (scope) {
      case PLANNED_CHANGES, ONE_BROKER -> DelayLimit.USABLE;
      case ONE_RACK -> throttlesReplay ? DelayLimit.RECOVERY : DelayLimit.USABLE;
      case ONE_LINK, TWO_RACKS ->
          throttlesReplay ? DelayLimit.RECOVERY : DelayLimit.USABLE_IN_RECOVERY;
      case WORKERS -> DelayLimit.RECOVERY;
      case EVERYTHING -> DelayLimit.NONE;
    };
  }

  /** Each seed enables a random subset, because some kinds hide the effects of others. */
  private static List<FaultKind> drawKinds(RandomGenerator random) {
    List<FaultKind> kinds = new ArrayList<>();
    for (FaultKind kind : FaultKind.values()) {
      if (random.nextBoolean()) {
        kinds.add(kind);
      }
    }
    return kinds.isEmpty() ? CRASH_KINDS : List.copyOf(kinds);
  }
}
