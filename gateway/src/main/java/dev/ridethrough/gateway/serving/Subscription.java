package dev.ridethrough.gateway.serving;

import java.util.List;

/**
 * A subscriber's state. The subscriber holds it, and the gateway buffers nothing.
 *
 * @param minWindowEndMillis windows that end earlier are not delivered
 */
public record Subscription(QueryHandle query, long minWindowEndMillis, StreamPosition position) {
  /** The next versions, which may be none, and the subscription with which to poll again. */
  public record Batch(List<ServedResult> results, Subscription next) {
    /** See {@link ServedResult#dropRecords}. */
    public Batch dropRecords() {
      return new Batch(ServedResult.dropRecords(results), next);
    }
  }

  Subscription moveTo(StreamPosition newPosition) {
    return new Subscription(query, minWindowEndMillis, newPosition);
  }
}
