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

  /**
   * Reports every missed deadline.
   *
   * @param isMachineShared whether other programs may stall the cluster at any time. The 2 s then
   *     apply to the median of the windows without a fault, and the 15 s to every window.
   */
  public void checkDelays(boolean isMachineShared, Violations violations) {
    Distribution normalDelays = computeNormalDelays();
    if (isMachineShared
        && normalDelays.median() != null
        && normalDelays.median() > NORMAL_LIMIT_MILLIS) {
      violations.addViolation(
          Promise.NORMAL_DELAY,
          "the median of %s exceeds limit_ms=%d".formatted(normalDelays, NORMAL_LIMIT_MILLIS));
    }
    for (WindowTiming timing : timings) {
      long endMillis = timing.endMillis();
      if (!isMachineShared && listCauses(timing).isEmpty()) {
        checkLimit(
            violations,
            Promise.NORMAL_DELAY,
            timing,
            timing.usableAtMillis(),
            endMillis + NORMAL_LIMIT_MILLIS);
      } else {
        checkLimit(
            violations,
            Promise.RECOVERY_DELAY,
            timing,
            timing.publishedAtMillis(),
            computeRecoveryDeadlineMillis(faults, endMillis));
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
            computeExactDeadlineMillis(faults, endMillis + allowedLatenessMillis));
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

  /** Returns 15 s after {@code dueMillis}, or after a fault that exceeds one rack before then. */
  static long computeRecoveryDeadlineMillis(List<FaultPeriod> faults, long dueMillis) {
    return faults.stream()
            .filter(
                fault ->
                    fault.stopsIngest() && fault.startMillis() <= dueMillis + RECOVERY_LIMIT_MILLIS)
            .mapToLong(FaultPeriod::endMillis)
            .reduce(dueMillis, Math::max)
        + RECOVERY_LIMIT_MILLIS;
  }

  /** A fault postpones the deadline only if it starts before that deadline has passed. */
  static long computeExactDeadlineMillis(List<FaultPeriod> faults, long dueMillis) {
    long deadlineMillis = dueMillis + EXACT_LIMIT_MILLIS;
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
