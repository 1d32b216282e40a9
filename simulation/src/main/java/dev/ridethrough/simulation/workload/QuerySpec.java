package dev.ridethrough.simulation.workload;

import dev.ridethrough.simulation.workload.Row.Field;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A query in a form that the oracle evaluates directly, and that the product receives as SQL.
 *
 * @param positiveOnly whether the query has {@code WHERE amount > 0}
 * @param minRowCount above 1, the query has {@code HAVING COUNT(*) >= minRowCount}
 */
public record QuerySpec(
    WindowShape window,
    boolean positiveOnly,
    List<Field> groupFields,
    List<Aggregate> aggregates,
    int minRowCount,
    @Nullable Ranking ranking,
    TableJoins.Kind join) {
  /** An aggregate function with its argument. */
  public enum Aggregate {
    SUM("SUM(amount)"),
    MIN("MIN(amount)"),
    MAX("MAX(amount)"),
    COUNT_ROWS("COUNT(*)"),
    COUNT_AMOUNTS("COUNT(amount)"),
    VAR_POP("VAR_POP(amount)"),
    STDDEV_SAMP("STDDEV_SAMP(amount)"),
    DISTINCT_ITEMS("COUNT(DISTINCT item)"),
    DISTINCT_TAGS("COUNT(DISTINCT tag)"),
    /**
     * Only updates add it. One row in 37 overflows and is invalid, and one in 41 divides by zero
     * and is NULL.
     */
    SUM_QUOTIENTS(
        "SUM(IF(MOD(row_id, 37) = 0, row_id + 9223372036854775807 + 1, 100 / MOD(row_id, 41)))"),
    FIRST_AMOUNT("FIRST_VALUE(amount)"),
    LAST_AMOUNT("LAST_VALUE(amount)"),
    LOWER_MEDIAN("PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY amount)"),
    SUM_DOUBLES("SUM(CAST(amount AS DOUBLE) / 7)");

    private final String sql;

    Aggregate(String sql) {
      this.sql = sql;
    }

    String getSql() {
      return sql;
    }
  }

  /** The first {@code limit} values of {@code member} in each group, by the first aggregate. */
  public record Ranking(Field member, boolean descending, int limit) {}

  public boolean joinsAfterAggregation() {
    return join == TableJoins.Kind.AFTER && ranking == null && groupFields.contains(Field.AREA);
  }

  String formatYaml(String name) {
    String zone =
        window.zone().equals(ZoneOffset.UTC) ? "" : "    time_zone: " + window.zone() + "\n";
    return "  %s:\n    sql: %s\n%s".formatted(name, formatSql(), zone);
  }

  private String formatSql() {
    List<String> partitionColumns = new ArrayList<>(List.of("window_start", "window_end"));
    groupFields.forEach(field -> partitionColumns.add(formatField(field)));
    String partitionList = String.join(", ", partitionColumns);
    String groupList =
        ranking == null ? partitionList : partitionList + ", " + formatField(ranking.member());
    List<String> keys = List.of(groupList.split(", "));
    // The variant is a function of the query, so that an update repeats its text.
    String form =
        new QueryForms(this, keys.subList(2, keys.size())).formatVariant(toString().hashCode());
    StringBuilder sql =
        new StringBuilder(TableJoins.formatView(join, groupFields.contains(Field.EXTRA)))
            .append("SELECT ")
            .append(groupList);
    for (int index = 0; index < aggregates.size(); index++) {
      sql.append(
          form == null
              ? ", %s AS value_%d".formatted(aggregates.get(index).sql, index)
              : ", value_" + index);
    }
    if (form == null) {
      sql.append(" FROM TABLE(").append(window.formatSql()).append(')');
      sql.append(positiveOnly ? " WHERE amount > 0" : "").append(" GROUP BY ").append(groupList);
      sql.append(minRowCount > 1 ? " HAVING COUNT(*) >= " + minRowCount : "");
    } else {
      sql.append(" FROM (")
          .append(form)
          .append(minRowCount > 1 ? ") WHERE row_count >= " + minRowCount : ")");
    }
    if (ranking != null) {
      sql.append(
          " QUALIFY ROW_NUMBER() OVER (PARTITION BY %s ORDER BY %s %s) <= %d"
              .formatted(
                  partitionList,
                  form == null ? aggregates.getFirst().sql : "value_0",
                  ranking.descending() ? "DESC" : "ASC",
                  ranking.limit()));
    }
    return joinsAfterAggregation()
        ? "SELECT a.* FROM (%s) AS a JOIN zones ON area = zone AND region >= 0".formatted(sql)
        : sql.toString();
  }

  private static String formatField(Field field) {
    return field.name().toLowerCase(Locale.ROOT);
  }
}
