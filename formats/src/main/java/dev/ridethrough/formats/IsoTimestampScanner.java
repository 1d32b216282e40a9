package dev.ridethrough.formats;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/**
 * Scans {@code yyyy-MM-ddTHH:mm:ss[.fraction](Z|+HH:mm|-HH:mm)} without allocating. It is the fast
 * path of {@link TimestampParser}, which gives the same value for the same text.
 */
final class IsoTimestampScanner {
  private static final int SECONDS_END = 19;
  private static final int OFFSET_LENGTH = 6;

  /** Exceeds the limit of every field, also when multiplied by 100. */
  private static final int NOT_DIGITS = 100_000;

  private long epochMillis;

  /** Returns whether the range is exactly such a timestamp. */
  boolean scanTimestamp(byte[] bytes, int start, int end) {
    if (end - start <= SECONDS_END || !hasPunctuation(bytes, start)) {
      return false;
    }
    int year = readTwoDigits(bytes, start) * 100 + readTwoDigits(bytes, start + 2);
    int month = readTwoDigits(bytes, start + 5);
    int day = readTwoDigits(bytes, start + 8);
    int hour = readTwoDigits(bytes, start + 11);
    int minute = readTwoDigits(bytes, start + 14);
    int second = readTwoDigits(bytes, start + 17);
    if (!isValidDate(year, month, day) || hour > 23 || minute > 59 || second > 59) {
      return false;
    }
    long epochDay = LocalDate.of(year, month, day).toEpochDay();
    epochMillis = (((epochDay * 24 + hour) * 60 + minute) * 60 + second) * 1000;
    return scanOffset(bytes, scanFraction(bytes, start + SECONDS_END, end), end);
  }

  long getEpochMillis() {
    return epochMillis;
  }

  private int scanFraction(byte[] bytes, int start, int end) {
    if (bytes[start] != '.') {
      return start;
    }
    int position = start + 1;
    int limit = Math.min(end, position + 9);
    for (int weight = 100; position < limit && isDigit(bytes[position]); weight /= 10) {
      epochMillis += (long) weight * (bytes[position++] - '0');
    }
    return position == start + 1 ? start : position;
  }

  private boolean scanOffset(byte[] bytes, int start, int end) {
    if (end - start != OFFSET_LENGTH) {
      return end - start == 1 && bytes[start] == 'Z';
    }
    int hours = readTwoDigits(bytes, start + 1);
    int minutes = readTwoDigits(bytes, start + 4);
    epochMillis += (bytes[start] == '-' ? 60_000L : -60_000L) * (hours * 60 + minutes);
    return (bytes[start] == '+' || bytes[start] == '-')
        && bytes[start + 3] == ':'
        && hours < 18
        && minutes < 60;
  }

  private static boolean hasPunctuation(byte[] bytes, int start) {
    return bytes[start + 4] == '-'
        && bytes[start + 7] == '-'
        && (bytes[start + 10] == 'T' || bytes[start + 10] == ' ')
        && bytes[start + 13] == ':'
        && bytes[start + 16] == ':';
  }

  private static boolean isValidDate(int year, int month, int day) {
    return year <= 9999
        && month >= 1
        && month <= 12
        && day >= 1
        && day <= Month.of(month).length(Year.isLeap(year));
  }

  private static int readTwoDigits(byte[] bytes, int position) {
    return isDigit(bytes[position]) && isDigit(bytes[position + 1])
        ? (bytes[position] - '0') * 10 + bytes[position + 1] - '0'
        : NOT_DIGITS;
  }

  private static boolean isDigit(byte value) {
    return value >= '0' && value <= '9';
  }
}
