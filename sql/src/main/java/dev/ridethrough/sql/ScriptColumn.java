package dev.ridethrough.sql;

import dev.ridethrough.core.plan.ColumnType;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A column of a CREATE TABLE statement.
 *
 * @param declaredType the tokens of its type, separated by spaces; empty for a computed column
 * @param type in the job file's spelling; null if the job cannot read the column
 * @param expression the tokens of a computed column, separated by spaces
 * @param isInstant whether Flink would align its windows to {@code table.local-time-zone}
 */
record ScriptColumn(
    String name,
    String declaredType,
    @Nullable String type,
    @Nullable String expression,
    boolean isInstant,
    boolean isMetadata,
    int lineNumber) {
  /**
   * A computed column that only gives a stored one the type TIMESTAMP.
   *
   * @param format the value of {@code source.timestamp_format}, if it needs one
   */
  record TimeConversion(String columnName, @Nullable String format, boolean isInstant) {}

  private record ConversionRule(Pattern pattern, @Nullable String format) {
    ConversionRule(String template, @Nullable String format) {
      this(
          Pattern.compile(
              template
                  .replace("(", "\\(")
                  .replace(")", "\\)")
                  .replace("[", "(?:")
                  .replace("]", ")?")
                  .replace("COLUMN", "[`\"]?(?<name>[^`\" ]+)[`\"]?")
                  .replace("FORMAT", "(?<format>'.+')"),
              Pattern.CASE_INSENSITIVE),
          format);
    }
  }

  /** Brackets enclose an optional part. */
  private static final List<ConversionRule> CONVERSION_RULES =
      List.of(
          new ConversionRule("TO_TIMESTAMP_LTZ ( COLUMN[ , 3] )", "epoch_millis"),
          new ConversionRule("TO_TIMESTAMP_LTZ ( COLUMN , 0 )", "epoch_seconds"),
          new ConversionRule("TO_TIMESTAMP ( FROM_UNIXTIME ( COLUMN ) )", "epoch_seconds"),
          new ConversionRule("TO_TIMESTAMP ( FROM_UNIXTIME ( COLUMN / 1000 ) )", "epoch_millis"),
          new ConversionRule("TO_TIMESTAMP ( COLUMN[ , FORMAT] )", null),
          new ConversionRule("CAST ( COLUMN AS TIMESTAMP[ ( 3 )] )", null));

  private static final Pattern LENGTH = Pattern.compile(" \\( \\d+ \\)");
  private static final Pattern DECIMAL =
      Pattern.compile("DECIMAL ?\\( ?([1-9]|[12]\\d|3[0-8]) ?(?:, ?(\\d{1,2}) ?)?\\)");

  static ScriptColumn readColumn(ScriptTokens tokens) {
    int lineNumber = tokens.getLineNumber();
    String name = tokens.readName();
    if (tokens.tryConsume("AS")) {
      String expression = tokens.readUntil("COMMENT").formatTokens();
      tokens.readUntil();
      return new ScriptColumn(name, "", null, expression, false, false, lineNumber);
    }
    String type =
        tokens
            .readUntil("NOT NULL", "NULL", "CONSTRAINT", "PRIMARY KEY", "METADATA", "COMMENT")
            .formatTokens()
            .toUpperCase(Locale.ROOT);
    if (type.isEmpty()) {
      throw tokens.createSyntaxError("the type of " + name);
    }
    if (type.matches("(ROW|MAP|ARRAY|MULTISET)\\b.*")) {
      // Its fields may have constraints and comments too.
      tokens.readUntil();
      return new ScriptColumn(name, type, null, null, false, false, lineNumber);
    }
    boolean _ = tokens.tryConsume("NOT NULL") || tokens.tryConsume("NULL");
    boolean isMetadata = tokens.tryConsume("METADATA");
    if (isMetadata) {
      tokens.readUntil();
    }
    boolean isInstant = type.contains("_LTZ") || type.contains("LOCAL");
    return new ScriptColumn(
        name,
        isMetadata ? "" : type,
        isMetadata ? null : convertType(type),
        null,
        isInstant,
        isMetadata,
        lineNumber);
  }

  boolean isDecimal() {
    return type != null && type.startsWith("DECIMAL");
  }

  /** Returns the type to which Flink rounds a number that a query inserts into this column. */
  Optional<ColumnType> findFixedPointType() {
    Matcher decimal = DECIMAL.matcher(Objects.requireNonNullElse(type, ""));
    if (decimal.matches()) {
      int scale = Integer.parseInt(Objects.requireNonNullElse(decimal.group(2), "0"));
      int precision = Integer.parseInt(decimal.group(1));
      return Optional.of(new ColumnType(ColumnType.Kind.DECIMAL, precision, scale))
          .filter(_ -> scale <= Math.min(precision, Limits.MAX_STORED_PRECISION));
    }
    return Optional.of(Expressions.BIGINT)
        .filter(_ -> type != null && type.matches("INT|INTEGER|BIGINT"));
  }

  Optional<TimeConversion> findTimeConversion() {
    for (ConversionRule rule : expression == null ? List.<ConversionRule>of() : CONVERSION_RULES) {
      Matcher match = rule.pattern.matcher(expression);
      if (match.matches()) {
        String literal = match.namedGroups().containsKey("format") ? match.group("format") : null;
        String format =
            literal == null ? rule.format : new ScriptTokens.Token(literal, 0, 0, 0).getValue();
        return Optional.of(new TimeConversion(match.group("name"), format, rule.format != null));
      }
    }
    return Optional.empty();
  }

  /** Passes an unknown type on, so that the planner names it. */
  private static @Nullable String convertType(String type) {
    return switch (LENGTH.matcher(type).replaceFirst("")) {
      case "TINYINT", "SMALLINT" -> "INT";
      case "CHAR", "VARCHAR" -> "VARCHAR";
      case "TIMESTAMP",
          "TIMESTAMP_LTZ",
          "TIMESTAMP WITH LOCAL TIME ZONE",
          "TIMESTAMP WITHOUT TIME ZONE" ->
          "TIMESTAMP";
      case "DATE", "TIME", "BYTES", "BINARY", "VARBINARY" -> null;
      default ->
          type.replaceFirst("^(NUMERIC|DEC)\\b", "DECIMAL")
              .replaceFirst("^DECIMAL$", "DECIMAL(10,0)");
    };
  }
}
