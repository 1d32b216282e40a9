package dev.ridethrough.runtime.api;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.runtime.result.KeyFilter;
import dev.ridethrough.runtime.result.RowCursor;
import dev.ridethrough.runtime.result.RowDecoder;
import dev.ridethrough.runtime.result.RowLayout;
import dev.ridethrough.runtime.result.VersionRows;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query's new versions. A version without rows is one row without key or values,
 * since it may replace earlier rows.
 */
final class RowSubscription implements RowFeed {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);

  /** Abandons a poll. The subscription keeps its position, so no version is skipped. */
  private static final class AbandonedPollException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final ResultStream stream;
  private final RowDecoder decoder;
  private final RowLayout layout;
  private final MemoryPool.Reservation memory;
  private final Queue<ServedResult> versions = new ArrayDeque<>();
  private Subscription subscription;
  private RowCursor rows = RowCursor.fromRows(List.of());

  RowSubscription(ResultStream stream, RowDecoder decoder, MemoryPool.Reservation memory) {
    this.stream = stream;
    this.decoder = decoder;
    this.layout = RowLayout.fromQuery(stream.getQuery());
    this.memory = memory;
    this.subscription = stream.openSubscription(null, null);
  }

  @Override
  public void awaitRows(BooleanSupplier shouldStop) {
    try {
      while (versions.isEmpty()) {
        Subscription.Batch batch =
            stream.pollBatch(
                subscription,
                CHECK_INTERVAL,
                () -> {
                  if (shouldStop.getAsBoolean()) {
                    throw new AbandonedPollException();
                  }
                });
        subscription = batch.next();
        versions.addAll(batch.results());
      }
    } catch (AbandonedPollException _) {
      // The caller finds no rows.
    }
  }

  @Override
  public @Nullable Object @Nullable [] readRow() {
    @Nullable Object[] row = rows.readRow();
    if (row != null || versions.isEmpty()) {
      return row;
    }
    ServedResult version = versions.remove();
    rows = decoder.openRows(layout, version, KeyFilter.ALL_KEYS);
    row = rows.readRow();
    return row == null ? VersionRows.createWindowRow(layout, version) : row;
  }

  @Override
  public void close() {
    memory.close();
  }
}
