package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One batch of a {@link PartialOutbox}, and the state of its delivery to a merger and an alternate.
 */
final class OutboxEntry {
  private static final long FIRST_RETRY_MILLIS = 1_000;

  /** The wait before a relay is tried for a silent merger, whose direct link may be broken. */
  private static final long SILENT_RETRY_MILLIS = 400;

  private static final long MIN_REFUSAL_DELAY_MILLIS = 100;
  private static final long MAX_RETRY_MILLIS = 4_000;
  private static final int OVERHEAD_BYTES = 256;

  private record Combination(List<OutboxEntry> members, PartialBatch batch) {}

  final long sequence;

  /** Null for the batch of a partition. */
  final @Nullable MergerId source;

  final MergerId target;
  final PartialBatch batch;

  /** The lowest time in the batch's set of window ends. */
  final long startMillis;

  int byteCount;
  boolean exceedsRevisionLimit;

  /** Maintained by {@link OutboxIndex}. */
  BatchPriority priority = BatchPriority.BACKLOG;

  boolean acknowledged;
  long firstSentAtMillis;
  long retryAtMillis;

  /** The attempts in {@link #sentEpoch} since the merger's last response. */
  int unansweredCount;

  private OptionalLong sentEpoch = OptionalLong.empty();
  private long retryIntervalMillis = FIRST_RETRY_MILLIS;
  private boolean refused;

  /** The wait after the latest refusal, or 0 if there was none since a window finished. */
  private long refusalDelayMillis;

  /** Set if the first attempt carried later entries too. The first hedge then does the same. */
  private @Nullable Combination combination;

  /** The entries of the latest attempt, if it carried several. */
  private List<OutboxEntry> combinedEntries = List.of();

  /** The entries of the latest hedge to an address, if it carried several. */
  private final Map<String, List<OutboxEntry>> combinedHedgesByAddress = new HashMap<>();

  /**
   * When the copy of each alternate that has been sent one in {@link #sentEpoch} is sent again;
   * Long.MAX_VALUE once it has responded. Overloaded alternates take turns in being responsive.
   */
  private final Map<NodeIdentity, Long> hedgeRetryAtMillis = new HashMap<>();

  OutboxEntry(long sequence, @Nullable MergerId source, MergerId target, PartialBatch batch) {
    this.source = source;
    this.sequence = sequence;
    this.target = target;
    this.batch = batch;
    startMillis = batch.ends().ranges().getFirst().startMillis();
    byteCount = batch.countBytes() + OVERHEAD_BYTES;
  }

  /** A refused batch fills its lane, because the merger would refuse the later ones too. */
  long countLaneBytes(long laneLimitBytes) {
    return byteCount + (refused ? laneLimitBytes : 0);
  }

  boolean isSent() {
    return sentEpoch.isPresent();
  }

  boolean isSentInEpoch(long epoch) {
    return isSent() && sentEpoch.getAsLong() == epoch;
  }

  void startAttempt(long epoch, boolean isSilent, long nowMillis) {
    combinedEntries = List.of();
    if (isSentInEpoch(epoch)) {
      unansweredCount++;
      retryIntervalMillis = Math.min(MAX_RETRY_MILLIS, 2 * retryIntervalMillis);
      retryAtMillis = nowMillis + retryIntervalMillis;
      return;
    }
    firstSentAtMillis = nowMillis;
    sentEpoch = OptionalLong.of(epoch);
    hedgeRetryAtMillis.clear();
    unansweredCount = 1;
    retryIntervalMillis = FIRST_RETRY_MILLIS;
    retryAtMillis = nowMillis + (isSilent ? SILENT_RETRY_MILLIS : FIRST_RETRY_MILLIS);
  }

  void recordResponse(boolean accepted, long nowMillis) {
    acknowledged |= accepted;
    unansweredCount = 0;
    retryIntervalMillis = FIRST_RETRY_MILLIS / 2;
    refused = !acknowledged;
    refusalDelayMillis =
        Math.clamp(2 * refusalDelayMillis, MIN_REFUSAL_DELAY_MILLIS, MAX_RETRY_MILLIS);
    retryAtMillis = nowMillis + refusalDelayMillis;
  }

  /** Makes a refused batch due, unless an attempt is in flight. */
  void resetRefusalDelay() {
    refusalDelayMillis = 0;
    retryAtMillis = unansweredCount == 0 ? Long.MIN_VALUE : retryAtMillis;
  }

  /**
   * Records that the current attempt carries all of {@code members}, of which this is the first.
   */
  void setCombinedEntries(List<OutboxEntry> members) {
    combinedEntries = members;
  }

  /** Keeps the batch of the combined entries for the first hedge. */
  void retainCombination(PartialBatch combinedBatch) {
    combination = new Combination(combinedEntries, combinedBatch);
    byteCount += combinedBatch.countBytes();
  }

  boolean carriesCombination() {
    return !combinedEntries.isEmpty();
  }

  /** After a refusal, which another worker's copy of one batch causes, each is sent by itself. */
  void recordCombinedResponse(boolean accepted) {
    for (OutboxEntry member : combinedEntries) {
      if (member.sentEpoch.equals(sentEpoch)) {
        member.acknowledged |= accepted;
        member.unansweredCount = 0;
        member.retryAtMillis = Long.MIN_VALUE;
      }
    }
    combinedEntries = List.of();
  }

  boolean isHedged() {
    return !hedgeRetryAtMillis.isEmpty();
  }

  boolean isHedgeDue(NodeIdentity currentAlternate, long nowMillis) {
    return nowMillis >= hedgeRetryAtMillis.getOrDefault(currentAlternate, Long.MIN_VALUE);
  }

  /** Returns the batch to send. */
  PartialBatch startHedge(NodeIdentity currentAlternate, long nowMillis) {
    Combination carried = isHedged() ? null : combination;
    if (carried == null) {
      combinedHedgesByAddress.remove(currentAlternate.address());
    } else {
      combinedHedgesByAddress.put(currentAlternate.address(), carried.members);
    }
    for (OutboxEntry member : carried == null ? List.of(this) : carried.members) {
      member.hedgeRetryAtMillis.put(
          currentAlternate,
          nowMillis + Math.max(FIRST_RETRY_MILLIS, nowMillis - member.firstSentAtMillis));
    }
    return carried == null ? batch : carried.batch;
  }

  void recordHedgeResponse(String address, boolean accepted) {
    setHedgeRetryTime(address, Long.MAX_VALUE);
    for (OutboxEntry member : combinedHedgesByAddress.getOrDefault(address, List.of())) {
      member.setHedgeRetryTime(address, accepted ? Long.MAX_VALUE : Long.MIN_VALUE);
    }
    combinedHedgesByAddress.remove(address);
  }

  private void setHedgeRetryTime(String address, long timeMillis) {
    hedgeRetryAtMillis.replaceAll(
        (alternate, previousMillis) ->
            alternate.address().equals(address) ? timeMillis : previousMillis);
  }
}
