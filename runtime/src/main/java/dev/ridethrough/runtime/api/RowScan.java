package dev.ridethrough.runtime.api;

import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.runtime.result.RowCursor;
import dev.ridethrough.runtime.result.RowDecoder;
import dev.ridethrough.runtime.result.RowLayout;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The rows of whole versions, oldest window first. It holds one page and one fragment. */
public final class RowScan implements RowCursor {
  private final ResultSource source;
  private final RowDecoder decoder;
  private final QueryHandle query;
  private final RowLayout layout;
  private final RowSelection selection;
  private final Runnable cancellationCheck;
  private final Queue<ServedResult> versions = new ArrayDeque<>();
  private RowCursor rows = RowCursor.fromRows(List.of());
  private long nextEndMillis;
  private @Nullable BitSet columnIndexes;

  /**
   * Reads the first page, so that a gateway that is not current fails before any output.
   *
   * @param cancellationCheck runs between versions, and throws to end the scan
   */
  public RowScan(
      ResultSource source,
      RowDecoder decoder,
      QueryHandle query,
      RowSelection selection,
      Runnable cancellationCheck) {
    this.source = source;
    this.decoder = decoder;
    this.query = query;
    this.layout = RowLayout.fromQuery(query);
    this.selection = selection;
    this.cancellationCheck = cancellationCheck;
    addPage(
        selection.isLatestOnly()
            ? source.readLatest(query)
            : source.readPage(query, selection.fromEndMillis(), selection.toEndMillis()));
  }

  @Override
  public @Nullable Object @Nullable [] readRow() {
    while (true) {
      @Nullable Object[] row = rows.readRow();
      if (row != null) {
        return row;
      }
      cancellationCheck.run();
      if (versions.isEmpty() && nextEndMillis < selection.toEndMillis()) {
        addPage(source.readPage(query, nextEndMillis, selection.toEndMillis()));
      }
      ServedResult version = versions.poll();
      if (version == null) {
        return null;
      }
      rows =
          decoder.openRows(layout, version, source.createRecordSource(version), selection.keys());
      if (columnIndexes != null) {
        rows.selectColumns(columnIndexes);
      }
    }
  }

  @Override
  public void selectColumns(BitSet indexes) {
    columnIndexes = indexes;
  }

  private void addPage(ResultSource.Page page) {
    versions.addAll(page.results());
    nextEndMillis =
        page.isLast() ? Long.MAX_VALUE : page.results().getLast().version().windowEndMillis() + 1;
  }
}
