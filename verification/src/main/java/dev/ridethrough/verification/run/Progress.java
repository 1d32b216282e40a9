package dev.ridethrough.verification.run;

import dev.ridethrough.verification.http.Json;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;

/** The standard output of a run: progress lines, then one JSON object. */
public final class Progress {
  private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("HH:mm:ss.SSS");

  private Progress() {}

  public static void printLine(String line) {
    System.out.println(TIME_FORMAT.format(LocalTime.now(ZoneOffset.UTC)) + " " + line);
  }

  /** Prints the report and returns the exit code, which is 0 only without violations. */
  public static int printReport(Map<String, ?> report) {
    System.out.println(Json.MAPPER.writeValueAsString(report));
    return Long.valueOf(0).equals(report.get("violation_count")) ? 0 : 1;
  }
}
