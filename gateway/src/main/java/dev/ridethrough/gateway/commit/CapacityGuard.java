package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.block.LateRange;
import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.LogCapacity;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.deduplication.ResponseTable;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.ledger.ManifestTable;
import dev.ridethrough.gateway.ledger.RejectionTable;
import dev.ridethrough.gateway.watermark.ProducerState;
import dev.ridethrough.gateway.watermark.WatermarkPolicy;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the log and the ledger have room for a request. It needs no body.
 *
 * <p>A refusal helps only while a final window awaits its result, because that result releases
 * input. Otherwise the oldest window needs more records, and refusing its producers is a deadlock.
 * A live job then exceeds {@code max_log_size}, since its readings cannot wait. A backfill pauses
 * until the limit is raised. {@link #findProblem} reports both.
 *
 * <p>Checkpoints and compactions write before they free, so no write may take the room for them.
 */
public final class CapacityGuard {
  /** The measured size includes released input until it has been trimmed, and polled again. */
  private static final long TRIM_DELAY_MILLIS = 3 * LogUsage.POLL_INTERVAL_MILLIS;

  private static final String CLOSE_REMEDY =
      "close the window with POST /watermark, after which its remaining records are late";

  /** Above this share of the size limit, only the producer that holds the watermark is served. */
  private static final double SOFT_LIMIT_SHARE = 0.9;

  /** Producers that hold the oldest open window may go down to this, as a close frees space. */
  private static final long HOLDER_DISK_RESERVE_BYTES = 64L << 20;

  private final Clock clock;
  private final JobState job;
  private final LogUsage usage;
  private final Supplier<WatermarkPolicy> policySupplier;

  // The ledger's block count and released time, and the monotonic times of their latest changes.
  private long blockCount;
  private long blockCountChangeMillis = Long.MIN_VALUE;
  private long releasedMillis;
  private long releaseTimeMillis = Long.MIN_VALUE;

  private RejectionTable.@Nullable Refusal observedRefusal;
  private @Nullable String resultRefusal;
  private ResultIndexLimit indexLimit = _ -> null;

  // The latest result of indexLimit, and the state for which it was computed.
  private ResultIndexLimit.@Nullable Refusal indexRefusal;
  private @Nullable TimeRanges checkedPanes;
  private long checkedClosingMillis;

  // The released time and the log's size when a Kafka source last began to exceed the limit.
  private long excessReleasedMillis = -1;
  private long excessStartBytes;

  public CapacityGuard(
      NodeEnvironment environment,
      Supplier<ClusterState> cluster,
      JobState job,
      Supplier<WatermarkPolicy> policySupplier,
      RecoveryReserve recoveryReserve) {
    this.clock = environment.clock();
    this.job = job;
    this.policySupplier = policySupplier;
    usage = new LogUsage(environment, cluster, job, recoveryReserve);
  }

  void addAppendedBytes(long byteCount) {
    usage.addAppendedBytes(byteCount);
  }

  public void setResultRefusal(@Nullable String message) {
    resultRefusal = message;
  }

  public void setIndexLimit(ResultIndexLimit limit) {
    indexLimit = limit;
  }

  /** The limit's result is cached until this call, a close, or rows in a new pane. */
  public void invalidateIndexLimit() {
    checkedPanes = null;
  }

  /** Returns whether a Kafka source should read only the partitions that hold the watermark. */
  public boolean isNearAnyLimit(LedgerState state) {
    return isNearSizeLimit(state)
        || isNearManifestLimit(state)
        || usage.getUsableBytes() < computeDiskReserveBytes();
  }

  /** Returns whether, at the latest check, at most the holder could add result windows. */
  public boolean isResultIndexFull() {
    return indexRefusal != null;
  }

  /**
   * Keeps {@link #findProblem} current on a gateway without requests. An idle job within its limits
   * costs the brokers nothing.
   */
  public void observeState(LedgerState state) {
    long nowMillis = clock.getMonotonicMillis();
    ManifestTable manifests = state.getManifests();
    if (manifests.getReleasedMillis() != releasedMillis) {
      releasedMillis = manifests.getReleasedMillis();
      releaseTimeMillis = nowMillis;
    }
    if (manifests.getBlockCount() != blockCount) {
      blockCount = manifests.getBlockCount();
      blockCountChangeMillis = nowMillis;
    }
    RejectionTable.Refusal refusal = state.getRejections().findLastRefusal();
    if (isNearAnyLimit(state) || !Objects.equals(refusal, observedRefusal)) {
      observedRefusal = refusal;
      usage.pollSizeAndDisksIfDue();
    } else if (nowMillis < blockCountChangeMillis + TRIM_DELAY_MILLIS) {
      usage.pollSizeIfDue();
    }
  }

  /** Returns the limit that an unfinished window has reached, or null. */
  public @Nullable JobProblem findProblem(LedgerState state, long clockMillis) {
    boolean isLive = state.getWatermark().isLive();
    if (!isNearAnyLimit(state)
        || hasReleasableInput(state, job.findInputFloorMillis())
        || (!isLive && clock.getMonotonicMillis() < releaseTimeMillis + TRIM_DELAY_MILLIS)) {
      return null;
    }
    if (!hasDiskSpaceForHolder()) {
      return new JobProblem(
          JobProblem.Code.LOG_FULL,
          "ingest is refused, because the brokers have %d bytes of free disk space"
              .formatted(usage.getQuorumUsableBytes()),
          "enlarge the brokers' disks, or their heaps if the disks have room, or cancel a job");
    }
    // Below a limit itself, the holding producer of a backfill can still finish the window.
    boolean hasBackfillHolder =
        !isLive && policySupplier.get().getWatermark().findHolderName(clockMillis) != null;
    int entryCount = state.getManifests().getEntryCount();
    if (hasBackfillHolder
        ? entryCount >= ManifestTable.MAX_ENTRY_COUNT
        : isNearManifestLimit(state)) {
      return new JobProblem(
          JobProblem.Code.LOG_FULL,
          "ingest is refused, because windows that are not final have %d manifest entries of at most %d"
              .formatted(entryCount, ManifestTable.MAX_ENTRY_COUNT),
          CLOSE_REMEDY + ", or submit the job with fewer source.log_partitions");
    }
    boolean isFull =
        hasBackfillHolder ? usage.getLogBytes() >= getMaxLogBytes(state) : isNearSizeLimit(state);
    return isFull ? describeFullLog(state) : null;
  }

  private JobProblem describeFullLog(LedgerState state) {
    return new JobProblem(
        JobProblem.Code.LOG_FULL,
        ("the input log holds %d bytes with source.max_log_size=%d, and its oldest window is not"
                + " final; %s")
            .formatted(
                usage.getLogBytes(),
                getMaxLogBytes(state),
                mayLiveJobExceedLimit(state)
                    ? "requests without Producer-Id are refused, and other input may take half of"
                        + " the brokers' free disk space"
                    : "ingest is refused"),
        "raise source.max_log_size with `job update`, or " + CLOSE_REMEDY);
  }

  private static long getMaxLogBytes(LedgerState state) {
    return state.getPlan().source().maxLogBytes();
  }

  private boolean isNearSizeLimit(LedgerState state) {
    return usage.getLogBytes() >= getMaxLogBytes(state) * SOFT_LIMIT_SHARE;
  }

  private static boolean isNearManifestLimit(LedgerState state) {
    return state.getManifests().getEntryCount() >= ManifestTable.MAX_ENTRY_COUNT * SOFT_LIMIT_SHARE;
  }

  private long computeDiskReserveBytes() {
    return LogCapacity.DISK_RESERVE_BYTES + usage.estimateCommittedBytes();
  }

  private boolean hasDiskSpaceForHolder() {
    return usage.getQuorumUsableBytes()
        >= HOLDER_DISK_RESERVE_BYTES + usage.estimateCommittedBytes();
  }

  /** The excess stays below the remaining disk space, which leaves half of it to other jobs. */
  private boolean mayLiveJobExceedLimit(LedgerState state) {
    return state.getWatermark().isLive()
        && usage.getLogBytes() - getMaxLogBytes(state) < usage.getQuorumUsableBytes()
        && !hasReleasableInput(state, job.findInputFloorMillis());
  }

  /** Returns whether every window of the first rows from {@code fromMillis} on is final. */
  private static boolean hasReleasableInput(LedgerState state, long fromMillis) {
    TimeRanges retainedTimes =
        state.getClosedInput().populatedTimes().subtractRanges(TimeRanges.of(0, fromMillis));
    if (!retainedTimes.hasAny()) {
      return false;
    }
    long oldestMillis = retainedTimes.ranges().getFirst().startMillis();
    return state.getFinalMillis() >= state.getPlan().findLastActiveEnd(oldestMillis);
  }

  /** Returns why a request with records must be refused, or null if it may proceed. */
  public @Nullable String findRefusal(
      LedgerState state, @Nullable ProducerKey producerKey, long clockMillis) {
    usage.pollSizeAndDisksIfDue();
    String diskRefusal = findDiskRefusal(state, producerKey, clockMillis);
    if (diskRefusal != null) {
      return diskRefusal;
    }
    long logBytes = usage.getLogBytes();
    long maxLogBytes = getMaxLogBytes(state);
    if ((logBytes >= maxLogBytes
            || (isNearSizeLimit(state) && !isHolder(state, producerKey, clockMillis)))
        && !(producerKey != null && mayLiveJobExceedLimit(state))
        && !mayHolderExceedLimit(state, producerKey, clockMillis)) {
      return ("the input log holds %d bytes of at most %d; it shrinks once its oldest windows"
              + " have closed and have exact results")
          .formatted(logBytes, maxLogBytes);
    }
    if (state.getManifests().getEntryCount()
        >= ManifestTable.MAX_ENTRY_COUNT
            * (isHolder(state, producerKey, clockMillis) ? 1 : SOFT_LIMIT_SHARE)) {
      return ("the manifests hold %d entries of at most %d; they shrink once the oldest windows"
              + " have closed and have exact results")
          .formatted(state.getManifests().getEntryCount(), ManifestTable.MAX_ENTRY_COUNT);
    }
    if (producerKey != null && state.getResponses().isFull()) {
      return "the job has reached %d deduplicated batches in 10 minutes; send larger batches"
          .formatted(ResponseTable.MAX_BATCH_COUNT);
    }
    return resultRefusal != null
        ? resultRefusal
        : findIndexRefusal(state, producerKey, clockMillis);
  }

  /**
   * Counts {@code change} and returns null, or returns why it must be refused. A compaction appends
   * a table's live rows before it frees the others, so the disks keep room for all of them again.
   */
  public @Nullable String admitTableChange(TableChange change) {
    if (change.rowCount() == 0) {
      return null;
    }
    List<List<byte[]>> shards = change.recordsByShard();
    usage.pollSizeAndDisksIfDue();
    usage.pollTablesIfDue(shards.size());
    long reserveBytes = computeDiskReserveBytes() + usage.estimateSnapshotBytes();
    if (usage.getUsableBytes() < reserveBytes) {
      return ("a broker has %d bytes of free disk space, below the reserve of %d bytes, which"
              + " includes the room to compact the job's tables; workers free the replaced rows,"
              + " so start them if they are down, or else enlarge the brokers' disks")
          .formatted(usage.getUsableBytes(), reserveBytes);
    }
    for (int shard = 0; shard < shards.size(); shard++) {
      usage.addTableBytes(shard, shards.get(shard).stream().mapToLong(each -> each.length).sum());
    }
    return null;
  }

  /** See {@link ResultIndexLimit#admitLatePanes}. */
  @Nullable IngestRefusedException admitLateRows(LedgerState state, PreparedBatch batch) {
    // Without lateness, the rows of a split pane are late too, but revise no window.
    return state.findLateInput() != null
            && batch.admission().late() instanceof LateRange late
            && batch.latePanes().hasAny()
        ? indexLimit.admitLatePanes(state, late.position(), batch.latePanes())
        : null;
  }

  private @Nullable String findIndexRefusal(
      LedgerState state, @Nullable ProducerKey producerKey, long clockMillis) {
    TimeRanges panes = state.getClosedInput().populatedTimes();
    if (!panes.equals(checkedPanes) || state.getClosingMillis() != checkedClosingMillis) {
      checkedPanes = panes;
      checkedClosingMillis = state.getClosingMillis();
      indexRefusal = indexLimit.findRefusal(UnreleasedInput.fromState(state));
    }
    return indexRefusal == null
            || (indexRefusal.exemptsHolder() && holdsOldestWindow(state, producerKey, clockMillis))
        ? null
        : indexRefusal.message();
  }

  /**
   * Later windows may have filled the log. If then only this producer can close the oldest one, it
   * may add up to the limit again, which is the most that a window may need.
   */
  private boolean mayHolderExceedLimit(
      LedgerState state, @Nullable ProducerKey producerKey, long clockMillis) {
    if (producerKey == null
        || !holdsOldestWindow(state, producerKey, clockMillis)
        || !mayTrailOtherInput(state, producerKey, clockMillis)) {
      return false;
    }
    long fromMillis = state.getManifests().getReleasedMillis();
    if (hasReleasableInput(state, fromMillis)) {
      return false;
    }
    if (fromMillis != excessReleasedMillis) {
      excessReleasedMillis = fromMillis;
      excessStartBytes = usage.getLogBytes();
    }
    return usage.getLogBytes() - excessStartBytes < getMaxLogBytes(state);
  }

  /** Returns whether the log may hold later windows of other producers or Kafka partitions. */
  private boolean mayTrailOtherInput(LedgerState state, ProducerKey producerKey, long clockMillis) {
    SourcePlan source = state.getPlan().source();
    if (source.kafka() != null && source.kafka().formatProducerId().equals(producerKey.id())) {
      return true;
    }
    if (producerKey.isRefusedBatch()) {
      return isHolder(state, producerKey, clockMillis);
    }

    ProducerState producer = policySupplier.get().getProducers().findProducer(producerKey);
    if (producer == null
        || (producer.getDeclaredWatermarkMillis() > 0
            && policySupplier.get().getProducers().listProducers().size() == 1)) {
      return false;
    }
    long ownEndMillis =
        state
            .getPlan()
            .findLongestWindow()
            .getLastEnd(producer.getWatermarkMillis() + source.watermarkDelayMillis());
    return state
        .getClosedInput()
        .populatedTimes()
        .subtractRanges(TimeRanges.of(0, ownEndMillis))
        .hasAny();
  }

  private @Nullable String findDiskRefusal(
      LedgerState state, @Nullable ProducerKey producerKey, long clockMillis) {
    long usableBytes = usage.getUsableBytes();
    long reserveBytes = computeDiskReserveBytes();
    if (usableBytes >= reserveBytes) {
      return null;
    }
    String refusal =
        "a broker has %d bytes of free disk space, below the reserve of %d bytes"
            .formatted(usableBytes, reserveBytes);
    // A batch that overtakes a refused one could take the last space, and neither could close.
    boolean overtakesRetry =
        producerKey == null && policySupplier.get().getProducers().findOldestRefusedBatch() != null;
    if (overtakesRetry || !holdsOldestWindow(state, producerKey, clockMillis)) {
      return refusal;
    }
    return hasDiskSpaceForHolder()
        ? null
        : refusal
            + "; no further window can close, so unless closed windows still await their exact"
            + " results, cancel a job or enlarge the brokers' disks, or their heaps if the disks"
            + " have room";
  }

  /** Returns whether the job's next close waits for records of this producer. */
  private boolean holdsOldestWindow(
      LedgerState state, @Nullable ProducerKey producerKey, long clockMillis) {
    ProducerState producer =
        producerKey == null ? null : policySupplier.get().getProducers().findProducer(producerKey);
    String holderName = policySupplier.get().getWatermark().findHolderName(clockMillis);
    if (holderName == null) {
      // The clock closes a live job's windows, and any producer's records those of a backfill.
      return !policySupplier.get().getWatermark().isLive();
    }
    return (producerKey != null && holderName.equals(producerKey.id()))
        || (producer != null
            && state.getPlan().getLastWindowEnd(producer.getWatermarkMillis())
                <= state.getClosingMillis());
  }

  private boolean isHolder(LedgerState state, @Nullable ProducerKey producerKey, long clockMillis) {
    return producerKey != null
        && producerKey.id().equals(policySupplier.get().getWatermark().findHolderName(clockMillis));
  }
}
