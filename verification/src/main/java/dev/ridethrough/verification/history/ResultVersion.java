package dev.ridethrough.verification.history;

import dev.ridethrough.verification.job.Query;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** The content of one version of one window, as a client received it. */
public record ResultVersion(
    Query query,
    long endMillis,
    long version,
    Status status,
    long revision,
    boolean isFinal,
    long closedAtMillis,
    Map<Long, Group> groups) {

  /** In the only order in which a status may change. */
  public enum Status {
    UNAVAILABLE,
    APPROXIMATE,
    EXACT
  }

  /** A group of a result. An unavailable one has no rows. */
  public record Group(Status status, List<Row> rows) {}

  /** {@code meterId} is 0 outside rankings. Both bounds of an exact row equal its value. */
  public record Row(long meterId, long value, long lower, long upper) {}

  public boolean isUsable() {
    return status != Status.UNAVAILABLE
        && groups.values().stream().noneMatch(group -> group.status() == Status.UNAVAILABLE);
  }

  @Override
  public String toString() {
    return "query=%s window_end=%s version=%d status=%s revision=%d final=%s"
        .formatted(
            query.getName(), Instant.ofEpochMilli(endMillis), version, status, revision, isFinal);
  }
}
