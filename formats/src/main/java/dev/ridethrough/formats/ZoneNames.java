package dev.ridethrough.formats;

import java.text.ParsePosition;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the zone name in a timestamp. {@link DateTimeFormatter} maps a name to one region that
 * uses it and discards the name, so it reads EST in July as New York's daylight-saving time.
 */
final class ZoneNames {
  /** Group 1 is a zone field; the other alternative skips a quoted literal. */
  private static final Pattern PATTERN_TOKEN = Pattern.compile("'[^']*'|(z+|v+|VV)");

  /** Matches a region ID, such as Europe/London, or an offset, such as UTC+01:00. */
  private static final Pattern EXPLICIT_ZONE = Pattern.compile(".*[/0-9].*");

  private static final int MAX_ABBREVIATION_LENGTH = 5;

  private static final List<DateTimeFormatter> NAME_FORMATTERS =
      Stream.of("z", "zzzz", "v", "vvvv").map(ZoneNames::createFormatter).toList();

  /** Abbreviations with one offset worldwide, unlike AST, BST, CDT, CST, IST and PST. */
  private static final Map<String, String> OFFSETS =
      Map.ofEntries(
          Map.entry("Z", "Z"),
          Map.entry("UT", "Z"),
          Map.entry("UTC", "Z"),
          Map.entry("GMT", "Z"),
          Map.entry("WET", "Z"),
          Map.entry("WEST", "+01:00"),
          Map.entry("CET", "+01:00"),
          Map.entry("MET", "+01:00"),
          Map.entry("CEST", "+02:00"),
          Map.entry("EET", "+02:00"),
          Map.entry("EEST", "+03:00"),
          Map.entry("SAST", "+02:00"),
          Map.entry("HKT", "+08:00"),
          Map.entry("JST", "+09:00"),
          Map.entry("AWST", "+08:00"),
          Map.entry("ACST", "+09:30"),
          Map.entry("ACDT", "+10:30"),
          Map.entry("AEST", "+10:00"),
          Map.entry("AEDT", "+11:00"),
          Map.entry("NZST", "+12:00"),
          Map.entry("NZDT", "+13:00"),
          Map.entry("EDT", "-04:00"),
          Map.entry("EST", "-05:00"),
          Map.entry("MDT", "-06:00"),
          Map.entry("MST", "-07:00"),
          Map.entry("PDT", "-07:00"),
          Map.entry("AKDT", "-08:00"),
          Map.entry("AKST", "-09:00"),
          Map.entry("HST", "-10:00"));

  private final DateTimeFormatter beforeNameFormatter;
  private final DateTimeFormatter throughNameFormatter;

  private ZoneNames(String pattern, int fieldStart, int fieldEnd) {
    beforeNameFormatter = createFormatter(pattern.substring(0, fieldStart).replaceAll("p+$", ""));
    throughNameFormatter = createFormatter(pattern.substring(0, fieldEnd));
  }

  /** Returns one instance for each zone field of a date-time pattern. */
  static List<ZoneNames> listFields(String pattern) {
    return PATTERN_TOKEN
        .matcher(pattern)
        .results()
        .filter(token -> token.group(1) != null)
        .map(token -> new ZoneNames(pattern, token.start(), token.end()))
        .toList();
  }

  /** Returns the text of this field, unless it is in an optional section that is absent. */
  Optional<String> findName(String timestamp) {
    int start = findParseEnd(beforeNameFormatter, timestamp);
    int end = findParseEnd(throughNameFormatter, timestamp);
    return start < end ? Optional.of(timestamp.substring(start, end).strip()) : Optional.empty();
  }

  /**
   * Returns the offset or region that {@code name} denotes at {@code time}.
   *
   * @param parsedZone the region that {@link DateTimeFormatter} chose for {@code name}
   */
  static ZoneId resolveName(
      String name, LocalDateTime time, ZoneId parsedZone, @Nullable ZoneId declaredZone)
      throws InvalidRecordException {
    if (EXPLICIT_ZONE.matcher(name).matches()) {
      return parsedZone;
    }
    String offset = OFFSETS.get(name.toUpperCase(Locale.ROOT));
    if (offset != null) {
      return ZoneOffset.of(offset);
    }
    if (name.equalsIgnoreCase(parsedZone.getId())) {
      return parsedZone;
    }
    Optional<ZoneId> zone =
        declaredZone == null ? Optional.empty() : matchName(name, time, declaredZone);
    if (zone.isEmpty() && name.length() > MAX_ABBREVIATION_LENGTH) {
      zone = matchName(name, time, parsedZone);
    }
    return zone.orElseThrow(
        () ->
            new InvalidRecordException(
                ("has the ambiguous zone name %1$s; write the UTC offset, or set source.time_zone"
                        + " to a region that uses %1$s on that date")
                    .formatted(name)));
  }

  /** Returns the offset that has {@code name} in {@code zone}, or the zone if two offsets do. */
  private static Optional<ZoneId> matchName(String name, LocalDateTime time, ZoneId zone) {
    return zone.getRules().getValidOffsets(time).stream()
        .filter(offset -> hasName(ZonedDateTime.ofStrict(time, offset, zone), name))
        .map(ZoneId.class::cast)
        .reduce((_, _) -> zone);
  }

  private static boolean hasName(ZonedDateTime time, String name) {
    return NAME_FORMATTERS.stream().map(time::format).anyMatch(name::equalsIgnoreCase);
  }

  private static int findParseEnd(DateTimeFormatter formatter, String text) {
    ParsePosition position = new ParsePosition(0);
    return formatter.parseUnresolved(text, position) == null ? 0 : position.getIndex();
  }

  private static DateTimeFormatter createFormatter(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .toFormatter(Locale.ENGLISH);
  }
}
