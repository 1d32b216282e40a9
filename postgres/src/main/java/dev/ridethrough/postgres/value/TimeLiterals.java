package dev.ridethrough.postgres.value;

import static dev.ridethrough.postgres.type.Interval.DAY_MICROS;
import static dev.ridethrough.postgres.type.Interval.HOUR_MICROS;
import static dev.ridethrough.postgres.type.Interval.MINUTE_MICROS;
import static dev.ridethrough.postgres.type.Interval.SECOND_MICROS;

import dev.ridethrough.postgres.type.Interval;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses times in ISO 8601 order, zones and intervals. It refuses PostgreSQL's other spellings. */
public final class TimeLiterals {
  private static final Pattern TIME =
      Pattern.compile(
          "(?i)(\\d{4})-(\\d\\d?)-(\\d\\d?)"
              + "(?:(?:T| +)(\\d\\d?):(\\d\\d)(?::(\\d\\d)(\\.\\d{1,18})?)?| +|$)"
              + " *(?:([-+])(\\d\\d?)(?::?(\\d\\d)(?::(\\d\\d))?)?|([a-z][\\w/+:-]*))?");

  /** As in POSIX, a positive offset after a name is west of Greenwich. */
  private static final Pattern POSIX_ZONE =
      Pattern.compile("(?:UTC|GMT|)([-+])(\\d\\d?)(?::(\\d\\d))?");

  /** An abbreviation stands for a fixed offset in hours, whatever the date. */
  private static final Map<String, Integer> HOURS_BY_ABBREVIATION =
      Stream.of(
              "Z=0 UTC=0 GMT=0 WET=0 BST=1 CET=1 CEST=2 EET=2 EEST=3 JST=9"
                  .concat(" EDT=-4 EST=-5 CDT=-5 CST=-6 MDT=-6 MST=-7 PDT=-7 PST=-8")
                  .split(" "))
          .map(entry -> entry.split("=", 2))
          .collect(Collectors.toMap(parts -> parts[0], parts -> Integer.valueOf(parts[1])));

  private static final Map<String, String> REGIONS_BY_UPPER_CASE =
      ZoneId.getAvailableZoneIds().stream()
          .filter(name -> name.contains("/") && !name.startsWith("SystemV"))
          .collect(Collectors.toMap(name -> name.toUpperCase(Locale.ROOT), name -> name));

  private static final Pattern INTERVAL_PART =
      Pattern.compile(
          " *([-+]?)(?:(\\d{1,9}):([0-5]?\\d)(?::([0-5]?\\d(?:\\.\\d{1,18})?))?(?= |$)"
              + "|(\\d{1,18})(\\.\\d{1,18})? *([a-z]+|$))");
  private static final Pattern ISO_INTERVAL =
      Pattern.compile(
          "P(?:(\\d+)Y)?(?:(\\d+)M)?(?:(\\d+)W)?(?:(\\d+)D)?(?:T(?:(\\d+)H)?(?:(\\d+)M)?(?:([\\d.]+)S)?)?");
  private static final List<String> ISO_UNITS = List.of("y", "mon", "w", "d", "h", "m", "s");

  /** {@code zone} is null if the text names none. */
  public record ParsedTime(LocalDate date, LocalDateTime local, @Nullable ZoneId zone) {}

  private TimeLiterals() {}

  public static ParsedTime parseTime(String text) {
    Matcher parts = TIME.matcher(text.equalsIgnoreCase("epoch") ? "1970-01-01 Z" : text.strip());
    if (!parts.matches()) {
      throw SqlState.INVALID_TIME.createError(
          "the time \"%s\" is not supported; write it like 2027-01-31 12:00:00+01", text);
    }
    LocalDate date = LocalDate.of(parseCount(parts, 1), parseCount(parts, 2), parseCount(parts, 3));
    long fractionMicros =
        parts.group(7) == null ? 0 : (long) Math.rint(Double.parseDouble(parts.group(7)) * 1e6);
    int hour = parseCount(parts, 4);
    LocalDateTime local =
        hour == 24 && parseCount(parts, 5) + parseCount(parts, 6) + fractionMicros == 0
            ? date.plusDays(1).atStartOfDay()
            : date.atTime(hour, parseCount(parts, 5), parseCount(parts, 6));
    ZoneId zone = parts.group(12) == null ? null : resolveZone(parts.group(12));
    if (parts.group(8) != null) {
      int seconds =
          3_600 * parseCount(parts, 9) + 60 * parseCount(parts, 10) + parseCount(parts, 11);
      zone = ZoneOffset.ofTotalSeconds(parts.group(8).equals("-") ? -seconds : seconds);
    }
    return new ParsedTime(date, local.plus(fractionMicros, ChronoUnit.MICROS), zone);
  }

  public static ZoneId resolveZone(String text) {
    String name = text.toUpperCase(Locale.ROOT);
    if (HOURS_BY_ABBREVIATION.get(name) instanceof Integer hours) {
      return ZoneOffset.ofHours(hours);
    }
    if (REGIONS_BY_UPPER_CASE.get(name) instanceof String region) {
      return ZoneId.of(region);
    }
    Matcher parts = POSIX_ZONE.matcher(name);
    if (!parts.matches()) {
      throw SqlState.INVALID_ARGUMENT.createError(
          "time zone \"%s\" is not supported; use a name such as UTC or Europe/Berlin", text);
    }
    int seconds = 3_600 * parseCount(parts, 2) + 60 * parseCount(parts, 3);
    return ZoneOffset.ofTotalSeconds(parts.group(1).equals("-") ? seconds : -seconds);
  }

  public static Interval parseInterval(String text) {
    String content = expandIsoInterval(text.strip()).toLowerCase(Locale.ROOT);
    boolean isNegated = content.endsWith(" ago");
    content = content.replaceAll("^@| ago$", "").strip();
    Matcher part = INTERVAL_PART.matcher(content);
    Set<String> usedUnits = new HashSet<>();
    Interval sum = new Interval(0, 0, 0);
    int index = 0;
    do {
      if (!part.region(index, content.length()).lookingAt()) {
        throw createIntervalError(text);
      }
      index = part.end();
      Interval term;
      List<String> units = List.of("hour", "minute", "second", "millisecond", "microsecond");
      if (part.group(2) != null) {
        double seconds = part.group(4) == null ? 0 : Double.parseDouble(part.group(4));
        term =
            new Interval(
                0,
                0,
                parseCount(part, 2) * HOUR_MICROS
                    + parseCount(part, 3) * MINUTE_MICROS
                    + (long) Math.rint(seconds * SECOND_MICROS));
      } else {
        units = List.of(part.group(7).isEmpty() ? "second" : TimeUnits.resolveUnit(part.group(7)));
        double fraction = part.group(6) == null ? 0 : Double.parseDouble(part.group(6));
        term = createInterval(units.getFirst(), Long.parseLong(part.group(5)), fraction);
      }
      if (!units.stream().allMatch(usedUnits::add)) {
        throw createIntervalError(text);
      }
      sum = sum.addInterval(part.group(1).equals("-") ? term.negateInterval() : term);
    } while (index < content.length());
    return isNegated ? sum.negateInterval() : sum;
  }

  private static String expandIsoInterval(String text) {
    Matcher parts = ISO_INTERVAL.matcher(text);
    return parts.matches()
        ? IntStream.range(0, ISO_UNITS.size())
            .filter(index -> parts.group(index + 1) != null)
            .mapToObj(index -> parts.group(index + 1) + " " + ISO_UNITS.get(index))
            .collect(Collectors.joining(" "))
        : text;
  }

  private static Interval createInterval(String unit, long count, double fraction) {
    return switch (unit) {
      case "microsecond" -> createTime(1, count, fraction);
      case "millisecond" -> createTime(1_000, count, fraction);
      case "second" -> createTime(SECOND_MICROS, count, fraction);
      case "minute" -> createTime(MINUTE_MICROS, count, fraction);
      case "hour" -> createTime(HOUR_MICROS, count, fraction);
      case "day" -> createDays(0, count, fraction);
      case "week" -> createDays(0, 7 * count, 7 * fraction);
      case "month" -> createDays(count, 0, Interval.MONTH_DAYS * fraction);
      case "year" ->
          createDays(Math.multiplyExact(12, count) + (long) Math.rint(12 * fraction), 0, 0);
      default -> throw TimeUnits.createUnitError(unit, "interval");
    };
  }

  private static Interval createDays(long months, long days, double extraDays) {
    return new Interval(Math.toIntExact(months), Math.toIntExact(days + (long) extraDays), 0)
        .addInterval(createTime(DAY_MICROS, 0, extraDays % 1));
  }

  private static Interval createTime(long unitMicros, long count, double fraction) {
    double fractionMicros = fraction * (double) unitMicros;
    return new Interval(
        0,
        0,
        Math.addExact(
            Math.multiplyExact(unitMicros, count),
            (long) fractionMicros + (long) Math.rint(fractionMicros % 1)));
  }

  private static int parseCount(Matcher parts, int group) {
    return parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group));
  }

  private static PostgresException createIntervalError(String text) {
    return SqlState.INVALID_TIME.createError(
        "the interval \"%s\" is not supported; write it like 1 day 2 hours", text);
  }
}
