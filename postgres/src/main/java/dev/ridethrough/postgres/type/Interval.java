package dev.ridethrough.postgres.type;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.DoubleUnaryOperator;

/** A value of the type {@code interval}. A month compares as 30 days, and a day as 24 hours. */
public record Interval(int months, int days, long micros) {
  public static final long SECOND_MICROS = 1_000_000;
  public static final long MINUTE_MICROS = 60 * SECOND_MICROS;
  public static final long HOUR_MICROS = 60 * MINUTE_MICROS;
  public static final long DAY_MICROS = 24 * HOUR_MICROS;
  public static final int MONTH_DAYS = 30;

  /** Returns the length by which intervals are compared. */
  public BigDecimal computeTotalMicros() {
    return BigDecimal.valueOf((long) months * MONTH_DAYS + days)
        .multiply(BigDecimal.valueOf(DAY_MICROS))
        .add(BigDecimal.valueOf(micros));
  }

  public Interval addInterval(Interval other) {
    return new Interval(
        Math.addExact(months, other.months),
        Math.addExact(days, other.days),
        Math.addExact(micros, other.micros));
  }

  public Interval negateInterval() {
    return new Interval(Math.negateExact(months), Math.negateExact(days), Math.negateExact(micros));
  }

  /** Multiplies or divides each field. A fraction of a month becomes days, and of a day time. */
  public Interval scaleFields(DoubleUnaryOperator scaler) {
    double scaledMonths = scaler.applyAsDouble(months);
    double scaledDays = scaler.applyAsDouble(days);
    double carriedDays = roundToMillionths(scaledMonths % 1 * MONTH_DAYS);
    double carriedSeconds =
        roundToMillionths((scaledDays % 1 + carriedDays - (long) carriedDays) * 86_400);
    double scaledMicros =
        Math.rint(scaler.applyAsDouble((double) micros) + carriedSeconds % 86_400 * SECOND_MICROS);
    if (!(Math.abs(scaledMicros) < 0x1p63 && Math.abs(scaledDays) < 0x1p31)) {
      throw new ArithmeticException("interval out of range");
    }
    return new Interval(
        Math.toIntExact((long) scaledMonths),
        Math.toIntExact((long) scaledDays + (long) carriedDays + (long) (carriedSeconds / 86_400)),
        (long) scaledMicros);
  }

  /** Returns the text of {@code IntervalStyle=postgres}. */
  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(" ");
    int[] counts = {months / 12, months % 12, days};
    String[] units = {" year", " mon", " day"};
    String positiveSign = "";
    for (int index = 0; index < counts.length; index++) {
      int count = counts[index];
      if (count != 0) {
        text.add((count > 0 ? positiveSign : "") + count + units[index] + (count == 1 ? "" : "s"));
        positiveSign = count < 0 ? "+" : "";
      }
    }
    if (micros != 0 || text.length() == 0) {
      text.add(
          String.format(
                  Locale.ROOT,
                  "%s%02d:%02d:%02d.%06d",
                  micros < 0 ? "-" : positiveSign,
                  Math.abs(micros / HOUR_MICROS),
                  Math.abs(micros / MINUTE_MICROS % 60),
                  Math.abs(micros / SECOND_MICROS % 60),
                  Math.abs(micros % SECOND_MICROS))
              .replaceFirst("\\.?0{1,6}$", ""));
    }
    return text.toString();
  }

  private static double roundToMillionths(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }
}
