package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.table.TableRecord;
import dev.ridethrough.core.table.TableShards;
import dev.ridethrough.gateway.entry.CommandOutcome;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.TableCommit;
import dev.ridethrough.gateway.entry.TableTopic;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The part of the ledger's state that orders the changes of a job's tables among its commits; see
 * {@link TableRecord}. A change takes effect after every committed row and closing window, so the
 * versions that a row needs are fixed once it is committed.
 */
public final class TableVersions {
  /** With these limits, a publication fits in a log record. */
  private static final int MAX_UNPUBLISHED_CHANGE_COUNT = 8_192;

  private static final int MAX_UNPUBLISHED_OFFSET_COUNT = 65_536;
  private static final int MAX_EFFECTIVE_TIME_COUNT = 1_024;

  /** Rows that are not committed within one to two such intervals are fenced. */
  private static final long FENCE_INTERVAL_MILLIS = 30_000;

  private record CommittedChange(
      long version, long effectiveMillis, List<List<Long>> offsetsByShard) {
    int countOffsets() {
      return offsetsByShard.stream().mapToInt(List::size).sum();
    }
  }

  private final TableResponses responses = new TableResponses();
  private final StagedLoads stagedLoads = new StagedLoads();
  private final Deque<CommittedChange> unpublishedChanges = new ArrayDeque<>();

  /** For an effective time, a version that includes all changes before the next one. */
  private final NavigableMap<Long, Long> versionsByTime = new TreeMap<>();

  // By shard: no commit may list rows before the fence, which follows the end with a delay.
  private final long[] fenceOffsets;
  private final long[] nextFenceOffsets;
  private final long[] endOffsets;

  private long fencedAtMillis;
  private long version;
  private long effectiveMillis;

  /** Follows the event time of every committed row; 0 before the first. */
  private long rowsEndMillis;

  private int unpublishedOffsetCount;

  TableVersions(PartitionLayout layout) {
    int shardCount = new TableShards(layout).getShardCount();
    fenceOffsets = new long[shardCount];
    nextFenceOffsets = new long[shardCount];
    endOffsets = new long[shardCount];
  }

  public TableResponses getResponses() {
    return responses;
  }

  public StagedLoads getStagedLoads() {
    return stagedLoads;
  }

  public long getVersion() {
    return version;
  }

  /** Returns the effective time of the latest change. */
  public long getEffectiveMillis() {
    return effectiveMillis;
  }

  /** Returns the version up to which every shard has a durable publication. */
  public long getPublishedVersion() {
    return version - unpublishedChanges.size();
  }

  /** Returns a version with every change that applies to an event time before {@code endMillis}. */
  public long findRequiredVersion(long endMillis) {
    Map.Entry<Long, Long> entry = versionsByTime.lowerEntry(endMillis);
    return entry == null ? 0 : entry.getValue();
  }

  /** The same for the rows of {@code blocks}. */
  public long findRequiredVersion(BlockSet blocks, JobPlan plan) {
    if (blocks.sequencesBySeries().isEmpty()) {
      return 0;
    }
    long endMillis = blocks.sequencesBySeries().lastKey().endMillis();
    return findRequiredVersion(
        plan.hasSplitPanes()
            ? plan.createUnsplitPaneLayout().getPaneEnd(endMillis - 1)
            : endMillis);
  }

  /**
   * Returns an event time before which no later change applies, given the ledger's closing time.
   */
  public long computeCompleteUntilMillis(long closingMillis) {
    return rowsEndMillis == 0 ? 0 : closingMillis;
  }

  /** Returns one shard's publication of the versions after {@code afterVersion}. */
  public TableRecord.Publication createPublication(
      int shard, long afterVersion, long closingMillis) {
    return new TableRecord.Publication(
        afterVersion,
        version,
        fenceOffsets[shard],
        computeCompleteUntilMillis(closingMillis),
        unpublishedChanges.stream()
            .filter(
                change ->
                    change.version > afterVersion && !change.offsetsByShard.get(shard).isEmpty())
            .map(
                change ->
                    new TableRecord.Change(
                        change.version, change.effectiveMillis, change.offsetsByShard.get(shard)))
            .toList());
  }

  public long estimateHeapBytes() {
    return responses.estimateHeapBytes()
        + (long) 32
            * (unpublishedOffsetCount
                + stagedLoads.countOffsets()
                + unpublishedChanges.size() * (endOffsets.length + 2));
  }

  void addRows(LedgerCommand.Commit commit) {
    rowsEndMillis =
        Math.max(rowsEndMillis, Math.min(commit.rowsEndMillis(), commit.getPanesEndMillis()));
  }

  /** {@code minEffectiveMillis} applies once the job has a record. */
  CommandOutcome applyCommit(TableCommit commit, long minEffectiveMillis, long appendTimeMillis) {
    if (responses.findEffectiveMillis(commit.requestId()).isPresent()) {
      return CommandOutcome.REPEATED;
    }
    if (responses.mayBeRemoved(commit.producer())
        || isFenced(commit)
        || unpublishedChanges.size() >= MAX_UNPUBLISHED_CHANGE_COUNT
        || unpublishedOffsetCount >= MAX_UNPUBLISHED_OFFSET_COUNT) {
      return CommandOutcome.IGNORED;
    }
    stagedLoads.removeExpiredLoads(appendTimeMillis);
    List<List<Long>> offsetsByShard = commit.offsetsByShard();
    if (commit.part() instanceof TableCommit.Part part && part.isAtomic()) {
      if (!stagedLoads.canAddPart(part)) {
        return CommandOutcome.IGNORED;
      }
      offsetsByShard = stagedLoads.addPart(commit, part, appendTimeMillis);
      if (!part.isLast()) {
        responses.addResponse(commit, 0);
        advanceFences(commit, appendTimeMillis);
        return CommandOutcome.APPLIED;
      }
    }
    if (rowsEndMillis > 0) {
      effectiveMillis = Math.max(effectiveMillis, Math.max(rowsEndMillis, minEffectiveMillis));
    }
    addChange(new CommittedChange(++version, effectiveMillis, offsetsByShard));
    responses.addResponse(commit, effectiveMillis);
    versionsByTime.put(effectiveMillis, version);
    if (versionsByTime.size() > MAX_EFFECTIVE_TIME_COUNT) {
      long firstMillis = versionsByTime.pollFirstEntry().getKey();
      versionsByTime.put(firstMillis, versionsByTime.pollFirstEntry().getValue());
    }
    advanceFences(commit, appendTimeMillis);
    return CommandOutcome.APPLIED;
  }

  void confirmPublication(long publishedVersion) {
    while (!unpublishedChanges.isEmpty()
        && unpublishedChanges.getFirst().version <= publishedVersion) {
      unpublishedOffsetCount -= unpublishedChanges.removeFirst().countOffsets();
    }
  }

  void readFrom(ByteReader reader, int formatVersion) {
    rowsEndMillis = reader.readVarLong();
    version = reader.readVarLong();
    effectiveMillis = reader.readVarLong();
    fencedAtMillis = reader.readSignedVarLong();
    for (long[] offsets : List.of(fenceOffsets, nextFenceOffsets, endOffsets)) {
      Arrays.setAll(offsets, _ -> reader.readVarLong());
    }
    for (int count = reader.readVarInt(); count > 0; count--) {
      versionsByTime.put(reader.readVarLong(), reader.readVarLong());
    }
    for (int count = reader.readVarInt(); count > 0; count--) {
      addChange(
          new CommittedChange(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readList(() -> reader.readList(reader::readVarLong))));
    }
    responses.readFrom(reader);
    if (formatVersion >= TableTopic.FIRST_VERSION_WITH_STAGE) {
      stagedLoads.readFrom(reader);
    }
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeVarLong(rowsEndMillis)
        .writeVarLong(version)
        .writeVarLong(effectiveMillis)
        .writeSignedVarLong(fencedAtMillis);
    for (long[] offsets : List.of(fenceOffsets, nextFenceOffsets, endOffsets)) {
      Arrays.stream(offsets).forEach(writer::writeVarLong);
    }
    writer.writeList(
        versionsByTime.entrySet(),
        entry -> writer.writeVarLong(entry.getKey()).writeVarLong(entry.getValue()));
    writer.writeList(
        unpublishedChanges,
        change ->
            writer
                .writeVarLong(change.version)
                .writeVarLong(change.effectiveMillis)
                .writeList(
                    change.offsetsByShard,
                    offsets -> writer.writeList(offsets, writer::writeVarLong)));
    responses.writeTo(writer);
    stagedLoads.writeTo(writer);
  }

  private void addChange(CommittedChange change) {
    unpublishedChanges.addLast(change);
    unpublishedOffsetCount += change.countOffsets();
  }

  private boolean isFenced(TableCommit commit) {
    return IntStream.range(0, fenceOffsets.length)
        .anyMatch(
            shard ->
                commit.offsetsByShard().get(shard).stream()
                    .anyMatch(offset -> offset < fenceOffsets[shard]));
  }

  /** A fence lets readers drop the rows of failed requests, and so lets a shard be trimmed. */
  private void advanceFences(TableCommit commit, long appendTimeMillis) {
    for (int shard = 0; shard < endOffsets.length; shard++) {
      for (long offset : commit.offsetsByShard().get(shard)) {
        endOffsets[shard] = Math.max(endOffsets[shard], offset + 1);
      }
    }
    if (Math.abs(appendTimeMillis - fencedAtMillis) >= FENCE_INTERVAL_MILLIS) {
      fencedAtMillis = appendTimeMillis;
      Arrays.setAll(
          fenceOffsets,
          shard -> Math.min(nextFenceOffsets[shard], stagedLoads.findMinOffset(shard)));
      System.arraycopy(endOffsets, 0, nextFenceOffsets, 0, fenceOffsets.length);
    }
  }
}
