package dev.ridethrough.client;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which results of one query to read.
 *
 * @param from the earliest window start; null reads all windows, or subscribes to new versions only
 * @param keys key column names with the values that a group must have
 */
public record ResultSelection(
    String job, String query, @Nullable Instant from, Map<String, String> keys) {
  public ResultSelection {
    keys = Map.copyOf(keys);
  }

  public ResultSelection(String job, String query) {
    this(job, query, null, Map.of());
  }

  public ResultSelection withFrom(@Nullable Instant newFrom) {
    return new ResultSelection(job, query, newFrom, keys);
  }

  public ResultSelection withKey(String column, Object value) {
    Map<String, String> newKeys = new HashMap<>(keys);
    newKeys.put(column, value.toString());
    return new ResultSelection(job, query, from, newKeys);
  }

  /** Returns the path of the results resource followed by {@code suffix}, with all parameters. */
  String formatPath(String suffix, Map<String, String> extraParameters) {
    Map<String, String> parameters = new TreeMap<>(extraParameters);
    keys.forEach((column, value) -> parameters.put("key." + column, value));
    if (from != null) {
      parameters.put("from", from.toString());
    }
    StringJoiner queryString = new StringJoiner("&", "?", "").setEmptyValue("");
    parameters.forEach(
        (name, value) ->
            queryString.add(
                ApiRequest.encodeComponent(name) + "=" + ApiRequest.encodeComponent(value)));
    return "%s/queries/%s/results%s%s"
        .formatted(
            ApiRequest.formatJobPath(job), ApiRequest.encodeComponent(query), suffix, queryString);
  }
}
