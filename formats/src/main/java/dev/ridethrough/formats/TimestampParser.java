package dev.ridethrough.formats;

import dev.ridethrough.core.block.ValueRange;
import dev.ridethrough.core.plan.TextFormat;
import dev.ridethrough.core.plan.TimestampPattern;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.text.ParsePosition;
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
import java.time.zone.ZoneOffsetTransition;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts timestamps to epoch milliseconds, rounding down, as a {@link TextFormat} declares. */
final class TimestampParser {
  private static final String EPOCH_SECONDS = "epoch_seconds";
  private static final String EPOCH_MILLIS = "epoch_millis";

  /** The years 0000 to 9999 in UTC. */
  private static final long MIN_MILLIS = -62_167_219_200_000L;

  private static final long MAX_MILLIS = 253_402_300_799_999L;

  private static final long MAX_OFFSET_MILLIS = ZoneOffset.MAX.getTotalSeconds() * 1000L;

  /** As seconds this range is the years 1973 to 5138; as milliseconds it is 1970 to 1973. */
  private static final long MIN_AMBIGUOUS_NUMBER = 100_000_000L;

  private static final long MAX_AMBIGUOUS_NUMBER = 99_999_999_999L;

  /** The years 2001 to 2286. No common way to write a date as a number has 13 digits. */
  private static final ValueRange USUAL_MILLIS =
      new ValueRange(1_000_000_000_000L, 9_999_999_999_999L);

  private static final int MAX_ROUNDED_DIGITS = 7;

  /** Its texts can look like ISO 8601 with the month and the day exchanged. */
  private static final Pattern YEAR_DAY_FORMAT = Pattern.compile("[yu]'?-'?d");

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
  private final List<ZoneNames> zoneFields;

  /** The pattern with its UTC literals made unmatchable, or null if it has none. */
  private final @Nullable DateTimeFormatter localFormatter;

  private final boolean isYearDayFormat;

  /** Literal text that may name a time zone. Only the pattern of an earlier release has one. */
  private final @Nullable String ambiguousLiteral;

  private final BiPredicate<Long, Long> equivalenceTest;
  private final long millisPerUnit;
  private boolean hasAmbiguousTime;

  TimestampParser(TextFormat format) {
    this(format, (_, _) -> false);
  }

  /**
   * {@code equivalenceTest} gets both meanings, in order, of a local time that a clock change skips
   * or repeats. If it passes, the time is the earlier one.
   */
  TimestampParser(TextFormat format, BiPredicate<Long, Long> equivalenceTest) {
    this.equivalenceTest = equivalenceTest;
    declaredFormat = format.timestampFormat();
    zone = format.timeZone() == null ? null : ZoneId.of(format.timeZone());
    millisPerUnit = EPOCH_SECONDS.equals(declaredFormat) ? 1000 : 1;
    patternFormatter =
        declaredFormat == null || List.of(EPOCH_SECONDS, EPOCH_MILLIS).contains(declaredFormat)
            ? null
            : TimestampPattern.createFormatter(declaredFormat);
    zoneFields = declaredFormat == null ? List.of() : ZoneNames.listFields(declaredFormat);
    String pattern = declaredFormat == null ? "" : declaredFormat;
    String localPattern = TimestampPattern.disableLiterals(pattern, TimestampPattern::namesOnlyUtc);
    localFormatter =
        localPattern.equals(pattern) ? null : TimestampPattern.createFormatter(localPattern);
    ambiguousLiteral =
        TimestampPattern.findAmbiguousLiteral(pattern, format.timeZone()).orElse(null);
    isYearDayFormat = YEAR_DAY_FORMAT.matcher(pattern).find();
  }

  /** Returns whether the pattern gives an ISO 8601 text another meaning. */
  boolean overridesIsoText(byte[] bytes, int start, int end) {
    if (!isYearDayFormat) {
      return false;
    }
    try {
      TemporalAccessor _ =
          parseFields(new String(bytes, start, end - start, StandardCharsets.US_ASCII));
      return true;
    } catch (DateTimeException _) {
      return false;
    }
  }

  private static boolean matchesText(DateTimeFormatter formatter, String text) {
    ParsePosition position = new ParsePosition(0);
    return formatter.parseUnresolved(text, position) != null
        && position.getIndex() == text.length();
  }

  /** Returns whether, since the last call, it has refused a time that an earlier release read. */
  boolean takeAmbiguousTime() {
    boolean hadAmbiguousTime = hasAmbiguousTime;
    hasAmbiguousTime = false;
    return hadAmbiguousTime;
  }

  /** Returns a range of numbers that are valid epoch milliseconds as they are. */
  ValueRange getVerbatimRange() {
    return patternFormatter == null && millisPerUnit == 1 ? USUAL_MILLIS : ValueRange.EMPTY;
  }

  /** Returns whether {@link #scaleEpochNumber} may be applied to {@code number}. */
  boolean acceptsEpochNumber(long number) {
    return patternFormatter == null
        && number >= 0
        && (millisPerUnit == 1 ? number <= MAX_MILLIS : number <= MAX_MILLIS / 1000)
        && !isAmbiguous(number)
        && !contradictsZone(number)
        && findDateProblem(number) == null;
  }

  long scaleEpochNumber(long number) {
    return number * millisPerUnit;
  }

  long parseTimestamp(String text) throws InvalidRecordException {
    if (patternFormatter == null && NumberConverter.isNumber(text)) {
      BigDecimal number = new BigDecimal(text);
      long millis = convertEpochNumber(number);
      // Spreadsheets and printf round to six or seven digits. Java writes every digit, and no plus
      // sign.
      if (text.indexOf('+') > 0 && number.precision() <= MAX_ROUNDED_DIGITS) {
        NumberConverter.checkFloatingInteger(number.multiply(BigDecimal.valueOf(millisPerUnit)));
      }
      return millis;
    }
    try {
      return resolveFields(text, parseFields(text));
    } catch (DateTimeException | ArithmeticException _) {
      throw new InvalidRecordException(
          patternFormatter != null
              ? "is not a valid time in source.timestamp_format=" + declaredFormat
              : "is not a valid ISO 8601 time such as 2027-01-06T18:00:00Z, or an epoch number;"
                  + " for another layout set source.timestamp_format, such as 'dd/MM/yyyy HH:mm'");
    }
  }

  /** Converts a time without an offset in the declared zone. */
  long convertLocalMillis(long localMillis) throws InvalidRecordException {
    if (zone == null) {
      throw createAmbiguity(
          "is of a type without a time zone; use a type with one, or set source.time_zone, such as"
              + " UTC");
    }
    long epochSecond = Math.floorDiv(checkRange(localMillis), 1000);
    int nanos = Math.floorMod(localMillis, 1000) * 1_000_000;
    return convertLocalTime(LocalDateTime.ofEpochSecond(epochSecond, nanos, ZoneOffset.UTC), zone);
  }

  /** Returns whether {@code epochMillis} has a four-digit year at some UTC offset. */
  static boolean isInRange(long epochMillis) {
    return epochMillis >= MIN_MILLIS - MAX_OFFSET_MILLIS
        && epochMillis <= MAX_MILLIS + MAX_OFFSET_MILLIS;
  }

  static long checkRange(long epochMillis) throws InvalidRecordException {
    if (!isInRange(epochMillis)) {
      throw new InvalidRecordException("is outside the years 0 to 9999");
    }
    return epochMillis;
  }

  private boolean isAmbiguous(long number) {
    return declaredFormat == null
        && Math.abs(number) >= MIN_AMBIGUOUS_NUMBER
        && Math.abs(number) <= MAX_AMBIGUOUS_NUMBER;
  }

  /** A job that declares only a zone expects calendar times, not milliseconds counted from 0. */
  private boolean contradictsZone(long number) {
    return declaredFormat == null && zone != null && Math.abs(number) < MIN_AMBIGUOUS_NUMBER;
  }

  private @Nullable String findDateProblem(long number) {
    return declaredFormat != null ? null : NumericDates.findProblem(number);
  }

  private InvalidRecordException createAmbiguity(String problem) {
    hasAmbiguousTime = true;
    return new InvalidRecordException(problem);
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
          "looks like a spreadsheet date serial number; write the time in ISO 8601, or set"
              + " source.timestamp_format to epoch_millis");
    }
    if (contradictsZone(number.longValue())) {
      throw new InvalidRecordException(
          "looks like a date or a spreadsheet serial number, since as epoch milliseconds it is"
              + " within 2 days of 1970-01-01; write the time in ISO 8601, or set"
              + " source.timestamp_format to a pattern such as yyyyMMdd, or to epoch_millis");
    }
    String dateProblem = findDateProblem(number.longValue());
    if (dateProblem != null) {
      throw createAmbiguity(dateProblem);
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

  private long resolveFields(String text, TemporalAccessor fields) throws InvalidRecordException {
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
    return convertLocalTime(localTime, resolveZone(text, fields, localTime));
  }

  private ZoneId resolveZone(String text, TemporalAccessor fields, LocalDateTime localTime)
      throws InvalidRecordException {
    if (fields.isSupported(ChronoField.OFFSET_SECONDS)) {
      return ZoneOffset.from(fields);
    }
    ZoneId parsedZone = fields.query(TemporalQueries.zoneId());
    if (parsedZone != null) {
      Optional<String> name =
          zoneFields.stream().flatMap(field -> field.findName(text).stream()).findFirst();
      return ZoneNames.resolveName(name.orElse(parsedZone.getId()), localTime, parsedZone, zone);
    }
    if (ambiguousLiteral != null) {
      throw createAmbiguity(
          ("has the literal text %s, which may name a time zone; read it with the letters XXX, O or"
               + " z in source.timestamp_format, or set source.time_zone to the fixed offset that"
               + " it means, such as UTC")
              .formatted(ambiguousLiteral.strip()));
    }
    // A literal in an optional section may be absent from the text.
    if (localFormatter != null && !matchesText(localFormatter, text)) {
      return ZoneOffset.UTC;
    }
    if (zone == null) {
      throw new InvalidRecordException(
          "has no UTC offset; add one such as Z or +01:00, or set source.time_zone");
    }
    return zone;
  }

  private long convertLocalTime(LocalDateTime time, ZoneId timeZone) throws InvalidRecordException {
    ZoneOffsetTransition change = timeZone.getRules().getTransition(time);
    if (change == null) {
      return checkRange(time.atZone(timeZone).toInstant().toEpochMilli());
    }
    long earlierMillis =
        time.toInstant(change.isGap() ? change.getOffsetAfter() : change.getOffsetBefore())
            .toEpochMilli();
    if (!equivalenceTest.test(
        checkRange(earlierMillis), earlierMillis + change.getDuration().abs().toMillis())) {
      throw new InvalidRecordException(
          ("%s in %s because of a clock change; add the UTC offset, or if the sender's clock never"
                  + " changes, set source.time_zone to its fixed offset")
              .formatted(change.isGap() ? "does not exist" : "occurs twice", timeZone));
    }
    return earlierMillis;
  }
}
