package dev.ridethrough.cli.load;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.ArrowStreamSplitter;
import dev.ridethrough.formats.BatchTooLargeException;
import dev.ridethrough.formats.TimestampFormatter;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Converts an Arrow stream to one JSON line for each record, so that it can be sorted. */
record ArrowRecordReader(
    RecordValidator validator, int fileIndex, RecordSink sink, TimestampFormatter timestamps) {

  private static final int PART_BYTES = 4 << 20;
  private static final int MAX_SLICE_ROW_COUNT = 1 << 20;

  /** Each slice decodes the dictionaries again. */
  private static final int MIN_SLICE_ROW_COUNT = 1 << 8;

  private static final JsonMapper MAPPER = new JsonMapper();

  ArrowRecordReader(RecordValidator validator, int fileIndex, RecordSink sink) {
    this(
        validator, fileIndex, sink, new TimestampFormatter(validator.plan().source().textFormat()));
  }

  void readStream(InputStream input) throws IOException {
    ArrowStreamSplitter splitter = new ArrowStreamSplitter(input, PART_BYTES);
    long recordNumber = 1;
    while (splitter.hasNextPart()) {
      recordNumber += readPart(splitter.readPart(), recordNumber);
    }
  }

  /**
   * Returns the row count of {@code part}. Only a part above a request's limits is parsed in
   * slices, because some checks apply to a whole batch, and a resumed load must have the same
   * records.
   */
  private long readPart(byte[] part, long firstRecordNumber) {
    long rowCount = 0;
    int maxRowCount = Integer.MAX_VALUE;
    while (true) {
      RowBatch batch;
      try {
        batch = validator.checkArrow(part, rowCount, maxRowCount);
      } catch (BatchTooLargeException cause) {
        if (maxRowCount == MIN_SLICE_ROW_COUNT) {
          throw cause;
        }
        maxRowCount = Math.min(maxRowCount / 2, MAX_SLICE_ROW_COUNT);
        continue;
      }
      emitRecords(batch, firstRecordNumber + rowCount);
      rowCount += batch.getRowCount();
      if (batch.getRowCount() < maxRowCount) {
        return rowCount;
      }
    }
  }

  private void emitRecords(RowBatch batch, long firstRecordNumber) {
    Iterator<Rejection> rejections = batch.listRejections().iterator();
    for (int row = 0; row < batch.getRowCount(); row++) {
      boolean rejected = batch.isRejected(row);
      byte[] text = rejected ? new byte[0] : encodeRow(batch, row);
      sink.acceptRecord(
          new FileRecord(batch.getEventTimeMillis(row), fileIndex, firstRecordNumber + row, text),
          rejected ? rejections.next().message() : null,
          batch,
          row);
    }
  }

  /**
   * Omits an added column if it is NULL or not yet read, so that an update changes no sent text.
   */
  byte[] encodeRow(RowBatch batch, int row) {
    JobPlan plan = validator.plan();
    Map<String, @Nullable Object> record = new LinkedHashMap<>();
    int columnCount = plan.countReadColumns(batch.getEventTimeMillis(row));
    for (int index = 0; index < columnCount; index++) {
      Column column = plan.source().columns().get(index);
      Object value = batch.getColumn(index).getValue(row);
      if (value != null || index < plan.getSubmittedColumnCount()) {
        record.put(
            column.name(),
            value instanceof Long stored ? convertValue(column.type(), stored) : value);
      }
    }
    return MAPPER.writeValueAsBytes(record);
  }

  private Object convertValue(ColumnType type, long stored) {
    return switch (type.kind()) {
      case TIMESTAMP -> timestamps.formatTimestamp(stored);
      case DECIMAL -> BigDecimal.valueOf(stored, type.scale());
      case DOUBLE -> ColumnType.decodeDouble(stored);
      default -> stored;
    };
  }
}
