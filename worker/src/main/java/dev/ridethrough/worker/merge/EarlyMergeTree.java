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
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges a live job's windows during the watermark delay. The partials of an early close go to each
 * merger and its first alternate, with the sum of their {@link PaneDigest} terms. If the root's sum
 * equals the digest of the close, its merge is exact, and the window needs no partition any more.
 * By then the root has also built its {@link EarlyResults}.
 *
 * <p>A restored partition sends its approximate partial in the same way, and the root's merge is
 * then approximate. A partition that gets further rows sends its partials again.
 *
 * <p>Nothing here is acknowledged. After a lost message, the window waits for the partials that
 * every partition sends at its seal. See {@code journal/early-merge.md}.
 */
public final class EarlyMergeTree {
  /** A larger batch costs more to merge again than an early result gains. */
  private static final long MAX_BATCH_BYTES = 1 << 20;

  private record WindowKey(MergerId target, int operatorIndex, long endMillis) {
    WindowKey(MergerId target, PartialBatch batch) {
      this(target, batch.operatorIndex(), batch.partials().getFirst().endMillis());
    }
  }

  /**
   * A hedge's batches are combined apart, since their primary may have sent them too.
   *
   * @param approximatePartition null for exact batches. An approximate one is sent by itself.
   */
  private record CombinationKey(
      WindowKey window, @Nullable NodeIdentity primary, @Nullable Integer approximatePartition) {}

  private record PartitionBatch(PartialBatch batch, long digestTerm) {}

  private final NodeEnvironment environment;
  private final PeerMonitor peers;
  private final JobMemory memory;
  private final MergerAlternates alternates;

  /** The latest batch of each partition. A combination is sent whole after each change. */
  private final Map<CombinationKey, Map<Integer, PartitionBatch>> combinations = new HashMap<>();

  private final SequencedSet<CombinationKey> unsentKeys = new LinkedHashSet<>();
  private final Deque<MergeMessage.EarlyDelivery> deliveries = new ArrayDeque<>();
  private final Map<WindowKey, EarlyWindow> windows = new LinkedHashMap<>();
  private final EarlyResults results;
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
    results = new EarlyResults(memory);
    alternates = new MergerAlternates(state);
    planVersion = job.getPlan().getVersion();
  }

  /** Keeps one partition's batch for {@link #sendBatches}. */
  public void addBatch(PartialBatch batch, long digestTerm) {
    int partition = batch.getFirstInput();
    WindowKey window = new WindowKey(job.getMergeTree().getLeafMerger(partition), batch);
    CombinationKey key =
        new CombinationKey(
            window, job.getAssignment(partition).primary(), batch.exact() ? null : partition);
    combinations
        .computeIfAbsent(key, _ -> new TreeMap<>())
        .put(partition, new PartitionBatch(batch, digestTerm));
    unsentKeys.add(key);
  }

  /** Sends the added batches of one window, or returns false if there are none. */
  public boolean sendBatches() {
    if (unsentKeys.isEmpty()) {
      return false;
    }
    CombinationKey key = unsentKeys.removeFirst();
    Collection<PartitionBatch> parts = Objects.requireNonNull(combinations.get(key)).values();
    List<PartialBatch> batches = parts.stream().map(PartitionBatch::batch).toList();
    if (admitsBytes(batches.stream().mapToLong(PartialBatch::countBytes).sum())) {
      OperatorPlan operator = operators.get(key.window.operatorIndex);
      sendBatch(
          key.window.target,
          parts.stream().mapToLong(PartitionBatch::digestTerm).sum(),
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
    combinations.keySet().removeIf(key -> key.window.endMillis <= job.getClosedTimeMillis());
    unsentKeys.retainAll(combinations.keySet());
    results.dropResults(
        Math.max(job.getClosedTimeMillis(), finished.findFirstUnfinishedEndMillis()));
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
    if (deliveries.isEmpty() && windows.isEmpty()) {
      return 0;
    }
    while (deliveries.pollFirst() instanceof MergeMessage.EarlyDelivery delivery) {
      windows
          .computeIfAbsent(new WindowKey(delivery.target(), delivery.batch()), this::createWindow)
          .addDelivery(delivery);
    }
    int workCount = 0;
    PaneDigest digest = job.getProgress().findLastPaneDigest();
    for (Map.Entry<WindowKey, EarlyWindow> entry : windows.entrySet()) {
      if (entry.getValue().findMerge() instanceof EarlyWindow.Merge merge
          && isPublisher()
          && digest != null
          && digest.endMillis() == entry.getKey().endMillis
          && digest.sum() == merge.digestSum()
          && planVersion == job.getPlan().getVersion()) {
        entry.getValue().removeMerge();
        merge
            .batch()
            .windows()
            .replaceAll(
                (_, each) -> new MergedBatch.Window(digest.closedAtMillis(), each.reductions()));
        output.accept(operators.get(entry.getKey().operatorIndex), merge.batch());
        workCount++;
      }
    }
    return workCount > 0
        ? workCount
        : StepDeadline.startStep(environment.clock())
            .repeatAction(
                () ->
                    mergeNextBatch()
                        || results.buildNextResult(job.getPlan(), operators, this::findRootMerge));
  }

  /** Returns whether this worker is the root or one of its alternates. */
  public boolean isRootOrAlternate() {
    NodeIdentity root = job.getMergerAssignment(job.getMergeTree().getRoot()).primary();
    return root != null
        && (root.equals(environment.identity())
            || alternates.listAlternates(root).contains(environment.identity()));
  }

  EarlyResults getResults() {
    return results;
  }

  long getRetainedBytes() {
    return results.getRetainedBytes()
        + deliveries.stream().mapToLong(each -> each.batch().countBytes()).sum()
        + windows.values().stream().mapToLong(EarlyWindow::getRetainedBytes).sum();
  }

  /** Returns false if there was nothing to free. */
  boolean dropWindows() {
    boolean hasState =
        results.getRetainedBytes() > 0 || !windows.isEmpty() || !deliveries.isEmpty();
    combinations.clear();
    unsentKeys.clear();
    deliveries.clear();
    windows.clear();
    results.dropResults(Long.MAX_VALUE);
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

  /** Only the root keeps a complete merge, until it is verified. */
  private boolean mergeNextBatch() {
    for (Map.Entry<WindowKey, EarlyWindow> entry : windows.entrySet()) {
      EarlyWindow window = entry.getValue();
      EarlyWindow.Merge previous = window.findMerge();
      if (window.mergeNextBatch()) {
        if (window.findMerge() instanceof EarlyWindow.Merge merge && !merge.equals(previous)) {
          WindowKey key = entry.getKey();
          if (job.getMergeTree().getParent(key.target) instanceof MergerId parent) {
            window.removeMerge();
            forwardMerge(key, parent, merge);
          } else {
            results.requestResults(operators.get(key.operatorIndex), key.endMillis);
          }
        }
        return true;
      }
    }
    return false;
  }

  private EarlyWindow.@Nullable Merge findRootMerge(OperatorPlan operator, long endMillis) {
    WindowKey key = new WindowKey(job.getMergeTree().getRoot(), operator.index(), endMillis);
    return windows.get(key) instanceof EarlyWindow window ? window.findMerge() : null;
  }

  private EarlyWindow createWindow(WindowKey key) {
    MergeTree tree = job.getMergeTree();
    return new EarlyWindow(
        () ->
            new OperatorMerger(
                job.getPlan(),
                operators.get(key.operatorIndex),
                tree.getFirstInput(key.target),
                tree.getInputCount(key.target)));
  }

  private void forwardMerge(WindowKey key, MergerId parent, EarlyWindow.Merge merge) {
    MergedBatch merged = merge.batch();
    sendBatch(
        parent,
        merge.digestSum(),
        new PartialBatch(
            key.operatorIndex,
            key.target.index(),
            merged.ends(),
            merged.exact(),
            merged.encodePartials()));
  }

  private void sendBatch(MergerId target, long digestSum, PartialBatch batch) {
    NodeIdentity primary = job.getMergerAssignment(target).primary();
    if (primary == null || batch.countBytes() > MAX_BATCH_BYTES) {
      return;
    }
    MergeMessage message =
        new MergeMessage.EarlyDelivery(job.getLayoutId(), planVersion, target, digestSum, batch);
    Stream.concat(Stream.of(primary), alternates.listAlternates(primary).stream().limit(1))
        .forEach(
            worker ->
                MergeRelay.sendMessage(
                    environment, new MergeRelay.Route(worker.address(), null), message));
  }
}
