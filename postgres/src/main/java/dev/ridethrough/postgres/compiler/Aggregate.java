package dev.ridethrough.postgres.compiler;

import static dev.ridethrough.postgres.compiler.DataType.BOOL;
import static dev.ridethrough.postgres.compiler.DataType.FLOAT8;
import static dev.ridethrough.postgres.compiler.DataType.INT4;
import static dev.ridethrough.postgres.compiler.DataType.INT8;
import static dev.ridethrough.postgres.compiler.DataType.INTERVAL;
import static dev.ridethrough.postgres.compiler.DataType.NUMERIC;
import static dev.ridethrough.postgres.compiler.DataType.TEXT;

import dev.ridethrough.postgres.syntax.Expression;
import dev.ridethrough.postgres.type.Interval;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.value.Numerics;
import dev.ridethrough.postgres.value.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compiles one call of an aggregate or a window function.
 *
 * @param order the ORDER BY inside the call or WITHIN GROUP, or an empty text
 * @param suffix its FILTER and OVER clauses
 */
record Aggregate(
    Compilation compilation,
    Expression.Call call,
    List<Term> arguments,
    String order,
    String suffix) {
  static final Set<String> NAMES =
      Set.of(
          """
          any_value arg_max arg_min array_agg avg bool_and bool_or corr count covar_pop covar_samp \
          every max median min mode percentile_cont percentile_disc regr_intercept regr_slope \
          stddev stddev_pop stddev_samp string_agg sum var_pop var_samp variance\
          """
              .split(" "));
  static final Set<String> ORDERED_SET_NAMES = Set.of("mode", "percentile_cont", "percentile_disc");
  static final Set<String> WINDOW_NAMES =
      Set.of(
          "cume_dist dense_rank first_value lag last_value lead nth_value ntile percent_rank rank row_number"
              .split(" "));

  /** The values of WITHIN GROUP are the last argument. */
  Term compileCall() {
    Term term =
        call.window() != null && WINDOW_NAMES.contains(call.name())
            ? findWindowFunction()
            : findAggregate();
    if (term == null) {
      throw FunctionTable.createLookupError(call.name(), arguments);
    }
    return term;
  }

  private @Nullable Term findAggregate() {
    String name = call.name();
    if (arguments.isEmpty()) {
      return name.equals("count") ? formatCall(INT8, "count", "*") : null;
    }
    Term first = arguments.getFirst();
    DataType type = first.type();
    if (call.isDistinct() && type.hasSortKey() && !List.of("count", "min", "max").contains(name)) {
      throw SqlState.NOT_SUPPORTED.createError(
          "%s(DISTINCT) of intervals or of numbers with different scales is not supported", name);
    }
    if (arguments.size() > 1) {
      return arguments.size() == 2 ? findBinaryAggregate(first, arguments.getLast()) : null;
    }
    return switch (name) {
      case "count" -> formatCall(INT8, name, first.formatSortKey());
      case "min", "max" ->
          type.isArray() || type.equals(BOOL)
              ? null
              : formatCall(type.base().isText() ? TEXT : type, name, first.sql());
      case "any_value" -> formatCall(type, name, first.sql());
      case "bool_and", "bool_or", "every" ->
          formatCall(BOOL, name.replace("every", "bool_and"), coerceTerm(first, BOOL).sql());
      case "array_agg" -> {
        compilation.mayRepeatLongText = true;
        yield formatCall(type.createArrayType(), name, first.sql());
      }
      case "sum" -> findSum(first, NumericParts.VALUES);
      case "avg" -> findAverage(first);
      case "median" -> formatCall(FLOAT8, name, coerceTerm(first, FLOAT8).sql());
      case "mode" -> type.hasSortKey() ? null : formatCall(type, name, first.sql());
      case "stddev", "stddev_pop", "stddev_samp", "variance", "var_pop", "var_samp" ->
          findVariance(first);
      default -> null;
    };
  }

  private @Nullable Term findBinaryAggregate(Term first, Term second) {
    String name = call.name();
    return switch (name) {
      case "string_agg" -> compileStringAggregate(first, second);
      case "arg_max", "arg_min" ->
          formatCall(first.type(), name, first.sql() + ", " + second.formatSortKey());
      case "corr", "covar_pop", "covar_samp", "regr_intercept", "regr_slope" -> {
        String pair = Term.joinSql(List.of(coerceTerm(first, FLOAT8), coerceTerm(second, FLOAT8)));
        Term result = formatCall(FLOAT8, name, pair);
        // The engine returns NaN if a variable is constant.
        yield name.startsWith("covar")
            ? result
            : Term.formatTerm(FLOAT8, "nullif(%s, 'NaN')", result);
      }
      case "percentile_cont", "percentile_disc" -> compilePercentile(first, second);
      default -> null;
    };
  }

  private Term compileStringAggregate(Term value, Term separatorArgument) {
    compilation.mayRepeatLongText = true;
    Term separator = requireConstant(coerceTerm(separatorArgument, TEXT));
    Term text =
        formatCall(
            TEXT,
            call.name(),
            coerceTerm(value, TEXT).sql() + ", " + (separator.isNull() ? "''" : separator.sql()));
    return compilation.callJava(
        call.name(),
        TEXT,
        List.of(new Term(EngineValues.formatLimit(text.sql()), TEXT)),
        each -> {
          Texts.checkLength(each.getText(0).length());
          return each.getText(0);
        });
  }

  private Term compilePercentile(Term fractionArgument, Term valueArgument) {
    Object constant = requireConstant(coerceTerm(fractionArgument, FLOAT8)).findValue();
    double fraction = constant == null ? 0 : (Double) constant;
    if (!(fraction >= 0 && fraction <= 1)) {
      throw SqlState.NUMBER_OUT_OF_RANGE.createError(
          "percentile value %s is not between 0 and 1", fraction);
    }
    Term value =
        call.name().equals("percentile_cont") ? coerceTerm(valueArgument, FLOAT8) : valueArgument;
    boolean isDescending = call.order().getFirst().isDescending();
    // The engine ignores DESC for the fraction 0.
    boolean isMaximum = isDescending && fraction == 0;
    String sql =
        "%s(%s) WITHIN GROUP (ORDER BY %s%s)%s"
            .formatted(
                call.name(),
                EngineValues.formatLiteral(isMaximum ? 1 : fraction, FLOAT8),
                value.sql(),
                isDescending && !isMaximum ? " DESC" : "",
                suffix);
    return new Term(
        constant == null ? "(CASE WHEN false THEN " + sql + " END)" : sql, value.type());
  }

  private @Nullable Term findWindowFunction() {
    String name = call.name();
    int count = arguments.size();
    if (count == 0) {
      return switch (name) {
        case "row_number", "rank", "dense_rank" -> formatCall(INT8, name, "");
        case "percent_rank", "cume_dist" -> formatCall(FLOAT8, name, "");
        default -> null;
      };
    }
    Term first = arguments.getFirst();
    return switch (name + count) {
      case "ntile1" -> formatCall(INT4, name, requirePositive(first).sql());
      case "first_value1", "last_value1", "lag1", "lead1" ->
          formatCall(first.type(), name, first.sql());
      case "nth_value2" ->
          formatCall(
              first.type(), name, first.sql() + ", " + requirePositive(arguments.getLast()).sql());
      case "lag2", "lead2", "lag3", "lead3" -> {
        List<Term> values =
            new Casts(compilation)
                .unifyTerms(
                    List.of(first, count == 3 ? arguments.getLast() : Term.createUntyped(null, 0)),
                    name);
        Term offset = coerceTerm(arguments.get(1), INT4);
        Term result =
            formatCall(
                values.getFirst().type(),
                name,
                Term.joinSql(List.of(values.getFirst(), offset, values.getLast())));
        yield Term.formatTerm(
            result.type(), "CASE WHEN %s IS NOT NULL THEN %s END", offset, result);
      }
      default -> null;
    };
  }

  /** A number without a fixed scale is added up in {@code parts}. */
  private @Nullable Term findSum(Term term, NumericParts parts) {
    DataType type = term.type();
    if (type.equals(INTERVAL)) {
      List<Term> sums = new ArrayList<>();
      for (int position = 2; position <= 4; position++) {
        sums.add(
            formatCall(
                INT8,
                "sum",
                "CAST(split_part(" + term.sql() + ", ' ', " + position + ") AS BIGINT)"));
      }
      return compilation.callJava(
          "sum",
          INTERVAL,
          sums,
          each ->
              new Interval(
                  Math.toIntExact(each.getLong(0)),
                  Math.toIntExact(each.getLong(1)),
                  each.getLong(2)));
    }
    if (type.equals(NUMERIC)) {
      return compileSumOfParts(term, parts);
    }
    if (type.equals(INT8)) {
      return formatCall(DataType.createNumeric(0), "sum", term.sql());
    }
    return type.isInteger() || type.isFixedNumeric() || type.equals(FLOAT8)
        ? formatCall(type.isInteger() ? INT8 : type, "sum", term.sql())
        : null;
  }

  private Term compileSumOfParts(Term term, NumericParts parts) {
    List<Term> sums = new ArrayList<>();
    for (Term part : compilation.splitNumber(term, parts)) {
      sums.add(
          formatCall(part.type(), sums.size() < parts.getScaleIndex() ? "sum" : "max", part.sql()));
    }
    return compilation.callJava(parts, NUMERIC, sums, each -> parts.joinParts(each::getNumber));
  }

  /** Counts the values that are not NULL. A part of a number is faster to get than its sort key. */
  private Term compileCount(Term term) {
    Term value =
        term.type().equals(NUMERIC)
            ? compilation.splitNumber(term, NumericParts.VALUES).getLast()
            : term;
    return formatCall(INT8, "count", value.sql());
  }

  private @Nullable Term findAverage(Term term) {
    if (term.type().isFloat()) {
      return formatCall(FLOAT8, "avg", term.sql());
    }
    Term sum = findSum(term, NumericParts.VALUES);
    return sum == null
        ? null
        : FunctionTable.FUNCTIONS.compileCall(
            compilation,
            "/",
            List.of(sum.type().isInteger() ? coerceTerm(sum, NUMERIC) : sum, compileCount(term)));
  }

  private @Nullable Term findVariance(Term term) {
    if (term.type().isFloat()) {
      return formatCall(FLOAT8, call.name(), term.sql());
    }
    if (call.isDistinct() || !term.type().convertsImplicitly(NUMERIC)) {
      return null;
    }
    Term number = coerceTerm(term, NUMERIC);
    Term square = FunctionTable.FUNCTIONS.compileCall(compilation, "*", List.of(number, number));
    return compilation.callJava(
        call.name(),
        NUMERIC,
        List.of(
            compileCount(term),
            Objects.requireNonNull(findSum(number, NumericParts.VALUES)),
            Objects.requireNonNull(findSum(square, NumericParts.SQUARES))),
        each ->
            Numerics.computeVariance(
                each.getLong(0),
                each.getNumber(1),
                each.getNumber(2),
                !call.name().endsWith("_pop"),
                call.name().startsWith("stddev")));
  }

  private Term formatCall(DataType result, String name, String argumentSql) {
    String sql =
        name + "(" + (call.isDistinct() ? "DISTINCT " : "") + argumentSql + order + ")" + suffix;
    return new Term(EngineValues.formatCast(sql, result), result);
  }

  private Term coerceTerm(Term term, DataType type) {
    return new Casts(compilation).coerceTerm(term, type, call.name());
  }

  private Term requireConstant(Term term) {
    if (term.constant() == null) {
      throw SqlState.NOT_SUPPORTED.createError("%s needs a constant argument", call.name());
    }
    return term;
  }

  private Term requirePositive(Term term) {
    Term count = requireConstant(coerceTerm(term, INT4));
    if (count.findValue() instanceof Long value && value <= 0) {
      throw SqlState.INVALID_ARGUMENT.createError(
          "argument of %s must be greater than zero", call.name());
    }
    return count;
  }
}
