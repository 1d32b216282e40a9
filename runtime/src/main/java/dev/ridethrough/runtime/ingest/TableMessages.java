package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.MessageParser;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.MessageCursor;
import dev.ridethrough.runtime.kafka.SourceClient;
import dev.ridethrough.runtime.result.ApiJson;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Parses messages of a table's Kafka topic to one change. A value is a row, and a message without
 * one deletes its key. An invalid message is skipped and counted.
 */
final class TableMessages {
  private static final int MAX_MESSAGE_COUNT = 100_000;
  private static final long MAX_BYTES = 8 << 20;

  /** A value in the parsed rows, in the change's columns, and in its block. */
  private static final int COPY_COUNT = 4;

  private record Origin(int partition, long offset, boolean isDeletion) {}

  private final TablePlan table;
  private final boolean hasRegistry;
  private final MessageParser values;
  private final MessageParser keys;
  private final MemoryPool.Reservation memory;
  private final List<Origin> origins = new ArrayList<>();
  private long byteCount;
  private long invalidCount;
  private @Nullable String lastInvalidMessage;

  TableMessages(
      TablePlan table,
      @Nullable SchemaResolver valueRegistry,
      @Nullable SchemaResolver keyRegistry,
      MemoryPool.Reservation memory) {
    this.table = table;
    this.memory = memory;
    hasRegistry = valueRegistry != null;
    values = new MessageParser(InputSchema.fromTable(table, false), 0, valueRegistry);
    keys = new MessageParser(InputSchema.fromTable(table, true), 0, keyRegistry);
  }

  /** Adds messages until the batch is full, and returns the offset of the first other one. */
  long addMessages(int partition, CommittedRecords records) {
    try (MessageCursor cursor = new MessageCursor()) {
      cursor.retainKeys();
      cursor.openRecords(records);
      while (cursor.advanceMessage()) {
        if (origins.size() >= MAX_MESSAGE_COUNT
            || byteCount >= MAX_BYTES
            || values.isFull()
            || !reserveMessage(cursor)) {
          return cursor.getOffset();
        }
        if (cursor.hasValue()) {
          SourceDecoder.parseMessage(cursor, values, hasRegistry);
        } else {
          parseKey(cursor.findKey());
        }
        origins.add(new Origin(partition, cursor.getOffset(), !cursor.hasValue()));
      }
    }
    return records.end().offset();
  }

  /** Encodes the valid messages, in their order, and counts the others. */
  TableChange encodeChange(JobPlan plan, int tableIndex) {
    RowBatch valueRows = values.buildBatch();
    RowBatch keyRows = keys.buildBatch();
    TableChange.rejectOversizedRows(valueRows);
    Iterator<Rejection> valueErrors = valueRows.listRejections().iterator();
    Iterator<Rejection> keyErrors = keyRows.listRejections().iterator();
    List<ColumnVector> columns =
        table.columns().stream()
            .map(column -> new ColumnVector(column.type(), origins.size()))
            .toList();
    BitSet deletions = new BitSet();
    int valueRow = 0;
    int keyRow = 0;
    for (Origin origin : origins) {
      RowBatch rows = origin.isDeletion ? keyRows : valueRows;
      int row = origin.isDeletion ? keyRow++ : valueRow++;
      if (rows.isRejected(row)) {
        invalidCount++;
        lastInvalidMessage =
            "partition=%d offset=%d: %s%.500s"
                .formatted(
                    origin.partition,
                    origin.offset,
                    origin.isDeletion ? "the key of a deletion: " : "",
                    (origin.isDeletion ? keyErrors : valueErrors).next().message());
        continue;
      }
      deletions.set(columns.getFirst().getRowCount(), origin.isDeletion);
      for (int column = 0; column < columns.size(); column++) {
        boolean hasValue = !origin.isDeletion || column == table.primaryKeyIndex();
        columns
            .get(column)
            .appendValue(
                hasValue ? rows.getColumn(origin.isDeletion ? 0 : column).getValue(row) : null);
      }
    }
    return TableChange.encodeChange(plan, tableIndex, columns, deletions::get);
  }

  /** Returns {@code previous} after this batch. {@link #encodeChange} must have run. */
  TableTopic advanceTopic(TableTopic previous, List<Long> offsets) {
    return new TableTopic(
        previous.commitCount() + 1,
        previous.identity(),
        offsets,
        previous.initialEndOffsets(),
        previous.invalidCount() + invalidCount,
        invalidCount > 0 ? lastInvalidMessage : previous.lastInvalidMessage());
  }

  private boolean reserveMessage(MessageCursor cursor) {
    long addedBytes =
        Math.min(cursor.getValueAndHeadersLength(), MessageCursor.MAX_VALUE_BYTES)
            + (cursor.findKey() instanceof byte[] key ? key.length : 0)
            + (long) Long.BYTES * (table.columns().size() + 2);
    long requiredBytes = COPY_COUNT * (byteCount + addedBytes);
    if (requiredBytes > memory.getSizeBytes()
        && !memory.tryResize(requiredBytes + requiredBytes / 4)) {
      if (origins.isEmpty()) {
        throw new IllegalStateException(
            SourceClient.describeMemoryShortage("a message", addedBytes));
      }
      return false;
    }
    byteCount += addedBytes;
    return true;
  }

  /**
   * A key is an object like a value, or only the primary key: as text, JSON or a binary integer.
   */
  private void parseKey(byte @Nullable [] key) {
    if (key == null) {
      keys.rejectMessage("it is null, or exceeds %d bytes".formatted(MessageCursor.MAX_KEY_BYTES));
    } else if (key.length > 0
        && (key[0] == '{' || (hasRegistry && key[0] == 0 && key.length > Integer.BYTES))) {
      keys.parseMessage(key, 0, key.length);
    } else {
      try {
        byte[] record =
            ApiJson.MAPPER.writeValueAsBytes(
                Map.of(table.getKeyColumn().name(), decodeScalar(key)));
        keys.parseMessage(record, 0, record.length);
      } catch (JacksonException | CharacterCodingException _) {
        keys.rejectMessage("it is neither UTF-8 text nor a JSON string");
      }
    }
  }

  private String decodeScalar(byte[] key) throws CharacterCodingException {
    boolean isBinary = IntStream.range(0, key.length).anyMatch(index -> key[index] < ' ');
    if (isBinary
        && table.getKeyColumn().type().holdsNumbers()
        && (key.length == Integer.BYTES || key.length == Long.BYTES)) {
      return new BigInteger(key).toString();
    }
    return key.length > 1 && key[0] == '"' && key[key.length - 1] == '"'
        ? ApiJson.MAPPER.readValue(key, String.class)
        : StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(key)).toString();
  }
}
