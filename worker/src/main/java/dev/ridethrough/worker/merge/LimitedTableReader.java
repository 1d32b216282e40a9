package dev.ridethrough.worker.merge;

import dev.ridethrough.core.expression.TableReader;
import dev.ridethrough.core.plan.Lookup;
import org.jspecify.annotations.Nullable;

/** Ends a build once the texts that it has joined need more memory than it has reserved. */
final class LimitedTableReader implements TableReader {
  /** The joined texts exceed the limit. */
  static final class LimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LimitExceededException() {
      super(null, null, false, false);
    }
  }

  private final TableReader reader;
  private long remainingBytes;

  LimitedTableReader(TableReader reader, long limitBytes) {
    this.reader = reader;
    remainingBytes = limitBytes;
  }

  @Override
  public @Nullable Object readValue(Lookup lookup, Object key, long timeMillis) {
    Object value = reader.readValue(lookup, key, timeMillis);
    if (value instanceof String text) {
      remainingBytes -= BuildEstimator.JOINED_TEXT_FACTOR * text.length();
      if (remainingBytes < 0) {
        throw new LimitExceededException();
      }
    }
    return value;
  }
}
