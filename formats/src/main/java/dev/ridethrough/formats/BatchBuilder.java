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
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the columns and rejections of one body, within limits that bound its memory. */
final class BatchBuilder {
  private static final int MAX_ROW_COUNT = 8_000_000;
  private static final int MAX_VALUE_COUNT = 40_000_000;
  private static final int MAX_DETAILED_REJECTIONS = 10_000;
  private static final String SUMMARY_MESSAGE =
      "the record is invalid; only the first %d invalid records of a request have a detailed cause"
          .formatted(MAX_DETAILED_REJECTIONS);

  private final InputSchema schema;
  private final SourcePlan source;
  private final AbsentColumns absentColumns;
  private final Version1KeyRules version1Rules;
  private final ColumnVector[] vectors;
  private final ValueParser[] parsers;
  private final int maxRowCount;
  private final BitSet rejectedRows = new BitSet();
  private final BitSet planRejectedRows = new BitSet();
  private final IntList detailedRows = new IntArrayList();
  private final List<String> messages = new ArrayList<>();
  private ColumnVector[] omittedVectors = new ColumnVector[0];
  private int rowCount;

  /** The last row whose keys are invalid under the parser version of the submission. */
  private int uncountedRow = -1;

  BatchBuilder(InputSchema schema, int expectedRowCount) {
    this.schema = schema;
    source = schema.source();
    absentColumns = new AbsentColumns(source.columns().size());
    version1Rules = new Version1KeyRules(schema);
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
              () ->
                  new TimestampParser(
                      source.textFormat(), schema.isSubmittedWithVersion1(), equivalenceTest));
    }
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
    omittedVectors =
        IntStream.range(getRequiredColumnCount(), vectors.length)
            .filter(column -> Arrays.stream(columns).noneMatch(present -> present == column))
            .mapToObj(column -> vectors[column])
            .toArray(ColumnVector[]::new);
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
    for (ColumnVector vector : omittedVectors) {
      while (vector.getRowCount() < rowCount) {
        vector.appendNull();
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
   * Rejects the current row, which lacks a column, if the check for the parser version at its event
   * time returns an error. {@link #finishSparseRow} must follow.
   */
  void checkKeys(
      Supplier<@Nullable String> version1Check,
      Function<EpochRules, @Nullable String> currentCheck) {
    EpochRules rules = findRules(rowCount);
    // Version 1 judges a row by its batch, so it must see the rows of later epochs too.
    String version1Error = schema.isSubmittedWithVersion1() ? version1Check.get() : null;
    String error = rules.isVersion1() ? version1Error : currentCheck.apply(rules);
    if ((schema.isSubmittedWithVersion1() ? version1Error : error) != null) {
      uncountedRow = rowCount;
    }
    if (error != null) {
      rejectRow(rowCount, error);
      planRejectedRows.set(rowCount);
    }
  }

  Version1KeyRules getVersion1Rules() {
    return version1Rules;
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
    rejectRow(rowCount, message);
    clearRow();
    for (ColumnVector vector : vectors) {
      vector.appendNull();
    }
    addRows(1);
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
    RowBatch batch = new RowBatch(source, List.of(vectors), originalText);
    for (int index = 0; index < messages.size(); index++) {
      copyRejection(batch, detailedRows.getInt(index), messages.get(index));
    }
    rejectedRows.stream().forEach(row -> copyRejection(batch, row, SUMMARY_MESSAGE));
    batch.rejectUnroutableRows(source);
    for (int column = 0; column < parsers.length; column++) {
      if (parsers[column].getTimestamps().hasUnusualNumber()) {
        Version1TimestampRules.checkColumn(batch, column, schema);
      }
    }
    version1Rules.checkBatch(batch, absentColumns);
    absentColumns.addWarnings(batch, schema, version1Rules::mayBeRenamed);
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

  private void copyRejection(RowBatch batch, int row, String message) {
    if (planRejectedRows.get(row)) {
      batch.rejectRowByPlan(row, message);
    } else {
      batch.rejectRow(row, message);
    }
  }
}
