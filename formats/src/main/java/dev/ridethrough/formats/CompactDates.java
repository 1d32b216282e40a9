package dev.ridethrough.formats;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.SourcePlan;
import java.time.YearMonth;
import java.util.stream.IntStream;

/**
 * Detects event times such as 20270106. One such number may be epoch milliseconds, but a whole
 * batch of them is a column of dates.
 */
final class CompactDates {
  private static final long MIN_DATE = 1970_01_01;
  private static final long MAX_DATE = 2099_12_31;

  private CompactDates() {}

  /** Rejects every row if the job declares no format and every valid event time is a date. */
  static void rejectIfAllDates(RowBatch batch, SourcePlan source) {
    if (source.textFormat().timestampFormat() != null
        || !streamValidRows(batch).allMatch(row -> isDate(batch.getEventTimeMillis(row)))) {
      return;
    }
    String message =
        source.columns().get(source.eventTimeIndex()).name()
            + " looks like a date in every record of the batch; set source.timestamp_format to"
            + " yyyyMMdd or epoch_millis";
    streamValidRows(batch).forEach(row -> batch.rejectRow(row, message));
  }

  private static IntStream streamValidRows(RowBatch batch) {
    return IntStream.range(0, batch.getRowCount()).filter(row -> !batch.isRejected(row));
  }

  private static boolean isDate(long number) {
    int month = (int) (number / 100 % 100);
    return number >= MIN_DATE
        && number <= MAX_DATE
        && month >= 1
        && month <= 12
        && YearMonth.of((int) (number / 10_000), month).isValidDay((int) (number % 100));
  }
}
