package dev.ridethrough.worker.merge;

import dev.ridethrough.core.block.PaneDigest;
import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerAlternates;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.merge.MergeRelay;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.worker.memory.JobMemory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges a live job's windows during the watermark delay. The partials of an early close go to each
 * merger and its first alternate, with the sum of their {@link PaneDigest} terms. If the root's sum
 * equals the digest of the close, its merge is exact, and the window needs no partition any more.
 *
 * <p>Nothing here is acknowledged or repeated. After a late row or a lost message, the window waits
 * for the partials that every partition sends at its seal. See {@code journal/early-merge.md}.
 */
public final class EarlyMergeTree {
  /** A larger batch costs more to merge again than an early result gains. */
  private static final long MAX_BATCH_BYTES = 1 << 20;

  private record WindowKey(MergerId target, int operatorIndex, long endMillis) {
    WindowKey(MergerId target, PartialBatch batch) {
      this(target, batch.operatorIndex(), batch.partials().getFirst().endMillis());
    }
  }

  /** A hedge's batches are combined apart, since their primary may have sent them too. */
  private record CombinationKey(WindowKey window, @Nullable NodeIdentity primary) {}

  private static final class Combination {
    final List<PartialBatch> batches = new ArrayList<>();
    long digestSum;
  }

  private static final class Window {
    final OperatorMerger merger;
    long digestSum;

    /** At the root, the complete merge until it is verified. */
    @Nullable MergedBatch merged;

    Window(OperatorMerger merger) {
      this.merger = merger;
    }
  }

  private final NodeEnvironment environment;
  private final PeerMonitor peers;
  private final JobMemory memory;
  private final MergerAlternates alternates;
  private final Map<CombinationKey, Combination> unsentBatches = new LinkedHashMap<>();
  private final Deque<MergeMessage.EarlyDelivery> deliveries = new ArrayDeque<>();
  private final Map<WindowKey, Window> windows = new LinkedHashMap<>();
  private JobState job;
  private List<OperatorPlan> operators;
  private int planVersion;

  EarlyMergeTree(
      NodeEnvironment environment,
      ClusterState state,
      PeerMonitor peers,
      JobMemory memory,
      JobState job,
      List<OperatorPlan> operators) {
    this.environment = environment;
    this.peers = peers;
    this.memory = memory;
    this.job = job;
    this.operators = operators;
    alternates = new MergerAlternates(state);
    planVersion = job.getPlan().getVersion();
  }

  /** Keeps one partition's batch for {@link #sendBatches}. */
  public void addBatch(PartialBatch batch, long digestTerm) {
    int partition = batch.getFirstInput();
    WindowKey window = new WindowKey(job.getMergeTree().getLeafMerger(partition), batch);
    Combination combination =
        unsentBatches.computeIfAbsent(
            new CombinationKey(window, job.getAssignment(partition).primary()),
            _ -> new Combination());
    // A partition that was restarted on this worker closes its pane again.
    if (combination.batches.stream().noneMatch(other -> other.getFirstInput() == partition)) {
      combination.batches.add(batch);
      combination.digestSum += digestTerm;
    }
  }

  /** Sends the added batches of one window, or returns false if there are none. */
  public boolean sendBatches() {
    if (unsentBatches.isEmpty()) {
      return false;
    }
    CombinationKey key = unsentBatches.keySet().iterator().next();
    Combination combination = Objects.requireNonNull(unsentBatches.remove(key));
    List<PartialBatch> batches = combination.batches;
    if (admitsBytes(batches.stream().mapToLong(PartialBatch::countBytes).sum())) {
      OperatorPlan operator = operators.get(key.window.operatorIndex);
      sendBatch(
          key.window.target,
          combination.digestSum,
          batches.size() == 1
              ? batches.getFirst()
              : BatchCombiner.combineBatches(job.getPlan(), operator, batches));
    }
    return true;
  }

  void handleJobChange(JobState changedJob, FinishedWindows finished) {
    job = changedJob;
    if (planVersion != job.getPlan().getVersion()) {
      planVersion = job.getPlan().getVersion();
      operators = finished.operators();
      dropWindows();
    }
    unsentBatches.keySet().removeIf(key -> key.window.endMillis <= job.getClosedTimeMillis());
    windows
        .keySet()
        .removeIf(
            key ->
                key.endMillis < job.getClosedTimeMillis()
                    || finished.getEnds(key.operatorIndex).containsTime(key.endMillis));
  }

  void queueDelivery(MergeMessage.EarlyDelivery delivery) {
    if (delivery.planVersion() == planVersion
        && delivery.batch().getLastEndMillis() >= job.getClosedTimeMillis()
        && admitsBytes(delivery.batch().countBytes())) {
      deliveries.add(delivery);
    }
  }

  /** Passes the windows that a close has verified to {@code output}, and returns a work count. */
  int doWork(BiConsumer<OperatorPlan, MergedBatch> output) {
    int workCount =
        deliveries.isEmpty()
            ? 0
            : StepDeadline.startStep(environment.clock()).repeatAction(this::mergeNextDelivery);
    PaneDigest digest = job.getProgress().findLastPaneDigest();
    for (Map.Entry<WindowKey, Window> entry : windows.entrySet()) {
      Window window = entry.getValue();
      if (window.merged instanceof MergedBatch merged
          && isPublisher()
          && digest != null
          && digest.endMillis() == entry.getKey().endMillis
          && digest.sum() == window.digestSum
          && planVersion == job.getPlan().getVersion()) {
        window.merged = null;
        merged
            .windows()
            .replaceAll(
                (_, each) -> new MergedBatch.Window(digest.closedAtMillis(), each.reductions()));
        output.accept(operators.get(entry.getKey().operatorIndex), merged);
        workCount++;
      }
    }
    return workCount;
  }

  long getRetainedBytes() {
    long byteCount = deliveries.stream().mapToLong(each -> each.batch().countBytes()).sum();
    for (Window window : windows.values()) {
      byteCount +=
          window.merged == null
              ? window.merger.getRetainedBytes()
              : window.merged.windows().firstEntry().getValue().byteCount();
    }
    return byteCount;
  }

  /** Returns false if there was nothing to free. */
  boolean dropWindows() {
    boolean hasState = !windows.isEmpty() || !deliveries.isEmpty();
    unsentBatches.clear();
    deliveries.clear();
    windows.clear();
    return hasState;
  }

  private boolean admitsBytes(long byteCount) {
    return byteCount <= MAX_BATCH_BYTES
        && memory.hasRoom(MergeService.BATCH_EXPANSION_FACTOR * byteCount);
  }

  /** An alternate would only repeat the results of a running root. This starts its probes. */
  private boolean isPublisher() {
    NodeIdentity root = job.getMergerAssignment(job.getMergeTree().getRoot()).primary();
    return root == null || root.equals(environment.identity()) || peers.isSilent(root);
  }

  private boolean mergeNextDelivery() {
    MergeMessage.EarlyDelivery delivery = deliveries.pollFirst();
    if (delivery == null) {
      return false;
    }
    PartialBatch batch = delivery.batch();
    Window window =
        windows.computeIfAbsent(new WindowKey(delivery.target(), batch), this::createWindow);
    if (window.merger.canAddBatch(batch) && !window.merger.listGrowingEnds(batch).isEmpty()) {
      window.merger.addBatch(batch);
      window.digestSum += delivery.digestSum();
      window.merger.emitBatches(0, merged -> forwardWindow(delivery, window, merged));
    }
    return true;
  }

  private Window createWindow(WindowKey key) {
    MergeTree tree = job.getMergeTree();
    return new Window(
        new OperatorMerger(
            job.getPlan(),
            operators.get(key.operatorIndex),
            tree.getFirstInput(key.target),
            tree.getInputCount(key.target)));
  }

  private void forwardWindow(MergeMessage.EarlyDelivery last, Window window, MergedBatch merged) {
    MergerId parent = job.getMergeTree().getParent(last.target());
    if (parent == null) {
      window.merged = merged;
      return;
    }
    sendBatch(
        parent,
        window.digestSum,
        new PartialBatch(
            last.batch().operatorIndex(),
            last.target().index(),
            merged.ends(),
            true,
            merged.encodePartials()));
  }

  private void sendBatch(MergerId target, long digestSum, PartialBatch batch) {
    NodeIdentity primary = job.getMergerAssignment(target).primary();
    if (primary == null || batch.countBytes() > MAX_BATCH_BYTES) {
      return;
    }
    MergeMessage message =
        new MergeMessage.EarlyDelivery(job.getId(), planVersion, target, digestSum, batch);
    Stream.concat(Stream.of(primary), alternates.listAlternates(primary).stream().limit(1))
        .forEach(
            worker ->
                MergeRelay.sendMessage(
                    environment, new MergeRelay.Route(worker.address(), null), message));
  }
}
