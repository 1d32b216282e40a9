package dev.ridethrough.formats;

import dev.ridethrough.core.block.ValueRange;
import dev.ridethrough.core.plan.TextFormat;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts timestamps to epoch milliseconds, rounding down, as a {@link TextFormat} declares. */
final class TimestampParser {
  private static final String EPOCH_SECONDS = "epoch_seconds";
  private static final String EPOCH_MILLIS = "epoch_millis";

  /** The years 0001 to 9999. */
  private static final long MIN_MILLIS = -62_135_596_800_000L;

  private static final long MAX_MILLIS = 253_402_300_799_999L;

  /** As seconds this range is the years 1973 to 5138; as milliseconds it is 1970 to 1973. */
  private static final long MIN_AMBIGUOUS_NUMBER = 100_000_000L;

  private static final long MAX_AMBIGUOUS_NUMBER = 99_999_999_999L;

  private static final DateTimeFormatter ISO_FORMATTER =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendPattern("['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[ ][XXXXX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private final @Nullable String declaredFormat;
  private final @Nullable DateTimeFormatter patternFormatter;
  private final @Nullable ZoneId zone;
  private final long millisPerUnit;

  TimestampParser(TextFormat format) {
    declaredFormat = format.timestampFormat();
    zone = format.timeZone() == null ? null : ZoneId.of(format.timeZone());
    millisPerUnit = EPOCH_SECONDS.equals(declaredFormat) ? 1000 : 1;
    patternFormatter =
        declaredFormat == null || List.of(EPOCH_SECONDS, EPOCH_MILLIS).contains(declaredFormat)
            ? null
            : new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(declaredFormat)
                .parseDefaulting(ChronoField.ERA, 1)
                .toFormatter(Locale.ENGLISH)
                .withResolverStyle(ResolverStyle.STRICT);
  }

  /** Returns a range of numbers that are valid epoch milliseconds as they are. */
  ValueRange getVerbatimRange() {
    return patternFormatter == null && millisPerUnit == 1
        ? new ValueRange(MAX_AMBIGUOUS_NUMBER + 1, MAX_MILLIS)
        : ValueRange.EMPTY;
  }

  /** Returns whether {@link #scaleEpochNumber} may be applied to {@code number}. */
  boolean acceptsEpochNumber(long number) {
    return patternFormatter == null
        && number >= 0
        && (millisPerUnit == 1 ? number <= MAX_MILLIS : number <= MAX_MILLIS / 1000)
        && !isAmbiguous(number);
  }

  long scaleEpochNumber(long number) {
    return number * millisPerUnit;
  }

  long parseTimestamp(String text) throws InvalidRecordException {
    if (patternFormatter == null && NumberConverter.isNumber(text)) {
      return convertEpochNumber(new BigDecimal(text));
    }
    try {
      return resolveFields(parseFields(text));
    } catch (DateTimeException | ArithmeticException _) {
      throw new InvalidRecordException(
          patternFormatter != null
              ? "is not a valid time in source.timestamp_format=" + declaredFormat
              : "is not a valid ISO 8601 time such as 2027-01-06T18:00:00Z, or an epoch number;"
                  + " for another layout set source.timestamp_format, such as 'dd/MM/yyyy HH:mm'");
    }
  }

  /** Converts a time without an offset in the declared zone, or in UTC if none is declared. */
  long convertLocalMillis(long localMillis) throws InvalidRecordException {
    if (zone == null) {
      return checkRange(localMillis);
    }
    long epochSecond = Math.floorDiv(checkRange(localMillis), 1000);
    int nanos = Math.floorMod(localMillis, 1000) * 1_000_000;
    return convertLocalTime(LocalDateTime.ofEpochSecond(epochSecond, nanos, ZoneOffset.UTC), zone);
  }

  static boolean isInRange(long epochMillis) {
    return epochMillis >= MIN_MILLIS && epochMillis <= MAX_MILLIS;
  }

  static long checkRange(long epochMillis) throws InvalidRecordException {
    if (!isInRange(epochMillis)) {
      throw new InvalidRecordException("is outside the years 1 to 9999");
    }
    return epochMillis;
  }

  private boolean isAmbiguous(long number) {
    return declaredFormat == null
        && number >= MIN_AMBIGUOUS_NUMBER
        && number <= MAX_AMBIGUOUS_NUMBER;
  }

  private long convertEpochNumber(BigDecimal number) throws InvalidRecordException {
    BigDecimal millis = number.multiply(BigDecimal.valueOf(millisPerUnit));
    if (millis.abs().compareTo(BigDecimal.valueOf(MAX_MILLIS)) > 0) {
      throw new InvalidRecordException(
          millisPerUnit == 1
              ? "is after the year 9999 as epoch milliseconds; convert microseconds or"
                  + " nanoseconds to milliseconds"
              : "is after the year 9999 as epoch seconds; for milliseconds set"
                  + " source.timestamp_format to epoch_millis");
    }
    if (isAmbiguous(number.longValue())) {
      throw new InvalidRecordException(
          "looks like epoch seconds, since as milliseconds it is before 1974; set"
              + " source.timestamp_format to epoch_seconds or epoch_millis");
    }
    if (declaredFormat == null
        && number.longValue() < MIN_AMBIGUOUS_NUMBER
        && number.stripTrailingZeros().scale() > 0) {
      throw new InvalidRecordException(
          "looks like a spreadsheet date serial number; write the time in ISO 8601");
    }
    NumberConverter.checkFloatingInteger(number);
    return checkRange(millis.setScale(0, RoundingMode.FLOOR).longValueExact());
  }

  private TemporalAccessor parseFields(String text) {
    if (patternFormatter != null) {
      return patternFormatter.parse(text);
    }
    return ISO_FORMATTER.parse(text.endsWith("UTC") ? text.replace("UTC", "Z") : text);
  }

  private long resolveFields(TemporalAccessor fields) throws InvalidRecordException {
    LocalTime time = fields.query(TemporalQueries.localTime());
    if (time == null
        && Arrays.stream(ChronoField.values())
            .anyMatch(field -> field.isTimeBased() && fields.isSupported(field))) {
      throw new InvalidRecordException(
          "has an incomplete time of day in source.timestamp_format=%s; use HH, or hh with a"
              .formatted(declaredFormat));
    }
    LocalDateTime localTime =
        LocalDate.from(fields).atTime(time == null ? LocalTime.MIDNIGHT : time);
    ZoneId parsedZone =
        fields.isSupported(ChronoField.OFFSET_SECONDS)
            ? ZoneOffset.from(fields)
            : fields.query(TemporalQueries.zone());
    ZoneId effectiveZone = parsedZone != null ? parsedZone : zone;
    if (effectiveZone == null) {
      throw new InvalidRecordException(
          "has no UTC offset; add one such as Z or +01:00, or set source.time_zone");
    }
    return convertLocalTime(localTime, effectiveZone);
  }

  private static long convertLocalTime(LocalDateTime time, ZoneId zone)
      throws InvalidRecordException {
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(time);
    if (offsets.size() != 1) {
      throw new InvalidRecordException(
          "%s in %s because of a clock change; add the UTC offset, or set source.time_zone to a"
                  .formatted(offsets.isEmpty() ? "does not exist" : "occurs twice", zone)
              + " fixed offset");
    }
    return checkRange(time.toInstant(offsets.getFirst()).toEpochMilli());
  }
}
