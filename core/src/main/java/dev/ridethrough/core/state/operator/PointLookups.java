package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.Reduction;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A prototype that makes omitted members exact by scanning the log for their keys alone. It handles
 * one descending ranking of one sum, with one numeric group column and one numeric member column.
 */
public final class PointLookups {
  private static final int FILTER_BITS = 16;

  private PointLookups() {}

  /** Returns a history that lets every backup omit its light members. */
  public static GainHistory createPermissiveHistory(Reduction.TopMembers ranking) {
    GainHistory gains = new GainHistory();
    for (int count = 0; count < GainHistory.MIN_SAMPLE_COUNT; count++) {
      gains.addSample(new GainHistory.Key(ranking, GainHistory.MAX_PHASE), 0);
    }
    return gains;
  }

  /** Looks up the omitted members that may reach the hinted cut-off, and returns their number. */
  public static int resolveMembers(
      AggregationState state,
      int partition,
      Segment restored,
      Reduction.TopMembers ranking,
      Completeness completeness,
      List<Block> checkpointedBlocks) {
    Snapshot snapshot = Snapshot.fromSegments(state, List.of(restored));
    MemberTable table = snapshot.table();
    double[] cutOffs = completeness.findEstimate(ranking, 0, snapshot).orElseThrow().magnitudes();
    long[] lowers = table.measures()[0].getLower().getLows();
    long[] uppers = table.measures()[0].getUpper().getLows();
    long[] minScores =
        Arrays.stream(cutOffs)
            .mapToLong(cutOff -> (long) (RankingForecast.HINT_SHARE * cutOff))
            .toArray();
    int[] slots =
        Arrays.stream(table.listSlotsAbove(uppers, 0, minScores))
            .filter(
                slot ->
                    uppers[slot] - lowers[slot]
                        > 2 * completeness.relativeError() * cutOffs[table.groupOfSlot()[slot]])
            .toArray();
    if (slots.length > 0) {
      long[] sums = scanBlocks(snapshot, partition, slots, checkpointedBlocks);
      for (int index = 0; index < slots.length; index++) {
        int slot = slots[index];
        uppers[slot] += sums[index] - (uppers[slot] - lowers[slot]) / 2;
        lowers[slot] = uppers[slot];
      }
    }
    return slots.length;
  }

  private static long[] scanBlocks(
      Snapshot snapshot, int partition, int[] slots, List<Block> blocks) {
    AggregationPlan plan = snapshot.schema().plan();
    int memberColumn = plan.memberColumnIndexes().getFirst();
    int groupColumn = plan.groupColumnIndexes().getFirst();
    int valueColumn = Objects.requireNonNull(plan.measures().getFirst().columnIndex());
    long[] members = ((LongVector) snapshot.table().memberKeys().getColumn(0)).getValues();
    long[] groups = ((LongVector) snapshot.dictionary().getGroupKeys().getColumn(0)).getValues();
    BitVector filter = new BitVector();
    Arrays.stream(slots).forEach(slot -> filter.setBit(hashMember(members[slot])));
    long[] words = filter.getWords(1 << FILTER_BITS);
    long[] sums = new long[slots.length];
    for (Block block : blocks) {
      for (int row = block.getFirstRow(partition), end = block.getFirstRow(partition + 1);
          row < end;
          row++) {
        long member = block.getLong(memberColumn, row);
        int hash = hashMember(member);
        for (int index = 0;
            (words[hash >>> 6] >>> hash & 1) != 0 && index < slots.length;
            index++) {
          if (members[slots[index]] == member
              && groups[snapshot.table().groupOfSlot()[slots[index]]]
                  == block.getLong(groupColumn, row)) {
            sums[index] += block.getLong(valueColumn, row);
          }
        }
      }
    }
    return sums;
  }

  private static int hashMember(long member) {
    return (int) (member * 0x9E3779B97F4A7C15L >>> -FILTER_BITS);
  }
}
