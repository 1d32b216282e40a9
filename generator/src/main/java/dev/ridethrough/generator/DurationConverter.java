package dev.ridethrough.generator;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses durations such as 100ms, 30s, 5m and 1h. */
public final class DurationConverter implements ITypeConverter<Duration> {
  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,9})(ms|s|m|h)");

  @Override
  public Duration convert(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException("duration='" + text + "' needs a unit: ms, s, m or h");
    }
    return matcher.group(2).equals("ms")
        ? Duration.ofMillis(Long.parseLong(matcher.group(1)))
        : Duration.parse("PT" + text);
  }
}
