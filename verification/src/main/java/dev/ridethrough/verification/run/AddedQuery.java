package dev.ridethrough.verification.run;

import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.job.QueryKind;
import java.time.Instant;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * A query that an update has added. It restates a submitted query, whose results the oracle checks:
 * a ranking shares its aggregation, and a feeder sum doubles it through a filter and an expression.
 *
 * @param firstStartMillis as the update's reply states it
 * @param lastEndMillis Long.MAX_VALUE until the query is removed
 */
record AddedQuery(String name, Query query, long firstStartMillis, long lastEndMillis) {
  /** {@code nullColumn} is a column that no producer sends. */
  static String formatSql(Query query, String nullColumn) {
    return query.kind() != QueryKind.FEEDER_LOAD
        ? query.formatSql()
        : query
            .formatSql()
            .replace("SUM(energy_wh)", "SUM(2 * energy_wh + COALESCE(%s, 0))".formatted(nullColumn))
            .replace(" GROUP BY", " WHERE %s IS NULL GROUP BY".formatted(nullColumn));
  }

  /**
   * Compares each period that whole windows of both queries cover, and describes the first
   * difference. A missing or inexact window is one.
   */
  Optional<String> findDifference(
      ApiClient gateway, String job, long shortWindowMillis, long untilMillis) {
    NavigableMap<Long, JsonNode> results = readResults(gateway, job, name);
    if (!results.isEmpty()
        && (results.firstKey() < firstStartMillis
            || results.lastKey() + query.windowMillis() > lastEndMillis)) {
      return Optional.of(
          "%s has windows from %d to %d".formatted(this, results.firstKey(), results.lastKey()));
    }
    NavigableMap<Long, JsonNode> expectedResults =
        readResults(gateway, job, new Query(query.kind(), shortWindowMillis).getName());
    long periodMillis = Math.max(shortWindowMillis, query.windowMillis());
    for (long startMillis = Math.ceilDiv(firstStartMillis, periodMillis) * periodMillis;
        startMillis + periodMillis <= Math.min(untilMillis, lastEndMillis);
        startMillis += periodMillis) {
      long endMillis = startMillis + periodMillis;
      Map<String, Long> expected =
          sumRows(
              expectedResults.subMap(startMillis, endMillis).values(),
              query.kind() == QueryKind.FEEDER_LOAD ? 2 : 1);
      Map<String, Long> actual = sumRows(results.subMap(startMillis, endMillis).values(), 1);
      if (!actual.equals(expected)) {
        return Optional.of(
            "%s from %d has %.300s, expected %.300s"
                .formatted(this, startMillis, actual, expected));
      }
    }
    return Optional.empty();
  }

  /** Returns the exact results by window start. */
  private static NavigableMap<Long, JsonNode> readResults(
      ApiClient gateway, String job, String queryName) {
    NavigableMap<Long, JsonNode> results = new TreeMap<>();
    for (JsonNode result : gateway.listResults(job, queryName)) {
      if (result.path("status").asString().equals("exact")) {
        results.put(Instant.parse(result.path("window_start").asString()).toEpochMilli(), result);
      }
    }
    return results;
  }

  private static Map<String, Long> sumRows(Collection<JsonNode> results, long factor) {
    Map<String, Long> sums = new TreeMap<>();
    for (JsonNode result : results) {
      for (JsonNode group : result.path("groups")) {
        for (JsonNode row : group.path("rows")) {
          sums.merge(
              group.path("key") + row.path("meter_id").asString(""),
              factor * row.path("energy_wh").asLong(0),
              Long::sum);
        }
      }
    }
    return sums;
  }
}
