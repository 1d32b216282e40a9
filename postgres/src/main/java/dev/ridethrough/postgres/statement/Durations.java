package dev.ridethrough.postgres.statement;

import dev.ridethrough.postgres.type.SqlState;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the value of a timeout. */
public final class Durations {
  private static final Pattern DURATION =
      Pattern.compile(
          "(\\d{1,9}(?:\\.\\d+)?) *(|ms|milliseconds?|s|sec|seconds?|m|min|minutes?|h|hours?)");

  private Durations() {}

  /** A number without a unit counts milliseconds. */
  public static Duration parseDuration(String name, String text) {
    Matcher matcher = DURATION.matcher(text.strip());
    if (!matcher.matches()) {
      throw SqlState.INVALID_ARGUMENT.createError(
          "%s=%s is not a duration such as 500ms, 10s or 1min", name, text);
    }
    long unitMillis =
        switch (matcher.group(2)) {
          case "s", "sec", "second", "seconds" -> 1_000;
          case "m", "min", "minute", "minutes" -> 60_000;
          case "h", "hour", "hours" -> 3_600_000;
          default -> 1;
        };
    return Duration.ofMillis((long) Math.ceil(Double.parseDouble(matcher.group(1)) * unitMillis));
  }
}
