package dev.ridethrough.postgres.compiler;

import static dev.ridethrough.postgres.compiler.DataType.INT2;
import static dev.ridethrough.postgres.compiler.DataType.INT4;
import static dev.ridethrough.postgres.compiler.DataType.INT8;
import static dev.ridethrough.postgres.compiler.DataType.NUMERIC;

import dev.ridethrough.postgres.value.Conversions;
import dev.ridethrough.postgres.value.Numerics;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;

/** The functions and operators of integers and {@code numeric}. */
final class NumberFunctions {
  private static final List<DataType> ONE = List.of(NUMERIC);
  private static final List<DataType> TWO = List.of(NUMERIC, NUMERIC);
  private static final DataType WHOLE = DataType.createNumeric(0);

  private NumberFunctions() {}

  static void addFunctions(FunctionTable table) {
    List.of(INT2, INT4, INT8).forEach(type -> addIntegerFunctions(table, type));
    addArithmetic(table, "+", BigDecimal::add);
    addArithmetic(table, "-", BigDecimal::subtract);
    addArithmetic(table, "*", BigDecimal::multiply);
    table.addJava(
        "/", TWO, NUMERIC, each -> Numerics.computeQuotient(each.getNumber(0), each.getNumber(1)));
    table.addJava(
        "% mod",
        TWO, NUMERIC, each -> Numerics.computeRemainder(each.getNumber(0), each.getNumber(1)));
    table.addJava(
        "^ pow power",
        TWO,
        NUMERIC,
        each -> Numerics.computePower(each.getNumber(0), each.getNumber(1)));
    table.addFunction("+", ONE, NUMERIC, (_, arguments) -> arguments.getFirst());
    addSignChange(table, "-", "-%s", each -> each.getNumber(0).negate());
    addSignChange(table, "@ abs", "abs(%s)", each -> each.getNumber(0).abs());
    table.addJava("sign", ONE, WHOLE, each -> BigDecimal.valueOf(each.getNumber(0).signum()));
    table.addJava("floor", ONE, WHOLE, each -> each.getNumber(0).setScale(0, RoundingMode.FLOOR));
    table.addJava(
        "ceil ceiling", ONE, WHOLE, each -> each.getNumber(0).setScale(0, RoundingMode.CEILING));
    addRounding(table, "round", RoundingMode.HALF_UP);
    addRounding(table, "trunc", RoundingMode.DOWN);
    table.addJava("sqrt", ONE, NUMERIC, each -> Numerics.computeSquareRoot(each.getNumber(0)));
    table.addJava("exp", ONE, NUMERIC, each -> Numerics.computeExponential(each.getNumber(0)));
    table.addJava("ln", ONE, NUMERIC, each -> Numerics.computeNaturalLogarithm(each.getNumber(0)));
    table.addJava(
        "log log10",
        ONE,
        NUMERIC,
        each -> Numerics.computeLogarithm(BigDecimal.TEN, each.getNumber(0)));
    table.addJava(
        "log",
        TWO,
        NUMERIC,
        each -> Numerics.computeLogarithm(each.getNumber(0), each.getNumber(1)));
  }

  private static void addIntegerFunctions(FunctionTable table, DataType type) {
    List<DataType> one = List.of(type);
    List<DataType> two = List.of(type, type);
    Function<LongBinaryOperator, JavaFunction> checker =
        operator ->
            each ->
                Conversions.checkInteger(
                    operator.applyAsLong(each.getLong(0), each.getLong(each.countValues() - 1)),
                    type.base());
    table.addNative("+", two, type, "%s + %s", checker.apply(Math::addExact));
    table.addNative("-", two, type, "%s - %s", checker.apply(Math::subtractExact));
    table.addNative("*", two, type, "%s * %s", checker.apply(Math::multiplyExact));
    table.addNative("&", two, type, "%s & %s", checker.apply((left, right) -> left & right));
    table.addNative("|", two, type, "%s | %s", checker.apply((left, right) -> left | right));
    table.addFunction("+", one, type, (_, arguments) -> arguments.getFirst());
    table.addNative("-", one, type, "-%s", checker.apply((value, _) -> Math.negateExact(value)));
    table.addNative(
        "@ abs", one, type, "abs(%s)", checker.apply((value, _) -> Math.absExact(value)));
    table.addJava(
        "/",
        two,
        type,
        checker.apply(
            (dividend, divisor) -> {
              Numerics.checkDivisor(divisor == 0);
              return Math.divideExact(dividend, divisor);
            }));
    table.addJava(
        "% mod",
        two,
        type,
        checker.apply(
            (dividend, divisor) -> {
              Numerics.checkDivisor(divisor == 0);
              return dividend % divisor;
            }));
  }

  /** The engine computes it if the result has a fixed scale. */
  private static void addArithmetic(
      FunctionTable table, String symbol, BinaryOperator<BigDecimal> operator) {
    JavaFunction function =
        each -> Numerics.checkNumber(operator.apply(each.getNumber(0), each.getNumber(1)));
    table.addFunction(
        symbol,
        TWO,
        NUMERIC,
        (compilation, arguments) -> {
          DataType left = arguments.getFirst().type();
          DataType right = arguments.getLast().type();
          boolean isProduct = symbol.equals("*");
          DataType result =
              DataType.createNumeric(
                  isProduct ? left.scale() + right.scale() : Math.max(left.scale(), right.scale()));
          if (left.hasSortKey() || right.hasSortKey() || result.hasSortKey()) {
            return compilation.callJava(function, NUMERIC, arguments, function);
          }
          return FunctionTable.compileNative(
              compilation,
              isProduct ? arguments : new Casts(compilation).alignTerms(arguments, symbol),
              result,
              "%s " + symbol + " %s",
              function);
        });
  }

  private static void addSignChange(
      FunctionTable table, String names, String template, JavaFunction function) {
    table.addFunction(
        names,
        ONE,
        NUMERIC,
        (compilation, arguments) ->
            arguments.getFirst().type().hasSortKey()
                ? compilation.callJava(function, NUMERIC, arguments, function)
                : FunctionTable.compileNative(
                    compilation, arguments, arguments.getFirst().type(), template, function));
  }

  private static void addRounding(FunctionTable table, String name, RoundingMode mode) {
    table.addJava(name, ONE, WHOLE, each -> each.getNumber(0).setScale(0, mode));
    table.addFunction(
        name,
        List.of(NUMERIC, INT4),
        NUMERIC,
        (compilation, arguments) ->
            compilation.callJava(
                mode,
                arguments.getLast().findValue() instanceof Long scale
                    ? DataType.createNumeric(Math.max(0, scale))
                    : NUMERIC,
                arguments,
                each -> Numerics.roundNumber(each.getNumber(0), each.getLong(1), mode)));
  }
}
