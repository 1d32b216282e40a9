package dev.ridethrough.simulation.workload;

/**
 * The tables of a simulated job, and the view through which a query joins them. The view replaces a
 * record's tag and area by those of the tables, and multiplies its amount by a sign.
 */
public final class TableJoins {
  /** How a query joins the table {@code items}. The table {@code zones} is always a left join. */
  public enum Kind {
    NONE,
    INNER,
    LEFT,
    /** No join before the aggregation, and an inner join of its area with zones after it. */
    AFTER
  }

  /** No query joins it, and updates add and remove it. */
  static final String SPARE_TABLE = "  spare: {columns: {id: INT}, primary_key: id}\n";

  private TableJoins() {}

  static String formatTables(boolean hasTextItems) {
    return """
    tables:
      items:
        columns: {zone: INT, item: %s, label: VARCHAR, sign: INT, since: TIMESTAMP}
        primary_key: item
        valid_from: since
      zones:
        columns: {zone: INT, region: INT}
        primary_key: zone
    """
        .formatted(hasTextItems ? "VARCHAR" : "BIGINT");
  }

  /** Returns a WITH clause that hides the source. */
  static String formatView(Kind kind, boolean readsExtra) {
    return kind == Kind.NONE || kind == Kind.AFTER
        ? ""
        : ("WITH events AS (SELECT row_id, e.item, ts, region AS area, label AS tag, amount * sign"
                + " AS amount%s FROM events AS e %s JOIN items FOR SYSTEM_TIME AS OF e.ts AS i ON"
                + " e.item = i.item LEFT JOIN zones AS z ON i.zone = z.zone) ")
            .formatted(readsExtra ? ", IF(sign IS NULL, extra, extra + 0) AS extra" : "", kind);
  }
}
