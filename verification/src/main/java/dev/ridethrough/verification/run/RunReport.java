package dev.ridethrough.verification.run;

import dev.ridethrough.verification.history.DelayChecker;
import dev.ridethrough.verification.history.Distribution;
import dev.ridethrough.verification.history.IngestHistory;
import dev.ridethrough.verification.history.ResultHistory;
import dev.ridethrough.verification.history.Violations;
import dev.ridethrough.verification.history.WindowTiming;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The checked history of a finished run. */
public record RunReport(
    IngestHistory ingest, ResultHistory results, DelayChecker delays, Violations violations) {
  /** Returns the fields that every scenario prints, in a map to which it may add. */
  public Map<String, @Nullable Object> listFields() {
    List<WindowTiming> timings = delays.timings();
    Distribution latencies = ingest.getLatencies();
    Distribution normalDelays = delays.computeNormalDelays();
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("violation_count", violations.countViolations());
    fields.put("violations", violations.getCounts());
    fields.put("normal_delay_p50_ms", normalDelays.median());
    fields.put("normal_delay_p99_ms", normalDelays.p99());
    fields.put("recovery_delay_max_ms", delays.computeRecoveryDelays().max());
    fields.put("time_to_exact_max_ms", delays.computeTimesToExact().max());
    fields.put(
        "unavailable_group_count",
        timings.stream().mapToLong(WindowTiming::unavailableGroupCount).sum());
    fields.put("near_zero_unavailable_group_count", countNearZeroUnavailableGroups());
    fields.put("acknowledgement_p99_ms", latencies.p99());
    fields.put("acknowledgement_max_ms", latencies.max());
    fields.put("acknowledged_count", ingest.getAcceptedCount());
    fields.put("rejected_count", ingest.getRejectedCount());
    fields.put("fault_count", delays.faults().size());
    fields.put("window_count", timings.size());
    fields.put(
        "approximate_window_count",
        timings.stream().filter(WindowTiming::hadApproximateVersion).count());
    fields.put(
        "never_usable_window_count",
        timings.stream().filter(timing -> timing.usableAtMillis().isEmpty()).count());
    long revisionCount = timings.stream().mapToLong(WindowTiming::lastRevision).sum();
    if (revisionCount > 0) {
      fields.put("revision_count", revisionCount);
      fields.put(
          "final_delay_max_ms",
          Distribution.ofValues(
                  timings.stream()
                      .flatMapToLong(
                          timing ->
                              timing.finalAtMillis().stream()
                                  .map(atMillis -> atMillis - timing.endMillis())))
              .max());
    }
    fields.put("uncertain_window_count", results.countUncertainWindows());
    fields.put("checked_version_count", results.countCheckedVersions());
    fields.put("receipt_count", results.getReceiptCount());
    return fields;
  }

  public long countNearZeroUnavailableGroups() {
    return delays.timings().stream().mapToLong(WindowTiming::nearZeroUnavailableGroupCount).sum();
  }
}
