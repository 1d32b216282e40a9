package dev.ridethrough.core.checkpoint;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;

/** Appends the chunks of one {@link StoredObject}, and repeats each append until it succeeds. */
public final class ObjectWriter {
  /** Bounds the bytes that precede the input in a store's next sync. */
  private static final int MAX_IN_FLIGHT_COUNT = 4;

  private static final long RETRY_DELAY_MILLIS = 500;

  /** A read fetches all objects with one timestamp, so they are spread over this many. */
  private static final long TIMESTAMP_COUNT = 1_000;

  private final NodeEnvironment environment;
  private final LogPartition partition;
  private final byte[] content;
  private final StoredObject object;
  private final Queue<Integer> unsentIndexes = new ArrayDeque<>();
  private int inFlightCount;
  private long retryTimeMillis = Long.MIN_VALUE;

  /**
   * Takes ownership of {@code content}.
   *
   * @param minTimestampMillis no trim up to this time deletes the object
   */
  public ObjectWriter(
      NodeEnvironment environment,
      LogPartition partition,
      long minTimestampMillis,
      byte[] content) {
    this.environment = environment;
    this.partition = partition;
    this.content = content;
    object =
        new StoredObject(
            minTimestampMillis + environment.random().nextLong(TIMESTAMP_COUNT),
            content.length,
            ObjectChunk.computeChecksum(content, 0, content.length));
    IntStream.range(0, ObjectChunk.countChunks(object)).forEach(unsentIndexes::add);
  }

  /** Nothing may rely on the object before {@link #isDurable}. */
  public StoredObject getObject() {
    return object;
  }

  public boolean isDurable() {
    return unsentIndexes.isEmpty() && inFlightCount == 0;
  }

  /** Starts the appends that are due, and returns their count. */
  public int appendChunks() {
    int appendCount = 0;
    while (!unsentIndexes.isEmpty()
        && inFlightCount < MAX_IN_FLIGHT_COUNT
        && environment.clock().getMonotonicMillis() >= retryTimeMillis) {
      appendChunk(unsentIndexes.remove());
      appendCount++;
    }
    return appendCount;
  }

  private void appendChunk(int index) {
    inFlightCount++;
    environment
        .log()
        .appendRecord(
            partition,
            object.timestampMillis(),
            ObjectChunk.encodeChunk(object, content, index),
            Log.AppendMode.BATCHED,
            Callback.of(
                _ -> inFlightCount--,
                _ -> {
                  inFlightCount--;
                  unsentIndexes.add(index);
                  retryTimeMillis = environment.clock().getMonotonicMillis() + RETRY_DELAY_MILLIS;
                }));
  }
}
