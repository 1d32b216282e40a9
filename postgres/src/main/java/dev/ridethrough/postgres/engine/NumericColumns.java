package dev.ridethrough.postgres.engine;

import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the output columns that are {@code numeric} in PostgreSQL, but that the engine computes as
 * doubles: averages and quotients of exact numbers. Its decimals have a fixed scale, so a product
 * of two exact quotients would overflow.
 */
final class NumericColumns {
  /** A double has 15 certain digits, so 0.3 / 0.1 is 3. */
  private static final MathContext PRECISION = new MathContext(15);

  /** For each such function, one that returns a double only if an argument is a double. */
  private static final Map<String, String> EXACT_FUNCTIONS =
      Map.of(
          "/",
          "*",
          "//",
          "*",
          "avg",
          "sum",
          "stddev",
          "sum",
          "stddev_pop",
          "sum",
          "stddev_samp",
          "sum",
          "variance",
          "sum",
          "var_pop",
          "sum",
          "var_samp",
          "sum");

  private NumericColumns() {}

  /** Returns {@code fields} with the types that PostgreSQL gives the columns of {@code query}. */
  static List<Field> correctTypes(
      List<Field> fields, ObjectNode query, Function<ObjectNode, List<Field>> describer) {
    if (fields.stream().noneMatch(field -> field.type() == PostgresType.FLOAT8)) {
      return fields;
    }
    ObjectNode exactQuery = query.deepCopy();
    replaceFunctions(exactQuery);
    List<Field> exactFields;
    try {
      exactFields = exactQuery.equals(query) ? fields : describer.apply(exactQuery);
    } catch (PostgresException _) {
      // The replacement has no equivalent for these types, such as a sum of intervals.
      return fields;
    }
    return IntStream.range(0, fields.size())
        .mapToObj(
            index ->
                fields.get(index).type() == PostgresType.FLOAT8
                        && exactFields.get(index).type() == PostgresType.NUMERIC
                    ? exactFields.get(index)
                    : fields.get(index))
        .toList();
  }

  static BigDecimal convertDouble(double value) {
    if (!Double.isFinite(value)) {
      throw SqlState.NUMBER_OUT_OF_RANGE.createError("value=%s overflows numeric", value);
    }
    return new BigDecimal(value, PRECISION).stripTrailingZeros();
  }

  private static void replaceFunctions(JsonNode node) {
    if (EXACT_FUNCTIONS.get(SyntaxNodes.getText(node, "function_name").toLowerCase(Locale.ROOT))
        instanceof String name) {
      ((ObjectNode) node).put("function_name", name);
    }
    node.values().forEach(NumericColumns::replaceFunctions);
  }
}
