package dev.ridethrough.formats;

import dev.ridethrough.core.plan.TextFormat;
import java.nio.charset.StandardCharsets;
import java.time.Instant;

/** Writes a time as text that a job reads back as the same time. Not thread-safe. */
public final class TimestampFormatter {
  private static final String SYMMETRIC_DATE = "2000-01-01";

  private final TimestampParser parser;

  public TimestampFormatter(TextFormat format) {
    parser = new TimestampParser(format);
  }

  /** Returns ISO 8601, with the day before the month if the job's pattern reads it that way. */
  public String formatTimestamp(long epochMillis) {
    String text = Instant.ofEpochMilli(epochMillis).toString();
    byte[] probe =
        (SYMMETRIC_DATE + text.substring(SYMMETRIC_DATE.length()))
            .getBytes(StandardCharsets.US_ASCII);
    return parser.overridesIsoText(probe, 0, probe.length)
        ? text.replaceFirst("(-\\d\\d)(-\\d\\d)", "$2$1")
        : text;
  }
}
