package dev.ridethrough.formats;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.ValueRange;
import dev.ridethrough.core.plan.TimestampPattern;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The rules for timestamps in parser version 1, which guess dates from a whole batch of numbers,
 * and UTC from parts of a literal. They must not change, because a retry must store the same rows.
 */
final class Version1TimestampRules {
  /** The years 1990 to 2049. */
  private static final ValueRange SERIAL_RANGE = new ValueRange(32_874, 54_788);

  /** With a shorter pane, times within the first minute of 1970 are plausible test data. */
  private static final long MIN_SERIAL_PANE_MILLIS = Duration.ofMinutes(10).toMillis();

  /** A batch of multiples of this is milliseconds. */
  private static final long ROUND_MILLIS = 100;

  /** Finds a quoted name of UTC beside other literal text that is no offset or second zone. */
  private static final Pattern QUOTED_UTC_NAME =
      Pattern.compile("[\\d'] ?(Z|UTC|GMT)'(?![' (]*(\\+[' ]*|-'?)\\d|'?/'?\\p{L})");

  /** Finds the offset +00:00 at the end of a literal that also has constant digits of the time. */
  private static final Pattern TRAILING_UTC_OFFSET = Pattern.compile("\\d[' ]*\\+00(:?00)?[' ]*$");

  private Version1TimestampRules() {}

  static boolean namesUtc(String literal) {
    return TimestampPattern.namesOnlyUtc(literal)
        || QUOTED_UTC_NAME.matcher(literal).find()
        || TRAILING_UTC_OFFSET.matcher(literal).find();
  }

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
    return NumericDates.findCompactDateProblem(numbers);
  }
}
