package dev.ridethrough.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which results of one query to read.
 *
 * @param from the earliest window start; null reads all windows, or subscribes to new versions only
 * @param endFrom the earliest window end, which tells apart the windows of CUMULATE; may be null
 * @param keys key column names with the values of which a group must have one
 */
public record ResultSelection(
    String job,
    String query,
    @Nullable Instant from,
    @Nullable Instant endFrom,
    Map<String, List<String>> keys) {
  public ResultSelection {
    keys = Map.copyOf(keys);
  }

  public ResultSelection(
      String job, String query, @Nullable Instant from, Map<String, List<String>> keys) {
    this(job, query, from, null, keys);
  }

  public ResultSelection(String job, String query) {
    this(job, query, null, Map.of());
  }

  public ResultSelection withFrom(@Nullable Instant newFrom) {
    return new ResultSelection(job, query, newFrom, endFrom, keys);
  }

  public ResultSelection withEndFrom(@Nullable Instant newEndFrom) {
    return new ResultSelection(job, query, from, newEndFrom, keys);
  }

  /** Adds a value for a column. A group matches if it has any of the column's values. */
  public ResultSelection withKey(String column, Object value) {
    Map<String, List<String>> newKeys = new HashMap<>(keys);
    List<String> values = new ArrayList<>(keys.getOrDefault(column, List.of()));
    values.add(value.toString());
    newKeys.put(column, List.copyOf(values));
    return new ResultSelection(job, query, from, endFrom, newKeys);
  }

  /** Returns the path of the results resource followed by {@code suffix}, with all parameters. */
  String formatPath(String suffix, Map<String, String> extraParameters) {
    Map<String, List<String>> parameters = new TreeMap<>();
    extraParameters.forEach((name, value) -> parameters.put(name, List.of(value)));
    keys.forEach((column, values) -> parameters.put("key." + column, values));
    if (from != null) {
      parameters.put("from", List.of(from.toString()));
    }
    if (endFrom != null) {
      parameters.put("end_from", List.of(endFrom.toString()));
    }
    StringJoiner queryString = new StringJoiner("&", "?", "").setEmptyValue("");
    for (Map.Entry<String, List<String>> parameter : parameters.entrySet()) {
      for (String value : parameter.getValue()) {
        queryString.add(
            ApiRequest.encodeComponent(parameter.getKey())
                + "="
                + ApiRequest.encodeComponent(value));
      }
    }
    return "%s/queries/%s/results%s%s"
        .formatted(
            ApiRequest.formatJobPath(job), ApiRequest.encodeComponent(query), suffix, queryString);
  }
}
