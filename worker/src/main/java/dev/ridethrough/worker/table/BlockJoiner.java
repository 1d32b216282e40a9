package dev.ridethrough.worker.table;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockOverlay;
import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.PlainBlocks;
import dev.ridethrough.core.expression.LenientColumnEvaluator;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.DerivedColumns;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the joined columns of a block, so that aggregations read them like stored ones; see
 * {@link DerivedColumns#findJoinedColumns}. An acknowledged record cannot be rejected, so an
 * operation that fails or overflows is NULL.
 */
final class BlockJoiner {
  /** A table's text is copied for each row that joins it, so larger blocks are joined in slices. */
  private static final long MAX_SLICE_TEXT_BYTES = 1 << 20;

  /** Where the longest texts would give shorter slices, the rows' own texts are counted. */
  private static final int MIN_UNCOUNTED_SLICE_ROW_COUNT = 4_096;

  /** Finds the state of a table for the rows of a partition. */
  interface TableFinder {
    VersionedTable findTable(int tableIndex, int partition);
  }

  /** Computes a value for the current block when it is first needed. */
  private final class Node<T> {
    private final Supplier<T> computation;
    private @Nullable T value;

    Node(Supplier<T> computation) {
      this.computation = computation;
      nodes.add(this);
    }

    T getValue() {
      if (value == null) {
        value = computation.get();
      }
      return value;
    }
  }

  private record JoinKey(int tableIndex, Expression key) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Matches(VersionedTable table, int[] references) {}

  private record TextLookup(Node<Matches> matches, int tableIndex, int column) {}

  /** In {@code textLookups}, a lookup follows those that its key reads. */
  private record Output(
      int column, TimeRanges activeTimes, Node<ColumnVector> node, List<TextLookup> textLookups) {
    boolean appliesTo(Block block) {
      return column < block.getColumnCount()
          && activeTimes.containsTime(block.getPaneStartMillis());
    }
  }

  private final JobPlan plan;
  private final TableFinder tables;

  /** The log columns, and then the computed keys. */
  private final List<Column> schema;

  private final List<Node<?>> nodes = new ArrayList<>();
  private final Map<Expression, Node<ColumnVector>> columnNodes = new HashMap<>();
  private final Map<JoinKey, Node<Matches>> matchNodes = new HashMap<>();
  private final List<Output> outputs = new ArrayList<>();
  private final BlockOverlay overlay;
  private @Nullable Block view;
  private int partition;

  BlockJoiner(JobPlan plan, TableFinder tables) {
    this.plan = plan;
    this.tables = tables;
    schema = new ArrayList<>(plan.listLogColumns());

    TimeRanges[] activeTimes = DerivedColumns.findActiveTimes(plan);
    DerivedColumns.findJoinedColumns(plan.derivedColumns()).stream()
        .forEach(
            index ->
                outputs.add(
                    new Output(
                        plan.getSubmittedColumnCount() + index,
                        activeTimes[index],
                        compileColumn(plan.derivedColumns().get(index).expression()),
                        compileTextLookups(plan.derivedColumns().get(index).expression()))));
    overlay = new BlockOverlay(schema);
  }

  /**
   * Passes the rows that a block of one pane has in {@code blockPartition} to {@code consumer}, in
   * one or more views, each valid only during its call.
   */
  void joinRows(Block block, int blockPartition, Consumer<Block> consumer) {
    int rowCount = block.getRowCount(blockPartition);
    if (outputs.isEmpty() || rowCount == 0) {
      consumer.accept(block);
      return;
    }
    partition = blockPartition;
    view = overlay.createView(block, partition);
    long maxRowBytes = sumMaxTextBytes(block);
    // A count finds the rows of the whole block, and its slices then find them again.
    long textBytes =
        maxRowBytes * Math.min(rowCount, MIN_UNCOUNTED_SLICE_ROW_COUNT) <= MAX_SLICE_TEXT_BYTES
            ? maxRowBytes * rowCount
            : countTextBytes(block);
    if (textBytes > MAX_SLICE_TEXT_BYTES && rowCount > 1) {
      clearValues();
      int sliceRowCount = (int) Math.max(1, rowCount * MAX_SLICE_TEXT_BYTES / textBytes);
      int endRow = block.getFirstRow(partition + 1);
      for (int row = block.getFirstRow(partition); row < endRow; row += sliceRowCount) {
        joinRows(
            block.sliceRows(row, Math.min(endRow, row + sliceRowCount), partition),
            partition,
            consumer);
      }
      return;
    }
    for (Output output : outputs) {
      if (output.appliesTo(block)) {
        overlay.setColumn(output.column, output.node.getValue());
      }
    }
    clearValues();
    consumer.accept(view);
  }

  private void clearValues() {
    nodes.forEach(node -> node.value = null);
  }

  private long sumMaxTextBytes(Block block) {
    long byteCount = 0;
    for (Output output : outputs) {
      for (TextLookup lookup : output.textLookups) {
        if (output.appliesTo(block)) {
          byteCount +=
              tables.findTable(lookup.tableIndex, partition).getMaxTextBytes(lookup.column);
        }
      }
    }
    return byteCount;
  }

  /** Stops above the limit, before a further lookup could copy that text as its key. */
  private long countTextBytes(Block block) {
    long byteCount = 0;
    for (Output output : outputs) {
      for (TextLookup lookup : output.textLookups) {
        if (byteCount <= MAX_SLICE_TEXT_BYTES && output.appliesTo(block)) {
          Matches matches = lookup.matches.getValue();
          byteCount += matches.table.countTextBytes(matches.references, lookup.column);
        }
      }
    }
    return byteCount;
  }

  private List<TextLookup> compileTextLookups(Expression expression) {
    return Lookup.streamLookups(expression)
        .filter(
            lookup ->
                lookup.columnIndex() != Lookup.ROW_EXISTS
                    && plan.tables()
                            .get(lookup.tableIndex())
                            .columns()
                            .get(lookup.columnIndex())
                            .type()
                            .kind()
                        == ColumnType.Kind.VARCHAR)
        .map(
            lookup ->
                new TextLookup(
                    compileMatches(new JoinKey(lookup.tableIndex(), lookup.key())),
                    lookup.tableIndex(),
                    lookup.columnIndex()))
        .toList()
        .reversed();
  }

  private Node<ColumnVector> compileColumn(Expression expression) {
    Node<ColumnVector> node = columnNodes.get(expression);
    if (node == null) {
      node = createColumnNode(expression);
      columnNodes.put(expression, node);
    }
    return node;
  }

  private Node<ColumnVector> createColumnNode(Expression expression) {
    if (expression instanceof Expression.ColumnReference reference) {
      int column = findStoredColumn(reference);
      return new Node<>(
          () -> PlainBlocks.copyColumn(getView(), column, reference.type(), partition));
    }
    if (Lookup.fromExpression(expression) instanceof Lookup lookup) {
      Node<Matches> matches = compileMatches(new JoinKey(lookup.tableIndex(), lookup.key()));
      return new Node<>(
          () -> gatherColumn(matches.getValue(), lookup.columnIndex(), expression.type()));
    }
    List<Node<ColumnVector>> inputs = new ArrayList<>();
    Expression overInputs =
        expression.replaceSubtrees(
            subtree -> {
              if (!(subtree instanceof Expression.ColumnReference)
                  && Lookup.fromExpression(subtree) == null) {
                return null;
              }
              inputs.add(compileColumn(subtree));
              return new Expression.ColumnReference(inputs.size() - 1, subtree.type());
            });
    LenientColumnEvaluator evaluator = new LenientColumnEvaluator(overInputs);
    return new Node<>(
        () ->
            evaluator.evaluateColumn(
                inputs.stream().map(Node::getValue).toList(), getView().getRowCount(partition)));
  }

  private Node<Matches> compileMatches(JoinKey join) {
    Node<Matches> node = matchNodes.get(join);
    if (node != null) {
      return node;
    }
    int storedColumn = findStoredColumn(join.key);
    Node<ColumnVector> computedKeys = storedColumn < 0 ? compileColumn(join.key) : null;
    if (storedColumn < 0) {
      schema.add(new Column("join key", join.key.type()));
    }
    int keyColumn = storedColumn < 0 ? schema.size() - 1 : storedColumn;
    KeyProbes probes = new KeyProbes(schema, keyColumn);
    node =
        new Node<>(
            () -> {
              if (computedKeys != null) {
                overlay.setColumn(keyColumn, computedKeys.getValue());
              }
              return findMatches(tables.findTable(join.tableIndex, partition), probes);
            });
    matchNodes.put(join, node);
    return node;
  }

  private Matches findMatches(VersionedTable table, KeyProbes probes) {
    Block block = getView();
    int firstRow = block.getFirstRow(partition);
    int timeColumn = plan.source().eventTimeIndex();
    return new Matches(
        table,
        table.findRows(
            probes.loadKeys(block, partition),
            block.getPaneStartMillis(),
            index -> block.getLong(timeColumn, firstRow + index)));
  }

  private static ColumnVector gatherColumn(Matches matches, int column, ColumnType type) {
    if (column != Lookup.ROW_EXISTS) {
      return matches.table.gatherColumn(matches.references, column);
    }
    ColumnVector flags = new ColumnVector(type, matches.references.length);
    for (int reference : matches.references) {
      flags.appendLong(reference == VersionedTable.NO_ROW ? 0 : 1);
    }
    return flags;
  }

  /** Returns the log column that stores the value of {@code expression}, or -1. */
  private int findStoredColumn(Expression expression) {
    if (!(expression instanceof Expression.ColumnReference reference)) {
      return -1;
    }
    int derivedIndex = reference.index() - plan.source().columns().size();
    if (derivedIndex < 0) {
      // The planner reads a column that an update has added through a derived column.
      return Objects.checkIndex(reference.index(), plan.getSubmittedColumnCount());
    }
    return plan.getSubmittedColumnCount() + derivedIndex;
  }

  private Block getView() {
    return Objects.requireNonNull(view);
  }
}
