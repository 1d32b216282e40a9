package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.MessageParser;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.formats.SchemaUnavailableException;
import dev.ridethrough.gateway.entry.TableFailure;
import dev.ridethrough.runtime.kafka.MessageCursor;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses a batch of a table's Kafka messages. A value is a row, whose primary key may also be only
 * in the message's key. A tombstone deletes its key, and so does Debezium's event for a deletion.
 */
final class TableMessages implements AutoCloseable {
  private static final int MAX_MESSAGE_COUNT = 100_000;
  private static final long MAX_BYTES = 8 << 20;
  private static final byte[] KEY_SCHEMA_ID_HEADER =
      MessageParser.KEY_SCHEMA_ID_HEADER.getBytes(UTF_8);

  /** A value in the parsed rows, in the change's columns, and in its block. */
  private static final int COPY_COUNT = 4;

  /** A {@link TableMessage}, divided by {@link #COPY_COUNT}. */
  private static final int MESSAGE_BYTES = 40;

  private static final Pattern ENVELOPE_KEY_PATH =
      Pattern.compile("((?:payload\\.)?)after(\\..+)", Pattern.CASE_INSENSITIVE);
  private static final ColumnType TEXT_TYPE = ColumnType.of(ColumnType.Kind.VARCHAR);

  private final TablePlan table;
  private final boolean hasRegistry;
  private final @Nullable SchemaResolver keyRegistry;
  private final MemoryPool.Reservation memory;
  private final MessageParser values;

  /** Parses the valid_from of the invalid values, if the table has one. */
  private final @Nullable MessageParser versions;

  /** The message of each row of {@link #versions}. */
  private final List<TableMessage> invalidMessages = new ArrayList<>();

  private final List<TableMessage> messages = new ArrayList<>();

  /** The table's columns, and then those that show a deletion. */
  private final List<Column> parsedColumns;

  // Indexes in parsedColumns, or -1.
  private final int operationColumn;
  private final int previousKeyColumn;
  private final int deletedFlagColumn;

  private @Nullable RowBatch valueRows;
  private long byteCount;
  private boolean isOutOfMemory;

  /** Closes {@code memory}. */
  TableMessages(
      TablePlan table,
      @Nullable SchemaResolver valueRegistry,
      @Nullable SchemaResolver keyRegistry,
      MemoryPool.Reservation memory) {
    this.table = table;
    this.keyRegistry = keyRegistry;
    this.memory = memory;
    hasRegistry = valueRegistry != null;
    parsedColumns = new ArrayList<>(table.columns());
    String keyName = table.getKeyColumn().name();
    Matcher envelope = ENVELOPE_KEY_PATH.matcher(keyName);
    boolean isEnvelope = envelope.matches();
    operationColumn = isEnvelope ? addColumn(envelope.group(1) + "op", TEXT_TYPE) : -1;
    previousKeyColumn =
        isEnvelope
            ? addColumn(
                envelope.group(1) + "before" + envelope.group(2), table.getKeyColumn().type())
            : -1;
    // A table that declares the flag keeps such rows, for its queries to filter.
    int flagColumn =
        isEnvelope
            ? -1
            : addColumn(
                keyName.substring(0, keyName.lastIndexOf('.') + 1) + "__deleted", TEXT_TYPE);
    deletedFlagColumn = flagColumn < table.columns().size() ? -1 : flagColumn;
    List<Column> extraColumns = parsedColumns.subList(table.columns().size(), parsedColumns.size());
    values =
        new MessageParser(
            InputSchema.fromTableSource(table.createMessageSource(extraColumns)), 0, valueRegistry);
    versions =
        table.validFromIndex() == null
            ? null
            : new MessageParser(
                InputSchema.fromTableSource(table.createVersionSource()), 0, valueRegistry);
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  /** Also true once the messages have been resolved. */
  boolean isFull() {
    return messages.size() >= MAX_MESSAGE_COUNT
        || byteCount >= MAX_BYTES
        || values.isFull()
        || isOutOfMemory
        || valueRows != null;
  }

  /**
   * Returns false if the batch is full. Throws {@link SchemaUnavailableException} and adds nothing
   * if the value cannot be parsed now.
   */
  boolean addMessage(int partitionIndex, MessageCursor cursor) {
    if (isFull() || !reserveMessage(cursor)) {
      return false;
    }
    int valueRow = cursor.hasValue() ? values.getRowCount() : -1;
    if (cursor.hasValue()) {
      SourceDecoder.parseMessage(cursor, values, hasRegistry);
      valueRow = values.isLastRowNullEnvelope() ? -1 : valueRow;
    }
    boolean readsHeaders =
        hasRegistry && cursor.getValueAndHeadersLength() <= MessageCursor.MAX_VALUE_BYTES;
    messages.add(
        new TableMessage(
            partitionIndex,
            cursor.getOffset(),
            cursor.getTimestamp(),
            cursor.findKey(),
            readsHeaders ? cursor.findHeader(KEY_SCHEMA_ID_HEADER) : null,
            valueRow));
    if (versions != null && cursor.hasValue() && values.isLastRowRejected()) {
      parseVersion(versions, cursor);
    }
    return true;
  }

  /**
   * Returns the messages with their primary keys or failures, and adds to {@code encodings}. After
   * {@link SchemaUnavailableException} for a key, it can be called again.
   */
  List<TableMessage> resolveMessages(TableKeyEncodings encodings) {
    if (valueRows == null) {
      valueRows = values.buildBatch();
      TableChange.rejectOversizedRows(valueRows);
      if (versions != null) {
        resolveVersions(valueRows, versions.buildBatch());
      }
    }
    Iterator<Rejection> rejections = valueRows.listRejections().iterator();
    for (TableMessage message : messages) {
      message.failure = null;
      message.primaryKey = null;
      message.isDeletion = message.valueRow < 0;
      if (!message.isDeletion) {
        resolveValue(
            message,
            valueRows,
            valueRows.isRejected(message.valueRow) ? rejections.next().message() : null);
      }
      if (message.isDeletion && versions != null) {
        message.version = TableFailure.DELETION_VERSION;
      }
    }
    new TableKeyResolver(table, keyRegistry, encodings).resolveKeys(messages);
    return messages;
  }

  /** {@code accepted} are resolved messages with a primary key. */
  TableChange encodeChange(JobPlan plan, int tableIndex, List<TableMessage> accepted) {
    List<ColumnVector> columns = new ArrayList<>();
    for (Column column : table.columns()) {
      ColumnVector parsed = Objects.requireNonNull(valueRows).getColumn(columns.size());
      boolean isKey = columns.size() == table.primaryKeyIndex();
      ColumnVector vector = new ColumnVector(column.type(), accepted.size());
      for (TableMessage message : accepted) {
        vector.appendValue(
            isKey
                ? message.primaryKey
                : message.isDeletion ? null : parsed.getValue(message.valueRow));
      }
      columns.add(vector);
    }
    long clockMillis = System.currentTimeMillis();
    return TableChange.encodeChange(
        plan,
        tableIndex,
        columns,
        row -> accepted.get(row).isDeletion,
        row -> Math.min(clockMillis, accepted.get(row).timestamp));
  }

  @Override
  public void close() {
    memory.close();
  }

  /** Returns the column's index, which is that of the table's own if it declares one. */
  private int addColumn(String name, ColumnType type) {
    for (int index = 0; index < parsedColumns.size(); index++) {
      if (parsedColumns.get(index).name().equalsIgnoreCase(name)) {
        return index;
      }
    }
    parsedColumns.add(new Column(name, type));
    return parsedColumns.size() - 1;
  }

  /** The version of the last message stays unknown if its schema has just become unavailable. */
  private void parseVersion(MessageParser parser, MessageCursor cursor) {
    messages.getLast().version = TableFailure.UNKNOWN_VERSION;
    try {
      SourceDecoder.parseMessage(cursor, parser, hasRegistry);
      invalidMessages.add(messages.getLast());
    } catch (SchemaUnavailableException _) {
      // The value's row is added, so the message cannot be repeated.
    }
  }

  private void resolveVersions(RowBatch rows, RowBatch versionRows) {
    ColumnVector column = rows.getColumn(Objects.requireNonNull(table.validFromIndex()));
    for (TableMessage message : messages) {
      if (message.valueRow >= 0 && message.version != TableFailure.UNKNOWN_VERSION) {
        message.version = getVersion(column, message.valueRow);
      }
    }
    for (int row = 0; row < invalidMessages.size(); row++) {
      if (!versionRows.isRejected(row)) {
        invalidMessages.get(row).version = getVersion(versionRows.getColumn(0), row);
      }
    }
  }

  private static long getVersion(ColumnVector column, int row) {
    return column.isNull(row) ? TableFailure.NO_VERSION : column.getLong(row);
  }

  private void resolveValue(TableMessage message, RowBatch rows, @Nullable String rejection) {
    IntFunction<@Nullable Object> getter =
        column -> column < 0 ? null : rows.getColumn(column).getValue(message.valueRow);
    Object primaryKey = getter.apply(table.primaryKeyIndex());
    Object operation = getter.apply(operationColumn);
    if ("d".equals(operation)) {
      message.isDeletion = true;
      message.primaryKey = getter.apply(previousKeyColumn);
    } else if ("true".equals(getter.apply(deletedFlagColumn))) {
      message.isDeletion = true;
      message.primaryKey = primaryKey;
    } else if (rejection != null) {
      message.failure = message.createFailure(TableFailure.Kind.INVALID, rejection);
    } else if (primaryKey == null && operationColumn >= 0) {
      message.failure =
          message.createFailure(
              TableFailure.Kind.INVALID,
              "the event with op=%s is no deletion, and has no %s"
                  .formatted(operation, table.getKeyColumn().name()));
    } else {
      message.primaryKey = primaryKey;
    }
  }

  private boolean reserveMessage(MessageCursor cursor) {
    long addedBytes =
        Math.min(cursor.getValueAndHeadersLength(), MessageCursor.MAX_VALUE_BYTES)
            + (cursor.findKey() instanceof byte[] key ? key.length : 0)
            + (long) Long.BYTES * parsedColumns.size()
            + MESSAGE_BYTES;
    long requiredBytes = COPY_COUNT * (byteCount + addedBytes);
    if (requiredBytes > memory.getSizeBytes()
        && !memory.tryResize(requiredBytes + requiredBytes / 4)) {
      if (messages.isEmpty()) {
        throw new IllegalStateException(
            SourceClient.describeMemoryShortage("a message", addedBytes));
      }
      isOutOfMemory = true;
      return false;
    }
    byteCount += addedBytes;
    return true;
  }
}
