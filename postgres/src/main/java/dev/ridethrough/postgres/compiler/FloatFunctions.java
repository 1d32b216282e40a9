package dev.ridethrough.postgres.compiler;

import static dev.ridethrough.postgres.compiler.DataType.FLOAT4;
import static dev.ridethrough.postgres.compiler.DataType.FLOAT8;

import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.value.Conversions;
import dev.ridethrough.postgres.value.Numerics;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/** The functions and operators of floats. The engine's own would return infinity for an error. */
final class FloatFunctions {
  private static final List<DataType> ONE = List.of(FLOAT8);
  private static final double RADIANS_PER_DEGREE = Math.PI / 180;

  private FloatFunctions() {}

  static void addFunctions(FunctionTable table) {
    for (DataType left : List.of(FLOAT4, FLOAT8)) {
      for (DataType right : List.of(FLOAT4, FLOAT8)) {
        addOperators(table, List.of(left, right), left.equals(right) ? left : FLOAT8);
      }
      table.addFunction("+", List.of(left), left, (_, arguments) -> arguments.getFirst());
      table.addJava("-", List.of(left), left, each -> -each.getDouble(0));
      table.addJava("@ abs", List.of(left), left, each -> Math.abs(each.getDouble(0)));
    }
    table.addJava("pi", List.of(), FLOAT8, _ -> Math.PI);
    table.addJava(
        "atan2",
        List.of(FLOAT8, FLOAT8),
        FLOAT8,
        each -> Math.atan2(each.getDouble(0), each.getDouble(1)));
    table.addJava(
        "^ pow power",
        List.of(FLOAT8, FLOAT8),
        FLOAT8,
        each -> computePower(each.getDouble(0), each.getDouble(1)));
    table.addJava(
        "sign",
        ONE,
        FLOAT8,
        each -> each.getDouble(0) > 0 ? 1.0 : each.getDouble(0) < 0 ? -1.0 : 0.0);
    table.addJava(
        "exp",
        ONE,
        FLOAT8,
        each -> {
          boolean isInfinite = Double.isInfinite(each.getDouble(0));
          return Conversions.checkFloat(Math.exp(each.getDouble(0)), isInfinite, isInfinite);
        });
    addFunction(table, "round", Math::rint);
    addFunction(table, "trunc", value -> value < 0 ? Math.ceil(value) : Math.floor(value));
    addFunction(table, "floor", Math::floor);
    addFunction(table, "ceil ceiling", Math::ceil);
    addFunction(table, "sqrt", Math::sqrt);
    addFunction(table, "cbrt", Math::cbrt);
    addFunction(table, "ln", Math::log);
    addFunction(table, "log log10", Math::log10);
    addFunction(table, "degrees", value -> value / RADIANS_PER_DEGREE);
    addFunction(table, "radians", value -> value * RADIANS_PER_DEGREE);
    addFunction(table, "sin", Math::sin);
    addFunction(table, "cos", Math::cos);
    addFunction(table, "tan", Math::tan);
    addFunction(table, "asin", Math::asin);
    addFunction(table, "acos", Math::acos);
    addFunction(table, "atan", Math::atan);
  }

  /** A {@code real} result is that of doubles, rounded once more, which gives the same. */
  private static void addOperators(FunctionTable table, List<DataType> operands, DataType result) {
    for (String symbol : List.of("+", "-", "*", "/")) {
      char operator = symbol.charAt(0);
      boolean isReal = result.equals(FLOAT4);
      table.addJava(
          symbol,
          operands,
          result,
          each -> {
            double left = each.getDouble(0);
            double right = each.getDouble(1);
            Numerics.checkDivisor(operator == '/' && right == 0 && !Double.isNaN(left));
            double value =
                switch (operator) {
                  case '+' -> left + right;
                  case '-' -> left - right;
                  case '*' -> left * right;
                  default -> left / right;
                };
            return Conversions.checkFloat(
                isReal ? (float) value : value,
                Double.isInfinite(left) || Double.isInfinite(right),
                operator == '+'
                    || operator == '-'
                    || left == 0
                    || right == 0
                    || Double.isInfinite(right));
          });
    }
  }

  private static void addFunction(FunctionTable table, String names, DoubleUnaryOperator function) {
    table.addJava(
        names,
        ONE,
        FLOAT8,
        each -> {
          double argument = each.getDouble(0);
          double value = function.applyAsDouble(argument);
          if (!Double.isFinite(value) && !Double.isNaN(argument) && value != argument) {
            throw SqlState.NUMBER_OUT_OF_RANGE.createError(
                "input=%s is out of range for %s", argument, names.replace(" ", " and "));
          }
          return value;
        });
  }

  private static double computePower(double base, double exponent) {
    if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    if ((base == 0 && exponent < 0)
        || (base < 0 && !Double.isNaN(exponent) && Math.floor(exponent) != exponent)) {
      throw SqlState.INVALID_ARGUMENT.createError(
          "the power of base=%s and exponent=%s is undefined", base, exponent);
    }
    boolean isInfinite = Double.isInfinite(base) || Double.isInfinite(exponent);
    return Conversions.checkFloat(Math.pow(base, exponent), isInfinite, isInfinite || base == 0);
  }
}
