package dev.ridethrough.verification.job;

import java.util.Locale;

/** One aggregation over tumbling windows of a whole number of seconds. */
public record Query(QueryKind kind, long windowMillis) {
  /** Returns a name such as feeder_load_10s or district_top20_5m. */
  public String getName() {
    return kind.name().toLowerCase(Locale.ROOT)
        + "_"
        + getWindowLength()
        + (hasWholeMinutes() ? "m" : "s");
  }

  public String formatSql() {
    String source =
        " FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '%d' %s))"
            .formatted(getWindowLength(), hasWholeMinutes() ? "MINUTE" : "SECOND");
    String keys = "window_start, window_end, " + kind.getKeyColumn();
    String template =
        switch (kind) {
          case FEEDER_LOAD -> "SELECT %1$s, SUM(energy_wh) AS energy_wh%2$s GROUP BY %1$s";
          case DISTRICT_METERS ->
              "SELECT %1$s, COUNT(DISTINCT meter_id) AS meter_count%2$s GROUP BY %1$s";
          case DISTRICT_TOP20 ->
              "SELECT %1$s, meter_id, SUM(energy_wh) AS energy_wh%2$s GROUP BY %1$s, meter_id"
                  + " QUALIFY ROW_NUMBER() OVER (PARTITION BY %1$s ORDER BY SUM(energy_wh) DESC) <="
                  + " 20";
        };
    return template.formatted(keys, source);
  }

  private boolean hasWholeMinutes() {
    return windowMillis % 60_000 == 0;
  }

  private long getWindowLength() {
    return windowMillis / (hasWholeMinutes() ? 60_000 : 1_000);
  }
}
