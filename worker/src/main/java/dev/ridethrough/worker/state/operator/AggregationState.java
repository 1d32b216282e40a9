package dev.ridethrough.worker.state.operator;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.memory.StepMemory;
import dev.ridethrough.worker.state.approximation.BackupDecoder;
import dev.ridethrough.worker.state.approximation.BackupEncoder;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.partial.Partial;
import dev.ridethrough.worker.state.partial.PartialColumns;
import dev.ridethrough.worker.state.partial.PartialEstimator;
import dev.ridethrough.worker.state.partial.ReductionOperator;
import dev.ridethrough.worker.state.partial.SummaryReducer;
import dev.ridethrough.worker.state.segment.KeyDictionary;
import dev.ridethrough.worker.state.segment.KeySlots;
import dev.ridethrough.worker.state.segment.RowBuffer;
import dev.ridethrough.worker.state.segment.Segment;
import dev.ridethrough.worker.state.segment.SegmentOwner;
import dev.ridethrough.worker.state.segment.Snapshot;
import dev.ridethrough.worker.state.segment.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One partition's state for one aggregation: an append-only dictionary from keys to dense IDs,
 * which is stable across windows, and the segments that refer to it. A standby's replica is a state
 * that is filled by {@link #appendKeys}; it builds a hash index only when it takes over.
 *
 * <p>Not thread-safe. The methods that decode throw {@code FormatException} for malformed bytes.
 */
public final class AggregationState implements SegmentOwner {
  private static final int KEYS_VERSION = 1;
  private static final int MIN_COMPACTION_KEY_COUNT = 64;

  /** The initial buffer for one key: a 64-bit number and its group. */
  private static final int ENCODED_KEY_BYTES = 10;

  /** The objects of an empty dictionary and buffer, and those for each measure. */
  private static final long OVERHEAD_BYTES = 3_072;

  private static final long MEASURE_OVERHEAD_BYTES = 256;

  private final AggregationSchema schema;

  /** Among the group columns, or -1. */
  private final int partitionKeyIndex;

  private final RowBuffer buffer;
  private KeyDictionary dictionary;
  private @Nullable JobMemory memory;

  /** The next pane reuses these, so that the collector does not copy and promote new arrays. */
  private @Nullable KeySlots spareSlots;

  /** The most keys in any segment that was released since the last compaction. */
  private int workingSetSize;

  public AggregationState(JobPlan plan, int aggregationIndex, int partition) {

    schema = AggregationSchema.fromPlan(plan, aggregationIndex);
    partitionKeyIndex =
        schema.plan().groupColumnIndexes().indexOf(plan.source().partitionKeyIndex());
    dictionary = new KeyDictionary(schema);
    buffer = new RowBuffer(this, plan.listLogColumns(), partition);
  }

  /** Appends to {@code aggregations} the states of those that an update has added. */
  public static void addAggregations(
      List<AggregationState> aggregations, JobPlan plan, int partition) {
    while (aggregations.size() < plan.aggregations().size()) {
      aggregations.add(new AggregationState(plan, aggregations.size(), partition));
    }
  }

  @Override
  public Segment createSegment() {
    return new Segment(this);
  }

  @Override
  public int getAggregatedKeyCount() {
    return dictionary.getKeyCount();
  }

  /** Aggregates the buffered rows first, so it should not be called for each block. */
  public int getKeyCount() {
    buffer.aggregateRows();
    return dictionary.getKeyCount();
  }

  /**
   * Encodes the keys with IDs in {@code [fromId, toId)}, for a replica with {@code fromId} keys.
   */
  public byte[] encodeKeys(int fromId, int toId) {
    Objects.checkFromToIndex(fromId, toId, toId <= getAggregatedKeyCount() ? toId : getKeyCount());
    ByteWriter writer =
        new ByteWriter(ENCODED_KEY_BYTES * (toId - fromId) + 2_048)
            .writeByte(KEYS_VERSION)
            .writeVarLong(fromId);
    dictionary.writeKeyRange(writer, fromId, toId);
    return writer.toByteArray();
  }

  /** Appends encoded keys, which must start at this state's key count. */
  public void appendKeys(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.checkVersion("key range", KEYS_VERSION);
    int fromId = reader.readVarInt();
    if (fromId != getKeyCount()) {
      throw new FormatException(
          "key range has fromId=%d, expected keyCount=%d".formatted(fromId, getKeyCount()));
    }
    dictionary.appendKeys(reader);
  }

  /** Removes the keys from {@code keyCount} on. No existing segment may be used afterwards. */
  public void truncateKeys(int keyCount) {
    buffer.discardRows();
    spareSlots = null;
    dictionary.truncateKeys(keyCount);
  }

  /** Indexes at most {@code maxKeyCount} appended keys, and returns whether all are indexed. */
  public boolean indexKeys(int maxKeyCount) {
    return dictionary.getKeyTable().updateIndex(maxKeyCount);
  }

  /**
   * Drops the keys that no live segment has and renumbers the rest, if that at least halves the
   * dictionary. It declines while the dictionary is less than twice as large as a recently released
   * segment, because those keys are likely to return in the next window.
   *
   * @param liveSegments every segment that will be used again
   * @return whether IDs changed, which invalidates replicas and their backups
   */
  public boolean compactKeys(List<Segment> liveSegments) {
    return compactKeys(liveSegments, 0.5);
  }

  /** As {@link #compactKeys(List)}, with {@code maxKeptShare} of the keys instead of half. */
  public boolean compactKeys(List<Segment> liveSegments, double maxKeptShare) {
    int keyCount = dictionary.getKeyCount();
    if (keyCount < MIN_COMPACTION_KEY_COUNT || maxKeptShare * keyCount < workingSetSize) {
      return false;
    }
    // This runs within a close, so it aggregates and expands nothing unless it may succeed.
    if (collectKeys(liveSegments).countBits() > maxKeptShare * keyCount) {
      return false;
    }
    for (Segment segment : liveSegments) {
      segment.getSlots();
    }
    BitVector liveKeys = collectKeys(liveSegments);
    if (liveKeys.countBits() > maxKeptShare * getKeyCount()) {
      return false;
    }

    retainKeys(liveKeys.listIndexes(), liveSegments);
    return true;
  }

  /** Lets {@link #compactKeys} drop all keys, because no further row will come. */
  public void resetWorkingSet() {
    workingSetSize = 0;
  }

  /** Encodes the sum of disjoint parts, for a replica that holds every key aggregated by then. */
  public byte[] encodeBackup(List<Segment> parts, Completeness completeness) {
    return BackupEncoder.createForSlice(Snapshot.fromSegments(this, parts), completeness)
        .encodeBackup();
  }

  /**
   * Encodes a segment that still receives rows, as an increment if few keys have changed and no
   * value is omitted.
   *
   * @param allowsIncrement whether the replica holds every earlier open-pane backup of {@code
   *     segment}
   * @param earlierParts the rest of the longer windows that the open-pane backup must serve too. It
   *     omits only keys that the latest backup of each of them omitted.
   */
  public byte[] encodeOpenPaneBackup(
      Segment segment,
      Completeness completeness,
      boolean allowsIncrement,
      List<Segment> earlierParts) {
    Snapshot snapshot = Snapshot.fromSegments(this, List.of(segment));
    boolean isDense = snapshot.table().keyIds() == null;
    BitVector changedKeys = snapshot.tracker().takeChangedKeys(isDense);
    boolean extendsChain =
        allowsIncrement && isDense && snapshot.tracker().getOmittedKeys().countBits() == 0;
    BitVector omittableKeys =
        earlierParts.stream()
            .map(part -> part.getTracker().getOmittedKeys())
            .reduce(BitVector::intersectBits)
            .orElse(null);
    return BackupEncoder.createForOpenPane(
            snapshot, completeness, extendsChain ? changedKeys : null, omittableKeys)
        .encodeBackup();
  }

  /** Restores a whole backup on the replica. */
  public Segment decodeBackup(byte[] backup) {
    return decodeBackups(List.of(backup));
  }

  /** Restores a whole open-pane backup and the increments that followed it. */
  public Segment decodeBackups(List<byte[]> backups) {
    return BackupDecoder.decodeBackups(this, backups);
  }

  /** As {@link #encodePartials}, for one reduction whose window does not matter. */
  public byte[] encodePartial(Reduction reduction, List<Segment> parts) {
    return encodePartials(List.of(reduction), parts, new TimeRange(0, 1)).getFirst();
  }

  /** As {@link #encodePartials(List, List, TimeRange)}, for a warm-up, which discards them. */
  public List<byte[]> encodePartials(List<Reduction> reductions, List<Segment> parts) {
    return encodePartials(reductions, parts, new TimeRange(0, 1));
  }

  /** Encodes reductions of the sum of the disjoint parts of {@code window}, for their mergers. */
  public List<byte[]> encodePartials(
      List<Reduction> reductions, List<Segment> parts, TimeRange window) {
    return encodePartials(reductions, parts, window, StepMemory.UNLIMITED).orElseThrow();
  }

  /**
   * As {@link #encodePartials(List, List, TimeRange)}, but returns nothing if the job's memory does
   * not admit them. If {@code isRequired}, the worker then frees memory for a further call.
   */
  public Optional<List<byte[]>> tryEncodePartials(
      List<Reduction> reductions, List<Segment> parts, TimeRange window, boolean isRequired) {
    return encodePartials(reductions, parts, window, new StepMemory(memory, isRequired, 0));
  }

  public void setMemory(JobMemory jobMemory) {
    memory = jobMemory;
  }

  private Optional<List<byte[]>> encodePartials(
      List<Reduction> reductions, List<Segment> parts, TimeRange window, StepMemory stepMemory) {
    Optional<Summary> summary =
        reductions.stream()
                .map(ReductionOperator::createOperator)
                .allMatch(ReductionOperator::allowsOmission)
            ? Snapshot.summarizeSegments(this, parts)
            : Optional.empty();
    if (summary.isPresent()) {
      SummaryReducer reducer = new SummaryReducer(this, summary.get());
      return Optional.of(
          reductions.stream().map(reducer::buildPartial).map(Partial::encodePartial).toList());
    }
    Snapshot snapshot = Snapshot.fromSegments(this, parts);
    List<byte[]> partials = new ArrayList<>();
    long encodedBytes = 0;
    for (Reduction reduction : reductions) {
      long requiredBytes = encodedBytes + PartialEstimator.estimateBytes(reduction, snapshot);
      if (!stepMemory.admitBytes(requiredBytes)) {
        return Optional.empty();
      }
      byte[] partial =
          reduction instanceof Reduction.LocalTable local
              ? PartialColumns.computeLocalPartial(
                  local,
                  snapshot,
                  partitionKeyIndex,
                  window,
                  stepMemory.excludeBytes(requiredBytes))
              : ReductionOperator.createOperator(reduction).createPartial(snapshot).encodePartial();
      if (partial == null) {
        return Optional.empty();
      }
      partials.add(partial);
      encodedBytes += partial.length;
    }
    return Optional.of(partials);
  }

  /** Returns the size of the dictionary and the buffers, without the segments. */
  public long getRetainedBytes() {
    return OVERHEAD_BYTES
        + MEASURE_OVERHEAD_BYTES * schema.getMeasureCount()
        + dictionary.getRetainedBytes()
        + buffer.getRetainedBytes()
        + (spareSlots == null ? 0 : spareSlots.getRetainedBytes());
  }

  @Override
  public AggregationSchema getSchema() {
    return schema;
  }

  @Override
  public KeyDictionary getDictionary() {
    return dictionary;
  }

  @Override
  public boolean bufferRows(Segment segment, Block block) {
    return buffer.addRows(segment, block);
  }

  @Override
  public void aggregateBufferedRows(Segment segment) {
    buffer.aggregateRows(segment);
  }

  @Override
  public void releaseSlots(KeySlots slots) {
    workingSetSize = Math.max(workingSetSize, slots.getPresentSlots().countBits());
    if (slots.isDense()) {
      spareSlots = slots;
    }
  }

  @Override
  public Optional<KeySlots> takeSpareSlots() {
    Optional<KeySlots> slots = Optional.ofNullable(spareSlots);
    spareSlots = null;
    slots.ifPresent(KeySlots::clearSlots);
    return slots;
  }

  private BitVector collectKeys(List<Segment> segments) {
    BitVector keys = new BitVector();
    for (Segment segment : segments) {
      segment.checkOwner(this);
      segment.collectAggregatedKeys(keys);
    }
    return keys;
  }

  private void retainKeys(int[] keyIds, List<Segment> liveSegments) {
    ByteWriter writer = new ByteWriter();
    dictionary.writeKeys(writer, keyIds);
    KeyDictionary compacted = new KeyDictionary(schema);
    compacted.appendKeys(new ByteReader(writer.toByteArray()));
    int[] oldGroups = dictionary.listGroupIds(keyIds);
    int[] newGroups = compacted.listGroupIds(IntMapping.createIdentity(keyIds.length));
    int[] newKeyIds = new int[dictionary.getKeyCount()];
    int[] newGroupIds = new int[dictionary.getGroupCount()];
    for (int keyId = 0; keyId < keyIds.length; keyId++) {
      newKeyIds[keyIds[keyId]] = keyId;
      newGroupIds[oldGroups[keyId]] = newGroups[keyId];
    }
    dictionary = compacted;
    spareSlots = null;
    liveSegments.stream()
        .distinct()
        .forEach(segment -> segment.renumberKeys(newKeyIds, newGroupIds, keyIds.length));
    workingSetSize = 0;
  }
}
