package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.array.IdNumbering;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.ArrayList;
import java.util.List;

/** Divides a partition's partial by the hash of its members, or of its keys if it has none. */
public final class PartialSplitter {
  private PartialSplitter() {}

  /** Returns a partial for each shard. */
  public static List<byte[]> splitPartial(
      JobPlan plan, Reduction reduction, byte[] bytes, int shardCount) {
    Partial partial =
        Partial.decodePartial(
            AggregationSchema.fromPlan(plan, reduction.aggregationIndex()),
            ReductionOperator.createOperator(reduction),
            bytes);
    return reduction instanceof Reduction.AllKeys
        ? splitGroups(partial, shardCount)
        : splitMembers(partial, shardCount);
  }

  /** A merge adds the scales, so only the first part has them. */
  private static List<byte[]> splitGroups(Partial partial, int shardCount) {
    List<byte[]> parts = new ArrayList<>();
    for (int[] rows : listRowsByShard(partial.groups().assignShards(shardCount), shardCount)) {
      parts.add(
          new Partial(
                  parts.isEmpty() ? partial.scales() : new double[partial.scales().length],
                  partial.groups().selectRows(rows),
                  MeasureColumn.selectSlots(partial.groupValues(), rows),
                  partial.members(),
                  partial.memberValues())
              .encodePartial());
    }
    return parts;
  }

  /**
   * The first part has every group, also one without members. The group values and scales of such a
   * partial are neutral, so each part may repeat them.
   */
  private static List<byte[]> splitMembers(Partial partial, int shardCount) {
    List<byte[]> parts = new ArrayList<>();
    for (int[] rows : listRowsByShard(partial.members().assignShards(shardCount), shardCount)) {
      RowSet members = partial.members().selectRows(rows);
      int groupCount = partial.groups().getRowCount();
      int[] groups;
      if (parts.isEmpty()) {
        groups = IntMapping.createIdentity(groupCount);
      } else {
        IdNumbering numbering = new IdNumbering(groupCount, rows.length);
        numbering.resolveIds(members.getGroupIds(), rows.length);
        groups = numbering.listIds();
      }
      parts.add(
          new Partial(
                  partial.scales(),
                  partial.groups().selectRows(groups),
                  MeasureColumn.selectSlots(partial.groupValues(), groups),
                  members,
                  MeasureColumn.selectSlots(partial.memberValues(), rows))
              .encodePartial());
    }
    return parts;
  }

  private static int[][] listRowsByShard(int[] shards, int shardCount) {
    int[] counts = new int[shardCount];
    for (int shard : shards) {
      counts[shard]++;
    }
    int[][] rowsByShard = new int[shardCount][];
    for (int shard = 0; shard < shardCount; shard++) {
      rowsByShard[shard] = new int[counts[shard]];
    }
    for (int row = shards.length - 1; row >= 0; row--) {
      rowsByShard[shards[row]][--counts[shards[row]]] = row;
    }
    return rowsByShard;
  }
}
