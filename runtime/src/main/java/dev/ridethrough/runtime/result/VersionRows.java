package dev.ridethrough.runtime.result;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.GroupCursor;
import dev.ridethrough.gateway.serving.PayloadReader;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one version as rows of a {@link RowLayout}. An unavailable group or window is one row with
 * NULL values, so that it never looks empty. The row of a window passes every key filter.
 */
public final class VersionRows implements RowCursor {
  private static final List<String> STATUS_NAMES =
      Stream.of(ResultStatus.values()).map(each -> each.name().toLowerCase(Locale.ROOT)).toList();

  private final RowLayout layout;
  private final ServedResult result;
  private final IntFunction<byte[]> recordSource;
  private final KeyFilter filter;
  private final @Nullable KeyRangeIndex index;
  private final @Nullable Object[] windowRow;
  private PayloadReader reader;
  private GroupCursor group = new GroupCursor();
  private BitSet columnIndexes = new BitSet();
  private boolean isWindowRowPending;

  /** {@code index} is optional, and only saves time. */
  public VersionRows(
      RowLayout layout,
      ServedResult result,
      IntFunction<byte[]> recordSource,
      KeyFilter filter,
      @Nullable KeyRangeIndex index) {
    this.layout = layout;
    this.result = result;
    this.recordSource = recordSource;
    this.filter = filter;
    this.index = index;
    this.reader = new PayloadReader(result, recordSource, null);
    this.windowRow = createWindowRow(layout, result);
    columnIndexes.set(0, windowRow.length);
    this.isWindowRowPending = result.version().status() == ResultStatus.UNAVAILABLE;
  }

  /** Returns a row with the version's window, status and number, and no key or value. */
  public static @Nullable Object[] createWindowRow(RowLayout layout, ServedResult result) {
    ResultVersion version = result.version();
    @Nullable Object[] row = new Object[layout.columns().size()];
    row[RowLayout.WINDOW_START_INDEX] = Instant.ofEpochMilli(result.getWindowStartMillis());
    row[RowLayout.WINDOW_END_INDEX] = Instant.ofEpochMilli(version.windowEndMillis());
    row[layout.getStatusIndex()] = STATUS_NAMES.get(version.status().ordinal());
    if (layout.hasRevisions()) {
      row[layout.getStatusIndex() + 1] = version.revision().number();
      row[layout.getStatusIndex() + 2] = version.revision().isFinal();
    }
    row[layout.getVersionIndex()] = version.version();
    return row;
  }

  @Override
  public @Nullable Object @Nullable [] readRow() {
    if (isWindowRowPending) {
      isWindowRowPending = false;
      return windowRow;
    }
    while (!reader.hasNextRow()) {
      if (!reader.hasNextGroup() || !seekMatchingBlock()) {
        return null;
      }
      group = reader.advanceGroup();
      if (!filter.acceptsEveryKey() && !filter.acceptsKey(group.getKey().decodeValues())) {
        reader.skipRows();
      } else if (group.getStatus() == ResultStatus.UNAVAILABLE) {
        return createGroupRow();
      }
    }
    @Nullable Object[] row = createGroupRow();
    copyValues(reader.advanceRow(), row);
    return row;
  }

  @Override
  public void selectColumns(BitSet indexes) {
    columnIndexes = indexes;
  }

  /** Returns false if no further block can match. Moves only at the start of a block. */
  private boolean seekMatchingBlock() {
    if (index == null || !KeyRangeIndex.isAtBlockEnd(reader)) {
      return true;
    }
    PayloadReader.Position start = index.findMatchingBlock(reader.getUnreadGroupCount(), filter);
    if (start != null && start.unreadGroupCount() < reader.getUnreadGroupCount()) {
      reader = new PayloadReader(result, recordSource, start);
    }
    return start != null;
  }

  private @Nullable Object[] createGroupRow() {
    @Nullable Object[] row = windowRow.clone();
    for (int keyIndex = 0; keyIndex < layout.keyCount(); keyIndex++) {
      if (columnIndexes.get(RowLayout.FIRST_KEY_INDEX + keyIndex)) {
        row[RowLayout.FIRST_KEY_INDEX + keyIndex] = group.getKey().decodeValue(keyIndex);
      }
    }
    row[layout.getStatusIndex()] = STATUS_NAMES.get(group.getStatus().ordinal());
    return row;
  }

  private void copyValues(GroupCursor source, @Nullable Object[] row) {
    int firstIndex = RowLayout.FIRST_KEY_INDEX + layout.keyCount();
    for (int valueIndex = 0; valueIndex < layout.rowColumnCount(); valueIndex++) {
      if (columnIndexes.get(firstIndex + valueIndex)) {
        row[firstIndex + valueIndex] = source.getRowValues().decodeValue(valueIndex);
      }
    }
    if (source.getRowBounds().isEmpty()) {
      return;
    }
    int lowerIndex = layout.getVersionIndex() + 1;
    for (int aggregateIndex : layout.aggregateIndexes()) {
      WindowResult.Bounds bounds = source.getRowBounds().get(aggregateIndex);
      if (bounds != null) {
        row[lowerIndex] = bounds.lower();
        row[lowerIndex + 1] = bounds.upper();
      }
      lowerIndex += 2;
    }
  }
}
