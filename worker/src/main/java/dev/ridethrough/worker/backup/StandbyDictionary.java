package dev.ridethrough.worker.backup;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a standby copy. It keeps them encoded and, while memory allows, also decoded and
 * indexed. A hedge borrows the decoded form, and the keys that it adds are removed afterwards.
 */
final class StandbyDictionary {
  /** One step indexes this many keys, so that the index stays in the cache for most of them. */
  private static final int KEYS_PER_INDEX_STEP = 262_144;

  /** Decodes and indexes {@code entries} in short steps. The list may grow between steps. */
  static final class Decoder {
    final List<AggregationState> aggregations;

    /** By aggregation, the keys that came from entries. */
    private int[] keyCounts;

    private List<BackupEntry.Keys> entries;
    private int decodedCount;
    private boolean isIndexed = true;

    private Decoder(JobPlan plan, int partition, List<BackupEntry.Keys> entries) {
      aggregations = PartitionState.createAggregations(plan, partition);
      keyCounts = new int[aggregations.size()];
      this.entries = entries;
    }

    boolean isComplete() {
      return isIndexed && decodedCount == entries.size();
    }

    /** Returns whether it is complete after this step. */
    boolean runStep() {
      if (decodedCount < entries.size()) {
        if (isIndexed) {
          reserveKeys();
        }

        BackupEntry.Keys entry = entries.get(decodedCount++);
        AggregationState aggregation = aggregations.get(entry.aggregationIndex());
        aggregation.appendKeys(entry.keys());
        keyCounts[entry.aggregationIndex()] = aggregation.getAggregatedKeyCount();
        isIndexed = false;
      } else {
        isIndexed = aggregations.stream().allMatch(each -> each.indexKeys(KEYS_PER_INDEX_STEP));
      }
      return isComplete();
    }

    /** Grows each dictionary once for all entries that are not decoded. */
    private void reserveKeys() {
      int[] counts = keyCounts.clone();
      long[] addedBytes = new long[counts.length];
      for (BackupEntry.Keys entry : entries.subList(decodedCount, entries.size())) {
        // A key takes at least one bit, which bounds the allocation for malformed input.
        counts[entry.aggregationIndex()] +=
            (int) Math.min(entry.keyCount(), (long) Byte.SIZE * entry.keys().length);
        addedBytes[entry.aggregationIndex()] += entry.keys().length;
      }
      for (int index = 0; index < counts.length; index++) {
        aggregations
            .get(index)
            .getDictionary()
            .getKeyTable()
            .getKeys()
            .reserveRows(counts[index], addedBytes[index]);
      }
    }
  }

  private final List<BackupEntry.Keys> entries = new ArrayList<>();
  private final BitSet incompleteAggregations = new BitSet();
  private @Nullable Decoder decoder;
  private @Nullable Decoder lentDecoder;
  private long encodedBytes;

  void addKeys(BackupEntry.Keys entry) {
    entries.add(entry);
    encodedBytes += entry.keys().length;
    incompleteAggregations.set(
        entry.aggregationIndex(), entry.unsentCount() >= BackupStream.KEYS_PER_MESSAGE);
  }

  /**
   * Returns whether there are keys to decode in advance. A transfer is decoded at its end, so that
   * the arrays and the index are allocated and filled once.
   */
  boolean awaitsDecoding() {
    return incompleteAggregations.isEmpty() && !isDecoded();
  }

  boolean isDecoded() {
    return decoder == null ? entries.isEmpty() : decoder.isComplete();
  }

  void continueDecoding(JobPlan plan, int partition) {
    decoder = openDecoder(plan, partition);
    decoder.runStep();
  }

  /** Returns a decoder of the keys received so far, which the caller owns and must complete. */
  Decoder takeDecoder(JobPlan plan, int partition) {
    Decoder taken = openDecoder(plan, partition);
    taken.entries = List.copyOf(entries);
    decoder = null;
    lentDecoder = taken;
    return taken;
  }

  /**
   * Takes the decoded keys back from {@code state}, which has stopped, unless it has renumbered
   * them.
   */
  void reclaimKeys(PartitionState state) {
    Decoder lent = lentDecoder;
    lentDecoder = null;
    if (lent == null
        || !lent.aggregations.equals(state.listAggregations())
        || state.getDictionaryVersion() != 0) {
      return;
    }
    for (int index = 0; index < lent.keyCounts.length; index++) {
      lent.aggregations.get(index).truncateKeys(lent.keyCounts[index]);
    }
    lent.entries = entries;
    decoder = lent;
  }

  /** Returns false if there was no decoded form to drop. */
  boolean dropDecodedKeys() {
    boolean hadDecoder = decoder != null;
    decoder = null;
    return hadDecoder;
  }

  long getRetainedBytes() {
    return encodedBytes
        + (decoder == null
            ? 0
            : decoder.aggregations.stream().mapToLong(AggregationState::getRetainedBytes).sum());
  }

  private Decoder openDecoder(JobPlan plan, int partition) {
    Decoder opened = decoder == null ? new Decoder(plan, partition, entries) : decoder;
    if (opened.keyCounts.length < plan.aggregations().size()) {
      AggregationState.addAggregations(opened.aggregations, plan, partition);
      opened.keyCounts = Arrays.copyOf(opened.keyCounts, opened.aggregations.size());
    }
    return opened;
  }
}
