package dev.ridethrough.core.worker.backup;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.state.operator.AggregationState;
import dev.ridethrough.core.state.partition.PartitionState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a standby copy. It keeps them encoded and, while memory allows, also decoded and
 * indexed. A hedge adds keys of its own to the decoded form, which is therefore rebuilt afterwards.
 */
final class StandbyDictionary {
  /** Decodes and indexes {@code entries} in short steps. The list may grow between steps. */
  static final class Decoder {
    final List<AggregationState> aggregations;
    private List<BackupEntry.Keys> entries;
    private int decodedCount;
    private boolean isIndexed = true;

    private Decoder(JobPlan plan, int partition, List<BackupEntry.Keys> entries) {
      aggregations = PartitionState.createAggregations(plan, partition);
      this.entries = entries;
    }

    boolean isComplete() {
      return isIndexed && decodedCount == entries.size();
    }

    /** Returns whether it is complete after this step. */
    boolean runStep() {
      if (decodedCount < entries.size()) {
        BackupEntry.Keys entry = entries.get(decodedCount++);
        aggregations.get(entry.aggregationIndex()).appendKeys(entry.keys());
        isIndexed = false;
      } else {
        isIndexed =
            aggregations.stream().allMatch(each -> each.indexKeys(BackupStream.KEYS_PER_MESSAGE));
      }
      return isComplete();
    }
  }

  private final List<BackupEntry.Keys> entries = new ArrayList<>();
  private @Nullable Decoder decoder;
  private long encodedBytes;

  void addKeys(BackupEntry.Keys entry) {
    entries.add(entry);
    encodedBytes += entry.keys().length;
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
    return taken;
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
    PartitionState.addAggregations(opened.aggregations, plan, partition);
    return opened;
  }
}
