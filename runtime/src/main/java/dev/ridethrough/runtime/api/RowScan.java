package dev.ridethrough.runtime.api;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.runtime.result.RowCursor;
import dev.ridethrough.runtime.result.RowDecoder;
import dev.ridethrough.runtime.result.RowLayout;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The rows of whole versions, oldest window first. It holds one page and one fragment. */
final class RowScan implements RowCursor {
  private final ResultRead read;
  private final RowDecoder decoder;
  private final RowLayout layout;
  private final RowSelection selection;
  private final Runnable cancellationCheck;
  private final MemoryPool.Reservation memory;
  private final Queue<ServedResult> versions = new ArrayDeque<>();
  private RowCursor rows = RowCursor.fromRows(List.of());
  private long nextEndMillis;

  /** Reads the first page, so that a gateway that is not current fails before any output. */
  RowScan(
      ResultRead read,
      RowDecoder decoder,
      RowSelection selection,
      Runnable cancellationCheck,
      MemoryPool.Reservation memory) {
    this.memory = memory;
    this.read = read;
    this.decoder = decoder;
    this.layout = RowLayout.fromQuery(read.getQuery());
    this.selection = selection;
    this.cancellationCheck = cancellationCheck;
    if (selection.isLatestOnly()) {
      read.readLatest().ifPresent(versions::add);
      nextEndMillis = Long.MAX_VALUE;
    } else {
      nextEndMillis = selection.fromEndMillis();
      readNextPage();
    }
  }

  @Override
  public @Nullable Object @Nullable [] readRow() {
    while (true) {
      @Nullable Object[] row = rows.readRow();
      if (row != null) {
        return row;
      }
      cancellationCheck.run();
      if (versions.isEmpty()) {
        readNextPage();
      }
      if (versions.isEmpty()) {
        return null;
      }
      rows = decoder.openRows(layout, versions.remove(), selection.keys());
    }
  }

  @Override
  public void close() {
    memory.close();
  }

  private void readNextPage() {
    if (nextEndMillis < selection.toEndMillis()) {
      ResultPage page =
          read.readPageByEnd(nextEndMillis, selection.toEndMillis(), WindowSelection.MAX_LIMIT);
      versions.addAll(page.results());
      nextEndMillis =
          page.nextFromMillis() == null
              ? Long.MAX_VALUE
              : page.results().getLast().version().windowEndMillis() + 1;
    }
  }
}
