package dev.ridethrough.simulation.workload;

import dev.ridethrough.simulation.workload.QuerySpec.Aggregate;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a query's aggregation in other ways with the same result, so that the oracle also checks
 * nested aggregates, grouping sets, unions and joins. Each form has the window columns, the {@code
 * keys}, value_0, value_1, ... and row_count.
 */
record QueryForms(QuerySpec query, List<String> keys) {
  private static final Map<Aggregate, String> OUTER_FUNCTIONS =
      Map.of(
          Aggregate.SUM,
          "SUM",
          Aggregate.MIN,
          "MIN",
          Aggregate.MAX,
          "MAX",
          Aggregate.COUNT_ROWS,
          "SUM",
          Aggregate.COUNT_AMOUNTS,
          "SUM");

  /** Returns null, which stands for the plain form, for over half of the variants. */
  @Nullable String formatVariant(int variant) {
    int form = Math.floorMod(variant, 10);
    if (form == 0) {
      return formatJoin();
    }
    if (!OUTER_FUNCTIONS.keySet().containsAll(query.aggregates())) {
      return null;
    }
    String window = query.window().formatSql();
    String itemKey = keys.contains("item") ? "" : ", item";
    return switch (form) {
      case 1, 2 ->
          aggregateParts(
              "("
                  + formatParts(window, itemKey, "MIN(ts) >= window_start AND MAX(ts) < window_end")
                  + ")");
      case 3 ->
          "WITH parts AS (%s) %s"
              .formatted(
                  formatParts(
                      "TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)", "", "TRUE"),
                  aggregateParts(
                      "TABLE(%s)"
                          .formatted(
                              window.replace(
                                  "events, DESCRIPTOR(ts)", "parts, DESCRIPTOR(window_time)"))));
      case 4 ->
          aggregateParts(
              "(%s UNION ALL %s)"
                  .formatted(
                      formatParts(window, itemKey, "COUNT(*) < 3"),
                      formatParts(window, itemKey, "COUNT(*) >= 3")));
      case 5 ->
          aggregateParts(
              "("
                  + formatParts(window, ", ROLLUP(MOD(row_id, 3))", "GROUPING(MOD(row_id, 3)) = 1")
                  + ")");
      default -> null;
    };
  }

  private String formatParts(String window, String furtherKeys, String having) {
    return "SELECT %s, window_time, %sCOUNT(*) AS part_count FROM TABLE(%s)%s GROUP BY %1$s%s HAVING %s"
        .formatted(
            formatKeys(""),
            formatValues(index -> query.aggregates().get(index).getSql(), "part"),
            window,
            query.positiveOnly() ? " WHERE amount > 0" : "",
            furtherKeys,
            having);
  }

  private String aggregateParts(String parts) {
    String values =
        formatValues(
            index ->
                "%s(part_%d)".formatted(OUTER_FUNCTIONS.get(query.aggregates().get(index)), index),
            "value");
    return "SELECT %s, %sSUM(part_count) AS row_count FROM %s GROUP BY %1$s"
        .formatted(formatKeys(""), values, parts);
  }

  private String formatJoin() {
    return "WITH parts AS (%s) SELECT %s, %sb.part_count AS row_count FROM parts a LEFT JOIN parts b ON a.window_end = b.window_end%s"
        .formatted(
            formatParts(query.window().formatSql(), "", "TRUE"),
            formatKeys("a."),
            formatValues(index -> (index == 0 ? "a" : "b") + ".part_" + index, "value"),
            keys.stream()
                .map(" AND a.%1$s IS NOT DISTINCT FROM b.%1$s"::formatted)
                .collect(Collectors.joining()));
  }

  private String formatValues(IntFunction<String> formatter, String prefix) {
    return IntStream.range(0, query.aggregates().size())
        .mapToObj(index -> "%s AS %s_%d, ".formatted(formatter.apply(index), prefix, index))
        .collect(Collectors.joining());
  }

  private String formatKeys(String qualifier) {
    return Stream.concat(Stream.of("window_start", "window_end"), keys.stream())
        .map(name -> qualifier + name)
        .collect(Collectors.joining(", "));
  }
}
