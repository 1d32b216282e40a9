package dev.ridethrough.runtime.kafka;

import org.jspecify.annotations.Nullable;

/** The next offset of a partition, and the leader epoch of the message before it, if known. */
public record SourcePosition(long offset, @Nullable Integer leaderEpoch) {
  /** A negative {@code leaderEpoch} is unknown. */
  public static SourcePosition fromEpoch(long offset, int leaderEpoch) {
    return new SourcePosition(offset, leaderEpoch < 0 ? null : leaderEpoch);
  }
}
