package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.deduplication.BatchTable;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.ledger.ManifestTable;
import dev.ridethrough.gateway.watermark.ProducerState;
import dev.ridethrough.gateway.watermark.WatermarkPolicy;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether the log and the ledger have room for a request, before its body is read. */
public final class CapacityGuard {
  private static final long POLL_INTERVAL_MILLIS = 2_000;

  /** Above this share of the size limit, only the producer that holds the watermark is served. */
  private static final double SOFT_LIMIT_SHARE = 0.9;

  /** The disk space kept for seals, results and the control topic, which let the log shrink. */
  private static final long DISK_RESERVE_BYTES = 128L << 20;

  /** Producers that hold the oldest open window may use the rest, as only a close frees space. */
  private static final long HOLDER_DISK_RESERVE_BYTES = 64L << 20;

  /** The reserve grows by this many polling intervals of appends, for the other gateways' too. */
  private static final int RESERVED_INTERVAL_COUNT = 4;

  private final NodeEnvironment environment;
  private final Supplier<WatermarkPolicy> policySupplier;
  private final String inputTopic;
  private final long maxLogBytes;
  private long logBytes;
  private long usableBytes = Long.MAX_VALUE;
  private long quorumUsableBytes = Long.MAX_VALUE;
  private long appendedBytes;
  private long previousAppendedBytes;
  private long nextPollTimeMillis = Long.MIN_VALUE;
  private int unfinishedPollCount;
  private @Nullable String resultRefusal;
  private ResultIndexLimit indexLimit = _ -> null;

  // The latest answer of indexLimit, and the state for which it was computed.
  private ResultIndexLimit.@Nullable Refusal indexRefusal;
  private @Nullable TimeRanges checkedPanes;
  private long checkedClosingMillis;

  // The released time and the log's size when a Kafka source last began to exceed the limit.
  private long excessReleasedMillis = -1;
  private long excessStartBytes;

  public CapacityGuard(
      NodeEnvironment environment,
      UUID jobId,
      JobPlan plan,
      Supplier<WatermarkPolicy> policySupplier) {
    this.environment = environment;
    this.policySupplier = policySupplier;
    this.inputTopic = Topics.getInput(jobId, 0).topic();
    this.maxLogBytes = plan.source().maxLogBytes();
  }

  void addAppendedBytes(long byteCount) {
    logBytes += byteCount;
    appendedBytes += byteCount;
  }

  public void setResultRefusal(@Nullable String message) {
    resultRefusal = message;
  }

  /** The limit's answer is cached until the next call, a close, or rows in a new pane. */
  public void setIndexLimit(ResultIndexLimit limit) {
    indexLimit = limit;
    checkedPanes = null;
  }

  /** Returns whether a Kafka source should read only the partitions that hold the watermark. */
  public boolean isNearAnyLimit(LedgerState state) {
    return isNearLimit()
        || state.getManifests().getEntryCount() >= ManifestTable.MAX_ENTRY_COUNT * SOFT_LIMIT_SHARE
        || usableBytes < DISK_RESERVE_BYTES + estimateInFlightBytes();
  }

  /** Returns whether, at the latest check, at most the holder could add result windows. */
  public boolean isResultIndexFull() {
    return indexRefusal != null;
  }

  private long estimateInFlightBytes() {
    return RESERVED_INTERVAL_COUNT * Math.max(appendedBytes, previousAppendedBytes);
  }

  private boolean isNearLimit() {
    return logBytes >= maxLogBytes * SOFT_LIMIT_SHARE;
  }

  /** Returns why a request with records must be refused, or null if it may proceed. */
  public @Nullable String findRefusal(
      LedgerState state, @Nullable String producerId, long clockMillis) {
    pollIfDue();
    String diskRefusal = findDiskRefusal(state, producerId, clockMillis);
    if (diskRefusal != null) {
      return diskRefusal;
    }
    if ((logBytes >= maxLogBytes || (isNearLimit() && !isHolder(state, producerId, clockMillis)))
        && !mayHolderExceedLimit(state, producerId, clockMillis)) {
      return ("the input log holds %d bytes of at most %d; it shrinks once its oldest windows"
              + " have closed and have exact results")
          .formatted(logBytes, maxLogBytes);
    }
    if (state.getManifests().getEntryCount()
        >= ManifestTable.MAX_ENTRY_COUNT
            * (isHolder(state, producerId, clockMillis) ? 1 : SOFT_LIMIT_SHARE)) {
      return ("the manifests hold %d entries of at most %d; they shrink once the oldest windows"
              + " have closed and have exact results")
          .formatted(state.getManifests().getEntryCount(), ManifestTable.MAX_ENTRY_COUNT);
    }
    if (producerId != null && state.getBatchHistory().getBatches().isFull()) {
      return ("the job has reached %d deduplicated batches in 10 minutes, or within its allowed"
              + " lateness; send larger batches")
          .formatted(BatchTable.MAX_BATCH_COUNT);
    }
    return resultRefusal != null ? resultRefusal : findIndexRefusal(state, producerId, clockMillis);
  }

  private @Nullable String findIndexRefusal(
      LedgerState state, @Nullable String producerId, long clockMillis) {
    TimeRanges panes = state.getClosedInput().populatedTimes();
    if (!panes.equals(checkedPanes) || state.getClosingMillis() != checkedClosingMillis) {
      checkedPanes = panes;
      checkedClosingMillis = state.getClosingMillis();
      indexRefusal = indexLimit.findRefusal(UnreleasedInput.fromState(state));
    }
    return indexRefusal == null
            || (indexRefusal.exemptsHolder() && holdsOldestWindow(state, producerId, clockMillis))
        ? null
        : indexRefusal.message();
  }

  /**
   * Later windows may have filled the log. If then only this producer can close the oldest one, it
   * may add up to the limit again, which is the most that a window may need.
   */
  private boolean mayHolderExceedLimit(
      LedgerState state, @Nullable String producerId, long clockMillis) {
    if (producerId == null
        || !holdsOldestWindow(state, producerId, clockMillis)
        || !mayTrailOtherInput(state, producerId)) {
      return false;
    }
    long releasedMillis = state.getManifests().getReleasedMillis();
    TimeRanges retainedTimes =
        state.getClosedInput().populatedTimes().subtractRanges(TimeRanges.of(0, releasedMillis));
    if (retainedTimes.hasAny()) {
      long oldestMillis = retainedTimes.ranges().getFirst().startMillis();
      WindowSpec window = state.getPlan().findLongestWindow();
      if (state.getFinalMillis()
          >= Math.max(oldestMillis + window.sizeMillis(), window.getLastEnd(oldestMillis))) {
        return false;
      }
    }
    if (releasedMillis != excessReleasedMillis) {
      excessReleasedMillis = releasedMillis;
      excessStartBytes = logBytes;
    }
    return logBytes - excessStartBytes < maxLogBytes;
  }

  /** Returns whether the log may hold later windows of other producers or Kafka partitions. */
  private boolean mayTrailOtherInput(LedgerState state, String producerId) {
    SourcePlan source = state.getPlan().source();
    if (source.kafka() != null && source.kafka().formatProducerId().equals(producerId)) {
      return true;
    }

    ProducerState producer = policySupplier.get().getProducers().findProducer(producerId);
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
      LedgerState state, @Nullable String producerId, long clockMillis) {
    long inFlightBytes = estimateInFlightBytes();
    long reserveBytes = DISK_RESERVE_BYTES + inFlightBytes;
    if (usableBytes >= reserveBytes) {
      return null;
    }
    String refusal =
        "a broker has %d bytes of free disk space, below the reserve of %d bytes"
            .formatted(usableBytes, reserveBytes);
    if (!holdsOldestWindow(state, producerId, clockMillis)) {
      return refusal;
    }
    return quorumUsableBytes >= HOLDER_DISK_RESERVE_BYTES + inFlightBytes
        ? null
        : refusal
            + "; no further window can close, so unless closed windows still await their exact"
            + " results, cancel a job or enlarge the brokers' disks, or their heaps if the disks"
            + " have room";
  }

  /** Returns whether the job's next close waits for records of this producer. */
  private boolean holdsOldestWindow(
      LedgerState state, @Nullable String producerId, long clockMillis) {
    ProducerState producer =
        producerId == null ? null : policySupplier.get().getProducers().findProducer(producerId);
    String holderName = policySupplier.get().getWatermark().findHolderName(clockMillis);
    if (holderName == null) {
      // The clock closes a live job's windows, and any producer's records those of a backfill.
      return !policySupplier.get().getWatermark().isLive();
    }
    return holderName.equals(producerId)
        || (producer != null
            && state.getPlan().getLastWindowEnd(producer.getWatermarkMillis())
                <= state.getClosingMillis());
  }

  private boolean isHolder(LedgerState state, @Nullable String producerId, long clockMillis) {
    return producerId != null
        && producerId.equals(policySupplier.get().getWatermark().findHolderName(clockMillis));
  }

  /** Only requests trigger a poll, so an idle job costs the brokers nothing. */
  private void pollIfDue() {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (unfinishedPollCount > 0 || nowMillis < nextPollTimeMillis) {
      return;
    }
    nextPollTimeMillis = nowMillis + POLL_INTERVAL_MILLIS;
    previousAppendedBytes = appendedBytes;
    appendedBytes = 0;
    Log log = environment.log();
    log.getTopicBytes(inputTopic, startPoll(byteCount -> logBytes = byteCount + appendedBytes));
    log.getUsableBytes(startPoll(byteCount -> usableBytes = byteCount));
    log.getQuorumUsableBytes(startPoll(byteCount -> quorumUsableBytes = byteCount));
  }

  private Callback<Long> startPoll(LongConsumer resultHandler) {
    unfinishedPollCount++;
    return Callback.of(
        byteCount -> {
          unfinishedPollCount--;
          resultHandler.accept(byteCount);
        },
        _ -> unfinishedPollCount--);
  }
}
