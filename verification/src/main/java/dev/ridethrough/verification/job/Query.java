package dev.ridethrough.verification.job;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One aggregation over windows that end every {@code windowMillis}, a whole number of seconds.
 *
 * @param period null for tumbling windows; else each window starts with its period
 */
public record Query(QueryKind kind, long windowMillis, @Nullable TotalPeriod period) {
  public Query(QueryKind kind, long windowMillis) {
    this(kind, windowMillis, null);
  }

  /** Returns the start of the window that ends at {@code endMillis}. */
  public long findStartMillis(long endMillis) {
    return period == null ? endMillis - windowMillis : period.findStartMillis(endMillis);
  }

  /** Returns a name such as feeder_load_10s, district_top20_5m or feeder_load_total. */
  public String getName() {
    return kind.name().toLowerCase(Locale.ROOT)
        + "_"
        + (period == null ? getWindowLength() + (hasWholeMinutes() ? "m" : "s") : "total");
  }

  public String formatSql() {
    String interval =
        "INTERVAL '%d' %s".formatted(getWindowLength(), hasWholeMinutes() ? "MINUTE" : "SECOND");
    String source =
        period == null
            ? " FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), %s))".formatted(interval)
            : " FROM TABLE(CUMULATE(TABLE readings, DESCRIPTOR(ts), %s, INTERVAL '%d' SECOND, INTERVAL '%d' SECOND))"
                .formatted(interval, period.lengthMillis() / 1_000, period.offsetMillis() / 1_000);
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
