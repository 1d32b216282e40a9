package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.GroupHeader;
import dev.ridethrough.core.result.codec.ResultPayloadCodec;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a version row by row, and holds one fragment at a time, whatever the version's size.
 * Reading can stop after any row, and resume from its {@link Position} in another instance.
 */
public final class PayloadReader {

  /** A reader's state: {@code unreadBytes} before the end of fragment {@code fragmentIndex}. */
  public record Position(
      int fragmentIndex,
      int unreadBytes,
      int unreadGroupCount,
      @Nullable GroupHeader group,
      int nextRowIndex) {}

  private final ResultRecordCodec codec;
  private final int fragmentCount;
  private final IntFunction<byte[]> recordSource;
  private byte[] buffer = new byte[0];
  private ByteReader reader = new ByteReader(buffer);
  private int fragmentIndex = -1;
  private @Nullable String reason;
  private int unreadGroupCount;
  private @Nullable GroupHeader group;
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
      reader.skipBytes(buffer.length - position.unreadBytes());
      unreadGroupCount = position.unreadGroupCount();
      group = position.group();
      nextRowIndex = position.nextRowIndex();
    } else if (fragmentCount > 0) {
      ResultPayloadCodec.Header header = readElement(ResultPayloadCodec::readHeader);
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
        fragmentIndex, reader.getRemainingBytes(), unreadGroupCount, group, nextRowIndex);
  }

  public boolean hasNextGroup() {
    return unreadGroupCount > 0;
  }

  /** Advances to the next group. Every row of the current group must have been read. */
  public GroupHeader readGroup() {
    group = readElement(ResultPayloadCodec::readGroupHeader);
    unreadGroupCount--;
    nextRowIndex = 0;
    return group;
  }

  public GroupHeader getCurrentGroup() {
    return Objects.requireNonNull(group);
  }

  /** Returns whether the current group has an unread row. */
  public boolean hasNextRow() {
    return group != null && nextRowIndex < group.rowCount();
  }

  public int getNextRowIndex() {
    return nextRowIndex;
  }

  public WindowResult.Row readRow() {
    nextRowIndex++;
    return readElement(ResultPayloadCodec::readRow);
  }

  /** Fragments end at any byte, so a truncated element is decoded again with the next fragment. */
  private <T> T readElement(Function<ByteReader, T> decoder) {
    while (true) {
      int startIndex = reader.getPosition();
      try {
        return decoder.apply(reader);
      } catch (FormatException e) {
        if (fragmentIndex + 1 == fragmentCount) {
          throw e;
        }
        reader = new ByteReader(buffer, startIndex, buffer.length - startIndex);
        loadFragment(fragmentIndex + 1);
      }
    }
  }

  /** Replaces the buffer with its unread bytes, followed by the fragment. */
  private void loadFragment(int index) {
    byte[] fragment = codec.decodePayload(recordSource.apply(index));
    int unreadBytes = reader.getRemainingBytes();
    byte[] joined = fragment;
    if (unreadBytes > 0) {
      joined = new byte[unreadBytes + fragment.length];
      ByteBuffer.wrap(joined).put(buffer, reader.getPosition(), unreadBytes).put(fragment);
    }
    buffer = joined;
    reader = new ByteReader(buffer);
    fragmentIndex = index;
  }
}
