package dev.ridethrough.postgres.value;

import static dev.ridethrough.postgres.type.Interval.DAY_MICROS;
import static dev.ridethrough.postgres.type.Interval.HOUR_MICROS;
import static dev.ridethrough.postgres.type.Interval.MINUTE_MICROS;
import static dev.ridethrough.postgres.type.Interval.SECOND_MICROS;

import dev.ridethrough.postgres.type.Interval;
import dev.ridethrough.postgres.type.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import org.jspecify.annotations.Nullable;

/**
 * The calendar of the types {@code timestamp} and {@code timestamptz}, in microseconds since 1970.
 * The zone of a {@code timestamp} is UTC.
 */
public final class Timestamps {
  private static final long MIN_MICROS = LocalDate.of(1, 1, 1).toEpochDay() * DAY_MICROS;
  private static final long END_MICROS = LocalDate.of(10_000, 1, 1).toEpochDay() * DAY_MICROS;

  /** PostgreSQL counts from 2000, which decides how it rounds. */
  public static final long ORIGIN_MICROS = LocalDate.of(2000, 1, 1).toEpochDay() * DAY_MICROS;

  private Timestamps() {}

  /** Keeps {@code digitCount} digits of the seconds' fraction. */
  public static long roundTime(long micros, int digitCount) {
    return checkRange(
        ORIGIN_MICROS
            + BigDecimal.valueOf(micros - ORIGIN_MICROS)
                .setScale(Math.min(0, digitCount - 6), RoundingMode.HALF_UP)
                .longValueExact());
  }

  public static Interval truncateInterval(String unitName, Interval interval) {
    String unit = TimeUnits.resolveUnit(unitName);
    long unitMicros = findClockUnitMicros(unit);
    int months = interval.months();
    if (unitMicros > 0) {
      return new Interval(months, interval.days(), interval.micros() / unitMicros * unitMicros);
    }
    return switch (unit) {
      case "day" -> new Interval(months, interval.days(), 0);
      case "month" -> new Interval(months, 0, 0);
      case "year" -> new Interval(months - months % 12, 0, 0);
      default -> throw TimeUnits.createUnitError(unitName, "interval");
    };
  }

  public static long checkRange(long micros) {
    if (micros < MIN_MICROS || micros >= END_MICROS) {
      throw SqlState.TIME_OUT_OF_RANGE.createError(
          "timestamp out of range; the years 1 to 9999 are supported");
    }
    return micros;
  }

  public static long convertToMicros(Instant time) {
    return Math.addExact(
        Math.multiplyExact(time.getEpochSecond(), SECOND_MICROS), time.getNano() / 1_000);
  }

  public static Instant convertToInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  public static LocalDateTime convertToFields(long micros, ZoneId zone) {
    return LocalDateTime.ofInstant(convertToInstant(micros), zone);
  }

  /** Returns the {@code timestamp} that a clock in {@code zone} shows. */
  public static long convertToLocal(long micros, ZoneId zone) {
    return checkRange(micros + getOffsetSeconds(micros, zone) * SECOND_MICROS);
  }

  /** A skipped local time has the offset before the change, and a repeated one that after it. */
  public static long resolveLocal(LocalDateTime local, ZoneId zone) {
    return checkRange(convertToMicros(local.atZone(zone).withLaterOffsetAtOverlap().toInstant()));
  }

  /** Months and days follow the calendar in {@code zone}. */
  public static long addInterval(long micros, Interval interval, ZoneId zone) {
    long result = micros;
    if (interval.months() != 0) {
      result = resolveLocal(convertToFields(result, zone).plusMonths(interval.months()), zone);
    }
    if (interval.days() != 0) {
      result = resolveLocal(convertToFields(result, zone).plusDays(interval.days()), zone);
    }
    return checkRange(Math.addExact(result, interval.micros()));
  }

  public static Interval computeDifference(long laterMicros, long earlierMicros) {
    long micros = Math.subtractExact(laterMicros, earlierMicros);
    return new Interval(0, (int) (micros / DAY_MICROS), micros % DAY_MICROS);
  }

  /** Subtracts field by field. A borrowed month has the length of the earlier time's month. */
  public static Interval computeAge(long laterMicros, long earlierMicros, ZoneId zone) {
    if (laterMicros < earlierMicros) {
      return subtractFields(
              convertToFields(earlierMicros, zone), convertToFields(laterMicros, zone))
          .negateInterval();
    }
    return subtractFields(convertToFields(laterMicros, zone), convertToFields(earlierMicros, zone));
  }

  public static long findBinStart(Interval width, long micros, long originMicros) {
    if (width.months() != 0 || width.computeTotalMicros().signum() <= 0) {
      throw SqlState.NOT_SUPPORTED.createError(
          "a bin of width=%s is not supported; it must be positive and have no months", width);
    }
    return checkRange(
        micros - Math.floorMod(micros - originMicros, width.computeTotalMicros().longValueExact()));
  }

  /** A unit below a day keeps the offset, so the two hours of a clock change stay apart. */
  public static long truncateTime(String unitName, long micros, ZoneId zone) {
    String unit = TimeUnits.resolveUnit(unitName);
    long unitMicros = findClockUnitMicros(unit);
    if (unitMicros > 0) {
      return micros - Math.floorMod(convertToLocal(micros, zone), unitMicros);
    }
    LocalDate date = convertToFields(micros, zone).toLocalDate();
    int year = date.getYear();
    LocalDate start =
        switch (unit) {
          case "day" -> date;
          case "week" -> date.with(DayOfWeek.MONDAY);
          case "month" -> date.withDayOfMonth(1);
          case "quarter" -> date.with(IsoFields.DAY_OF_QUARTER, 1);
          case "year" -> date.withDayOfYear(1);
          case "decade" -> LocalDate.of(year - year % 10, 1, 1);
          case "century" -> LocalDate.of(year - (year - 1) % 100, 1, 1);
          case "millennium" -> LocalDate.of(year - (year - 1) % 1_000, 1, 1);
          default -> throw TimeUnits.createUnitError(unitName, "timestamp");
        };
    return resolveLocal(start.atStartOfDay(), zone);
  }

  /** {@code zone} is null for a {@code timestamp}. */
  public static BigDecimal extractField(String unitName, long micros, @Nullable ZoneId zone) {
    String unit = TimeUnits.resolveUnit(unitName);
    if (unit.equals("epoch")) {
      return BigDecimal.valueOf(micros, 6);
    }
    long offsetSeconds = zone == null ? 0 : getOffsetSeconds(micros, zone);
    long localMicros = micros + offsetSeconds * SECOND_MICROS;
    BigDecimal clockField = findClockField(unit, Math.floorMod(localMicros, DAY_MICROS));
    if (clockField != null) {
      return clockField;
    }
    return switch (zone == null ? "" : unit) {
      case "timezone" -> BigDecimal.valueOf(offsetSeconds);
      case "timezone_hour" -> BigDecimal.valueOf(offsetSeconds / 3_600);
      case "timezone_minute" -> BigDecimal.valueOf(offsetSeconds / 60 % 60);
      default -> extractDateField(unit, Math.floorDiv(localMicros, DAY_MICROS));
    };
  }

  public static BigDecimal extractDateField(String unitName, long epochDay) {
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    return BigDecimal.valueOf(
        switch (TimeUnits.resolveUnit(unitName)) {
          case "epoch" -> epochDay * 86_400;
          case "day" -> date.getDayOfMonth();
          case "dow" -> date.getDayOfWeek().getValue() % 7;
          case "isodow" -> date.getDayOfWeek().getValue();
          case "doy" -> date.getDayOfYear();
          case "week" -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
          case "month" -> date.getMonthValue();
          case "quarter" -> date.get(IsoFields.QUARTER_OF_YEAR);
          case "year" -> date.getYear();
          case "isoyear" -> date.get(IsoFields.WEEK_BASED_YEAR);
          case "decade" -> date.getYear() / 10;
          case "century" -> Math.ceilDiv(date.getYear(), 100);
          case "millennium" -> Math.ceilDiv(date.getYear(), 1_000);
          default -> throw TimeUnits.createUnitError(unitName, "date or timestamp");
        });
  }

  /** In {@code epoch}, a year has 365.25 days. */
  public static BigDecimal extractIntervalField(String unitName, Interval interval) {
    String unit = TimeUnits.resolveUnit(unitName);
    BigDecimal clockField = findClockField(unit, interval.micros());
    if (clockField != null) {
      return clockField;
    }
    long years = interval.months() / 12;
    return switch (unit) {
      case "epoch" ->
          interval
              .computeTotalMicros()
              .movePointLeft(6)
              .add(BigDecimal.valueOf(years * 21 * 86_400 / 4));
      case "day" -> BigDecimal.valueOf(interval.days());
      case "month" -> BigDecimal.valueOf(interval.months() % 12);
      case "year" -> BigDecimal.valueOf(years);
      default -> throw TimeUnits.createUnitError(unitName, "interval");
    };
  }

  /** Returns 0 for a day or a larger unit. */
  private static long findClockUnitMicros(String unit) {
    return switch (unit) {
      case "microsecond" -> 1;
      case "millisecond" -> 1_000;
      case "second" -> SECOND_MICROS;
      case "minute" -> MINUTE_MICROS;
      case "hour" -> HOUR_MICROS;
      default -> 0;
    };
  }

  private static @Nullable BigDecimal findClockField(String unit, long micros) {
    return switch (unit) {
      case "microsecond" -> BigDecimal.valueOf(micros % MINUTE_MICROS);
      case "millisecond" -> BigDecimal.valueOf(micros % MINUTE_MICROS, 3);
      case "second" -> BigDecimal.valueOf(micros % MINUTE_MICROS, 6);
      case "minute" -> BigDecimal.valueOf(micros / MINUTE_MICROS % 60);
      case "hour" -> BigDecimal.valueOf(micros / HOUR_MICROS);
      default -> null;
    };
  }

  private static Interval subtractFields(LocalDateTime later, LocalDateTime earlier) {
    long micros = earlier.toLocalTime().until(later.toLocalTime(), ChronoUnit.MICROS);
    int days = later.getDayOfMonth() - earlier.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int monthDays = earlier.toLocalDate().lengthOfMonth();
    int months =
        12 * (later.getYear() - earlier.getYear())
            + later.getMonthValue()
            - earlier.getMonthValue();
    int totalMonths = days < 0 ? months - 1 : months;
    return new Interval(
        totalMonths, days < 0 ? days + monthDays : days, Math.floorMod(micros, DAY_MICROS));
  }

  private static long getOffsetSeconds(long micros, ZoneId zone) {
    return zone.getRules().getOffset(convertToInstant(micros)).getTotalSeconds();
  }
}
