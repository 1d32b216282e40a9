package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.PlainBlocks;
import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.segment.KeyDictionary;
import dev.ridethrough.worker.state.vector.ValueVector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects one partition's share of the blocks and checkpoints that were written with another
 * partition count, the <em>writer count</em>.
 *
 * <p>With a higher one, the partition takes all rows of its children. With a lower one, it divides
 * its parent's rows with its siblings, for each aggregation apart. If the aggregation's key has the
 * partition key, a row goes to the child that the hash of that column selects. All other rows go to
 * the first child. The rule needs only a row's key, so a child gets the same state from its
 * parent's input as from its parent's checkpoint.
 */
public final class RowRouter {
  private static final int NO_COLUMN = -1;

  private final JobPlan plan;
  private final int partition;
  private final int partitionCount;

  RowRouter(JobPlan plan, int partition) {
    this.plan = plan;
    this.partition = partition;
    partitionCount = plan.layout().partitionCount();
  }

  /** Returns whether the partition shares what was written with {@code writerCount}. */
  public boolean dividesRows(int writerCount) {
    return writerCount < partitionCount;
  }

  /** Returns the IDs of the partition's keys in a checkpoint of its parent. */
  public int[] selectKeys(KeyDictionary keys, int aggregationIndex, int writerCount) {
    int[] keyIds = IntMapping.createIdentity(keys.getKeyCount());
    AggregationPlan aggregation = plan.aggregations().get(aggregationIndex);
    int column = findKeyColumn(aggregation);
    if (column == NO_COLUMN) {
      return isFirstChild(writerCount) ? keyIds : new int[0];
    }
    int groupIndex = aggregation.groupColumnIndexes().indexOf(column);
    ValueVector source =
        groupIndex >= 0
            ? keys.getGroupKeys().getColumn(groupIndex)
            : keys.getMemberKeys().getColumn(aggregation.memberColumnIndexes().indexOf(column));
    ColumnVector values = new ColumnVector(getKeyType(), keyIds.length);
    for (int row : groupIndex >= 0 ? keys.listGroupIds(keyIds) : keyIds) {
      values.appendValue(source.getValue(row));
    }
    return selectIndexes(values, writerCount, 0);
  }

  /** Returns a view in which the partition has its rows, or all of its parent's. */
  Block mapBlock(Block block) {
    int writerCount = findWriterCount(block);
    if (writerCount == partitionCount) {
      return block;
    }
    int firstPartition = (int) ((long) partition * writerCount / partitionCount);
    return block.assignRows(
        firstPartition, firstPartition + Math.ceilDiv(writerCount, partitionCount), partition);
  }

  /** Returns the partition's rows in a stored block, or an equal share of its parent's. */
  int estimateRowCount(Block block) {
    return Math.ceilDiv(
        mapBlock(block).getRowCount(partition),
        Math.ceilDiv(partitionCount, findWriterCount(block)));
  }

  /** Returns the rows of a mapped block that an aggregation takes, or null if it takes none. */
  @Nullable Block selectRows(Block block, int aggregationIndex, int writerCount) {
    if (!dividesRows(writerCount)) {
      return block;
    }
    AggregationPlan aggregation = plan.aggregations().get(aggregationIndex);
    int column = findKeyColumn(aggregation);
    if (column == NO_COLUMN) {
      return isFirstChild(writerCount) ? block : null;
    }
    int[] rows =
        selectIndexes(
            PlainBlocks.copyColumn(block, column, getKeyType(), partition),
            writerCount,
            block.getFirstRow(partition));
    return rows.length == 0
        ? null
        : block.selectRows(
            rows, aggregation.listColumnIndexes(_ -> true).stream().distinct().toList(), partition);
  }

  /** A key that a guard has made NULL may hash to another parent. It goes to the first child. */
  private int[] selectIndexes(ColumnVector keys, int writerCount, int firstIndex) {
    int childCount = partitionCount / writerCount;
    int firstChild = partition - partition % childCount;
    int[] owners = PlainBlocks.computePartitions(keys, partitionCount);
    int selectedCount = 0;
    for (int index = 0; index < owners.length; index++) {
      int owner =
          Integer.compareUnsigned(owners[index] - firstChild, childCount) < 0
              ? owners[index]
              : firstChild;
      owners[selectedCount] = firstIndex + index;
      selectedCount += owner == partition ? 1 : 0;
    }
    return Arrays.copyOf(owners, selectedCount);
  }

  /** Returns the key column with the partition key, or else with a guarded copy of it. */
  private int findKeyColumn(AggregationPlan aggregation) {
    List<Integer> columns =
        Stream.concat(
                aggregation.groupColumnIndexes().stream(),
                aggregation.memberColumnIndexes().stream())
            .toList();
    int keyIndex = plan.source().partitionKeyIndex();
    if (columns.contains(keyIndex)) {
      return keyIndex;
    }
    for (int column : aggregation.memberColumnIndexes()) {
      int derivedIndex = column - plan.getSubmittedColumnCount();
      if (derivedIndex >= 0 && isGuardedKey(plan.derivedColumns().get(derivedIndex).expression())) {
        return column;
      }
    }
    return NO_COLUMN;
  }

  /** The planner counts the distinct values of such an expression within each partition. */
  private boolean isGuardedKey(Expression expression) {
    return switch (expression) {
      case Expression.ColumnReference reference ->
          reference.index() == plan.source().partitionKeyIndex();
      case Expression.Call call ->
          call.operator() == Expression.Operator.CASE
              && call.operands().size() == 3
              && call.operands().getLast() instanceof Expression.Literal literal
              && literal.text() == null
              && isGuardedKey(call.operands().get(1));
      case Expression.Literal _ -> false;
    };
  }

  private boolean isFirstChild(int writerCount) {
    return partition % (partitionCount / writerCount) == 0;
  }

  private int findWriterCount(Block block) {
    return plan.findInputLayout(block.getPaneStartMillis()).partitionCount();
  }

  private ColumnType getKeyType() {
    return plan.source().columns().get(plan.source().partitionKeyIndex()).type();
  }
}
