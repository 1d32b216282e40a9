package dev.ridethrough.runtime.result;

import dev.ridethrough.gateway.serving.PayloadReader;
import dev.ridethrough.gateway.serving.ServedResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A bounded part of a version's JSON, which ends after a row. It is immutable, and a function of
 * the version and the start position. Readers with different key filters copy spans of it.
 *
 * @param nextPosition where the next segment starts; null in the last
 */
@SuppressWarnings("ArrayRecordComponent")
public record RenderedSegment(
    byte[] json,
    List<Span> spans,
    PayloadReader.@Nullable Position nextPosition,
    long retainedBytes)
    implements CachedPart {
  private static final int TARGET_RETAINED_BYTES = 512 << 10;
  private static final int SPAN_BYTES = 96;
  private static final int KEY_VALUE_BYTES = 48;

  /**
   * A range of {@code json}.
   *
   * @param key the key of its group; null for text that every reader of the segment takes
   * @param startsGroup whether it starts its group, and so has a leading comma
   */
  record Span(
      int startIndex, int endIndex, @Nullable List<@Nullable Object> key, boolean startsGroup) {}

  /**
   * Renders the segment that starts at {@code position}, or the first if that is null.
   *
   * @param keepsKeys false if no reader filters it, so that all its groups are one span. Otherwise
   *     it ends at the latest with its block of the {@link KeyRangeIndex}.
   */
  public static RenderedSegment renderSegment(
      ServedResult result,
      IntFunction<byte[]> recordSource,
      PayloadReader.@Nullable Position position,
      boolean keepsKeys) {
    PayloadReader reader = new PayloadReader(result, recordSource, position);
    List<Span> spans = new ArrayList<>();
    long spanBytes = 4 * SPAN_BYTES;
    try (ResultJsonWriter writer = new ResultJsonWriter(result)) {
      if (position == null) {
        writer.writeResultStart(reader.getReason());
        spans.add(new Span(0, writer.getSizeBytes(), null, false));
      }
      while (hasMore(reader) && writer.getSizeBytes() + spanBytes < TARGET_RETAINED_BYTES) {
        int startIndex = writer.getSizeBytes();
        boolean startsGroup = !reader.hasNextRow();
        do {
          renderGroup(reader, writer);
        } while (!keepsKeys && hasMore(reader) && writer.getSizeBytes() < TARGET_RETAINED_BYTES);
        List<@Nullable Object> key = keepsKeys ? reader.getCurrentGroup().key() : null;
        spans.add(new Span(startIndex, writer.getSizeBytes(), key, startsGroup));
        spanBytes += estimateSpanBytes(key == null ? List.of() : key);
        if (KeyRangeIndex.isAtBlockEnd(reader)) {
          break;
        }
      }
      if (!hasMore(reader)) {
        int startIndex = writer.getSizeBytes();
        writer.writeEnd();
        spans.add(new Span(startIndex, writer.getSizeBytes(), null, false));
      }
      byte[] json = writer.takeBytes();
      return new RenderedSegment(
          json, spans, hasMore(reader) ? reader.getPosition() : null, json.length + spanBytes);
    }
  }

  private static boolean hasMore(PayloadReader reader) {
    return reader.hasNextRow() || reader.hasNextGroup();
  }

  /** Starts or continues one group, until its end or that of the segment. */
  private static void renderGroup(PayloadReader reader, ResultJsonWriter writer) {
    if (!reader.hasNextRow()) {
      writer.writeComma().writeGroupStart(reader.advanceGroup());
    }
    while (reader.hasNextRow() && writer.getSizeBytes() < TARGET_RETAINED_BYTES) {
      if (reader.getNextRowIndex() > 0) {
        writer.writeComma();
      }
      writer.writeRow(reader.advanceRow());
    }
    if (!reader.hasNextRow()) {
      writer.writeEnd();
    }
  }

  private static long estimateSpanBytes(List<@Nullable Object> key) {
    long byteCount = SPAN_BYTES;
    for (Object value : key) {
      byteCount += KEY_VALUE_BYTES + (value instanceof String text ? 2L * text.length() : 0);
    }
    return byteCount;
  }
}
