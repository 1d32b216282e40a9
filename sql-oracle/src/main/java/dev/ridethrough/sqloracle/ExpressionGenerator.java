package dev.ridethrough.sqloracle;

import static dev.ridethrough.sqloracle.SqlText.fillTemplate;
import static dev.ridethrough.sqloracle.SqlText.fillTemplates;
import static dev.ridethrough.sqloracle.SqlText.fromCommon;

import java.util.List;
import java.util.random.RandomGenerator;

/** Generates expressions over the columns of {@link GeneratedJob}. None fails on any record. */
final class ExpressionGenerator {
  /** H2 gives a quotient more digits, and fails where Ridethrough's output is NULL. */
  private static final String REFERENCE_QUOTIENT =
      "CAST(CAST(%s AS DECIMAL(70,30)) / NULLIF(%s, 0) AS DECIMAL(38,6))";

  private final RandomGenerator random;
  private final String timeZone;

  ExpressionGenerator(RandomGenerator random, String timeZone) {
    this.timeZone = timeZone;
    this.random = random;
  }

  String selectOption(String... options) {
    return options[random.nextInt(options.length)];
  }

  SqlText generateKey() {
    if (random.nextInt(14) == 0) {
      String unit = selectOption("DAY", "HOUR", "MINUTE", "SECOND");
      return new SqlText(
          "EXTRACT(%s FROM ts)".formatted(unit),
          "EXTRACT(%s FROM DATEADD(MILLISECOND, ts, TIMESTAMP WITH TIME ZONE '1970-01-01 00:00:00Z') AT TIME ZONE '%s')"
              .formatted(unit, timeZone));
    }
    return fromCommon(
        selectOption(
            "region",
            "region",
            "tag",
            "flag",
            "id",
            "id",
            "name",
            "quantity",
            "1",
            "MOD(id, 5)",
            "UPPER(tag)",
            "COALESCE(tag, 'none')",
            "ROUND(price / 400, 1)",
            "CASE WHEN amount > 50000 THEN 'high' WHEN amount > 0 THEN 'low' END"));
  }

  SqlText generateCondition(int depth) {
    return switch (random.nextInt(depth == 0 ? 1 : 6)) {
      case 0, 1 ->
          fromCommon(
              selectOption(
                  "flag",
                  "flag IS NOT TRUE",
                  "flag IS FALSE",
                  "tag IS NOT NULL",
                  "tag <> 'b'",
                  "tag LIKE '_%a%'",
                  "tag || name < 'b'",
                  "name NOT LIKE '%1'",
                  "region IN (1, 2, -1)",
                  "region NOT IN (0, 3)",
                  "region IS DISTINCT FROM 2",
                  "quantity BETWEEN 1 AND 6",
                  "price NOT BETWEEN 100 AND 200.5",
                  "amount > 0"));
      case 2 ->
          fillTemplate(
              "(%s " + selectOption("AND", "OR") + " %s)",
              generateCondition(depth - 1),
              generateCondition(depth - 1));
      case 3 -> fillTemplate("(NOT (%s))", generateCondition(depth - 1));
      default -> fillTemplate(selectComparison(), generateNumber(1), generateNumber(0));
    };
  }

  /** Returns an expression over aggregates. */
  SqlText generateValue() {
    return switch (random.nextInt(14)) {
      case 0 -> fillTemplate("(%s + %s)", generateAggregate(), generateAggregate());
      case 1 -> fillTemplate("(%s - %s)", generateAggregate(), generateAggregate());
      case 2 -> fillTemplate("(%s * -1.5)", generateAggregate());
      case 3 ->
          fillTemplates(
              "(CAST(%s AS DECIMAL(38,6)) / %s)",
              REFERENCE_QUOTIENT, generateAggregate(), generateAggregate());
      case 4 -> fillTemplate(selectOption("ABS(%s)", "COALESCE(%s, 0)"), generateAggregate());
      case 5 ->
          fillTemplate(
              "CASE WHEN %s > 100000 THEN %s ELSE %s END",
              generateAggregate(), generateAggregate(), generateAggregate());
      default -> generateAggregate();
    };
  }

  /** The condition may read {@code value} by its {@code alias}. */
  SqlText generateHaving(SqlText value, String alias) {
    return fillTemplate(
        selectComparison(),
        random.nextBoolean() ? generateAggregate() : new SqlText(alias, value.reference()),
        fromCommon(selectOption("0", "3", "60000")));
  }

  /** Returns a percentile, or the first or last value, of a DECIMAL or an integer. */
  SqlText generateSelection(SqlText number, String timeColumn) {
    if (random.nextBoolean()) {
      // H2's own function rounds the rank to the nearest one, unlike the standard and PostgreSQL.
      String fraction = generateFraction();
      return fillTemplates(
          "PERCENTILE_DISC(" + fraction + ") WITHIN GROUP (ORDER BY %s)",
          "(ARRAY_AGG(%1$s ORDER BY %1$s) FILTER (WHERE %1$s IS NOT NULL))[CAST(GREATEST(1, CEIL("
              + fraction
              + " * COUNT(%1$s))) AS INT)]",
          number);
    }
    boolean isFirst = random.nextBoolean();
    return fillTemplates(
        (isFirst ? "FIRST_VALUE" : "LAST_VALUE") + "(%s)",
        "(ARRAY_AGG(%1$s ORDER BY TIME_COLUMN DIRECTION, %1$s DIRECTION) FILTER (WHERE %1$s IS NOT NULL))[1]"
            .replace("TIME_COLUMN", timeColumn)
            .replace("DIRECTION", isFirst ? "ASC" : "DESC"),
        number);
  }

  /** Returns an aggregate of type DOUBLE. H2 would compute further with decimals. */
  SqlText generateDoubleAggregate(SqlText number) {
    return switch (random.nextInt(4)) {
      case 0 -> fillTemplates("MAX(CAST(%s AS DOUBLE))", "MAX(NEAREST_DOUBLE(%s))", number);
      case 1 ->
          fillTemplates("MEDIAN(%s)", "NEAREST_DOUBLE(MEDIAN(CAST(%s AS DECIMAL(70,30))))", number);
      case 2 -> {
        String call = "PERCENTILE_CONT(" + generateFraction() + ") WITHIN GROUP (ORDER BY %s)";
        yield fillTemplates(
            call, "NEAREST_DOUBLE(" + call.formatted("CAST(%s AS DECIMAL(70,30))") + ")", number);
      }
      default ->
          fillTemplates(
              "SUM(CAST(%1$s * %1$s * %1$s AS DOUBLE))",
              "NEAREST_DOUBLE(SUM(EXACT_VALUE(NEAREST_DOUBLE(CAST(%1$s AS DECIMAL(70,10)) * %1$s *"
                  + " %1$s))))",
              number);
    };
  }

  private String generateFraction() {
    return selectOption("0", "0.05", "0.5", "0.95", "1");
  }

  SqlText generateAggregate() {
    SqlText filter =
        random.nextInt(5) == 0
            ? fillTemplate(" FILTER (WHERE %s)", generateCondition(1))
            : fromCommon("");
    SqlText number = generateNumber(random.nextInt(3));
    return switch (random.nextInt(12)) {
      case 0 -> fillTemplate("COUNT(*)%s", filter);
      case 11 -> {
        int precision = random.nextInt(4);
        yield fillTemplates(
            "COUNT(DISTINCT CAST(ts AS TIMESTAMP(" + precision + ")))%s",
            "COUNT(DISTINCT ts / " + Math.powExact(10, 3 - precision) + ")%s",
            filter);
      }
      case 10 -> generateVariance(filter);
      case 1 -> fillTemplate("COUNT(%s)%s", generateKey(), filter);
      case 2 -> fillTemplate("COUNT(DISTINCT %s)%s", generateKey(), filter);
      case 3 -> fillTemplate("MIN(%s)%s", number, filter);
      case 4 -> fillTemplate("MAX(%s)%s", number, filter);
      case 5 ->
          fillTemplates(
              "AVG(%s)%s",
              "CAST(AVG(CAST(%s AS DECIMAL(70,30)))%s AS DECIMAL(38,6))", number, filter);
      default -> fillTemplate("SUM(%s)%s", number, filter);
    };
  }

  /** H2's own functions compute with doubles, so the reference uses decimals. */
  private SqlText generateVariance(SqlText filter) {
    String name =
        selectOption("VAR_POP", "VAR_SAMP", "VARIANCE", "STDDEV_POP", "STDDEV_SAMP", "STDDEV");
    String squaredDeviations =
        "SUM(CAST(%1$s AS DECIMAL(70,30)) * %1$s)%2$s - AVG(CAST(%1$s AS DECIMAL(70,30)))%2$s *"
            + " SUM(%1$s)%2$s";
    String variance =
        "(%s) / NULLIF(COUNT(%%1$s)%%2$s - %d, 0)"
            .formatted(squaredDeviations, name.endsWith("POP") ? 0 : 1);
    String value = name.startsWith("VAR") ? variance : "DECIMAL_SQRT(%s)".formatted(variance);
    // The first CAST removes the error of AVG, which would otherwise decide ties.
    return fillTemplates(
        name + "(%s)%s",
        "CAST(CAST(%s AS DECIMAL(70,20)) AS DECIMAL(38,6))".formatted(value),
        generateNumber(0),
        filter);
  }

  SqlText generateNumber(int depth) {
    if (depth == 0) {
      return fromCommon(selectOption("amount", "amount", "price", "quantity"));
    }
    SqlText operand = generateNumber(depth - 1);
    List<String> unaryTemplates =
        List.of(
            "(- %s)",
            "ABS(%s)",
            "FLOOR(%s)",
            "CEIL(%s)",
            "ROUND(%s, 1)",
            "(%s * 0.25)",
            "(%s * quantity)",
            "NULLIF(%s, 3)",
            "COALESCE(%s, 7)",
            "CAST(%s AS DECIMAL(18,1))");
    return switch (random.nextInt(7)) {
      case 0 -> fillTemplate("(%s + %s)", operand, generateNumber(0));
      case 1 -> fillTemplate("(%s - %s)", operand, generateNumber(0));
      case 2 ->
          fillTemplate(
              "CASE WHEN %s THEN %s ELSE %s END", generateCondition(0), operand, generateNumber(0));
      case 3 ->
          fromCommon(
              selectOption(
                  "CASE WHEN quantity <> 0 THEN amount / quantity END",
                  "CASE region WHEN 1 THEN amount WHEN 2 THEN price END",
                  "MOD(amount, 1000)"));
      default -> fillTemplate(unaryTemplates.get(random.nextInt(unaryTemplates.size())), operand);
    };
  }

  private String selectComparison() {
    return "(%s " + selectOption("<", "<=", ">", ">", ">=", "<>") + " %s)";
  }
}
