package dev.ridethrough.runtime.api;

import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServingException;

/**
 * The oldest {@code limit} windows with {@code fromMillis <= start < toMillis} and {@code
 * endFromMillis <= end < endToMillis}.
 */
public record WindowSelection(
    long fromMillis, long toMillis, long endFromMillis, long endToMillis, int limit) {
  /** The memory reservation of a read covers this many versions. */
  public static final int MAX_LIMIT = 1_000;

  public WindowSelection {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new ServingException(
          ErrorCode.INVALID_ARGUMENT, "limit=%d is outside 1..%d".formatted(limit, MAX_LIMIT));
    }
  }

  /** Returns the inclusive limit on window ends that both lower limits give. */
  public long findFromEnd(QueryHandle query) {
    return Math.max(endFromMillis, query.getWindowEnd(fromMillis));
  }

  /** Returns the exclusive limit on window ends that both upper limits give. */
  public long findToEnd(QueryHandle query) {
    return Math.min(endToMillis, query.getWindowEnd(toMillis));
  }
}
