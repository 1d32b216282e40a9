package dev.ridethrough.runtime.api;

import static java.util.Objects.requireNonNullElse;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.StreamPosition;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.runtime.result.RecordLoader;
import dev.ridethrough.runtime.security.AccessRight;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One subscriber's stream of the versions of one query. The gateway buffers nothing for it. */
public final class ResultStream {
  /**
   * What a stream needs while it writes: one chunk, the server's copy, and a batch's versions. It
   * is less than the stream's own reservation, so all streams can write at once.
   */
  private static final RequestMemory WRITE_MEMORY =
      new RequestMemory("stream writes", 0.1, 24 << 10);

  private final QueryContext context;

  ResultStream(QueryContext context) {
    this.context = context;
  }

  public QueryHandle getQuery() {
    return context.query();
  }

  /** Passes a read barrier. {@code ResultService.openSubscription} describes the parameters. */
  public Subscription openSubscription(
      @Nullable Long fromEndMillis, @Nullable StreamPosition lastPosition) {
    return context
        .caller()
        .callAgent(
            callback ->
                context
                    .results()
                    .openSubscription(
                        getQuery(),
                        fromEndMillis,
                        lastPosition,
                        context.barrierTimeoutMillis(),
                        callback));
  }

  /**
   * Returns the next versions, or none after a timeout. Runs {@code idleAction} on this thread
   * after each {@code idleInterval} of the wait, unless that is null.
   */
  public Subscription.Batch pollBatch(
      Subscription subscription, @Nullable Duration idleInterval, Runnable idleAction) {
    Subscription.Batch batch =
        context
            .caller()
            .<Subscription.Batch>callAgent(
                RecordLoader.READ_TIMEOUT,
                callback -> context.results().pollSubscription(subscription, callback),
                requireNonNullElse(idleInterval, RecordLoader.READ_TIMEOUT),
                idleAction)
            .dropRecords();
    // The token may have been revoked during the wait, and this gateway may not have read that yet.
    context.principal().checkRight(AccessRight.READ);
    if (!batch.results().isEmpty()) {
      context.principal().confirmToken();
    }
    return batch;
  }

  /** The adapter holds the reservation while it writes a batch. */
  public MemoryPool.Reservation reserveWriteMemory() {
    return WRITE_MEMORY.forceReservation(context.pool());
  }

  /** Returns whether the adapter should disconnect a subscriber that does not read. */
  public boolean isNearMemoryLimit() {
    return WRITE_MEMORY.isNearLimit(context.pool());
  }
}
