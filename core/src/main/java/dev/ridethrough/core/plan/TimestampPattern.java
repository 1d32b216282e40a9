package dev.ridethrough.core.plan;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the planner and the parser must agree on about a date-time pattern. */
public final class TimestampPattern {
  /** Adjacent quoted text and characters that are not pattern letters or brackets. */
  private static final Pattern LITERAL = Pattern.compile("(?:'[^']*+'|[^A-Za-z\\[\\]'])++");

  private static final Pattern UTC_LITERAL =
      Pattern.compile("([ 0.:,_(\\[-]*(Z|(ETC/)?(UTC|GMT)|\\+ ?0| -00:?00))+[ 0.:,_)\\]-]*");
  private static final Pattern ZONE_OR_OFFSET =
      Pattern.compile("(?<!\\p{L})(Z|ZULU|UTC?|GMT)(?!\\p{L})|[+-] ?\\d");
  private static final Pattern NONZERO_OFFSET = Pattern.compile("[+-] ?[0:]*[1-9]");

  private static final ZonedDateTime SAMPLE_TIME =
      ZonedDateTime.parse("2027-11-23T10:45:56.789+01:00[Europe/Berlin]");

  private TimestampPattern() {}

  public static DateTimeFormatter createFormatter(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  /** Returns false if the pattern cannot read a date from its own output. */
  public static boolean mayReadDate(String pattern) {
    DateTimeFormatter formatter = createFormatter(pattern);
    try {
      // The output has all optional sections, although they may be alternatives.
      return pattern.contains("[")
          || formatter.parse(formatter.format(SAMPLE_TIME)).query(TemporalQueries.localDate())
              != null;
    } catch (DateTimeException _) {
      return false;
    }
  }

  /** Returns whether a literal names UTC and nothing else, unlike GMT+1 or GMT/BST. */
  public static boolean namesOnlyUtc(String literal) {
    return UTC_LITERAL.matcher(normalizeLiteral(literal)).matches();
  }

  /** Returns {@code pattern} with the literals that pass {@code filter} made unmatchable. */
  public static String disableLiterals(String pattern, Predicate<String> filter) {
    return LITERAL.matcher(pattern).replaceAll(match -> filter.test(match.group()) ? "\0" : "$0");
  }

  /**
   * Returns a literal that may name a zone, unless a fixed {@code timeZone} decides its meaning.
   */
  public static Optional<String> findAmbiguousLiteral(String pattern, @Nullable String timeZone) {
    ZoneId zone = timeZone == null ? null : ZoneId.of(timeZone).normalized();
    return LITERAL
        .matcher(pattern)
        .results()
        .map(MatchResult::group)
        .filter(literal -> !namesOnlyUtc(literal) && !ZoneOffset.UTC.equals(zone))
        .filter(literal -> ZONE_OR_OFFSET.matcher(normalizeLiteral(literal)).find())
        .filter(
            literal ->
                !(zone instanceof ZoneOffset
                    && NONZERO_OFFSET.matcher(normalizeLiteral(literal)).find()))
        .findFirst();
  }

  private static String normalizeLiteral(String literal) {
    return literal.replace("'", "").toUpperCase(Locale.ROOT);
  }
}
