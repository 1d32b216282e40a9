package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.merge.MergeRelay;
import dev.ridethrough.core.merge.MergeRelay.Route;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.memory.BufferLimit;
import dev.ridethrough.worker.memory.JobMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Delivers batches to mergers, and keeps each until its windows are finished. A merger has no
 * backup: when its assignment or its incarnation changes, its inputs send everything again from
 * here. A copy goes to an alternate when {@link MergeHedger} asks for it.
 */
final class PartialOutbox {
  private static final long FIRST_RETRY_MILLIS = 1_000;

  /** The wait before a relay is tried for a silent merger, whose direct link may be broken. */
  private static final long SILENT_RETRY_MILLIS = 400;

  private static final long HEDGE_SCAN_INTERVAL_MILLIS = 10;
  private static final long MAX_RETRY_MILLIS = 4_000;
  private static final long SCAN_INTERVAL_MILLIS = 100;
  private static final long MAX_UNACKNOWLEDGED_BYTES = 16 << 20;

  /** One acknowledged batch is repeated after this long, to learn its merger's incarnation. */
  private static final long PROBE_INTERVAL_MILLIS = 5_000;

  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final long MAX_LINGER_MILLIS = 100;

  /** Bounds the step that combines batches to about 10 ms. */
  private static final long MAX_COMBINED_BYTES = 1 << 20;

  static final class Entry {
    final long sequence;
    final MergerId target;
    final PartialBatch batch;
    int byteCount;
    long firstSentAtMillis;
    boolean exceedsRevisionLimit;

    /** Maintained by {@link OutboxIndex}. */
    BatchPriority priority = BatchPriority.BACKLOG;

    /** Set if the first attempt carried later entries too. The first hedge then does the same. */
    private @Nullable Combination combination;

    /** The entries of the latest attempt and of the latest hedge, if those carried several. */
    List<Entry> combinedEntries = List.of();

    List<Entry> combinedHedges = List.of();

    OptionalLong sentEpoch = OptionalLong.empty();
    boolean acknowledged;

    /** The attempts in {@link #sentEpoch} since the merger's last answer. */
    int unansweredCount;

    /** The wait after the latest refusal, or 0 if there was none since a window finished. */
    long refusalDelayMillis;

    boolean refused;
    long retryAtMillis;
    long retryIntervalMillis = FIRST_RETRY_MILLIS;

    /** The alternate that has been sent a copy in {@link #sentEpoch}. */
    @Nullable NodeIdentity alternate;

    /** When the copy is sent again; Long.MAX_VALUE once the alternate has answered. */
    long hedgeRetryAtMillis;

    Entry(long sequence, MergerId target, PartialBatch batch) {
      this.sequence = sequence;
      this.target = target;
      this.batch = batch;
      byteCount = batch.countBytes() + ENTRY_OVERHEAD_BYTES;
    }

    /** A refused batch fills its lane, because the merger would refuse the later ones too. */
    long countLaneBytes(long laneLimitBytes) {
      return byteCount + (refused ? laneLimitBytes : 0);
    }
  }

  /** Each lane has its own limit of unacknowledged bytes, so that a backlog delays no other. */
  record Lane(MergerId target, BatchPriority priority) {
    boolean isFull(long unacknowledgedBytes, long limitBytes) {
      return priority != BatchPriority.OLDEST && unacknowledgedBytes > limitBytes;
    }
  }

  private record Combination(List<Entry> members, PartialBatch batch) {}

  /** Exact batches with equal keys can be combined. */
  private record CombinationKey(MergerId target, int operatorIndex, TimeRanges ends, long round) {}

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final JobMemory memory;
  private final MergeHedger hedger;
  private final Map<MergerId, Long> incarnations = new HashMap<>();
  private final Map<MergerId, Long> probeTimesMillis = new HashMap<>();
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private final OutboxIndex index = new OutboxIndex();
  private final Set<Entry> refusedEntries = new LinkedHashSet<>();
  private final Map<Integer, Long> excessBytesByPartition = new HashMap<>();
  private long nextSequence;
  private long retainedBytes;
  private long mergedBytes;
  private long revisionBytes;
  private long nextScanMillis = Long.MIN_VALUE;
  private long nextHedgeScanMillis = Long.MIN_VALUE;
  private boolean lingering;
  private long lingerEndMillis = Long.MAX_VALUE;

  PartialOutbox(
      NodeEnvironment environment,
      ControlClient controlClient,
      PeerMonitor peers,
      JobMemory memory) {
    hedger = new MergeHedger(environment, controlClient.getState(), peers);
    this.memory = memory;
    this.environment = environment;
    this.controlClient = controlClient;
    // A random origin keeps a late acknowledgement for an earlier process from matching an entry.
    nextSequence = environment.random().nextLong();
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the part of the retained bytes that this worker's mergers have added. */
  long getMergedBytes() {
    return mergedBytes;
  }

  /** Returns the part of the retained bytes that belongs to revisions. */
  long getRevisionBytes() {
    return revisionBytes;
  }

  long getExcessRevisionBytes(int partition) {
    return excessBytesByPartition.getOrDefault(partition, 0L);
  }

  void addBatch(MergerId target, PartialBatch batch) {
    Entry entry = new Entry(nextSequence++, target, batch);
    entry.exceedsRevisionLimit =
        batch.round() > 0 && target.level() == 0 && revisionBytes > memory.getRevisionLimitBytes();
    hedger.recordBatch(batch);
    entries.put(entry.sequence, entry);
    index.addEntry(entry);
    countEntry(entry, 1);
    nextScanMillis = Long.MIN_VALUE;
  }

  void setLingering(boolean isLingering) {
    lingering = isLingering;
    if (!isLingering && lingerEndMillis != Long.MAX_VALUE) {
      nextScanMillis = Long.MIN_VALUE;
    }
  }

  void handleAcknowledgement(MergeMessage.Acknowledgement acknowledgement) {
    Entry hedgedEntry = entries.get(toggleHedgeSequence(acknowledgement.sequence()));
    if (hedgedEntry != null) {
      hedgedEntry.hedgeRetryAtMillis = Long.MAX_VALUE;
      long retryAtMillis = acknowledgement.accepted() ? Long.MAX_VALUE : Long.MIN_VALUE;
      hedgedEntry.combinedHedges.forEach(member -> member.hedgeRetryAtMillis = retryAtMillis);
      hedgedEntry.combinedHedges = List.of();
    }
    Entry entry = entries.get(acknowledgement.sequence());
    if (entry != null && entry.sentEpoch.equals(OptionalLong.of(acknowledgement.epoch()))) {
      recordIncarnation(entry.target, acknowledgement.incarnation());
      if (!entry.combinedEntries.isEmpty()) {
        answerCombinedEntries(entry, acknowledgement.accepted());
        return;
      }
      entry.acknowledged |= acknowledgement.accepted();
      entry.unansweredCount = 0;
      entry.retryIntervalMillis = FIRST_RETRY_MILLIS / 2;
      entry.refused = !entry.acknowledged;
      if (entry.refused) {
        refusedEntries.add(entry);
      } else {
        refusedEntries.remove(entry);
      }
      entry.refusalDelayMillis =
          Math.clamp(2 * entry.refusalDelayMillis, SCAN_INTERVAL_MILLIS, MAX_RETRY_MILLIS);
      entry.retryAtMillis = environment.clock().getMonotonicMillis() + entry.refusalDelayMillis;
      nextScanMillis = Long.MIN_VALUE;
    }
  }

  /**
   * Drops finished batches, and schedules those whose merger has changed. A finished window frees
   * the mergers' memory, so refused batches are then due too.
   */
  void handleJobChange(JobState job, FinishedWindows finished, boolean hasNewlyFinishedWindows) {
    hedger.handleJobChange(job, finished);
    for (Entry entry : index.selectRemovalCandidates(finished)) {
      if (finished.containsBatch(job, entry.batch)) {
        entries.remove(entry.sequence);
        index.removeEntry(entry);
        refusedEntries.remove(entry);
        countEntry(entry, -1);
      }
    }
    index.handleJobChange(finished);
    if (hasNewlyFinishedWindows) {
      for (Entry entry : refusedEntries) {
        entry.refusalDelayMillis = 0;
        entry.retryAtMillis = entry.unansweredCount == 0 ? Long.MIN_VALUE : entry.retryAtMillis;
      }
    }
    nextScanMillis = Long.MIN_VALUE;
  }

  int sendDueBatches(JobState job, FinishedWindows finished, boolean holdsBacklog) {
    long nowMillis = environment.clock().getMonotonicMillis();
    int sentCount =
        nowMillis < nextScanMillis ? 0 : sendToPrimaries(job, finished, holdsBacklog, nowMillis);
    if (job.isLive() && (sentCount > 0 || nowMillis >= nextHedgeScanMillis)) {
      nextHedgeScanMillis = nowMillis + HEDGE_SCAN_INTERVAL_MILLIS;
      hedger.prepareForClose(job, nowMillis);
      sentCount += sendToAlternates(job, finished, nowMillis);
    }
    return sentCount;
  }

  /** Sends the batches that are new, overdue, or unknown to their current merger. */
  private int sendToPrimaries(
      JobState job, FinishedWindows finished, boolean holdsBacklog, long nowMillis) {
    nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
    int sentCount = 0;
    long laneLimitBytes = getLaneLimitBytes(job);
    boolean lingers = lingering && nowMillis < lingerEndMillis;
    lingerEndMillis = lingers ? lingerEndMillis : Long.MAX_VALUE;
    Map<CombinationKey, List<Long>> combinableSequences = new LinkedHashMap<>();
    long combinedBytes = 0;
    Map<Lane, Long> unacknowledgedBytes = new HashMap<>();
    List<Entry> candidates = index.selectSendCandidates(job, finished, laneLimitBytes);
    boolean isProbeDue = probeTimesMillis.values().stream().anyMatch(time -> time <= nowMillis);
    for (Entry entry : isProbeDue ? entries.values() : candidates) {
      Assignment assignment = job.getMergerAssignment(entry.target);
      boolean sentToCurrent = entry.sentEpoch.equals(OptionalLong.of(assignment.epoch()));
      if (assignment.primary() == null
          || (sentToCurrent && entry.acknowledged && !takeProbeFlag(entry.target, nowMillis))) {
        continue;
      }
      Lane lane = new Lane(entry.target, entry.priority);
      long laneBytes = entry.countLaneBytes(laneLimitBytes);
      long precedingBytes = unacknowledgedBytes.merge(lane, laneBytes, Long::sum) - laneBytes;
      boolean isLaneFull = lane.isFull(precedingBytes, laneLimitBytes);
      boolean isHeld =
          holdsBacklog && (lane.priority == BatchPriority.BACKLOG || entry.batch.round() > 0);
      if (isLaneFull || isHeld || (sentToCurrent && nowMillis < entry.retryAtMillis)) {
        continue;
      }
      boolean isCombinable =
          entry.sentEpoch.isEmpty()
              && entry.target.level() == 0
              && entry.batch.exact()
              && combinedBytes + entry.byteCount <= MAX_COMBINED_BYTES;
      combinedBytes += isCombinable ? entry.byteCount : 0;
      if (isCombinable && lingers) {
        lingerEndMillis = Math.min(lingerEndMillis, nowMillis + MAX_LINGER_MILLIS);
        continue;
      }
      startAttempt(
          entry,
          assignment.epoch(),
          job.isLive() && hedger.isSilent(assignment.primary()),
          nowMillis);
      if (isCombinable) {
        combinableSequences
            .computeIfAbsent(
                new CombinationKey(
                    entry.target,
                    entry.batch.operatorIndex(),
                    entry.batch.ends(),
                    entry.batch.round()),
                _ -> new ArrayList<>())
            .add(entry.sequence);
      } else {
        sendDelivery(job, entry.sequence, entry.batch);
      }
      sentCount++;
    }
    // Such a merger has acknowledged no entry. Its next acknowledgement schedules a probe.
    probeTimesMillis.values().removeIf(time -> time <= nowMillis);
    nextScanMillis = Math.min(nextScanMillis, lingerEndMillis);
    combinableSequences.forEach(
        (key, sequences) ->
            sendCombined(job, finished.operators().get(key.operatorIndex), sequences));
    return sentCount;
  }

  private void clearAcknowledgement(Entry entry) {
    if (entry.acknowledged) {
      entry.acknowledged = false;
      index.markChanged(entry);
    }
  }

  private void startAttempt(Entry entry, long epoch, boolean isSilent, long nowMillis) {
    clearAcknowledgement(entry);
    entry.combinedEntries = List.of();
    if (entry.sentEpoch.equals(OptionalLong.of(epoch))) {
      entry.unansweredCount++;
      entry.retryIntervalMillis = Math.min(MAX_RETRY_MILLIS, 2 * entry.retryIntervalMillis);
      entry.retryAtMillis = nowMillis + entry.retryIntervalMillis;
      return;
    }
    entry.firstSentAtMillis = nowMillis;
    entry.sentEpoch = OptionalLong.of(epoch);
    entry.alternate = null;
    entry.unansweredCount = 1;
    entry.retryIntervalMillis = FIRST_RETRY_MILLIS;
    entry.retryAtMillis = nowMillis + (isSilent ? SILENT_RETRY_MILLIS : FIRST_RETRY_MILLIS);
  }

  private void sendCombined(JobState job, OperatorPlan operator, List<Long> sequences) {
    List<Entry> members = sequences.stream().map(this::getEntry).toList();
    List<PartialBatch> batches = members.stream().map(entry -> entry.batch).toList();
    // A partition that was restarted on this worker emits its windows again.
    long inputCount = batches.stream().map(PartialBatch::getFirstInput).distinct().count();
    long byteCount = members.stream().mapToLong(entry -> entry.byteCount).sum();
    if (inputCount > 1
        && inputCount == batches.size()
        && memory.hasRoom(MergeService.BATCH_EXPANSION_FACTOR * byteCount)) {
      Entry carrier = members.getFirst();
      PartialBatch batch = BatchCombiner.combineBatches(job.getPlan(), operator, batches);
      carrier.combinedEntries = members;
      if (job.isLive() && batch.round() == 0) {
        carrier.combination = new Combination(members, batch);
        carrier.byteCount += batch.countBytes();
        retainedBytes += batch.countBytes();
      }
      sendDelivery(job, sequences.getFirst(), batch);
    } else {
      sequences.forEach(sequence -> sendDelivery(job, sequence, getEntry(sequence).batch));
    }
  }

  private void sendDelivery(JobState job, long sequence, PartialBatch batch) {
    Entry entry = getEntry(sequence);
    Assignment assignment = job.getMergerAssignment(entry.target);
    MergeRelay.sendMessage(
        environment,
        chooseRoute(Objects.requireNonNull(assignment.primary()), entry.unansweredCount - 1),
        new MergeMessage.Delivery(
            job.getId(),
            sequence,
            assignment.epoch(),
            job.getPlan().getVersion(),
            entry.target,
            batch));
  }

  private Entry getEntry(long sequence) {
    return Objects.requireNonNull(entries.get(sequence));
  }

  /** Hedges only what the primary's flow control has let pass, and only for current windows. */
  private int sendToAlternates(JobState job, FinishedWindows finished, long nowMillis) {
    int sentCount = 0;
    for (Entry entry : index.getHedgeCandidates()) {
      Assignment assignment = job.getMergerAssignment(entry.target);
      NodeIdentity primary = assignment.primary();
      if (primary == null
          || entry.sentEpoch.isEmpty()
          || !BatchPriority.isCurrent(entry.batch, job, finished)) {
        continue;
      }
      boolean isHedged =
          entry.alternate != null
              || hedger.requestHedge(
                  entry.batch,
                  primary,
                  nowMillis - entry.firstSentAtMillis,
                  entry.unansweredCount == 0);
      NodeIdentity alternate = isHedged ? hedger.findAlternate(primary) : null;
      if (alternate != null
          && (!alternate.equals(entry.alternate) || nowMillis >= entry.hedgeRetryAtMillis)) {
        PartialBatch batch = startHedge(entry, alternate, nowMillis);
        MergeRelay.sendMessage(
            environment,
            new Route(alternate.address(), null),
            new MergeMessage.Delivery(
                job.getId(),
                toggleHedgeSequence(entry.sequence),
                assignment.epoch(),
                job.getPlan().getVersion(),
                entry.target,
                batch));
        sentCount++;
      }
    }
    return sentCount;
  }

  /**
   * Maps an entry's sequence to that of its copy and back, to tell their acknowledgements apart.
   */
  private static long toggleHedgeSequence(long sequence) {
    return sequence ^ Long.MIN_VALUE;
  }

  /** Returns the batch to send. */
  private static PartialBatch startHedge(Entry entry, NodeIdentity alternate, long nowMillis) {
    Combination combination = entry.alternate == null ? entry.combination : null;
    entry.combinedHedges = combination == null ? List.of() : combination.members;
    for (Entry member : combination == null ? List.of(entry) : combination.members) {
      member.alternate = alternate;
      member.hedgeRetryAtMillis =
          nowMillis + Math.max(FIRST_RETRY_MILLIS, nowMillis - member.firstSentAtMillis);
    }
    return combination == null ? entry.batch : combination.batch;
  }

  /** After a refusal, which another worker's copy of one batch causes, each is sent by itself. */
  private void answerCombinedEntries(Entry carrier, boolean accepted) {
    for (Entry entry : carrier.combinedEntries) {
      if (entry.sentEpoch.equals(carrier.sentEpoch)) {
        entry.acknowledged |= accepted;
        entry.unansweredCount = 0;
        entry.retryAtMillis = Long.MIN_VALUE;
      }
    }
    carrier.combinedEntries = List.of();
    nextScanMillis = Long.MIN_VALUE;
  }

  /** A new incarnation lacks the batches that the previous one has acknowledged. */
  private void recordIncarnation(MergerId merger, long incarnation) {
    probeTimesMillis.put(merger, environment.clock().getMonotonicMillis() + PROBE_INTERVAL_MILLIS);
    Long previous = incarnations.put(merger, incarnation);
    if (previous != null && previous != incarnation) {
      entries.values().stream()
          .filter(entry -> entry.target.equals(merger))
          .forEach(this::clearAcknowledgement);
    }
  }

  /** Returns true once in each interval in which {@code merger} has sent no acknowledgement. */
  private boolean takeProbeFlag(MergerId merger, long nowMillis) {
    if (nowMillis < probeTimesMillis.getOrDefault(merger, Long.MAX_VALUE)) {
      return false;
    }
    probeTimesMillis.put(merger, nowMillis + PROBE_INTERVAL_MILLIS);
    return true;
  }

  /** Of every three attempts, the first is direct and the others go through a relay. */
  private Route chooseRoute(NodeIdentity merger, int unansweredCount) {
    NodeIdentity sender = environment.identity();
    NodeIdentity relay =
        unansweredCount % 3 == 0 || merger.equals(sender)
            ? null
            : controlClient.getState().drawRelay(environment.random(), sender, merger);
    return new Route(merger.address(), relay == null ? null : relay.address());
  }

  private long getLaneLimitBytes(JobState job) {
    long sharedBytes = memory.getLimitBytes(BufferLimit.UNACKNOWLEDGED_BATCHES);
    MergeTree tree = job.getMergeTree();
    return Math.min(
        MAX_UNACKNOWLEDGED_BYTES, sharedBytes / tree.getInputCount(tree.getLeafMerger(0)));
  }

  private void countEntry(Entry entry, int sign) {
    retainedBytes += sign * entry.byteCount;
    revisionBytes += entry.batch.round() == 0 ? 0 : sign * entry.byteCount;
    mergedBytes += entry.target.level() == 0 ? 0 : sign * entry.byteCount;
    if (entry.exceedsRevisionLimit) {
      excessBytesByPartition.merge(
          entry.batch.getFirstInput(), (long) sign * entry.byteCount, Long::sum);
    }
  }
}
