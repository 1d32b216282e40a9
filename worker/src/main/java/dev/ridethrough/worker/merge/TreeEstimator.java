package dev.ridethrough.worker.merge;

import dev.ridethrough.core.plan.ColumnLineage;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.execution.JoinOperator;
import dev.ridethrough.worker.state.partial.PartialMerger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The memory of building a result whose rows are not those of one reduction. It adds up, node by
 * node, the working memory for the most rows that the node can get.
 */
final class TreeEstimator {
  /** The row numbers, hash slots and sort arrays of one input row. */
  private static final long WORK_ROW_BYTES = 64;

  /** The longs of one expression with its temporaries. */
  private static final long EXPRESSION_BYTES = 24;

  /** One decimal or interval that a ranking or an aggregate holds as an object. */
  private static final long BOXED_VALUE_BYTES = 200;

  /** A string takes up to two bytes for each of UTF-8, and the payload three times its length. */
  private static final long TEXT_FACTOR = 5;

  private final Iterator<@Nullable PartialMerger> mergers;
  private final ToLongFunction<Lookup> lookupBytes;
  private final boolean isExact;
  private final int furtherJoinRowCount;
  private final long outputRowCount;
  private long workBytes;
  private long decodedTextBytes;
  private long textBytesPerRow;

  /** {@code mergers} has one element for each exchange, which is null if it has no rows. */
  TreeEstimator(
      QueryPlan query,
      List<@Nullable PartialMerger> mergers,
      boolean isExact,
      ToLongFunction<Lookup> lookupBytes) {
    this(query, mergers, isExact, lookupBytes, 0);
  }

  private TreeEstimator(
      QueryPlan query,
      List<@Nullable PartialMerger> mergers,
      boolean isExact,
      ToLongFunction<Lookup> lookupBytes,
      int furtherJoinRowCount) {
    this.furtherJoinRowCount = furtherJoinRowCount;
    this.lookupBytes = lookupBytes;
    this.mergers = mergers.iterator();
    this.isExact = isExact;
    outputRowCount = visitNode(query.root());
  }

  /** Returns false if every row of the result is a row of each reduction. */
  static boolean isNeeded(QueryPlan query) {
    return query.root().listNodes(PlanNode.class).stream()
        .anyMatch(
            node ->
                switch (node) {
                  case PlanNode.Aggregate _,
                      PlanNode.Join _,
                      PlanNode.Union _,
                      PlanNode.TopCandidates _ ->
                      true;
                  case PlanNode.Exchange exchange ->
                      exchange.reduction() instanceof Reduction.LocalTable;
                  default -> false;
                });
  }

  /** Returns the working memory that one further row of each join adds. */
  static long estimateJoinRowBytes(
      QueryPlan query, List<@Nullable PartialMerger> mergers, boolean isExact) {
    return query.root().listNodes(PlanNode.Join.class).isEmpty()
        ? 0
        : new TreeEstimator(query, mergers, isExact, _ -> 0, 1).workBytes
            - new TreeEstimator(query, mergers, isExact, _ -> 0, 0).workBytes;
  }

  long getWorkBytes() {
    return workBytes;
  }

  /** Returns the part of the working memory for strings that the mergers hold already. */
  long getDecodedTextBytes() {
    return decodedTextBytes;
  }

  long getMaxOutputRowCount() {
    return outputRowCount;
  }

  long estimateOutputTextBytes(QueryPlan query) {
    return TEXT_FACTOR
        * outputRowCount
        * new TextBytes().describeColumns(query.root()).stream().mapToLong(Long::longValue).sum();
  }

  /** An operator may hold each text that it reads, as a key or as an argument. */
  private long estimateHeldTextBytes(PlanNode node) {
    if (node instanceof PlanNode.Project || node.listExpressions().isEmpty()) {
      return 0;
    }
    TextBytes text = new TextBytes();
    List<Long> inputs =
        node.listInputs().stream().flatMap(input -> text.describeColumns(input).stream()).toList();
    return 2
        * node.listExpressions().stream()
            .mapToLong(each -> text.describeExpression(each, inputs))
            .sum();
  }

  /** Returns a limit on the node's row count. */
  private long visitNode(PlanNode node) {
    if (node instanceof PlanNode.Exchange exchange) {
      PartialMerger merger = mergers.next();
      if (merger == null || merger.countTableRows() == 0) {
        return 0;
      }
      long textBytes = Arrays.stream(merger.countTextBytesByKey()).sum();
      textBytesPerRow += Math.ceilDiv(textBytes, merger.countTableRows());
      workBytes += 2 * textBytes;
      decodedTextBytes += exchange.reduction() instanceof Reduction.LocalTable ? 2 * textBytes : 0;
      return merger.countTableRows();
    }
    long[] inputCounts = node.listInputs().stream().mapToLong(this::visitNode).toArray();
    long inputCount = Arrays.stream(inputCounts).sum();
    long rowCount =
        switch (node) {
          case PlanNode.OneToOneJoin _ -> inputCounts[0];
          case PlanNode.Aggregate aggregate ->
              aggregate.groupingSets().stream()
                  .mapToLong(set -> set.isEmpty() ? 1 : inputCount)
                  .sum();
          case PlanNode.Join _ ->
              inputCount
                  + Math.min(
                      inputCounts[0] * inputCounts[1], JoinOperator.ESTIMATED_ADDED_ROW_COUNT)
                  + furtherJoinRowCount;
          default -> inputCount;
        };
    rowCount = Math.min(rowCount, Integer.MAX_VALUE);
    long expressionCount = node.listExpressions().size();
    workBytes +=
        Math.max(inputCount, rowCount)
            * switch (node) {
              case PlanNode.WindowBounds _, PlanNode.Union _ -> 0;
              case PlanNode.Project _ -> EXPRESSION_BYTES * expressionCount;
              case PlanNode.TopN _ ->
                  estimateHeldTextBytes(node)
                      + WORK_ROW_BYTES
                      + BOXED_VALUE_BYTES * expressionCount;
              default ->
                  estimateHeldTextBytes(node)
                      + WORK_ROW_BYTES
                      + EXPRESSION_BYTES * expressionCount
                      + (isExact ? 0 : BOXED_VALUE_BYTES);
            };
    return rowCount;
  }

  /** The UTF-8 length of a column in one row. A key counts as all the text of an exchange's row. */
  private final class TextBytes implements ColumnLineage<Long> {
    private static final long FORMATTED_VALUE_BYTES = 48;

    @Override
    public Long describeKey(PlanNode.Exchange exchange, int keyIndex) {
      return textBytesPerRow;
    }

    @Override
    public Long describeValue(PlanNode.Exchange exchange, int valueIndex) {
      return 0L;
    }

    @Override
    public Long describeGeneratedColumn(String name) {
      return 0L;
    }

    @Override
    public Long describeRankedValue(Long firstSortKey) {
      return firstSortKey;
    }

    @Override
    public Long describeUnion(List<Long> alternatives) {
      return Collections.max(alternatives);
    }

    /** A call counts as the concatenation of its operands. */
    @Override
    public Long describeExpression(Expression expression, List<Long> inputColumns) {
      if (expression.type().kind() != ColumnType.Kind.VARCHAR) {
        return 0L;
      }
      return switch (expression) {
        case Expression.Literal literal ->
            (long) String.valueOf(literal.text()).getBytes(StandardCharsets.UTF_8).length;
        case Expression.Call call when Lookup.fromExpression(call) instanceof Lookup lookup ->
            lookupBytes.applyAsLong(lookup);
        case Expression.Call call ->
            call.operands().stream()
                .mapToLong(
                    operand ->
                        operand.type().kind() == ColumnType.Kind.VARCHAR
                            ? describeExpression(operand, inputColumns)
                            : FORMATTED_VALUE_BYTES)
                .sum();
        case Expression.ColumnReference column -> inputColumns.get(column.index());
      };
    }
  }
}
