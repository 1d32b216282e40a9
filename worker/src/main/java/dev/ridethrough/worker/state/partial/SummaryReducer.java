package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.segment.BackupTracker;
import dev.ridethrough.worker.state.segment.KeyDictionary;
import dev.ridethrough.worker.state.segment.SegmentOwner;
import dev.ridethrough.worker.state.segment.SlotGroups;
import dev.ridethrough.worker.state.segment.Snapshot;
import dev.ridethrough.worker.state.segment.Summary;
import java.util.Arrays;

/** Reduces a {@link Summary} to a {@link Partial}, without an interval for each omitted key. */
public record SummaryReducer(SegmentOwner state, Summary summary) {

  /** Requires {@link ReductionOperator#allowsOmission}. */
  public Partial buildPartial(Reduction reduction) {
    Snapshot snapshot =
        switch (reduction) {
          case Reduction.TopMembers ranking -> createRankingSnapshot(ranking.limit());
          case Reduction.DistinctCount _ -> createKeySnapshot(summary.keys());
          case Reduction.AllKeys _, Reduction.MergedTopMembers _, Reduction.LocalTable _ ->
              throw new IllegalArgumentException("reduction=" + reduction + " needs every value");
        };
    return ReductionOperator.createOperator(reduction).createPartial(snapshot);
  }

  /**
   * Omitted members all have the same interval, so {@code limit + 1} of each group stand for all.
   * One of those is then unlisted, and so bounds the rest.
   */
  private Snapshot createRankingSnapshot(int limit) {
    KeyDictionary dictionary = state.getDictionary();
    Summary ranked = summary.keepKeys(selectOmittedKeys(limit));
    int[] keyIds = ranked.keptIds();
    return createSnapshot(
        new MemberTable(
            BitVector.createFull(keyIds.length),
            keyIds.length,
            dictionary.listGroupIds(keyIds),
            dictionary.getGroupCount(),
            ranked.keptValues(),
            dictionary.getMemberKeys(),
            keyIds));
  }

  private BitVector selectOmittedKeys(int limit) {
    int[] groupIds = state.getDictionary().getMemberKeys().getGroupIds();
    int[] missingCounts = createKeySnapshot(summary.omittedKeys()).countSlots();
    Arrays.setAll(missingCounts, group -> Math.min(missingCounts[group] - 1, limit) + 1);
    int missingCount = Arrays.stream(missingCounts).sum();
    BitVector keys = new BitVector();
    long[] words = summary.omittedKeys().getWords(0);
    for (int wordIndex = 0; missingCount > 0; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        int keyId = wordIndex << 6 | Long.numberOfTrailingZeros(word);
        if (missingCounts[groupIds[keyId]]-- > 0) {
          missingCount--;
          keys.setBit(keyId);
        }
      }
    }
    return keys;
  }

  /** Returns {@code keys} without their measures. */
  private Snapshot createKeySnapshot(BitVector keys) {
    KeyDictionary dictionary = state.getDictionary();
    return createSnapshot(
        new MemberTable(
            keys,
            dictionary.getKeyCount(),
            dictionary.getMemberKeys().getGroupIds(),
            dictionary.getGroupCount(),
            new MeasureColumn[0],
            dictionary.getMemberKeys(),
            null));
  }

  private Snapshot createSnapshot(MemberTable table) {
    KeyDictionary dictionary = state.getDictionary();
    SlotGroups groups =
        new SlotGroups(
            table.groupOfSlot(), IntMapping.createIdentity(table.groupCount()), dictionary);
    return new Snapshot(
        state.getSchema(), dictionary, table, groups, new BackupTracker(), false, false);
  }
}
