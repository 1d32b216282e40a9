package dev.ridethrough.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.job.QueryKind;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DelayCheckerTest {
  private static final long END_MILLIS = 100_000;
  private static final long LATENESS_MILLIS = 20_000;
  private static final FaultPeriod LOSS = new FaultPeriod("loss", 99_000, 99_000, 120_000, false);

  @Test
  void limitsNormalDelayToTwoSeconds() {
    assertThat(checkWindow(2_000, 2_000)).isEmpty();
    assertThat(checkWindow(2_001, 2_001)).containsExactly(Promise.NORMAL_DELAY);
  }

  @Test
  void limitsMedianToTwoSecondsAndEveryWindowToFifteenOnSharedMachine() {
    assertThat(checkSharedMachine(600, 2_000, 15_000)).isEmpty();
    assertThat(checkSharedMachine(600, 2_001, 2_001)).containsExactly(Promise.NORMAL_DELAY);
    assertThat(checkSharedMachine(600, 600, 15_001)).containsExactly(Promise.RECOVERY_DELAY);
  }

  @Test
  void doesNotExcuseDelayAfterRecovery() {
    assertThat(checkWindow(3_000, 3_000, new FaultPeriod("earlier", 0, 0, 99_999, false)))
        .containsExactly(Promise.NORMAL_DELAY);
  }

  @Test
  void limitsRecoveryDelayToFifteenSeconds() {
    assertThat(checkWindow(15_000, 20_000, LOSS)).isEmpty();
    assertThat(checkWindow(15_001, 20_000, LOSS)).containsExactly(Promise.RECOVERY_DELAY);
  }

  @Test
  void countsDelayFromEndOfIngestOutage() {
    FaultPeriod outage = new FaultPeriod("outage", 99_000, 130_000, 140_000, true);
    assertThat(checkWindow(55_000, 55_000, outage)).isEmpty();
    assertThat(checkWindow(55_001, 55_001, outage)).containsExactly(Promise.RECOVERY_DELAY);
  }

  @Test
  void limitsTimeToExactToFiveMinutes() {
    assertThat(checkWindow(1_000, 300_001, LOSS)).containsExactly(Promise.EXACT_RESULT_FOLLOWS);
  }

  @Test
  void limitsTimeToFinalToFiveMinutesAfterLateness() {
    assertThat(checkFinalDelay(LATENESS_MILLIS + 300_000)).isEmpty();
    assertThat(checkFinalDelay(LATENESS_MILLIS + 300_001, LOSS))
        .containsExactly(Promise.FINAL_RESULT_FOLLOWS);
  }

  @Test
  void countsTimeToFinalFromRepairOfFaultThatPrecedesDeadline() {
    FaultPeriod outage = new FaultPeriod("outage", 200_000, 300_000, 310_000, false);
    FaultPeriod later = new FaultPeriod("later", 600_001, 600_001, 610_000, false);
    assertThat(checkFinalDelay(500_000, outage)).isEmpty();
    assertThat(checkFinalDelay(500_001, later, outage))
        .containsExactly(Promise.FINAL_RESULT_FOLLOWS);
  }

  private static Set<Promise> checkFinalDelay(long finalDelayMillis, FaultPeriod... faults) {
    return checkWindow(1_000, 1_000, OptionalLong.of(END_MILLIS + finalDelayMillis), faults);
  }

  private static Set<Promise> checkWindow(
      long firstDelayMillis, long exactDelayMillis, FaultPeriod... faults) {
    return checkWindow(firstDelayMillis, exactDelayMillis, OptionalLong.empty(), faults);
  }

  private static Set<Promise> checkWindow(
      long firstDelayMillis,
      long exactDelayMillis,
      OptionalLong finalAtMillis,
      FaultPeriod... faults) {
    WindowTiming timing = createTiming(firstDelayMillis, exactDelayMillis, finalAtMillis);
    return checkTimings(false, List.of(timing), faults);
  }

  private static Set<Promise> checkSharedMachine(long... delaysMillis) {
    return checkTimings(
        true,
        LongStream.of(delaysMillis)
            .mapToObj(delayMillis -> createTiming(delayMillis, delayMillis, OptionalLong.empty()))
            .toList());
  }

  private static WindowTiming createTiming(
      long firstDelayMillis, long exactDelayMillis, OptionalLong finalAtMillis) {
    OptionalLong firstAtMillis = OptionalLong.of(END_MILLIS + firstDelayMillis);
    return new WindowTiming(
        new Query(QueryKind.FEEDER_LOAD, 10_000),
        END_MILLIS,
        firstAtMillis,
        firstAtMillis,
        OptionalLong.of(END_MILLIS + exactDelayMillis),
        finalAtMillis,
        0,
        false,
        0,
        0);
  }

  private static Set<Promise> checkTimings(
      boolean isMachineShared, List<WindowTiming> timings, FaultPeriod... faults) {
    Violations violations = new Violations(_ -> {});
    new DelayChecker(timings, List.of(faults), LATENESS_MILLIS)
        .checkDelays(isMachineShared, violations);
    return violations.getCounts().keySet();
  }
}
