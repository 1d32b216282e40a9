package dev.ridethrough.formats;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.ValueRange;
import java.time.Duration;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Detects dates that are written as numbers, such as 20270106 or the spreadsheet serial 46393. One
 * such number among others is epoch milliseconds, but a whole batch of them is a column of dates.
 * See journal/silent-misreads.md.
 */
final class NumericDates {
  /** The years 1990 to 2049. */
  private static final ValueRange SERIAL_RANGE = new ValueRange(32_874, 54_788);

  /** With a shorter pane, times within the first minute of 1970 are plausible test data. */
  private static final long MIN_SERIAL_PANE_MILLIS = Duration.ofMinutes(10).toMillis();

  /** A batch of multiples of this is milliseconds. */
  private static final long ROUND_MILLIS = 100;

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

  /** If every value of {@code column} is a date, rejects their rows or adds a warning. */
  static void checkColumn(RowBatch batch, int column, InputSchema schema) {
    ColumnVector vector = batch.getColumn(column);
    int[] rows =
        IntStream.range(0, batch.getRowCount())
            .filter(row -> !batch.isRejected(row) && !vector.isNull(row))
            .toArray();
    long[] numbers = Arrays.stream(rows).mapToLong(vector::getLong).toArray();
    Optional<String> problem = rows.length == 0 ? Optional.empty() : findProblem(numbers);
    if (problem.isEmpty()) {
      return;
    }
    String message =
        "%s is a number such as %s in every record of the batch, which %s"
            .formatted(schema.getColumnName(column), numbers[0], problem.get());
    if (SERIAL_RANGE.containsValue(numbers[0]) && schema.paneMillis() < MIN_SERIAL_PANE_MILLIS) {
      batch.addWarning(message);
    } else {
      Arrays.stream(rows).forEach(row -> batch.rejectRow(row, message));
    }
  }

  private static Optional<String> findProblem(long[] numbers) {
    if (Arrays.stream(numbers).allMatch(SERIAL_RANGE::containsValue)
        && Arrays.stream(numbers).anyMatch(number -> number % ROUND_MILLIS != 0)) {
      return Optional.of(
          "looks like a spreadsheet date serial number; write the time in ISO 8601, or set"
              + " source.timestamp_format to epoch_millis");
    }
    return COMPACT_FORMATS.stream()
        .filter(format -> Arrays.stream(numbers).allMatch(format::matchesNumber))
        .map(CompactFormat::pattern)
        .reduce((first, second) -> first + ", " + second)
        .map("looks like a date; set source.timestamp_format to %s or epoch_millis"::formatted);
  }
}
