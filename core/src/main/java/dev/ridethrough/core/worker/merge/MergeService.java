package dev.ridethrough.core.worker.merge;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.state.operator.ScaleHints;
import dev.ridethrough.core.worker.memory.BufferLimit;
import dev.ridethrough.core.worker.memory.JobMemory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part in one job's merge tree. A merger is created by the first delivery to it, even
 * before this worker has read its assignment, or as an alternate, because any worker may compute
 * any merge.
 */
public final class MergeService {
  /** The memory that merging a batch may allocate, as a multiple of its encoded size. */
  static final long BATCH_EXPANSION_FACTOR = 8;

  private final class Merger {
    final List<OperatorMerger> operatorMergers = new ArrayList<>();
    final @Nullable ResultPublisher publisher;
    long highestEpoch = Long.MIN_VALUE;

    final MergerId id;

    Merger(MergerId id) {
      this.id = id;
      publisher =
          id.equals(tree.getRoot())
              ? new ResultPublisher(environment, controlClient, memory, job.getId(), plan)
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
      return operatorMergers.stream().mapToLong(OperatorMerger::getRetainedBytes).sum()
          + (publisher == null ? 0 : publisher.getRetainedBytes());
    }

    void dropFinishedWindows() {
      for (OperatorPlan operator : operators) {
        operatorMergers
            .get(operator.index())
            .dropFinishedWindows(finished.getEnds(operator.index()));
      }
      if (publisher != null) {
        publisher.dropFinishedWindows(job);
      }
    }
  }

  private record QueuedDelivery(MergeRelay.Route returnRoute, MergeMessage.Delivery delivery) {}

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final JobMemory memory;
  private final long incarnation;
  private final MergeTree tree;

  private final PartialOutbox outbox;
  private final HintChannel hintChannel;

  private final Map<MergerId, Merger> mergers = new LinkedHashMap<>();
  private final Deque<QueuedDelivery> deliveries = new ArrayDeque<>();
  private long queuedBytes;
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
    hintChannel = new HintChannel(environment, job.getPlan(), tree, operators);
  }

  /** Delivers a partition's batch to its leaf merger, wherever that is or moves. */
  public void sendBatch(PartialBatch batch) {
    outbox.addBatch(tree.getLeafMerger(batch.getFirstInput()), batch);
  }

  /** Returns the size of the partials that wait for their window's exact result. */
  public long getRetainedBytes() {
    return outbox.getRetainedBytes();
  }

  /** Returns the memory of the windows that this worker's mergers have not passed on. */
  public long getPendingBytes() {
    return mergers.values().stream().mapToLong(Merger::getRetainedBytes).sum();
  }

  /** Returns the size of the batches that were received and not yet merged. */
  public long getQueuedBytes() {
    return queuedBytes;
  }

  public @Nullable ScaleHints findHints(OperatorPlan operator) {
    return hintChannel.findHints(operator);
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
    // Senders repeat their batches for each new epoch, so state of older epochs is not needed.
    mergers
        .entrySet()
        .removeIf(
            entry -> {
              Assignment assignment = job.getMergerAssignment(entry.getKey());
              return assignment.epoch() > entry.getValue().highestEpoch && !isLocal(assignment);
            });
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
        Merger root = mergers.get(tree.getRoot());
        if (root != null && root.publisher != null) {
          root.publisher.handleAppendResponse(returnRoute.peerAddress(), response);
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
    for (Map.Entry<MergerId, Merger> entry : mergers.entrySet()) {
      workCount += advanceMerger(entry.getKey(), entry.getValue());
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
    Merger merger = mergers.computeIfAbsent(delivery.target(), Merger::new);
    merger.highestEpoch = Math.max(merger.highestEpoch, delivery.epoch());
    OperatorMerger operatorMerger = merger.operatorMergers.get(delivery.batch().operatorIndex());
    compactWindowsIfNeeded();
    boolean isHedge = assignment.epoch() == delivery.epoch() && !isLocal(assignment);
    boolean accepted =
        operatorMerger.canAddBatch(delivery.batch())
            && admitsBatch(operatorMerger, delivery.batch(), isHedge);
    if (accepted) {
      operatorMerger.addBatch(delivery.batch());
    }
    MergeMessage acknowledgement =
        new MergeMessage.Acknowledgement(
            job.getId(), delivery.sequence(), delivery.epoch(), accepted, incarnation);
    MergeRelay.sendMessage(environment, queued.returnRoute(), acknowledgement);
  }

  /** Windows that wait for a slow input would otherwise leave no memory for the current one. */
  private void compactWindowsIfNeeded() {
    if (getPendingBytes() > memory.getLimitBytes(BufferLimit.EXPANDED_WINDOWS)) {
      mergers.values().stream()
          .flatMap(merger -> merger.operatorMergers.stream())
          .forEach(merger -> merger.compactWindows(job.getClosedTimeMillis()));
    }
  }

  /** A refused batch stays with its sender, which stops reading once it keeps too many. */
  private boolean admitsBatch(OperatorMerger merger, PartialBatch batch, boolean isHedge) {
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
      case OLDEST -> memory.requestRoom(requiredBytes);
      case CURRENT -> hasRoom(BufferLimit.CURRENT_WINDOWS, requiredBytes);
      case BACKLOG ->
          hasRoom(
              growingEnds.stream().allMatch(merger::isPending)
                  ? BufferLimit.PENDING_BACKLOG_WINDOWS
                  : BufferLimit.NEW_BACKLOG_WINDOWS,
              requiredBytes);
    };
  }

  private boolean hasRoom(BufferLimit limit, long requiredBytes) {
    return getPendingBytes() + outbox.getMergedBytes() < memory.getLimitBytes(limit)
        && memory.hasRoom(requiredBytes);
  }

  private int advanceMerger(MergerId id, Merger merger) {
    long nowMillis = environment.clock().getMonotonicMillis();
    for (OperatorPlan operator : operators) {
      merger
          .operatorMergers
          .get(operator.index())
          .emitBatches(nowMillis, batch -> forwardBatch(id, merger, operator, batch));
    }
    return merger.publisher == null ? 0 : merger.publisher.doWork();
  }

  private void forwardBatch(MergerId id, Merger merger, OperatorPlan operator, MergedBatch batch) {
    if (merger.publisher != null) {
      merger.publisher.addBatch(operator, batch);
      hintChannel.publishHints(job, operator, batch);
      return;
    }
    outbox.addBatch(
        Objects.requireNonNull(tree.getParent(id)),
        new PartialBatch(
            operator.index(), id.index(), batch.ends(), batch.exact(), batch.encodePartials()));
  }

  private boolean isLocal(Assignment assignment) {
    return environment.identity().equals(assignment.primary());
  }
}
