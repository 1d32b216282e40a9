package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/**
 * The event times of a batch that are acknowledged. Earlier rows are rejected as late; later rows
 * are future.
 *
 * @param fromMillis inclusive, and a pane boundary
 * @param untilMillis inclusive; {@code Long.MAX_VALUE} if the batch has no future row
 */
public record AcceptedRange(long fromMillis, long untilMillis) {
  public static final AcceptedRange ALL = new AcceptedRange(0, Long.MAX_VALUE);

  public static AcceptedRange readFrom(ByteReader reader) {
    long fromMillis = reader.readVarLong();
    return new AcceptedRange(fromMillis, Long.MAX_VALUE - reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(fromMillis).writeVarLong(Long.MAX_VALUE - untilMillis);
  }

  /** Returns the union with a later attempt's range, or this range if that leaves a gap. */
  AcceptedRange mergeAttempt(AcceptedRange attempt) {
    return attempt.fromMillis > untilMillis
        ? this
        : new AcceptedRange(
            Math.min(fromMillis, attempt.fromMillis), Math.max(untilMillis, attempt.untilMillis));
  }
}
