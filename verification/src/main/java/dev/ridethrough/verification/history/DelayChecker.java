package dev.ridethrough.verification.history;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Checks and summarizes the delays of a live job's windows, given the faults that were injected.
 */
public record DelayChecker(
    List<WindowTiming> timings, List<FaultPeriod> faults, long allowedLatenessMillis) {
  public static final long NORMAL_LIMIT_MILLIS = 2_000;
  public static final long RECOVERY_LIMIT_MILLIS = 15_000;
  public static final long EXACT_LIMIT_MILLIS = 300_000;

  public void checkDelays(Violations violations) {
    for (WindowTiming timing : timings) {
      List<FaultPeriod> causes = listCauses(timing);
      long endMillis = timing.endMillis();
      if (causes.isEmpty()) {
        checkLimit(
            violations,
            Promise.NORMAL_DELAY,
            timing,
            timing.usableAtMillis(),
            endMillis + NORMAL_LIMIT_MILLIS);
      } else {
        long closableAtMillis =
            faults.stream()
                .filter(
                    fault ->
                        fault.stopsIngest()
                            && fault.startMillis() <= endMillis + RECOVERY_LIMIT_MILLIS)
                .mapToLong(FaultPeriod::endMillis)
                .reduce(endMillis, Math::max);
        checkLimit(
            violations,
            Promise.RECOVERY_DELAY,
            timing,
            timing.publishedAtMillis(),
            closableAtMillis + RECOVERY_LIMIT_MILLIS);
      }
      if (timing.exactAtMillis().isPresent()) {
        checkLimit(
            violations,
            Promise.EXACT_RESULT_FOLLOWS,
            timing,
            timing.exactAtMillis(),
            findRecoveryStart(timing) + EXACT_LIMIT_MILLIS);
      }
      if (allowedLatenessMillis > 0 && timing.finalAtMillis().isPresent()) {
        checkLimit(
            violations,
            Promise.FINAL_RESULT_FOLLOWS,
            timing,
            timing.finalAtMillis(),
            computeFinalDeadlineMillis(timing));
      }
    }
  }

  /** From the end to the first usable result, of the windows that no fault affected. */
  public Distribution computeNormalDelays() {
    return computeUsableDelays(timings.stream().filter(timing -> listCauses(timing).isEmpty()));
  }

  /** From the end to the first usable result, of the windows that a fault affected. */
  public Distribution computeRecoveryDelays() {
    return computeUsableDelays(timings.stream().filter(timing -> !listCauses(timing).isEmpty()));
  }

  /** From the window's end, or from the fault's repair if that is later, to the exact result. */
  public Distribution computeTimesToExact() {
    return Distribution.ofValues(
        timings.stream()
            .flatMapToLong(
                timing ->
                    timing.exactAtMillis().stream()
                        .map(atMillis -> atMillis - findRecoveryStart(timing))));
  }

  public static Distribution computeUsableDelays(Stream<WindowTiming> timings) {
    return Distribution.ofValues(
        timings.flatMapToLong(
            timing ->
                timing.usableAtMillis().stream().map(atMillis -> atMillis - timing.endMillis())));
  }

  private List<FaultPeriod> listCauses(WindowTiming timing) {
    return faults.stream().filter(fault -> fault.affectsWindow(timing.endMillis())).toList();
  }

  private long findRecoveryStart(WindowTiming timing) {
    return listCauses(timing).stream()
        .mapToLong(FaultPeriod::repairedAtMillis)
        .filter(
            repairedAtMillis -> repairedAtMillis <= timing.exactAtMillis().orElse(Long.MAX_VALUE))
        .reduce(timing.endMillis(), Math::max);
  }

  /** A fault postpones the deadline only if it starts before that deadline has passed. */
  private long computeFinalDeadlineMillis(WindowTiming timing) {
    long deadlineMillis = timing.endMillis() + allowedLatenessMillis + EXACT_LIMIT_MILLIS;
    for (FaultPeriod fault :
        faults.stream().sorted(Comparator.comparingLong(FaultPeriod::startMillis)).toList()) {
      if (fault.startMillis() <= deadlineMillis) {
        deadlineMillis = Math.max(deadlineMillis, fault.repairedAtMillis() + EXACT_LIMIT_MILLIS);
      }
    }
    return deadlineMillis;
  }

  private void checkLimit(
      Violations violations,
      Promise promise,
      WindowTiming timing,
      OptionalLong receivedAtMillis,
      long deadlineMillis) {
    if (receivedAtMillis.orElse(Long.MAX_VALUE) > deadlineMillis) {
      violations.addViolation(
          promise,
          "%s delay_ms=%s limit_ms=%d faults=%s"
              .formatted(
                  timing.formatWindow(),
                  receivedAtMillis.isPresent()
                      ? receivedAtMillis.getAsLong() - timing.endMillis()
                      : "infinite",
                  deadlineMillis - timing.endMillis(),
                  listCauses(timing).stream().map(FaultPeriod::name).toList()));
    }
  }
}
