package dev.ridethrough.client;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/**
 * One version of one window's result.
 *
 * @param json the whole result, as docs/http-api.md describes it
 */
public record QueryResult(
    Instant windowStart,
    Instant windowEnd,
    long version,
    Status status,
    List<Group> groups,
    JsonNode json) {
  /** An approximate value has certain bounds. An unavailable group has no rows. */
  public enum Status {
    UNAVAILABLE,
    APPROXIMATE,
    EXACT
  }

  /** {@code key} and each row are objects by column name; an approximate row has "bounds". */
  public record Group(JsonNode key, Status status, List<JsonNode> rows) {}

  /**
   * Returns 0 for the result at the window's close, and 1 more for each revision with late records.
   */
  public long getRevision() {
    return json.path("revision").asLong(0);
  }

  /**
   * Returns whether no version follows. A gateway of release 0.1.0 serves only final exact ones.
   */
  public boolean isFinal() {
    return json.path("final").asBoolean(status == Status.EXACT);
  }

  /** Returns {@link #json} as one line of text, with numbers in plain notation. */
  public String formatJson() {
    return Json.MAPPER.writeValueAsString(json);
  }

  static QueryResult fromJson(JsonNode json) {
    return new QueryResult(
        Instant.parse(json.path("window_start").asString()),
        Instant.parse(json.path("window_end").asString()),
        json.path("version").asLong(),
        parseStatus(json),
        json.path("groups").valueStream().map(QueryResult::parseGroup).toList(),
        json);
  }

  private static Group parseGroup(JsonNode json) {
    return new Group(json.path("key"), parseStatus(json), json.path("rows").valueStream().toList());
  }

  private static Status parseStatus(JsonNode json) {
    return Status.valueOf(json.path("status").asString().toUpperCase(Locale.ROOT));
  }
}
