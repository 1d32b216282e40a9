package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.control.OversizedWindows;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.merge.MergeRelay;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.memory.BufferLimit;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.state.approximation.ScaleHints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part in one job's merge tree. A merger is created by the first delivery to it, even
 * before this worker has read its assignment, or as an alternate, because any worker may compute
 * any merge.
 */
public final class MergeService {
  /** The memory that merging a batch may allocate, as a multiple of its encoded size. */
  static final long BATCH_EXPANSION_FACTOR = 8;

  /** Each revision round has its own mergers, so that no merge mixes two revisions of a window. */
  private record MergerKey(MergerId id, long round) {}

  private final class Merger {
    final long round;
    final List<OperatorMerger> operatorMergers = new ArrayList<>();
    final @Nullable ResultPublisher publisher;
    long highestEpoch = Long.MIN_VALUE;

    /** The epoch of the first root for which this merger has skipped oversized windows. */
    OptionalLong oversizedRootEpoch = OptionalLong.empty();

    final MergerId id;

    /** The state of its revision round at the latest {@link #dropFinishedWindows}. */
    @Nullable RevisionRound appliedRound;

    /**
     * Whether it belongs to a revision round and has only waited for input since {@link #idleBytes}
     * was measured. Rounds with lost input stay so for good, and must then cost no time.
     */
    boolean isIdle;

    long idleBytes;
    boolean hasOutput;

    Merger(MergerKey key) {
      id = key.id;
      round = key.round;
      publisher =
          id.equals(tree.getRoot())
              ? new ResultPublisher(environment, controlClient, memory, job, plan, round)
              : null;
      applyPlan();
      dropFinishedWindows();
    }

    void applyPlan() {
      for (OperatorPlan operator : operators.subList(operatorMergers.size(), operators.size())) {
        operatorMergers.add(
            new OperatorMerger(plan, operator, tree.getFirstInput(id), tree.getInputCount(id)));
      }
      if (publisher != null) {
        publisher.applyPlan(plan, operators);
      }
    }

    long getRetainedBytes() {
      return isIdle
          ? idleBytes
          : operatorMergers.stream().mapToLong(OperatorMerger::getRetainedBytes).sum()
              + (publisher == null ? 0 : publisher.getRetainedBytes());
    }

    void compactWindows() {
      operatorMergers.forEach(merger -> merger.compactWindows(job.getClosedTimeMillis()));
      isIdle = false;
    }

    void dropFinishedWindows() {
      if (oversizedRootEpoch.isEmpty()) {
        oversizedRootEpoch = job.getOversizedWindows().findRootEpoch();
      }
      RevisionRound revision = job.getRevisions().findRound(round);
      RevisionRound buildable =
          revision == null ? null : job.getOversizedWindows().selectBuildableWindows(revision);
      if (buildable != null && buildable.equals(appliedRound) && buildable.equals(revision)) {
        return;
      }
      appliedRound = buildable;
      isIdle = false;
      IntFunction<TimeRanges> finishedEnds =
          revision == null ? job::getFinishedEnds : revision::computeFinishedEnds;
      IntFunction<TimeRanges> skippedEnds =
          buildable == null ? job.getProgress()::findSkippedEnds : buildable::computeFinishedEnds;
      for (OperatorPlan operator : operators) {
        operatorMergers
            .get(operator.index())
            .dropFinishedWindows(operator.intersectEnds(skippedEnds));
      }
      if (publisher != null) {
        publisher.dropFinishedWindows(finishedEnds);
      }
    }
  }

  private record OldestWork(long endMillis, Optional<RevisionRound> round) {}

  private record QueuedDelivery(MergeRelay.Route returnRoute, MergeMessage.Delivery delivery) {}

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final JobMemory memory;
  private final MergeTree tree;

  private final PartialOutbox outbox;
  private final HintChannel hintChannel;

  private final Map<MergerKey, Merger> mergers = new LinkedHashMap<>();
  private final Deque<QueuedDelivery> deliveries = new ArrayDeque<>();
  private long incarnation;
  private long queuedBytes;
  private boolean hasAdmittedBacklog;

  /**
   * The oldest work at the latest {@link #dropBacklog}. No backlog is admitted until it changes.
   */
  private @Nullable OldestWork workAtShortage;

  private JobState job;
  private JobPlan plan;
  private List<OperatorPlan> operators;
  private FinishedWindows finished;

  public MergeService(
      NodeEnvironment environment,
      ControlClient controlClient,
      PeerMonitor peers,
      JobMemory memory,
      JobState job,
      List<OperatorPlan> operators) {
    this.environment = environment;
    this.controlClient = controlClient;
    this.memory = memory;
    this.job = job;
    incarnation = environment.random().nextLong();
    tree = job.getMergeTree();
    plan = job.getPlan();
    this.operators = operators;
    finished = FinishedWindows.fromJob(job, operators);
    outbox = new PartialOutbox(environment, controlClient, peers, memory);
    hintChannel = new HintChannel(environment, memory, job.getPlan(), tree, operators);
  }

  /** Delivers a partition's batch to its leaf merger, wherever that is or moves. */
  public void sendBatch(PartialBatch batch) {
    outbox.addBatch(tree.getLeafMerger(batch.getFirstInput()), batch);
  }

  /** Returns the size of the partials that wait for their window's exact result. */
  public long getRetainedBytes() {
    return outbox.getUsage().getRetainedBytes();
  }

  /** Returns the part of the retained bytes that belongs to revisions. */
  public long getRevisionBytes() {
    return outbox.getUsage().getRevisionBytes();
  }

  /** Returns the part of the revisions' bytes that {@code partition} has added above the limit. */
  public long getExcessRevisionBytes(int partition) {
    return outbox.getUsage().getExcessRevisionBytes(partition);
  }

  /** Returns the memory of the windows that this worker's mergers have not passed on. */
  public long getPendingBytes() {
    return mergers.values().stream().mapToLong(Merger::getRetainedBytes).sum();
  }

  /** Returns the size of the batches that were received and not yet merged. */
  public long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns why this worker's results wait for the log, or null if they do not. */
  public @Nullable String findAppendStallReason() {
    for (Merger merger : mergers.values()) {
      String reason = merger.publisher == null ? null : merger.publisher.findAppendStallReason();
      if (reason != null) {
        return reason;
      }
    }
    return null;
  }

  public @Nullable ScaleHints findHints(OperatorPlan operator) {
    return hintChannel.findHints(operator);
  }

  public long getReceivedHintBytes() {
    return hintChannel.getRetainedBytes();
  }

  /** Frees the received scale hints, or returns false if there are none. */
  public boolean dropHints() {
    return hintChannel.dropHints();
  }

  /**
   * Frees the mergers if they may hold windows of a backlog, or returns false. Senders repeat their
   * batches for the new incarnation, and the oldest window then has the memory to itself.
   */
  public boolean dropBacklog() {
    if (!hasAdmittedBacklog || getPendingBytes() == 0) {
      return false;
    }
    hasAdmittedBacklog = false;
    workAtShortage = findOldestWork();
    mergers.clear();
    incarnation++;
    return true;
  }

  /** Returns the bytes of scale hints sent since the previous call. */
  public long takeHintBytes() {
    return hintChannel.takeSentBytes();
  }

  public void handleJobChange(JobState changedJob, FinishedWindows finishedWindows) {
    job = changedJob;
    if (plan.getVersion() != job.getPlan().getVersion()) {
      plan = job.getPlan();
      operators = finishedWindows.operators();
      hintChannel.applyPlan(plan, operators);
      mergers.values().forEach(Merger::applyPlan);
    }
    outbox.handleJobChange(job, finishedWindows, !finishedWindows.equals(finished));
    finished = finishedWindows;
    if (workAtShortage != null && !workAtShortage.equals(findOldestWork())) {
      workAtShortage = null;
    }
    // Senders repeat their batches for each new epoch, so state of older epochs is not needed.
    mergers
        .entrySet()
        .removeIf(
            entry -> {
              Assignment assignment = job.getMergerAssignment(entry.getKey().id);
              return assignment.epoch() > entry.getValue().highestEpoch && !isLocal(assignment);
            });
    mergers.keySet().removeIf(key -> !isUnfinished(key.round));
    // A new root needs the skipped windows. Senders repeat their batches for a new incarnation.
    OversizedWindows oversized = job.getOversizedWindows();
    if (mergers.values().removeIf(merger -> oversized.hasRootChanged(merger.oversizedRootEpoch))) {
      incarnation++;
    }
    mergers.values().forEach(Merger::dropFinishedWindows);
  }

  public void handleMessage(MergeRelay.Route returnRoute, MergeMessage message) {
    switch (message) {
      case MergeMessage.Delivery delivery -> queueDelivery(returnRoute, delivery);
      case MergeMessage.Acknowledgement acknowledgement ->
          outbox.handleAcknowledgement(acknowledgement);
      case MergeMessage.Hints hints -> hintChannel.handleHints(job, hints);
      case MergeMessage.Relayed relayed -> handleMessage(returnRoute, relayed.content());
      case MergeMessage.AppendResponse response -> {
        for (Merger merger : mergers.values()) {
          if (merger.publisher != null) {
            merger.publisher.handleAppendResponse(returnRoute.peerAddress(), response);
          }
        }
      }
      // MergeRelay serves these, also on a node that does not run the job.
      case MergeMessage.AppendRequest _ -> {}
      case MergeMessage.KeepAlive _ -> {}
    }
  }

  /** While {@code isEmitting}, partitions' batches wait briefly for others to be combined with. */
  public void setEmitting(boolean isEmitting) {
    outbox.setLingering(isEmitting);
  }

  /** While {@code holdsBacklog}, the tree is kept free for the windows that are due. */
  public int doWork(boolean holdsBacklog) {
    int workCount =
        deliveries.isEmpty()
            ? 0
            : StepDeadline.startStep(environment.clock()).repeatAction(this::mergeNextDelivery);
    for (Map.Entry<MergerKey, Merger> entry : mergers.entrySet()) {
      workCount += advanceMerger(entry.getKey().id, entry.getValue());
    }

    return workCount + outbox.sendDueBatches(job, finished, holdsBacklog);
  }

  private void queueDelivery(MergeRelay.Route returnRoute, MergeMessage.Delivery delivery) {
    if (queuedBytes <= memory.getLimitBytes(BufferLimit.QUEUED_BATCHES)) {
      deliveries.add(new QueuedDelivery(returnRoute, delivery));
      queuedBytes += delivery.batch().countBytes();
    }
  }

  /** Returns false if no delivery is queued, or the next needs an update that is on its way. */
  private boolean mergeNextDelivery() {
    QueuedDelivery queued = deliveries.peekFirst();
    if (queued == null || queued.delivery().planVersion() > plan.getVersion()) {
      return false;
    }
    deliveries.removeFirst();
    queuedBytes -= queued.delivery().batch().countBytes();
    mergeDelivery(queued);
    return true;
  }

  private void mergeDelivery(QueuedDelivery queued) {
    MergeMessage.Delivery delivery = queued.delivery();
    Assignment assignment = job.getMergerAssignment(delivery.target());
    if (assignment.epoch() > delivery.epoch() && !isLocal(assignment)) {
      return;
    }
    long round = delivery.batch().round();
    if (!isUnfinished(round)) {
      // The sender repeats the batch of a round whose start this worker has not read yet.
      acknowledgeDelivery(queued, round <= job.getRevisions().getRoundCount());
      return;
    }
    Merger merger = mergers.computeIfAbsent(new MergerKey(delivery.target(), round), Merger::new);
    merger.highestEpoch = Math.max(merger.highestEpoch, delivery.epoch());
    OperatorMerger operatorMerger = merger.operatorMergers.get(delivery.batch().operatorIndex());
    compactWindowsIfNeeded();
    boolean isHedge = assignment.epoch() == delivery.epoch() && !isLocal(assignment);
    boolean accepted =
        operatorMerger.canAddBatch(delivery.batch())
            && admitsBatch(merger.id, operatorMerger, delivery.batch(), isHedge);
    if (accepted) {
      operatorMerger.addBatch(delivery.batch());
      merger.isIdle = false;
    }
    acknowledgeDelivery(queued, accepted);
  }

  private OldestWork findOldestWork() {
    return new OldestWork(
        finished.findFirstUnfinishedEndMillis(),
        Optional.ofNullable(finished.firstUnblockedRound())
            .or(
                () ->
                    job.getRevisions().listRounds().stream()
                        .map(job.getOversizedWindows()::selectBuildableWindows)
                        .filter(RevisionRound::hasPendingWindow)
                        .findFirst()));
  }

  private boolean isUnfinished(long round) {
    return round == 0 || job.getRevisions().findRound(round) != null;
  }

  private void acknowledgeDelivery(QueuedDelivery queued, boolean accepted) {
    MergeMessage.Delivery delivery = queued.delivery();
    MergeMessage acknowledgement =
        new MergeMessage.Acknowledgement(
            job.getId(), delivery.sequence(), delivery.epoch(), accepted, incarnation);
    MergeRelay.sendMessage(environment, queued.returnRoute(), acknowledgement);
  }

  /** Windows that wait for a slow input would otherwise leave no memory for the current one. */
  private void compactWindowsIfNeeded() {
    if (getPendingBytes() > memory.getLimitBytes(BufferLimit.EXPANDED_WINDOWS)) {
      mergers.values().forEach(Merger::compactWindows);
    }
  }

  /** A refused batch stays with its sender, which stops reading once it keeps too many. */
  private boolean admitsBatch(
      MergerId id, OperatorMerger merger, PartialBatch batch, boolean isHedge) {
    List<Long> growingEnds = merger.listGrowingEnds(batch);
    if (growingEnds.isEmpty()) {
      return true;
    }
    long encodedBytes =
        batch.countBytes() + growingEnds.stream().mapToLong(merger::countCompactedBytes).sum();
    // A table that grows copies its arrays one at a time.
    long requiredBytes = BATCH_EXPANSION_FACTOR * encodedBytes + merger.getRetainedBytes() / 2;
    // No window depends on a hedge, so it never takes memory from another job.
    BatchPriority priority =
        isHedge ? BatchPriority.CURRENT : BatchPriority.classifyBatch(batch, job, finished);
    return switch (priority) {
      case OLDEST -> memory.requestRoom(Math.max(0, requiredBytes - memory.getStepBytes()));
      case CURRENT -> isWithinLimit(BufferLimit.CURRENT_WINDOWS) && memory.hasRoom(requiredBytes);
      case BACKLOG -> {
        BufferLimit limit =
            growingEnds.stream().allMatch(merger::isPending)
                ? BufferLimit.PENDING_BACKLOG_WINDOWS
                : BufferLimit.NEW_BACKLOG_WINDOWS;
        boolean isAdmitted =
            workAtShortage == null
                && (isWithinLimit(limit) || isWithinShare(id, limit))
                && memory.hasRoom(requiredBytes);
        hasAdmittedBacklog |= isAdmitted;
        yield isAdmitted;
      }
    };
  }

  private boolean isWithinLimit(BufferLimit limit) {
    return getPendingBytes() + outbox.getUsage().getMergedBytes() < memory.getLimitBytes(limit);
  }

  /**
   * Each of a worker's mergers can use an equal share of the limit, whatever the others hold.
   * Otherwise the output of the lower levels, which only the root's progress releases, blocks the
   * upper levels.
   */
  private boolean isWithinShare(MergerId id, BufferLimit limit) {
    long mergerCount = mergers.keySet().stream().map(MergerKey::id).distinct().count();
    long byteCount =
        outbox.getUsage().getMergedBytes(id)
            + mergers.values().stream()
                .filter(merger -> merger.id.equals(id))
                .mapToLong(Merger::getRetainedBytes)
                .sum();
    return byteCount < memory.getLimitBytes(limit) / mergerCount;
  }

  private int advanceMerger(MergerId id, Merger merger) {
    if (merger.isIdle) {
      return 0;
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    for (OperatorPlan operator : operators) {
      merger
          .operatorMergers
          .get(operator.index())
          .emitBatches(nowMillis, batch -> forwardBatch(id, merger, operator, batch));
    }
    if (merger.round > 0 && !merger.hasOutput) {
      merger.idleBytes = merger.getRetainedBytes();
      merger.isIdle = true;
    }
    return merger.publisher == null ? 0 : merger.publisher.doWork();
  }

  private void forwardBatch(MergerId id, Merger merger, OperatorPlan operator, MergedBatch batch) {
    merger.hasOutput = true;
    if (merger.publisher != null) {
      merger.publisher.addBatch(operator, batch);
      if (merger.round == 0) {
        hintChannel.publishHints(job, operator, batch);
      }
      return;
    }
    outbox.addBatch(
        Objects.requireNonNull(tree.getParent(id)),
        new PartialBatch(
            operator.index(),
            List.of(id.index()),
            batch.ends(),
            batch.exact(),
            batch.encodePartials(),
            merger.round));
  }

  private boolean isLocal(Assignment assignment) {
    return environment.identity().equals(assignment.primary());
  }
}
