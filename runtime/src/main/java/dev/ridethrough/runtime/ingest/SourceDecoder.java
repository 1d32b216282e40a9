package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.AddedColumnReader;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.RowSlice;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.MessageParser;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.formats.SchemaUnavailableException;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.MessageCursor;
import dev.ridethrough.runtime.kafka.SourceClient;
import dev.ridethrough.runtime.kafka.SourcePosition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses the messages of one fetch, on several threads if they are many. It reserves memory as it
 * goes, and stops at the first message of a partition that does not fit.
 */
final class SourceDecoder {
  private static final byte[] SCHEMA_ID_HEADER =
      MessageParser.SCHEMA_ID_HEADER.getBytes(StandardCharsets.US_ASCII);

  /** A task of this size takes about a millisecond. */
  private static final int MIN_TASK_MESSAGE_COUNT = 5_000;

  private static final int MAX_TASK_MESSAGE_COUNT = 250_000;
  private static final int RESERVATION_STEP_BYTES = 256 << 10;

  /** A value in the fetch's rows, in the batch's, and in a block. */
  private static final int VALUE_COPY_COUNT = 3;

  /** A row's sort indexes, or its rejection. */
  private static final int ROW_BYTES = 80;

  /** A large value, and what the JSON parser makes of one long string. */
  private static final int LARGE_VALUE_COPY_COUNT = 4;

  /** The messages of one partition, of which those before {@code endOffset} are read. */
  record Input(int partitionIndex, CommittedRecords records, long endOffset) {}

  /** {@code failure} is why the message at {@code next} cannot be read now. */
  record Output(SourceBatch.Part part, SourcePosition next, @Nullable String failure) {
    /** Leaves the rows from {@code endRow} on, which must exist, to a later fetch. */
    Output truncateRows(int endRow, @Nullable String newFailure) {
      RowSlice rows = part.rows();
      try (MessageCursor messages = new MessageCursor()) {
        messages.openRecords(part.records());
        for (int row = rows.fromRow(); row <= endRow; row++) {
          messages.advanceMessage();
        }
        RowSlice keptRows = new RowSlice(rows.batch(), rows.fromRow(), endRow);
        return new Output(
            new SourceBatch.Part(part.partitionIndex(), part.records(), keptRows),
            messages.getPosition(),
            newFailure);
      }
    }
  }

  /** There is no memory for the text that expressions have computed. */
  private static final class DerivedTextException extends RuntimeException {}

  private final JobPlan plan;
  private final InputSchema schema;
  private final @Nullable SchemaResolver registry;
  private final Supplier<MemoryPool.Reservation> reservations;
  private final long rowBytes;

  SourceDecoder(
      JobPlan plan,
      @Nullable SchemaResolver registry,
      Supplier<MemoryPool.Reservation> reservations) {
    this.plan = plan;
    this.schema = InputSchema.fromPlan(plan);
    this.registry = registry;
    this.reservations = reservations;
    rowBytes = ROW_BYTES + (long) VALUE_COPY_COUNT * Long.BYTES * plan.countBatchColumns();
  }

  /**
   * Returns one output for each input, in order. {@code rowMemory} grows by the rows' needs. Rows
   * before {@code floorMillis} are late.
   */
  List<Output> decodeInputs(
      List<Input> inputs, long floorMillis, MemoryPool.Reservation rowMemory) {
    long taskMessageCount =
        Math.max(
            MIN_TASK_MESSAGE_COUNT,
            countMessages(inputs) / (2 * Runtime.getRuntime().availableProcessors()));
    List<List<Input>> groups = new ArrayList<>();
    long messageCount = taskMessageCount;
    for (Input input : inputs) {
      if (messageCount >= taskMessageCount) {
        groups.add(new ArrayList<>());
        messageCount = 0;
      }
      groups.getLast().add(input);
      messageCount += input.records.estimateMessageCount();
    }
    return groups.parallelStream()
        .flatMap(group -> decodeWithinMemory(group, floorMillis, rowMemory).stream())
        .toList();
  }

  /** The size of derived text is known only after parsing, so an excess halves the messages. */
  private List<Output> decodeWithinMemory(
      List<Input> inputs, long floorMillis, MemoryPool.Reservation rowMemory) {
    int maxMessageCount = MAX_TASK_MESSAGE_COUNT;
    while (true) {
      Task task = new Task(inputs, rowMemory, maxMessageCount);
      try {
        return task.decodeGroup(floorMillis);
      } catch (DerivedTextException _) {
        rowMemory.tryGrow(-task.reservedBytes);
        maxMessageCount = task.messageCount / 2;
      }
    }
  }

  private static long countMessages(List<Input> inputs) {
    return inputs.stream().mapToLong(input -> input.records.estimateMessageCount()).sum();
  }

  /** Headers are read only for their schema ID. */
  private static int countLoadedBytes(MessageCursor cursor, boolean hasRegistry) {
    return !hasRegistry ? cursor.getValueLength() : cursor.getValueAndHeadersLength();
  }

  /** Returns the start of the cursor's value, for the list of rejected records. */
  static String formatValue(MessageCursor cursor, boolean hasRegistry) {
    boolean hasSchemaHeader =
        hasRegistry
            && cursor.getValueAndHeadersLength() <= MessageCursor.MAX_VALUE_BYTES
            && cursor.findHeader(SCHEMA_ID_HEADER) != null;
    int byteCount = Math.min(cursor.getValueLength(), MessageParser.MAX_FORMATTED_BYTES);
    int start = cursor.loadValue(byteCount);
    return MessageParser.formatMessage(
        cursor.getBytes(), start, start + byteCount, hasSchemaHeader);
  }

  /** Adds one row for the cursor's message. */
  static void parseMessage(MessageCursor cursor, MessageParser parser, boolean hasRegistry) {
    int length = cursor.getValueLength();

    if (countLoadedBytes(cursor, hasRegistry) > MessageCursor.MAX_VALUE_BYTES) {
      parser.rejectMessage(
          "the message has %d bytes, above the limit of %d"
              .formatted(countLoadedBytes(cursor, hasRegistry), MessageCursor.MAX_VALUE_BYTES));
      return;
    }
    byte[] frame = !hasRegistry ? null : cursor.findHeader(SCHEMA_ID_HEADER);
    int start = cursor.loadValue(length);
    if (frame == null) {
      parser.parseMessage(cursor.getBytes(), start, start + length);
    } else {
      parser.parseMessage(frame, cursor.getBytes(), start, start + length);
    }
  }

  /** Parses some partitions into one batch of rows. */
  private final class Task {
    private record Stop(int toRow, SourcePosition next, @Nullable String failure) {}

    private final List<Input> inputs;
    private final MemoryPool.Reservation rowMemory;
    private final MemoryPool.Reservation valueMemory = reservations.get();
    private final MessageParser parser;
    private final int maxMessageCount;
    private int messageCount;
    private long reservedBytes;
    private long usedBytes;

    Task(List<Input> inputs, MemoryPool.Reservation rowMemory, int maxMessageCount) {
      this.maxMessageCount = maxMessageCount;
      this.inputs = inputs;
      this.rowMemory = rowMemory;
      int expectedCount = (int) Math.min(countMessages(inputs), maxMessageCount);
      boolean isReserved = rowMemory.tryGrow(expectedCount * rowBytes);
      reservedBytes = isReserved ? expectedCount * rowBytes : 0;
      parser = new MessageParser(schema, isReserved ? expectedCount : 0, registry);
    }

    List<Output> decodeGroup(long floorMillis) {
      List<Stop> stops = new ArrayList<>();
      RowBatch rows;
      try (valueMemory;
          MessageCursor cursor = new MessageCursor()) {
        inputs.forEach(input -> stops.add(decodePartition(input, cursor)));
        messageCount = parser.getRowCount();
        usedBytes = estimateRowBytes(messageCount);
        rows =
            AddedColumnReader.readRows(
                plan,
                floorMillis,
                version ->
                    version == plan ? parser.buildBatch() : decodeAgain(version, stops, cursor));
      }
      new DerivedColumnEvaluator(plan).addDerivedColumns(rows, this::reserveDerivedText);
      List<Output> outputs = new ArrayList<>();
      int fromRow = 0;
      for (Input input : inputs) {
        Stop stop = stops.get(outputs.size());
        RowSlice slice = new RowSlice(rows, fromRow, stop.toRow);
        SourceBatch.Part part = new SourceBatch.Part(input.partitionIndex, input.records, slice);
        outputs.add(new Output(part, stop.next, stop.failure));
        fromRow = stop.toRow;
      }
      return outputs;
    }

    /** Parses the same messages with the columns of an earlier version of the plan. */
    private RowBatch decodeAgain(JobPlan version, List<Stop> stops, MessageCursor cursor) {
      MessageParser earlierParser =
          new MessageParser(schema.withSource(version.source()), parser.getRowCount(), registry);
      for (int index = 0; index < inputs.size(); index++) {
        cursor.openRecords(inputs.get(index).records);
        while (earlierParser.getRowCount() < stops.get(index).toRow && cursor.advanceMessage()) {
          parseMessage(cursor, earlierParser, registry != null);
        }
      }
      return earlierParser.buildBatch();
    }

    private Stop decodePartition(Input input, MessageCursor cursor) {
      int firstRow = parser.getRowCount();
      cursor.openRecords(input.records);
      while (cursor.advanceMessage() && cursor.getOffset() < input.endOffset) {
        if ((maxMessageCount > 0 && parser.getRowCount() == maxMessageCount) || parser.isFull()) {
          return createStop(cursor.getPosition(), null);
        }
        if (maxMessageCount == 0 || !reserveMemory(countLoadedBytes(cursor, registry != null))) {
          String shortage =
              SourceClient.describeMemoryShortage(
                  "a message", countLoadedBytes(cursor, registry != null));
          return createStop(
              cursor.getPosition(), parser.getRowCount() > firstRow ? null : shortage);
        }
        try {
          parseMessage(cursor, parser, registry != null);
        } catch (SchemaUnavailableException e) {
          return createStop(
              cursor.getPosition(),
              "partition=%d waits at offset=%d: %s"
                  .formatted(input.partitionIndex, cursor.getOffset(), e.getMessage()));
        }
      }
      SourcePosition end = input.records.end();
      return createStop(
          end.offset() > input.endOffset ? new SourcePosition(input.endOffset, null) : end, null);
    }

    private Stop createStop(SourcePosition next, @Nullable String failure) {
      return new Stop(parser.getRowCount(), next, failure);
    }

    private void reserveDerivedText(long length) {
      usedBytes += VALUE_COPY_COUNT * length;
      if (!reserveTotal(usedBytes)) {
        throw new DerivedTextException();
      }
    }

    private long estimateRowBytes(int rowCount) {
      return rowBytes * rowCount + VALUE_COPY_COUNT * parser.countTextBytes();
    }

    private boolean reserveTotal(long byteCount) {
      long missingBytes = byteCount - reservedBytes;
      if (missingBytes > 0) {
        if (!rowMemory.tryGrow(missingBytes + RESERVATION_STEP_BYTES)) {
          return false;
        }
        reservedBytes += missingBytes + RESERVATION_STEP_BYTES;
      }
      return true;
    }

    private boolean reserveMemory(int valueLength) {
      if (!reserveTotal(estimateRowBytes(parser.getRowCount() + 1))) {
        return false;
      }
      return valueLength <= MessageCursor.WINDOW_BYTES
          || valueLength > MessageCursor.MAX_VALUE_BYTES
          || valueMemory.tryResize(
              Math.max(valueMemory.getSizeBytes(), (long) LARGE_VALUE_COPY_COUNT * valueLength));
    }
  }
}
