package dev.ridethrough.benchmarks.flink;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * One run of one engine.
 *
 * @param value readings per CPU-second, or the worst delay in milliseconds
 * @param details further figures by name
 */
record Measurement(long value, long violationCount, Map<String, Long> details) {
  Measurement {
    details = new TreeMap<>(details);
  }

  Map<String, Long> listFields(String valueName) {
    Map<String, Long> fields = new LinkedHashMap<>(Map.of(valueName, value));
    fields.putAll(details);
    fields.put("violation_count", violationCount);
    return fields;
  }
}
