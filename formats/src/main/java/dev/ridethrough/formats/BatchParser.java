package dev.ridethrough.formats;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import tools.jackson.core.JacksonException;

/**
 * Parses request bodies to the source columns of a job. A bad record is rejected in the returned
 * batch; an error that concerns the whole body is a {@link MalformedBatchException}. Thread-safe.
 */
public final class BatchParser {
  private static final int MAX_SYNTAX_MESSAGE_LENGTH = 200;

  private BatchParser() {}

  /** Returns an upper bound on the rows that parsing {@code body} creates, without allocating. */
  public static long countMaxRows(InputFormat format, ByteBuffer body) {
    return switch (format) {
      case ARROW -> ArrowStreamParser.countRows(body);
      case CSV, NDJSON -> 1L + Utf8.countDelimiters(body.array(), '\n', '\r');
      case JSON -> 1L + Utf8.countDelimiters(body.array(), ',', ',');
    };
  }

  /** An empty body is a batch with no rows. The batch keeps a reference to {@code body}. */
  public static RowBatch parseBatch(String contentType, byte[] body, JobPlan plan) {
    return parseBatch(contentType, body, plan, _ -> {});
  }

  /**
   * {@code allocationHandler} gets the size of Arrow's strings before they are copied, and may
   * throw.
   */
  public static RowBatch parseBatch(
      String contentType, byte[] body, JobPlan plan, LongConsumer allocationHandler) {
    InputFormat format =
        InputFormat.findFormat(contentType)
            .orElseThrow(() -> new MalformedBatchException("unsupported type " + contentType));
    return parseBatch(
        format, ByteBuffer.wrap(body), InputSchema.fromPlan(plan), allocationHandler, _ -> {});
  }

  public static RowBatch parseBatch(InputFormat format, byte[] body, InputSchema schema) {
    return parseBatch(format, ByteBuffer.wrap(body), schema, _ -> {}, _ -> {});
  }

  /**
   * {@code body} has position 0. Only an Arrow body may be direct, or shorter than its array.
   * {@code rowCountHandler} gets the row count whenever that has grown by 1,024, and may throw.
   */
  public static RowBatch parseBatch(
      InputFormat format,
      ByteBuffer body,
      InputSchema schema,
      LongConsumer allocationHandler,
      IntConsumer rowCountHandler) {
    return format == InputFormat.ARROW
        ? ArrowStreamParser.parseRows(
            body, schema, allocationHandler, rowCountHandler, 0, Integer.MAX_VALUE)
        : parseText(format, body.array(), schema, rowCountHandler).batch();
  }

  /** Parses at most {@code maxRowCount} rows of an Arrow stream, from index {@code firstRow}. */
  public static RowBatch parseArrowRows(
      byte[] body, InputSchema schema, long firstRow, int maxRowCount) {
    return ArrowStreamParser.parseRows(
        ByteBuffer.wrap(body), schema, _ -> {}, _ -> {}, firstRow, maxRowCount);
  }

  /** Parses a text format, and also returns where each record is in {@code body}. */
  public static ParsedText parseText(InputFormat format, byte[] body, InputSchema schema) {
    return parseText(format, body, schema, _ -> {});
  }

  private static ParsedText parseText(
      InputFormat format, byte[] body, InputSchema schema, IntConsumer rowCountHandler) {
    return switch (format) {
      case CSV -> new CsvParser(body, schema, rowCountHandler).parseRecords();
      case NDJSON -> new JsonBatchParser(body, schema, rowCountHandler).parseLines();
      case JSON -> new JsonBatchParser(body, schema, rowCountHandler).parseArray();
      case ARROW -> throw new IllegalArgumentException("format=ARROW is not text");
    };
  }

  /** Returns Jackson's message without its advice on Jackson's own settings. */
  public static String describeJsonError(JacksonException cause) {
    String advice = " \\(start marker|: enable| \\(not recognized|\n";
    String message = cause.getOriginalMessage().split(advice, 2)[0];
    return message.substring(0, Math.min(message.length(), MAX_SYNTAX_MESSAGE_LENGTH));
  }
}
