package dev.ridethrough.runtime.api;

import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;

/** The oldest {@code limit} windows with {@code fromMillis <= start < toMillis}. */
public record WindowSelection(long fromMillis, long toMillis, int limit) {
  /** The memory reservation of a read covers this many versions. */
  public static final int MAX_LIMIT = 1_000;

  public WindowSelection {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new ServingException(
          ErrorCode.INVALID_ARGUMENT, "limit=%d is outside 1..%d".formatted(limit, MAX_LIMIT));
    }
  }
}
