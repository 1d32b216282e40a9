package dev.ridethrough.runtime.http.routes;

import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.QueryParameters;
import dev.ridethrough.runtime.http.TimeParameters;
import dev.ridethrough.runtime.result.KeyFilter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Parses the {@code key.COLUMN=value} parameters of a request. The empty value matches NULL. */
final class KeyParameters {
  private static final String PREFIX = "key.";

  private KeyParameters() {}

  static KeyFilter parseFilter(QueryPlan query, QueryParameters parameters) {
    Map<Integer, List<@Nullable Object>> valuesByKeyIndex = new TreeMap<>();
    List<Column> columns = query.resultSchema().keyColumns();
    List<String> names = columns.stream().map(Column::name).toList();
    for (Map.Entry<String, List<String>> parameter : parameters.values().entrySet()) {
      if (parameter.getKey().startsWith(PREFIX)) {
        int keyIndex = names.indexOf(parameter.getKey().substring(PREFIX.length()));
        if (keyIndex < 0) {
          throw new ProblemException(
              HttpResponseStatus.BAD_REQUEST,
              "%s names no key column of query=%s; its key columns are %s"
                  .formatted(parameter.getKey(), query.name(), names));
        }
        valuesByKeyIndex.put(keyIndex, parseValues(columns.get(keyIndex), parameter.getValue()));
      }
    }
    return new KeyFilter(valuesByKeyIndex);
  }

  private static List<@Nullable Object> parseValues(Column column, List<String> texts) {
    List<@Nullable Object> values = new ArrayList<>();
    for (String text : texts) {
      values.add(parseValue(column, text));
      if (text.isEmpty()) {
        values.add(null);
      }
    }
    return values;
  }

  private static @Nullable Object parseValue(Column column, String text) {
    String name = PREFIX + column.name();
    try {
      return switch (column.type().kind()) {
        case VARCHAR -> text;
        case INT, BIGINT, DECIMAL -> text.isEmpty() ? null : new BigDecimal(text);
        case DOUBLE -> text.isEmpty() ? null : roundToDouble(new BigDecimal(text));
        case BOOLEAN -> text.isEmpty() ? null : parseBoolean(text);
        case TIMESTAMP ->
            text.isEmpty() ? null : Instant.ofEpochMilli(TimeParameters.parseTime(name, text));
      };
    } catch (IllegalArgumentException e) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "%s=%s is not a value of type %s".formatted(name, text, column.type().kind()));
    }
  }

  /** A number beyond the range of DOUBLE stays as it is, and matches no key. */
  private static BigDecimal roundToDouble(BigDecimal number) {
    double rounded = number.doubleValue();
    return Double.isFinite(rounded) ? Values.fromDouble(rounded) : number;
  }

  private static Boolean parseBoolean(String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException(text);
    };
  }
}
