package dev.ridethrough.formats;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.SourcePlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the columns and rejections of one body, within limits that bound its memory. */
final class BatchBuilder {
  private static final int MAX_ROW_COUNT = 8_000_000;
  private static final int MAX_VALUE_COUNT = 40_000_000;
  private static final int REPORT_INTERVAL_ROW_COUNT = 1_024;

  /** A longer body may have few, long records, so its columns grow as they are needed. */
  private static final int MAX_PRESIZED_BODY_BYTES = 16 << 20;

  private static final int MAX_DETAILED_REJECTIONS = 10_000;
  private static final String SUMMARY_MESSAGE =
      "the record is invalid; only the first %d invalid records of a request have a detailed cause"
          .formatted(MAX_DETAILED_REJECTIONS);

  private final InputSchema schema;
  private final SourcePlan source;
  private final AbsentColumns absentColumns;
  private final ColumnVector[] vectors;
  private final ValueParser[] parsers;
  private final int maxRowCount;
  private final BitSet rejectedRows = new BitSet();
  private final BitSet planRejectedRows = new BitSet();
  private final IntList detailedRows = new IntArrayList();
  private final List<String> messages = new ArrayList<>();
  private int[] omittedColumns = new int[0];
  private int rowCount;
  private IntConsumer rowCountHandler = _ -> {};
  private int nextReportRowCount = REPORT_INTERVAL_ROW_COUNT;
  private boolean pausesAtAmbiguity;

  /** The last row whose keys are invalid. */
  private int uncountedRow = -1;

  BatchBuilder(InputSchema schema, int expectedRowCount) {
    this.schema = schema;
    source = schema.source();
    absentColumns = new AbsentColumns(source.columns().size());
    List<Column> columns = source.columns();
    maxRowCount = Math.min(MAX_ROW_COUNT, MAX_VALUE_COUNT / columns.size());
    vectors = new ColumnVector[columns.size()];
    parsers = new ValueParser[columns.size()];
    for (int index = 0; index < vectors.length; index++) {
      Column column = columns.get(index);
      vectors[index] = new ColumnVector(column.type(), Math.min(expectedRowCount, maxRowCount));
      BiPredicate<Long, Long> equivalenceTest =
          index == source.eventTimeIndex() ? schema::areTimesEquivalent : (_, _) -> false;
      parsers[index] =
          new ValueParser(
              column,
              schema.epochs().stream()
                      .allMatch(epoch -> epoch.roundedColumns().contains(column.name()))
                  ? ValueParser.Rounding.ALWAYS
                  : ValueParser.Rounding.BY_ROW,
              () -> new TimestampParser(source.textFormat(), equivalenceTest),
              source.formatSetting(""));
    }
  }

  static int estimateRowCount(byte[] body, InputSchema schema, int fieldBytes) {
    return Math.min(body.length, MAX_PRESIZED_BODY_BYTES)
        / (fieldBytes * schema.source().columns().size());
  }

  /** {@code handler} gets the row count whenever that has grown by 1,024. It may throw. */
  void setRowCountHandler(IntConsumer handler) {
    rowCountHandler = handler;
  }

  SourcePlan getSource() {
    return source;
  }

  InputSchema getSchema() {
    return schema;
  }

  boolean isFull() {
    return rowCount == maxRowCount;
  }

  int getColumnCount() {
    return vectors.length;
  }

  int getRequiredColumnCount() {
    return schema.requiredColumnCount();
  }

  /** Makes every row NULL in the optional columns that a header lacks. */
  void setPresentColumns(int[] columns) {
    omittedColumns =
        IntStream.range(getRequiredColumnCount(), vectors.length)
            .filter(column -> Arrays.stream(columns).noneMatch(present -> present == column))
            .toArray();
  }

  /** Returns the count of finished rows, which is the index of the current row. */
  int getRowCount() {
    return rowCount;
  }

  ColumnVector getVector(int column) {
    return vectors[column];
  }

  ValueParser getParser(int column) {
    return parsers[column];
  }

  boolean tryAppendNumber(int column, NumberScanner number) {
    return parsers[column].tryAppendNumber(
        vectors[column], number.getUnscaledValue(), number.getScale());
  }

  void appendText(int column, byte[] bytes, int start, int end) throws InvalidRecordException {
    parsers[column].appendText(vectors[column], bytes, start, end);
  }

  /** Returns whether the current row has a value, possibly NULL, in {@code column}. */
  boolean hasValue(int column) {
    return vectors[column].getRowCount() > rowCount;
  }

  /** Counts rows whose values the caller has appended, or is about to append, to every column. */
  void addRows(long addedCount) {
    if (addedCount > maxRowCount - rowCount) {
      throw new BatchTooLargeException(
          "the request has more than %d records; split it".formatted(maxRowCount));
    }
    rowCount += (int) addedCount;
    if (rowCount >= nextReportRowCount) {
      nextReportRowCount = rowCount + REPORT_INTERVAL_ROW_COUNT;
      rowCountHandler.accept(rowCount);
    }
    for (int column : omittedColumns) {
      while (vectors[column].getRowCount() < rowCount) {
        vectors[column].appendNull();
      }
    }
  }

  /** Finishes the current row, with NULL in the columns that have no value. */
  void finishSparseRow() {
    for (int column = 0; column < vectors.length; column++) {
      if (!hasValue(column)) {
        vectors[column].appendNull();
        if (rowCount != uncountedRow) {
          absentColumns.countAbsentColumn(column);
        }
      }
    }
    if (rowCount != uncountedRow) {
      absentColumns.countRecord();
    }
    addRows(1);
  }

  /**
   * Rejects the current row, which lacks a column, if {@code check} returns an error for the rules
   * at its event time. {@link #finishSparseRow} must follow.
   */
  void checkKeys(Function<EpochRules, @Nullable String> check) {
    String error = check.apply(findRules(rowCount));
    if (error != null) {
      pauseIfUnconfirmed(error);
      uncountedRow = rowCount;
      rejectRow(rowCount, error);
      planRejectedRows.set(rowCount);
    }
  }

  /**
   * Makes a record that the job's earlier release may have accepted throw {@link
   * SchemaUnavailableException}, for a sender that would not learn of a rejection.
   */
  void pauseAtUnconfirmedRules() {
    pausesAtAmbiguity = schema.hasUnconfirmedRules();
  }

  private void pauseIfUnconfirmed(String error) {
    if (pausesAtAmbiguity) {
      clearRow();
      throw new SchemaUnavailableException(
          ("an earlier release may have accepted this message, but %s; to resume, run `job update`"
                  + " with the settings that it needs, or with none to reject such messages")
              .formatted(error));
    }
  }

  /** Removes the values of the current row. */
  void clearRow() {
    for (int column = 0; column < vectors.length; column++) {
      vectors[column].truncateRows(rowCount);
      parsers[column].getRoundedRows(vectors[column]).truncateRows(rowCount);
    }
  }

  /** Finishes the current row as invalid. */
  void finishInvalidRow(String message) {
    for (int column = 0; pausesAtAmbiguity && column < parsers.length; column++) {
      if (parsers[column].getTimestamps().takeAmbiguousTime()) {
        pauseIfUnconfirmed(message);
      }
    }
    rejectRow(rowCount, message);
    clearRow();
    for (ColumnVector vector : vectors) {
      vector.appendNull();
    }
    addRows(1);
  }

  boolean isRejected(int row) {
    return rejectedRows.get(row);
  }

  void rejectRow(int row, String message) {
    if (!rejectedRows.get(row) && messages.size() < MAX_DETAILED_REJECTIONS) {
      detailedRows.add(row);
      messages.add(message);
    }
    rejectedRows.set(row);
  }

  RowBatch buildBatch(@Nullable IntFunction<String> originalText) {
    rejectRoundedRows();
    rejectRowsWithOmittedColumns();
    RowBatch batch = new RowBatch(source, List.of(vectors), originalText);
    for (int index = 0; index < messages.size(); index++) {
      copyRejection(batch, detailedRows.getInt(index), messages.get(index));
    }
    rejectedRows.stream().forEach(row -> copyRejection(batch, row, SUMMARY_MESSAGE));
    batch.rejectUnroutableRows(source);
    absentColumns.addWarnings(batch, schema);
    return batch;
  }

  private EpochRules findRules(int row) {
    int timeColumn = source.eventTimeIndex();
    return schema.findRules(
        timeColumn >= 0
                && row < vectors[timeColumn].getRowCount()
                && !vectors[timeColumn].isNull(row)
            ? vectors[timeColumn].getLong(row)
            : Long.MAX_VALUE);
  }

  private void rejectRoundedRows() {
    for (int column = 0; column < vectors.length; column++) {
      RoundedRows rounded = parsers[column].getRoundedRows(vectors[column]);
      String name = schema.getColumnName(column);
      rounded
          .streamRows()
          .filter(row -> row < rowCount && !rejectedRows.get(row))
          .filter(row -> !findRules(row).roundedColumns().contains(name))
          .forEach(
              row -> {
                rejectRow(row, rounded.getMessage(row));
                planRejectedRows.set(row);
              });
    }
  }

  private void rejectRowsWithOmittedColumns() {
    for (int column : omittedColumns) {
      String name = schema.getColumnName(column);
      if (schema.epochs().stream().noneMatch(rules -> rules.requiresColumn(column, name))) {
        continue;
      }
      String message =
          "the header lacks the column %s; add it, or list it in %s"
              .formatted(name, source.formatSetting("optional_columns"));
      for (int row = 0; row < rowCount; row++) {
        if (!rejectedRows.get(row) && findRules(row).requiresColumn(column, name)) {
          rejectRow(row, message);
          planRejectedRows.set(row);
        }
      }
    }
  }

  private void copyRejection(RowBatch batch, int row, String message) {
    if (planRejectedRows.get(row)) {
      batch.rejectRowByPlan(row, message);
    } else {
      batch.rejectRow(row, message);
    }
  }
}
