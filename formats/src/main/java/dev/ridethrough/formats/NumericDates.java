package dev.ridethrough.formats;

import dev.ridethrough.core.block.ValueRange;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Detects numbers that are dates in a common notation as well as epoch milliseconds, such as
 * 20270106 or the spreadsheet serial 46393. See journal/single-record-input-rules.md.
 */
final class NumericDates {
  /** Days since 1970 from the year 1997 on, and spreadsheet serials up to the year 2050. */
  private static final ValueRange DAY_COUNT_RANGE = new ValueRange(10_000, 55_000);

  private static final List<CompactFormat> COMPACT_FORMATS =
      List.of(
          new CompactFormat("yyyyMMdd", 1970_01_01L, 2099_12_31L),
          new CompactFormat("yyyyMMddHHmm", 1970_01_01_0000L, 2099_12_31_2359L),
          new CompactFormat("yyMMddHHmmss", 10_01_01_000000L, 49_12_31_235959L),
          new CompactFormat("yyyyMMddHHmmss", 1970_01_01_000000L, 2099_12_31_235959L));

  private record CompactFormat(String pattern, ValueRange range, DateTimeFormatter formatter) {
    CompactFormat(String pattern, long minimum, long maximum) {
      this(
          pattern,
          new ValueRange(minimum, maximum),
          DateTimeFormatter.ofPattern(pattern.replace('y', 'u'), Locale.ROOT)
              .withResolverStyle(ResolverStyle.STRICT));
    }

    boolean matchesNumber(long number) {
      try {
        return range.containsValue(number) && formatter.parse(Long.toString(number)) != null;
      } catch (DateTimeParseException _) {
        return false;
      }
    }
  }

  private NumericDates() {}

  /** Returns null if {@code number} is epoch milliseconds without a declared format. */
  static @Nullable String findProblem(long number) {
    if (DAY_COUNT_RANGE.containsValue(number)) {
      return "may be a spreadsheet date serial number or a count of days since 1970; write the time"
          + " in ISO 8601, or set source.timestamp_format to epoch_millis";
    }
    return COMPACT_FORMATS.stream()
        .filter(format -> format.matchesNumber(number))
        .map(CompactFormat::pattern)
        .reduce((first, second) -> first + ", " + second)
        .map("looks like a date; set source.timestamp_format to %s or epoch_millis"::formatted)
        .orElse(null);
  }
}
