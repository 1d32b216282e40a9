package dev.ridethrough.verification.history;

import dev.ridethrough.generator.Population;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.verification.history.ResultVersion.Group;
import dev.ridethrough.verification.history.ResultVersion.Row;
import dev.ridethrough.verification.history.ResultVersion.Status;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.job.QueryKind;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Reads a result document, and throws a RuntimeException if it breaks a rule of its format. */
final class ResultParser {
  private ResultParser() {}

  static ResultVersion parseResult(Query query, JsonNode json) {
    long startMillis = parseTime(json, "window_start");
    long endMillis = parseTime(json, "window_end");
    requireRule(
        json.required("query").asString().equals(query.getName()),
        "query differs from the request");
    requireRule(
        startMillis == query.findStartMillis(endMillis) && endMillis % query.windowMillis() == 0,
        "the window has the wrong length or alignment");
    Map<Long, Group> groups = new HashMap<>();
    long previousKey = Long.MIN_VALUE;
    for (JsonNode group : json.path("groups")) {
      long key = parseGroupId(group.required("key").required(query.kind().getKeyColumn()));
      requireRule(key > previousKey, "a group key is repeated or out of order");
      groups.put(key, parseGroup(query.kind(), group));
      previousKey = key;
    }
    Status status = parseStatus(json);
    requireRule(
        matchesGroups(status, groups), "the window's status does not follow from its groups");
    requireRule(
        status != Status.UNAVAILABLE || json.hasNonNull("reason"),
        "an unavailable window has no reason");
    long revision = parseLong(json.required("revision"));
    boolean isFinal = json.required("final").asBoolean();
    requireRule(
        status == Status.EXACT || (revision == 0 && !isFinal),
        "a revised or final version is not exact");
    return new ResultVersion(
        query,
        endMillis,
        parseLong(json.required("version")),
        status,
        revision,
        isFinal,
        parseTime(json, "closed_at"),
        groups);
  }

  private static boolean matchesGroups(Status status, Map<Long, Group> groups) {
    boolean allExact = groups.values().stream().allMatch(group -> group.status() == Status.EXACT);
    return switch (status) {
      case UNAVAILABLE -> groups.isEmpty();
      case APPROXIMATE ->
          !allExact
              && groups.values().stream().anyMatch(group -> group.status() != Status.UNAVAILABLE);
      case EXACT -> allExact;
    };
  }

  private static Group parseGroup(QueryKind kind, JsonNode json) {
    Status status = parseStatus(json);
    List<Row> rows =
        json.path("rows").valueStream().map(row -> parseRow(kind, status, row)).toList();
    requireRule(
        rows.isEmpty() == (status == Status.UNAVAILABLE),
        "exactly the unavailable groups must lack rows");
    requireRule(
        rows.stream().map(Row::meterId).distinct().count() == rows.size(), "a row is repeated");
    return new Group(status, rows);
  }

  private static Row parseRow(QueryKind kind, Status status, JsonNode json) {
    long meterId = kind == QueryKind.DISTRICT_TOP20 ? parseMeterId(json.required("meter_id")) : 0;
    long value = parseLong(json.required(kind.getValueColumn()));
    if (status == Status.EXACT) {
      requireRule(!json.has("bounds"), "an exact row has bounds");
      return new Row(meterId, value, value, value);
    }
    JsonNode bounds = json.required("bounds").required(kind.getValueColumn());
    Row row = new Row(meterId, value, parseLong(bounds.required(0)), parseLong(bounds.required(1)));
    requireRule(
        row.lower() <= value && value <= row.upper(), "a value lies outside its own bounds");
    return row;
  }

  private static long parseGroupId(JsonNode json) {
    return json.isString() ? ReadingSchema.parseGroupId(json.asString()) : parseLong(json);
  }

  private static long parseMeterId(JsonNode json) {
    return json.isString() ? Population.parseMeterId(json.asString()) : parseLong(json);
  }

  private static long parseLong(JsonNode json) {
    return json.decimalValue().longValueExact();
  }

  private static long parseTime(JsonNode json, String field) {
    return Instant.parse(json.required(field).asString()).toEpochMilli();
  }

  private static Status parseStatus(JsonNode json) {
    String status = json.required("status").asString();
    return switch (status) {
      case "exact" -> Status.EXACT;
      case "approximate" -> Status.APPROXIMATE;
      case "unavailable" -> Status.UNAVAILABLE;
      default -> throw new IllegalArgumentException("unknown status=" + status);
    };
  }

  private static void requireRule(boolean holds, String message) {
    if (!holds) {
      throw new IllegalArgumentException(message);
    }
  }
}
