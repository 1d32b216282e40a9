package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.GroupCursor;
import dev.ridethrough.core.result.codec.GroupHeader;
import dev.ridethrough.core.result.codec.ResultPayloadCodec;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import java.nio.ByteBuffer;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a version row by row, and holds one fragment at a time, whatever the version's size.
 * Reading can stop after any row, and resume from its {@link Position} in another instance.
 */
public final class PayloadReader {

  /**
   * A reader's state: {@code unreadBytes} before the end of fragment {@code fragmentIndex}.
   *
   * @param group the current group, if it has unread rows
   */
  public record Position(
      int fragmentIndex,
      int unreadBytes,
      int unreadGroupCount,
      @Nullable GroupHeader group,
      int nextRowIndex) {}

  private final ResultRecordCodec codec;
  private final int fragmentCount;
  private final IntFunction<byte[]> recordSource;
  private final GroupCursor cursor = new GroupCursor();
  private ByteReader reader = new ByteReader(new byte[0]);
  private int fragmentIndex = -1;
  private @Nullable String reason;
  private int unreadGroupCount;

  /** The current group, once it has been decoded. */
  private @Nullable GroupHeader group;

  private int rowCount;
  private int nextRowIndex;

  /**
   * Starts at {@code position}, or before the first group if that is null.
   *
   * @param recordSource returns the log record of the fragment with a given index
   */
  public PayloadReader(
      ServedResult result, IntFunction<byte[]> recordSource, @Nullable Position position) {
    this.codec = new ResultRecordCodec(result.query().plan());
    this.fragmentCount = result.version().fragmentOffsets().size();
    this.recordSource = recordSource;
    if (position != null) {
      loadFragment(position.fragmentIndex());
      reader.skipBytes(reader.getRemainingBytes() - position.unreadBytes());
      unreadGroupCount = position.unreadGroupCount();
      group = position.group();
      rowCount = group == null ? 0 : group.rowCount();
      nextRowIndex = position.nextRowIndex();
    } else if (fragmentCount > 0) {
      ResultPayloadCodec.Header header =
          readElement((_, bytes) -> ResultPayloadCodec.readHeader(bytes));
      reason = header.reason();
      unreadGroupCount = header.groupCount();
    }
  }

  /** Returns why the window is unavailable. A reader that has resumed returns null. */
  public @Nullable String getReason() {
    return reason;
  }

  public Position getPosition() {
    return new Position(
        fragmentIndex,
        reader.getRemainingBytes(),
        unreadGroupCount,
        hasNextRow() ? getCurrentGroup() : null,
        nextRowIndex);
  }

  public int getUnreadGroupCount() {
    return unreadGroupCount;
  }

  public boolean hasNextGroup() {
    return unreadGroupCount > 0;
  }

  /**
   * Advances to the next group, and returns a cursor that is reused. Every row of the current group
   * must have been read.
   */
  public GroupCursor advanceGroup() {
    readElement(GroupCursor::readGroupHeader);
    group = null;
    rowCount = cursor.getRowCount();
    unreadGroupCount--;
    nextRowIndex = 0;
    return cursor;
  }

  /** Like {@link #advanceGroup}, but decodes the group. */
  public GroupHeader readGroup() {
    advanceGroup();
    return getCurrentGroup();
  }

  public GroupHeader getCurrentGroup() {
    if (group == null) {
      group = cursor.decodeGroupHeader();
    }
    return group;
  }

  /** Returns whether the current group has an unread row. */
  public boolean hasNextRow() {
    return nextRowIndex < rowCount;
  }

  public int getNextRowIndex() {
    return nextRowIndex;
  }

  /** Advances to the group's next row, and returns a cursor that is reused. */
  public GroupCursor advanceRow() {
    nextRowIndex++;
    return readElement(GroupCursor::readRow);
  }

  public WindowResult.Row readRow() {
    return advanceRow().decodeRow();
  }

  /** Advances past the unread rows of the current group. */
  public void skipRows() {
    while (hasNextRow()) {
      advanceRow();
    }
  }

  /** Fragments end at any byte, so a truncated element is decoded again with the next fragment. */
  private <T> T readElement(BiFunction<GroupCursor, ByteReader, T> decoder) {
    while (true) {
      int startIndex = reader.getPosition();
      int unreadBytes = reader.getRemainingBytes();
      try {
        return decoder.apply(cursor, reader);
      } catch (FormatException e) {
        if (fragmentIndex + 1 == fragmentCount) {
          throw e;
        }
        reader = new ByteReader(reader.getBuffer(), startIndex, unreadBytes);
        loadFragment(fragmentIndex + 1);
      }
    }
  }

  /** Replaces the reader with one of its unread bytes, followed by the fragment. */
  private void loadFragment(int index) {
    ByteReader fragment = codec.openPayload(recordSource.apply(index));
    int unreadBytes = reader.getRemainingBytes();
    reader =
        unreadBytes == 0
            ? fragment
            : new ByteReader(
                ByteBuffer.allocate(unreadBytes + fragment.getRemainingBytes())
                    .put(reader.getBuffer(), reader.getPosition(), unreadBytes)
                    .put(fragment.getBuffer(), fragment.getPosition(), fragment.getRemainingBytes())
                    .array());
    fragmentIndex = index;
  }
}
