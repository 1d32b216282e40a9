package dev.ridethrough.sqloracle;

import static dev.ridethrough.sqloracle.SqlText.fillTemplate;
import static dev.ridethrough.sqloracle.SqlText.fillTemplates;
import static dev.ridethrough.sqloracle.SqlText.fromCommon;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates one query of nested aggregations, grouping sets, joins, unions and ranks. Each step is
 * a view with the window columns, the keys k0 and k1, and the values v0 and v1. In H2 it is a
 * table, whose column w identifies an inner window.
 */
final class CompositeQueryGenerator {
  private static final int INNER_SECONDS = 2;
  private static final List<String> ALL_KEYS = List.of("k0", "k1");
  private static final String WINDOW_COLUMNS = "window_start, window_end, window_time";

  /** See {@link QueryGenerator}. */
  private static final String PADDING =
      Stream.iterate(0, index -> index + 1)
          .limit(20)
          .map(index -> ", 0 AS p" + index)
          .collect(Collectors.joining());

  private final RandomGenerator random;
  private final ExpressionGenerator expressions;
  private final boolean hasTextKey;
  private final int slideSeconds;
  private final int sizeSeconds;
  private final List<String> views = new ArrayList<>();
  private final List<String> statements = new ArrayList<>();

  /** A step. {@code keyNames} are the columns that identify a group if it is the last. */
  private record Step(String name, List<String> keyNames, List<String> memberNames) {}

  CompositeQueryGenerator(RandomGenerator random, String partitionKey) {
    this.random = random;
    expressions = new ExpressionGenerator(random, "UTC");
    hasTextKey = partitionKey.equals("name");
    slideSeconds = INNER_SECONDS * (1 + random.nextInt(3));
    sizeSeconds = slideSeconds * (random.nextInt(3) > 0 ? 1 : 2);
  }

  GeneratedQuery generateQuery(String name) {
    Step last = generateStep(random.nextInt(4), false, true);
    String body = views.removeLast();
    return new GeneratedQuery(
        name,
        (views.isEmpty() ? "" : "WITH " + String.join(", ", views) + " ")
            + body.substring(body.indexOf('(') + 1, body.length() - 1),
        String.join(";", statements) + ";SELECT * FROM " + last.name,
        sizeSeconds * 1000L,
        slideSeconds * 1000L,
        0,
        "UTC",
        BigDecimal.valueOf(List.of(5, 20, 100).get(random.nextInt(3)), 3),
        BigDecimal.valueOf(random.nextInt(3) == 0 ? 500 : 0),
        last.keyNames,
        last.memberNames,
        List.of("v0", "v1"),
        null);
  }

  private Step generateStep(int depth, boolean isInner, boolean isLast) {
    return switch (depth == 0 ? -1 : random.nextInt(8)) {
      case -1 -> aggregateRecords(isInner, isLast);
      case 0 ->
          joinSteps(
              generateStep(depth - 1, isInner, false),
              aggregateStep(generateStep(0, isInner, false), List.of("k0"), false, false),
              isLast);
      case 1 ->
          uniteSteps(
              generateStep(depth - 1, isInner, false), generateStep(0, isInner, false), isLast);
      case 3 ->
          excludeMatches(
              generateStep(depth - 1, isInner, false),
              aggregateStep(generateStep(0, isInner, false), List.of("k0"), false, false),
              isLast);
      case 2 -> rankStep(generateStep(depth - 1, isInner, false), isLast);
      default -> {
        boolean cascades = !isInner && random.nextInt(3) == 0;
        yield aggregateStep(
            generateStep(depth - 1, isInner || cascades, false), selectKeys(), cascades, isLast);
      }
    };
  }

  private Step aggregateRecords(boolean isInner, boolean isLast) {
    String keys =
        "%s AS k0, %s AS k1"
            .formatted(
                expressions.selectOption("region", "region", "quantity", "quantity", "1"),
                hasTextKey
                    ? expressions.selectOption("name", "name", "tag")
                    : expressions.selectOption("id", "id", "quantity + 1"));
    SqlText filter = random.nextInt(3) == 0 ? expressions.generateCondition(1) : fromCommon("TRUE");
    SqlText input =
        new SqlText(
            "(SELECT *, %s FROM TABLE(%s) WHERE %s)"
                .formatted(keys, formatWindow("events", "ts", isInner), filter.subject()),
            "(SELECT *, %s, %s AS w FROM events WHERE ts >= $START AND ts < $END AND %s) AS records"
                .formatted(
                    keys, isInner ? "ts / " + INNER_SECONDS * 1000 : "0 * ts", filter.reference()));
    SqlText number = expressions.generateNumber(0);
    SqlText second =
        isLast && random.nextInt(4) == 0
            ? expressions.generateSelection(fromCommon("tag"), "ts")
            : generateSecondValue(number, "ts", isLast);
    return groupRows(
        input, isLast ? selectKeys() : ALL_KEYS, expressions.generateAggregate(), second, isLast);
  }

  private Step aggregateStep(Step step, List<String> keys, boolean cascades, boolean isLast) {
    String filter =
        random.nextInt(3) > 0
            ? "TRUE"
            : expressions.selectOption("v0 > 3", "v1 < 60000", "v0 IS NOT NULL", "k0 <> 1");
    SqlText input =
        new SqlText(
            "(SELECT * FROM %s WHERE %s)"
                .formatted(
                    cascades
                        ? "TABLE(%s)".formatted(formatWindow(step.name, "window_time", false))
                        : step.name,
                    filter),
            "(SELECT k0, k1, v0, v1, w AS t, %s AS w FROM %s WHERE %s) AS records"
                .formatted(cascades ? "0 * w" : "w", step.name, filter));
    SqlText value = fromCommon(expressions.selectOption("v0", "v1", "(v0 - v1)"));
    SqlText first =
        switch (random.nextInt(8)) {
          case 0 ->
              fromCommon(
                  expressions.selectOption(
                      "COUNT(*)", "COUNT(v1)", "COUNT(DISTINCT k1)", "COUNT(DISTINCT v0)"));
          case 1 ->
              fillTemplates(
                  "AVG(%s)", "CAST(AVG(CAST(%s AS DECIMAL(70,30))) AS DECIMAL(38,6))", value);
          case 2, 3 -> fillTemplate(expressions.selectOption("MIN(%s)", "MAX(%s)"), value);
          default -> fillTemplate("SUM(%s)", value);
        };
    return groupRows(
        input, keys, first, generateSecondValue(fromCommon("v1"), "t", isLast), isLast);
  }

  private SqlText generateSecondValue(SqlText number, String timeColumn, boolean isLast) {
    return switch (random.nextInt(isLast ? 4 : 3)) {
      case 0 -> expressions.generateSelection(number, timeColumn);
      case 3 -> expressions.generateDoubleAggregate(number);
      default -> fillTemplate(expressions.selectOption("SUM(%s)", "MAX(%s)", "COUNT(%s)"), number);
    };
  }

  /** H2 has no grouping sets, so its table is a union. */
  private Step groupRows(
      SqlText input, List<String> keys, SqlText first, SqlText second, boolean isLast) {
    boolean hasSets = keys.size() == 2 && random.nextInt(4) == 0;
    boolean isCube = random.nextBoolean();
    List<String> references = new ArrayList<>();
    for (int groupingId : !hasSets ? List.of(0) : isCube ? List.of(0, 1, 2, 3) : List.of(0, 1, 3)) {
      List<String> set =
          keys.stream().filter(key -> (groupingId & (key.equals("k0") ? 2 : 1)) == 0).toList();
      references.add(
          "SELECT w, %s, %d AS grouping_id%s, %s AS v0, %s AS v1 FROM %s GROUP BY w%s"
              .formatted(
                  formatKeys(set),
                  groupingId,
                  PADDING,
                  first.reference(),
                  second.reference(),
                  input.reference(),
                  appendItems(set)));
    }
    String subject =
        "SELECT %s%s, %s AS v0, %s AS v1 FROM %s GROUP BY window_start, window_end%s"
            .formatted(
                formatWindowColumns(isLast),
                isLast ? appendItems(keys) : ", " + formatKeys(keys),
                first.subject(),
                second.subject(),
                input.subject(),
                hasSets ? (isCube ? ", CUBE(k0, k1)" : ", ROLLUP(k0, k1)") : appendItems(keys));
    return addStep(
        subject,
        String.join(" UNION ALL ", references),
        hasSets ? List.of("k0", "k1", "grouping_id") : keys,
        List.of());
  }

  /** H2 has no FULL JOIN, so its table is a union. */
  private Step joinSteps(Step left, Step right, boolean isLast) {
    String type = expressions.selectOption("INNER", "LEFT", "RIGHT", "FULL");
    String condition =
        expressions.selectOption(
            "a.k0 = b.k0", "b.k0 = a.k0 AND a.v0 * 9 < b.v0", "a.v1 = b.v1", "a.k0 < b.k0");
    String columns = "COALESCE(a.k0, b.k0) AS k0, a.k1, a.v0, b.v1";
    String windowColumns =
        Stream.of(formatWindowColumns(isLast).split(", "))
            .map(name -> "COALESCE(a.%1$s, b.%1$s) AS %1$s".formatted(name))
            .collect(Collectors.joining(", "));
    String reference =
        "SELECT COALESCE(a.w, b.w) AS w, %s FROM %s a %%s JOIN %s b ON a.w = b.w AND %s"
            .formatted(columns, left.name, right.name, condition);
    return addStep(
        "SELECT %s, %s FROM %s a %s JOIN %s b ON a.window_start = b.window_start AND a.window_end = b.window_end AND %s"
            .formatted(windowColumns, columns, left.name, type, right.name, condition),
        type.equals("FULL")
            ? reference.formatted("LEFT")
                + " UNION ALL "
                + reference.formatted("RIGHT")
                + " WHERE a.w IS NULL"
            : reference.formatted(type),
        ALL_KEYS,
        List.of());
  }

  /** Keeps the rows that match one of two outer joins, or neither, by their window columns. */
  private Step excludeMatches(Step left, Step right, boolean isLast) {
    String template =
        "SELECT %s, a.k0, a.k1, a.v0, a.v1 FROM %s a"
            + " LEFT JOIN %3$s b ON a.%4$s = b.%4$s AND a.k0 = b.k0 + 2"
            + " LEFT JOIN %3$s c ON a.%4$s = c.%4$s AND a.k0 = c.k0 - 3"
            + " WHERE COALESCE(b.%4$s, c.%4$s) "
            + expressions.selectOption("IS NULL", "IS NOT NULL");
    String windowColumns = formatWindowColumns(isLast).replace("window_", "a.window_");
    return addStep(
        template.formatted(windowColumns, left.name, right.name, "window_end"),
        template.formatted("a.w", left.name, right.name, "w"),
        ALL_KEYS,
        List.of());
  }

  private Step uniteSteps(Step first, Step second, boolean isLast) {
    String template =
        "SELECT %1$s, k0, k1, v0, v1 FROM %2$s UNION ALL SELECT %1$s, k0, k1, v1, v0 FROM %3$s";
    return addStep(
        template.formatted(formatWindowColumns(isLast), first.name, second.name),
        template.formatted("w", first.name, second.name),
        ALL_KEYS,
        List.of());
  }

  /** The final ROW_NUMBER, whose bounds have another meaning, is left to {@link QueryGenerator}. */
  private Step rankStep(Step step, boolean isLast) {
    String function =
        expressions.selectOption("RANK", "DENSE_RANK", isLast ? "RANK" : "ROW_NUMBER");
    List<String> keys =
        random.nextInt(3) == 0 ? List.of() : List.of(expressions.selectOption("k0", "k0", "k1"));
    String order =
        "v0 "
            + expressions.selectOption("ASC", "DESC")
            + expressions.selectOption(" NULLS FIRST", " NULLS LAST")
            + (function.equals("ROW_NUMBER")
                ? ", k0 NULLS FIRST, k1 NULLS FIRST, v1 NULLS FIRST"
                : "");
    String template =
        "SELECT %s, k0, k1, v0, v1 FROM (SELECT *, %s() OVER (PARTITION BY %s%s ORDER BY %s) AS r"
            + " FROM %s) WHERE r <= %d";
    int limit = 1 + random.nextInt(4);
    return addStep(
        template.formatted(
            formatWindowColumns(isLast),
            function,
            "window_start, window_end",
            appendItems(keys),
            order,
            step.name,
            limit),
        template.formatted("w", function, "w", appendItems(keys), order, step.name, limit),
        keys,
        ALL_KEYS.stream().filter(key -> !keys.contains(key)).toList());
  }

  private Step addStep(
      String subject, String reference, List<String> keyNames, List<String> memberNames) {
    String name = "step" + views.size();
    views.add("%s AS (%s)".formatted(name, subject));
    statements.add("DROP TABLE IF EXISTS " + name);
    statements.add("CREATE TABLE %s AS %s".formatted(name, reference));
    return new Step(name, keyNames, memberNames);
  }

  private List<String> selectKeys() {
    return List.of(List.<String>of(), List.of("k0"), List.of("k0"), List.of("k1"), ALL_KEYS)
        .get(random.nextInt(5));
  }

  /** A key that is not grouped is NULL. */
  private String formatKeys(List<String> keys) {
    return "%s AS k0, %s AS k1"
        .formatted(
            keys.contains("k0") ? "k0" : "CAST(NULL AS INT)",
            keys.contains("k1")
                ? "k1"
                : hasTextKey ? "CAST(NULL AS VARCHAR)" : "CAST(NULL AS BIGINT)");
  }

  private String formatWindow(String table, String timeColumn, boolean isInner) {
    return isInner || sizeSeconds == slideSeconds
        ? "TUMBLE(TABLE %s, DESCRIPTOR(%s), INTERVAL '%d' SECOND)"
            .formatted(table, timeColumn, isInner ? INNER_SECONDS : sizeSeconds)
        : "HOP(TABLE %s, DESCRIPTOR(%s), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND)"
            .formatted(table, timeColumn, slideSeconds, sizeSeconds);
  }

  private static String formatWindowColumns(boolean isLast) {
    return isLast ? "window_start, window_end" : WINDOW_COLUMNS;
  }

  private static String appendItems(List<String> items) {
    return items.stream().map(item -> ", " + item).collect(Collectors.joining());
  }
}
