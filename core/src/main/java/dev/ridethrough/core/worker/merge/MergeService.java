package dev.ridethrough.core.worker.merge;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.state.operator.PartialMerger;
import dev.ridethrough.core.state.operator.ScaleHints;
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
 * before this worker has read its assignment, because any worker may compute any merge.
 */
public final class MergeService {
  private static final int MAX_DELIVERIES_PER_STEP = 32;

  /** Mergers compact all but the newest windows once they hold the heap size divided by this. */
  private static final int COMPACTION_HEAP_DIVISOR = 24;

  /** Mergers refuse to open a backlog window once they hold the heap size divided by this. */
  private static final int NEW_BACKLOG_HEAP_DIVISOR = 12;

  /** The same for a further partial of a pending backlog window. */
  private static final int PENDING_BACKLOG_HEAP_DIVISOR = 6;

  /** The same for a current window. */
  private static final int CURRENT_HEAP_DIVISOR = 3;

  private final class Merger {
    final List<OperatorMerger> operatorMergers = new ArrayList<>();
    final @Nullable ResultPublisher publisher;
    long highestEpoch = Long.MIN_VALUE;

    Merger(MergerId id) {
      for (OperatorPlan operator : operators) {
        operatorMergers.add(
            new OperatorMerger(
                job.getPlan(), operator, tree.getFirstInput(id), tree.getInputCount(id)));
      }
      publisher =
          id.equals(tree.getRoot())
              ? new ResultPublisher(environment, controlClient, job, operators)
              : null;
      dropFinishedWindows();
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
  private final MergeTree tree;
  private final List<OperatorPlan> operators;
  private final PartialOutbox outbox;
  private final HintChannel hintChannel;

  private final Map<MergerId, Merger> mergers = new LinkedHashMap<>();
  private final Deque<QueuedDelivery> deliveries = new ArrayDeque<>();
  private JobState job;
  private FinishedWindows finished;

  public MergeService(
      NodeEnvironment environment,
      ControlClient controlClient,
      JobState job,
      List<OperatorPlan> operators) {
    this.environment = environment;
    this.controlClient = controlClient;
    this.job = job;
    tree = job.getMergeTree();
    this.operators = operators;
    finished = FinishedWindows.fromJob(job, operators);
    outbox = new PartialOutbox(environment, controlClient);
    hintChannel = new HintChannel(environment, job.getPlan(), tree, operators);
  }

  /** Delivers a partition's batch to its leaf merger, wherever that is or moves. */
  public void sendBatch(PartialBatch batch) {
    outbox.addBatch(tree.getLeafMerger(batch.inputIndex()), batch);
  }

  /** Returns the size of the partials that wait for their window's exact result. */
  public long getRetainedBytes() {
    return outbox.getRetainedBytes();
  }

  /** Returns the memory of the windows that this worker's mergers have not passed on. */
  public long getPendingBytes() {
    return mergers.values().stream().mapToLong(Merger::getRetainedBytes).sum();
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
    outbox.handleJobChange(finishedWindows, !finishedWindows.equals(finished));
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
      case MergeMessage.Delivery delivery ->
          deliveries.add(new QueuedDelivery(returnRoute, delivery));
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
    }
  }

  /** While {@code holdsBacklog}, the tree is kept free for the windows that are due. */
  public int doWork(boolean holdsBacklog) {
    int workCount = 0;
    for (; workCount < MAX_DELIVERIES_PER_STEP && !deliveries.isEmpty(); workCount++) {
      mergeDelivery(deliveries.removeFirst());
    }
    for (Map.Entry<MergerId, Merger> entry : mergers.entrySet()) {
      workCount += advanceMerger(entry.getKey(), entry.getValue());
    }

    return workCount + outbox.sendDueBatches(job, finished, holdsBacklog);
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
    boolean accepted = admitsBatch(operatorMerger, delivery.batch());
    if (accepted) {
      operatorMerger.addBatch(delivery.batch());
    }
    MergeMessage acknowledgement =
        new MergeMessage.Acknowledgement(
            job.getId(), delivery.sequence(), delivery.epoch(), accepted);
    MergeRelay.sendMessage(environment, queued.returnRoute(), acknowledgement);
  }

  /** Windows that wait for a slow input would otherwise leave no memory for the current one. */
  private void compactWindowsIfNeeded() {
    if (getPendingBytes() > environment.tasks().getHeapBytes() / COMPACTION_HEAP_DIVISOR) {
      mergers.values().stream()
          .flatMap(merger -> merger.operatorMergers.stream())
          .forEach(merger -> merger.compactWindows(job.getClosedTimeMillis()));
    }
  }

  /** A refused batch stays with its sender, which stops reading once it keeps too many. */
  private boolean admitsBatch(OperatorMerger merger, PartialBatch batch) {
    List<Long> growingEnds = merger.listGrowingEnds(batch);
    long heapBytes = environment.tasks().getHeapBytes();
    long limitBytes =
        switch (BatchPriority.classifyBatch(batch, job, finished)) {
          case OLDEST -> Long.MAX_VALUE;
          case CURRENT -> heapBytes / CURRENT_HEAP_DIVISOR;
          case BACKLOG ->
              growingEnds.stream().allMatch(merger::isPending)
                  ? heapBytes / PENDING_BACKLOG_HEAP_DIVISOR
                  : heapBytes / NEW_BACKLOG_HEAP_DIVISOR;
        };
    return growingEnds.isEmpty() || getPendingBytes() + outbox.getMergedBytes() < limitBytes;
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
    List<WindowPartial> partials = new ArrayList<>();
    batch
        .windows()
        .forEach(
            (endMillis, window) ->
                partials.add(
                    new WindowPartial(
                        endMillis,
                        window.closedAtMillis(),
                        window.reductions().stream().map(PartialMerger::encodePartial).toList())));
    outbox.addBatch(
        Objects.requireNonNull(tree.getParent(id)),
        new PartialBatch(operator.index(), id.index(), batch.ends(), batch.exact(), partials));
  }

  private boolean isLocal(Assignment assignment) {
    return environment.identity().equals(assignment.primary());
  }
}
