package dev.ridethrough.core.result;

import dev.ridethrough.core.plan.ResultSchema;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A candidate result of one query for one window. Values are BigDecimal (every number), String,
 * Boolean, Instant or null, in the order of the query's {@link ResultSchema}.
 *
 * @param reason why the window is unavailable; null otherwise
 */
public record WindowResult(
    int queryIndex,
    long windowEndMillis,
    long closedAtMillis,
    ResultStatus status,
    @Nullable String reason,
    List<Group> groups) {
  /** One group. An unavailable group has no rows. */
  public record Group(List<@Nullable Object> key, ResultStatus status, List<Row> rows) {}

  /** One row. {@code bounds} is empty if exact, and otherwise has an element for each value. */
  public record Row(List<@Nullable Object> values, List<@Nullable Bounds> bounds) {}

  /** Inclusive, certain bounds of a value. */
  public record Bounds(BigDecimal lower, BigDecimal upper) {}
}
