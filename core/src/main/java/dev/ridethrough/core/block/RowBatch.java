package dev.ridethrough.core.block;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TablePlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one request, as columns. Row {@code i} is record {@code i}: an invalid record
 * keeps its row, with unspecified values. Every other row has a partition key and an event time of
 * at least 0. Whether a row is late or future depends on the attempt, so the batch does not record
 * it. Not thread-safe.
 */
public final class RowBatch {
  /** The most characters that {@link #getRowText} returns. */
  public static final int MAX_ROW_TEXT_LENGTH = 1024;

  private final List<ColumnVector> columns;
  private final int rowCount;
  private final ColumnVector eventTimes;
  private final @Nullable IntFunction<String> originalText;
  private final BitSet rejectedRows = new BitSet();
  private final List<String> warnings = new ArrayList<>();
  private String[] messages = new String[0];
  private long maxPlanRejectedTimeMillis;

  /**
   * Takes ownership of the source columns. The caller must call {@link #rejectUnroutableRows} after
   * it has rejected the rows that it could not parse.
   *
   * @param originalText returns the input text of a row; null if the input was not text
   */
  public RowBatch(
      SourcePlan source, List<ColumnVector> columns, @Nullable IntFunction<String> originalText) {
    this.columns = new ArrayList<>();
    // The rows of a table have no event time.
    this.eventTimes = columns.get(Math.max(0, source.eventTimeIndex()));
    this.rowCount = eventTimes.getRowCount();
    this.originalText = originalText;
    columns.forEach(this::addColumn);
  }

  /** Builds the source columns from the values that {@link ColumnVector#appendValue} accepts. */
  public static RowBatch fromRows(JobPlan plan, List<? extends List<?>> rows) {
    List<ColumnVector> columns =
        plan.source().columns().stream()
            .map(column -> new ColumnVector(column.type(), rows.size()))
            .toList();
    for (List<?> row : rows) {
      for (int index = 0; index < columns.size(); index++) {
        columns.get(index).appendValue(row.get(index));
      }
    }
    RowBatch batch = new RowBatch(plan.source(), columns, null);
    batch.rejectUnroutableRows(plan.source());
    return batch;
  }

  /** Returns the number of records, including the rejected ones. */
  public int getRowCount() {
    return rowCount;
  }

  public int getColumnCount() {
    return columns.size();
  }

  public ColumnVector getColumn(int index) {
    return columns.get(index);
  }

  public long sumTextBytes() {
    return columns.stream()
        .filter(ColumnVector::isText)
        .mapToLong(column -> column.getTextOffset(rowCount))
        .sum();
  }

  public long getEventTimeMillis(int row) {
    return eventTimes.getLong(row);
  }

  /** Returns the range of the event times of the rows that are not rejected. */
  public ValueRange computeEventTimeRange() {
    if (rejectedRows.isEmpty()) {
      return eventTimes.computeRange(0);
    }
    int[] rows = listValidRows();
    long[] timesMillis = new long[rows.length];
    eventTimes.gatherLongs(rows, rows.length, timesMillis);
    return ValueRange.fromValues(timesMillis, 0, rows.length);
  }

  /** Returns the rows that are not rejected, in index order. */
  int[] listValidRows() {
    int[] rows = new int[rowCount - getRejectedCount()];
    for (int row = rejectedRows.nextClearBit(0), index = 0; row < rowCount; ) {
      int rejectedRow = rejectedRows.nextSetBit(row);
      int endRow = rejectedRow < 0 ? rowCount : rejectedRow;
      while (row < endRow) {
        rows[index++] = row++;
      }
      row = rejectedRows.nextClearBit(row);
    }
    return rows;
  }

  /** Ends any use of the buffer from which the batch was parsed, if that was in Arrow's format. */
  public void copyViews() {
    columns.forEach(ColumnVector::copyView);
  }

  /** Stores the event times of {@code count} rows from {@code firstRow} on in {@code target}. */
  public void copyEventTimes(int firstRow, int count, long[] target) {
    eventTimes.copyLongs(firstRow, count, target);
  }

  /** Appends a derived column, which has a value or NULL for every row, rejected or not. */
  public void addColumn(ColumnVector column) {
    if (column.getRowCount() != rowCount) {
      throw new IllegalArgumentException(
          "column has rowCount=%d, expected %d".formatted(column.getRowCount(), rowCount));
    }
    columns.add(column);
  }

  /** Rejects a row as invalid. The first message of a row is kept. */
  public void rejectRow(int row, String message) {
    if (messages.length == 0) {
      messages = new String[rowCount];
    }
    if (!rejectedRows.get(row)) {
      rejectedRows.set(row);
      messages[row] = message;
    }
  }

  /** Rejects a row as invalid that another version of the job's plan might accept. */
  public void rejectRowByPlan(int row, String message) {
    if (!isRejected(row)) {
      maxPlanRejectedTimeMillis = Math.max(maxPlanRejectedTimeMillis, getEventTimeMillis(row));
      rejectRow(row, message);
    }
  }

  /** Returns the largest event time of the rows of {@link #rejectRowByPlan}, or 0. */
  public long getMaxPlanRejectedTimeMillis() {
    return maxPlanRejectedTimeMillis;
  }

  /** Rejects each row whose partition key is NULL, or whose event time is NULL or negative. */
  public void rejectUnroutableRows(SourcePlan source) {
    ColumnVector keys = columns.get(source.partitionKeyIndex());
    if (source.eventTimeIndex() == TablePlan.NO_EVENT_TIME) {
      String message =
          source.columns().get(source.partitionKeyIndex()).name()
              + " is the primary key and must not be NULL or missing";
      IntStream.range(0, keys.hasNulls() && !source.allowsNullKey() ? rowCount : 0)
          .filter(keys::isNull)
          .forEach(row -> rejectRow(row, message));
      return;
    }
    boolean hasNulls = keys.hasNulls() || eventTimes.hasNulls();
    if (!hasNulls && eventTimes.computeRange(0).minimum() >= 0) {
      return;
    }
    String keyName = source.columns().get(source.partitionKeyIndex()).name();
    String timeName = source.columns().get(source.eventTimeIndex()).name();
    String nullKeyMessage = keyName + " is the partition key and must not be NULL or missing";
    String nullTimeMessage = timeName + " is the event time and must not be NULL or missing";
    String negativeTimeMessage = timeName + " is the event time and must not be before 1970";
    for (int row = 0; row < rowCount; row++) {
      if (hasNulls && keys.isNull(row) && !source.allowsNullKey()) {
        rejectRow(row, nullKeyMessage);
      } else if (hasNulls && eventTimes.isNull(row)) {
        rejectRow(row, nullTimeMessage);
      } else if (eventTimes.getLong(row) < 0) {
        rejectRow(row, negativeTimeMessage);
      }
    }
  }

  /** Repeats the rejections of {@code [fromRow, toRow)} in {@code target} from {@code firstRow}. */
  void copyRejections(int fromRow, int toRow, RowBatch target, int firstRow) {
    rejectedRows.get(fromRow, toRow).stream()
        .forEach(index -> target.rejectRow(firstRow + index, messages[fromRow + index]));
    target.maxPlanRejectedTimeMillis =
        Math.max(target.maxPlanRejectedTimeMillis, maxPlanRejectedTimeMillis);
  }

  public boolean isRejected(int row) {
    return messages.length > 0 && rejectedRows.get(row);
  }

  /** {@code row} must be rejected. */
  public String getRejectionMessage(int row) {
    return messages[row];
  }

  public int getRejectedCount() {
    return rejectedRows.cardinality();
  }

  /** Returns the invalid rows in index order. */
  public List<Rejection> listRejections() {
    return rejectedRows.stream()
        .mapToObj(row -> new Rejection(row, Rejection.Reason.INVALID, messages[row]))
        .toList();
  }

  /** Adds a message about input that is valid, but probably not what its sender intended. */
  public void addWarning(String message) {
    warnings.add(message);
  }

  /** Adds the warnings and the rejected time of another parse of the same records. */
  void copyNotes(RowBatch other) {
    warnings.addAll(other.warnings);
    maxPlanRejectedTimeMillis =
        Math.max(maxPlanRejectedTimeMillis, other.maxPlanRejectedTimeMillis);
  }

  public List<String> listWarnings() {
    return List.copyOf(warnings);
  }

  /** Returns a row as it was sent, or its values if the input was not text; truncated if long. */
  public String getRowText(int row) {
    String text =
        originalText != null
            ? originalText.apply(row)
            : columns.stream()
                .map(column -> String.valueOf(column.getValue(row)))
                .collect(Collectors.joining(","));
    if (text.length() <= MAX_ROW_TEXT_LENGTH) {
      return text;
    }
    boolean splitsPair = Character.isLowSurrogate(text.charAt(MAX_ROW_TEXT_LENGTH));
    return text.substring(0, splitsPair ? MAX_ROW_TEXT_LENGTH - 1 : MAX_ROW_TEXT_LENGTH);
  }
}
