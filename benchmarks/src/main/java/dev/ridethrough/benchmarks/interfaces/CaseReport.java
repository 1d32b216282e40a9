package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.verification.run.Progress;
import java.util.LinkedHashMap;
import java.util.Map;

/** The figures of all cases by name, in the order in which they ran. */
final class CaseReport {
  private final Map<String, Object> cases = new LinkedHashMap<>();
  private long violationCount;

  void addCase(String name, Object figures) {
    Progress.printLine(name + " " + figures);
    cases.put(name, figures);
  }

  void addViolations(long count) {
    violationCount += count;
  }

  Map<String, Object> listFields() {
    Map<String, Object> fields = new LinkedHashMap<>(cases);
    fields.put("violation_count", violationCount);
    return fields;
  }
}
