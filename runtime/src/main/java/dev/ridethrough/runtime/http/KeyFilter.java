package dev.ridethrough.runtime.http;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.QueryPlan;
import io.helidon.http.Status;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The {@code key.COLUMN=value} parameters of a request. A group must match every named column, and
 * any of the values given for one column. The empty value matches NULL.
 */
final class KeyFilter {
  private static final String PREFIX = "key.";

  /** {@code values} is a sorted set, so that 7 and 7.0 are equal. */
  private record Condition(int keyIndex, Set<Object> values, boolean acceptsNull) {}

  private final List<Condition> conditions = new ArrayList<>();

  KeyFilter(QueryPlan query, QueryParameters parameters) {
    List<Column> columns = query.resultSchema().keyColumns();
    List<String> names = columns.stream().map(Column::name).toList();
    for (Map.Entry<String, List<String>> parameter : parameters.values().entrySet()) {
      if (parameter.getKey().startsWith(PREFIX)) {
        int keyIndex = names.indexOf(parameter.getKey().substring(PREFIX.length()));
        if (keyIndex < 0) {
          throw new ProblemException(
              Status.BAD_REQUEST_400,
              "%s names no key column of query=%s; its key columns are %s"
                  .formatted(parameter.getKey(), query.name(), names));
        }
        conditions.add(createCondition(keyIndex, columns.get(keyIndex), parameter.getValue()));
      }
    }
  }

  boolean acceptsEveryKey() {
    return conditions.isEmpty();
  }

  boolean acceptsKey(List<@Nullable Object> key) {
    for (Condition condition : conditions) {
      Object value = key.get(condition.keyIndex());
      if (value == null ? !condition.acceptsNull() : !condition.values().contains(value)) {
        return false;
      }
    }
    return true;
  }

  private static Condition createCondition(int keyIndex, Column column, List<String> texts) {
    Set<Object> values = new TreeSet<>();
    for (String text : texts) {
      Object value = parseValue(column, text);
      if (value != null) {
        values.add(value);
      }
    }
    return new Condition(keyIndex, values, texts.contains(""));
  }

  private static @Nullable Object parseValue(Column column, String text) {
    String name = PREFIX + column.name();
    try {
      return switch (column.type().kind()) {
        case VARCHAR -> text;
        case INT, BIGINT, DECIMAL, DOUBLE -> text.isEmpty() ? null : new BigDecimal(text);
        case BOOLEAN -> text.isEmpty() ? null : parseBoolean(text);
        case TIMESTAMP ->
            text.isEmpty() ? null : Instant.ofEpochMilli(TimeParameters.parseTime(name, text));
      };
    } catch (IllegalArgumentException e) {
      throw new ProblemException(
          Status.BAD_REQUEST_400,
          "%s=%s is not a value of type %s".formatted(name, text, column.type().kind()));
    }
  }

  private static Boolean parseBoolean(String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException(text);
    };
  }
}
