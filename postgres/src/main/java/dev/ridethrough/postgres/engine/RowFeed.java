package dev.ridethrough.postgres.engine;

import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.runtime.api.ResultSource;
import dev.ridethrough.runtime.result.KeyFilter;
import dev.ridethrough.runtime.result.RowCursor;
import dev.ridethrough.runtime.result.RowLayout;
import dev.ridethrough.runtime.result.VersionRows;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query's new versions. {@link #readRow} returns null after the versions that have
 * arrived. A version without rows is one row without key or values, since it may replace others.
 */
public final class RowFeed implements RowCursor {
  private final ResultSource source;
  private final RowLayout layout;
  private final Queue<ServedResult> versions = new ArrayDeque<>();
  private Subscription subscription;
  private RowCursor rows = RowCursor.fromRows(List.of());

  RowFeed(ResultSource source, QueryHandle query) {
    this.source = source;
    this.layout = RowLayout.fromQuery(query);
    this.subscription = source.openSubscription(query);
  }

  /** Blocks until a version has arrived, or {@code shouldStop} returns true or throws. */
  public void awaitRows(BooleanSupplier shouldStop) {
    do {
      Subscription.Batch batch = source.pollBatch(subscription);
      subscription = batch.next();
      versions.addAll(batch.results());
    } while (versions.isEmpty() && !shouldStop.getAsBoolean());
  }

  @Override
  public @Nullable Object @Nullable [] readRow() {
    @Nullable Object[] row = rows.readRow();
    if (row != null || versions.isEmpty()) {
      return row;
    }
    ServedResult version = versions.remove();
    rows =
        new VersionRows(
            layout, version, source.createRecordSource(version), KeyFilter.ALL_KEYS, null);
    row = rows.readRow();
    return row == null ? VersionRows.createWindowRow(layout, version) : row;
  }
}
