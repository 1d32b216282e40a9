package dev.ridethrough.runtime.sink;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ridethrough.gateway.serving.PayloadReader;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.runtime.result.ResultJsonWriter;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Renders one version as Kafka messages, and holds one at a time. Several messages begin with
 * {@code part} (from 0) and {@code part_count}. They are divided between groups, and between the
 * rows of a group only if that group alone exceeds the message size limit.
 */
final class ResultSplitter {
  /** Below Kafka's default {@code max.message.bytes}. */
  private static final int TARGET_PART_BYTES = 900_000;

  /** An upper bound of {@code part}, {@code part_count}, a comma and the closing brackets. */
  private static final int PUNCTUATION_BYTES = 64;

  private static final byte[] END = ResultJsonWriter.END.getBytes(US_ASCII);

  private final ServedResult result;
  private final IntFunction<byte[]> recordSource;
  private final int maxMessageBytes;

  /** The comma-separated groups of the current part. */
  private final ByteArrayOutputStream groups = new ByteArrayOutputStream();

  private byte[] resultStart = new byte[0];
  private int maxGroupsBytes;
  private int partIndex;

  ResultSplitter(ServedResult result, IntFunction<byte[]> recordSource, int maxMessageBytes) {
    this.result = result;
    this.recordSource = recordSource;
    this.maxMessageBytes = maxMessageBytes;
  }

  /**
   * Passes each message to {@code messageHandler}. Only a message of one row can exceed the limit.
   * A version of several parts is rendered twice, because the first part states their count.
   */
  void writeMessages(Consumer<byte[]> messageHandler) {
    renderParts(() -> {});
    int partCount = partIndex + 1;
    Runnable partHandler = () -> messageHandler.accept(buildMessage(partCount));
    if (partCount > 1) {
      renderParts(partHandler);
    }
    partHandler.run();
  }

  /** Runs {@code partHandler} for every part but the last, which stays in {@code groups}. */
  private void renderParts(Runnable partHandler) {
    groups.reset();
    partIndex = 0;
    PayloadReader reader = new PayloadReader(result, recordSource, null);
    ByteArrayOutputStream group = new ByteArrayOutputStream();
    try (ResultJsonWriter writer = new ResultJsonWriter(result)) {
      resultStart = writer.writeResultStart(reader.getReason()).takeBytes();
      maxGroupsBytes = maxMessageBytes - resultStart.length - PUNCTUATION_BYTES;
      while (reader.hasNextGroup()) {
        byte[] groupStart = writer.writeGroupStart(reader.advanceGroup()).takeBytes();
        group.writeBytes(groupStart);
        for (boolean isFirstRow = true; reader.hasNextRow(); isFirstRow = false) {
          byte[] row = writer.writeRow(reader.advanceRow()).takeBytes();
          if (!isFirstRow && group.size() + row.length > maxGroupsBytes) {
            finishGroup(group, partHandler);
            group.writeBytes(groupStart);
          } else if (!isFirstRow) {
            group.write(',');
          }
          group.writeBytes(row);
        }
        finishGroup(group, partHandler);
      }
    }
  }

  /** Moves {@code group} to the current part, or to a new one if it does not fit. */
  private void finishGroup(ByteArrayOutputStream group, Runnable partHandler) {
    group.writeBytes(END);
    if (groups.size() > 0) {
      if (groups.size() + group.size() > Math.min(TARGET_PART_BYTES, maxGroupsBytes)) {
        partHandler.run();
        partIndex++;
        groups.reset();
      } else {
        groups.write(',');
      }
    }
    groups.writeBytes(group.toByteArray());
    group.reset();
  }

  /** The prefix replaces the opening brace of {@code resultStart}. */
  private byte[] buildMessage(int partCount) {
    byte[] prefix =
        (partCount == 1 ? "{" : "{\"part\":" + partIndex + ",\"part_count\":" + partCount + ",")
            .getBytes(US_ASCII);
    return ByteBuffer.allocate(prefix.length + resultStart.length - 1 + groups.size() + END.length)
        .put(prefix)
        .put(resultStart, 1, resultStart.length - 1)
        .put(groups.toByteArray())
        .put(END)
        .array();
  }
}
