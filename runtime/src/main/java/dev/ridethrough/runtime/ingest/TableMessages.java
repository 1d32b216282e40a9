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
import dev.ridethrough.runtime.ingest.TableKeyEncodings.Encoding;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.MessageCursor;
import dev.ridethrough.runtime.kafka.SourceClient;
import dev.ridethrough.runtime.kafka.SourcePosition;
import dev.ridethrough.runtime.result.ApiJson;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Parses messages of a table's Kafka topic to one change. A value is a row, and a message without
 * one deletes its key. An invalid message is skipped and counted.
 */
final class TableMessages {
  private static final int MAX_MESSAGE_COUNT = 100_000;
  private static final long MAX_BYTES = 8 << 20;

  /** A value in the parsed rows, in the change's columns, and in its block. */
  private static final int COPY_COUNT = 4;

  @SuppressWarnings("ArrayRecordComponent")
  private record Origin(int partition, long offset, byte @Nullable [] key, boolean isDeletion) {}

  private final TablePlan table;
  private final boolean hasRegistry;
  private final MessageParser values;
  private final MessageParser keys;
  private final TableTopic previous;
  private final TableKeyEncodings keyEncodings;
  private final MemoryPool.Reservation memory;
  private final List<Origin> origins = new ArrayList<>();
  private long byteCount;
  private long invalidCount;
  private @Nullable String lastInvalidMessage;

  TableMessages(
      TablePlan table,
      TableTopic previous,
      @Nullable SchemaResolver valueRegistry,
      @Nullable SchemaResolver keyRegistry,
      MemoryPool.Reservation memory) {
    this.table = table;
    this.memory = memory;
    this.previous = previous;
    hasRegistry = valueRegistry != null;
    keyEncodings =
        new TableKeyEncodings(table.getKeyColumn().type(), hasRegistry, previous.keyEncodingBits());
    values = new MessageParser(InputSchema.fromTable(table, false), 0, valueRegistry);
    keys = new MessageParser(InputSchema.fromTable(table, true), 0, keyRegistry);
  }

  /** Adds messages until the batch is full, and returns the position after them. */
  SourcePosition addMessages(int partition, CommittedRecords records) {
    SourcePosition position = records.start();
    try (MessageCursor cursor = new MessageCursor()) {
      cursor.retainKeys();
      cursor.openRecords(records);
      while (cursor.advanceMessage()) {
        if (origins.size() >= MAX_MESSAGE_COUNT
            || byteCount >= MAX_BYTES
            || values.isFull()
            || !reserveMessage(cursor)) {
          return position;
        }
        if (cursor.hasValue()) {
          SourceDecoder.parseMessage(cursor, values, hasRegistry);
        }
        origins.add(
            new Origin(partition, cursor.getOffset(), cursor.findKey(), !cursor.hasValue()));
        position = new SourcePosition(cursor.getOffset() + 1, cursor.getPosition().leaderEpoch());
      }
    }
    return records.end();
  }

  /** Encodes the valid messages, in their order, and counts the others. */
  TableChange encodeChange(JobPlan plan, int tableIndex) {
    RowBatch valueRows = values.buildBatch();
    TableChange.rejectOversizedRows(valueRows);
    List<Origin> parsedOrigins = parseKeys(valueRows);
    RowBatch keyRows = keys.buildBatch();
    Iterator<Rejection> valueErrors = valueRows.listRejections().iterator();
    Iterator<Rejection> keyErrors = keyRows.listRejections().iterator();
    List<ColumnVector> columns =
        table.columns().stream()
            .map(column -> new ColumnVector(column.type(), origins.size()))
            .toList();
    BitSet deletions = new BitSet();
    int valueRow = 0;
    int keyRow = 0;
    for (Origin origin : parsedOrigins) {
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

  /** Returns the topic after this batch. {@link #encodeChange} must have run. */
  TableTopic advanceTopic(List<SourcePosition> positions, long caughtUpMillis) {
    return new TableTopic(
        previous.commitCount() + 1,
        previous.identity(),
        positions.stream().map(SourcePosition::offset).toList(),
        positions.stream()
            .map(
                each ->
                    each.leaderEpoch() instanceof Integer epoch
                        ? (long) epoch
                        : TableTopic.NO_EPOCH)
            .toList(),
        previous.initialEndOffsets(),
        previous.invalidCount() + invalidCount,
        invalidCount > 0 ? lastInvalidMessage : previous.lastInvalidMessage(),
        keyEncodings.getObservedBits(),
        null,
        caughtUpMillis);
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

  /** Parses the keys of the deletions. Returns all messages but the deletions in an empty table. */
  private List<Origin> parseKeys(RowBatch valueRows) {
    List<Origin> parsedOrigins = new ArrayList<>();
    int valueRow = 0;
    for (Origin origin : origins) {
      if (!origin.isDeletion) {
        int row = valueRow++;
        if (!valueRows.isRejected(row)) {
          keyEncodings.recordUpsert(
              origin.key, valueRows.getColumn(table.primaryKeyIndex()).getValue(row));
        }
      } else if (keyEncodings.hasUpserts()) {
        parseKey(origin);
      } else {
        continue;
      }
      parsedOrigins.add(origin);
    }
    return parsedOrigins;
  }

  /**
   * A key is an object like a value, or only the primary key: as text, JSON or a binary integer.
   */
  private void parseKey(Origin origin) {
    byte[] key = origin.key;
    if (key == null) {
      keys.rejectMessage("it is null, or exceeds %d bytes".formatted(MessageCursor.MAX_KEY_BYTES));
      return;
    }
    Encoding encoding = keyEncodings.findEncoding(key);
    if (encoding == null) {
      throw new IllegalStateException(
          ("the deletion at partition=%d offset=%d has key=0x%s, which names no single row, as the"
                  + " keys of earlier messages are absent, have several encodings, or are not"
                  + " primary_key=%s; add a table whose topic has that key in one encoding")
              .formatted(
                  origin.partition,
                  origin.offset,
                  HexFormat.of().formatHex(key, 0, Math.min(key.length, 64)),
                  table.getKeyColumn().name()));
    }
    if (TableKeyEncodings.isRecord(key, encoding)) {
      keys.parseMessage(key, 0, key.length);
    } else if (TableKeyEncodings.decodeScalar(key, encoding) instanceof String text) {
      byte[] record = ApiJson.MAPPER.writeValueAsBytes(Map.of(table.getKeyColumn().name(), text));
      keys.parseMessage(record, 0, record.length);
    } else {
      keys.rejectMessage("it is neither UTF-8 text nor a JSON string");
    }
  }
}
