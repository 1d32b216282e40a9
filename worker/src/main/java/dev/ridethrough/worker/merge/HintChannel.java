package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.worker.backup.policy.BackupPolicy;
import dev.ridethrough.worker.memory.BufferLimit;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.state.approximation.ScaleHints;
import dev.ridethrough.worker.state.partial.PartialMerger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends what the root learns about each operator's scale down the merge tree to the partitions.
 * Hints only make backups smaller, so each step omits those for which it lacks memory.
 */
final class HintChannel {
  private static final long INTERVAL_MILLIS = 9_000;
  private static final long DEFERRAL_MILLIS = 100;

  /** The peak memory of encoding or decoding hints, as a multiple of their size. */
  private static final long CODEC_EXPANSION_FACTOR = 4;

  private final NodeEnvironment environment;

  private final JobMemory memory;
  private final MergeTree tree;

  private final Map<Integer, ScaleHints> receivedHints = new HashMap<>();
  private final Map<Integer, Long> nextSendMillis = new HashMap<>();
  private final Map<Integer, MergedBatch> deferredBatches = new TreeMap<>();
  private long deferralEndMillis;
  private JobPlan plan;
  private List<OperatorPlan> operators;
  private long sentBytes;

  HintChannel(
      NodeEnvironment environment,
      JobMemory memory,
      JobPlan plan,
      MergeTree tree,
      List<OperatorPlan> operators) {
    this.environment = environment;
    this.memory = memory;
    this.plan = plan;
    this.tree = tree;
    this.operators = operators;
  }

  void applyPlan(JobPlan updatedPlan, List<OperatorPlan> updatedOperators) {
    plan = updatedPlan;
    operators = updatedOperators;
  }

  @Nullable ScaleHints findHints(OperatorPlan operator) {
    return receivedHints.get(findSource(operator).index());
  }

  long getRetainedBytes() {
    return receivedHints.values().stream().mapToLong(ScaleHints::getRetainedBytes).sum()
        + deferredBatches.values().stream()
            .flatMap(batch -> batch.windows().values().stream())
            .mapToLong(MergedBatch.Window::byteCount)
            .sum();
  }

  /** Returns false if there were none. */
  boolean dropHints() {
    boolean hasHints = !receivedHints.isEmpty() || hasDeferredHints();
    receivedHints.clear();
    deferredBatches.clear();
    return hasHints;
  }

  /** Returns the bytes sent since the previous call. */
  long takeSentBytes() {
    long byteCount = sentBytes;
    sentBytes = 0;
    return byteCount;
  }

  /** As {@link #publishHints}, once the other results of the close have been appended. */
  void deferHints(OperatorPlan operator, MergedBatch batch) {
    deferredBatches.put(operator.index(), batch);
    deferralEndMillis = environment.clock().getMonotonicMillis() + DEFERRAL_MILLIS;
  }

  boolean hasDeferredHints() {
    return !deferredBatches.isEmpty();
  }

  void publishDeferredHints(JobState job) {
    if (hasDeferredHints() && environment.clock().getMonotonicMillis() >= deferralEndMillis) {
      deferredBatches.forEach((index, batch) -> publishHints(job, operators.get(index), batch));
      deferredBatches.clear();
    }
  }

  /** At the root, derives hints from the newest window of an exact batch, if any are due. */
  void publishHints(JobState job, OperatorPlan operator, MergedBatch batch) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (!batch.exact()
        || batch.windows().isEmpty()
        || nowMillis < nextSendMillis.getOrDefault(operator.index(), Long.MIN_VALUE)
        || !hasConsumer(operator)) {
      return;
    }
    nextSendMillis.put(operator.index(), nowMillis + INTERVAL_MILLIS);
    List<PartialMerger> reductions = batch.windows().lastEntry().getValue().reductions();
    if (!admitsHints(reductions.stream().mapToLong(ScaleHints::estimateBytes).sum())) {
      // Empty hints replace those of an earlier window.
      reductions = List.of();
    }
    ScaleHints hints =
        ScaleHints.fromMergers(
            plan, operator.aggregationIndex(), operator.window().sizeMillis(), reductions);
    handleHints(
        job,
        new MergeMessage.Hints(
            job.getLayoutId(), tree.getRoot(), operator.index(), hints.encodeHints()));
  }

  void handleHints(JobState job, MergeMessage.Hints message) {
    if (message.operatorIndex() >= operators.size()) {
      return;
    }
    MergerId merger = message.target();
    if (merger == null) {
      int aggregationIndex = operators.get(message.operatorIndex()).aggregationIndex();
      receivedHints.remove(message.operatorIndex());
      if (admitsHints(message.hints().length)) {
        receivedHints.put(
            message.operatorIndex(),
            ScaleHints.decodeHints(plan, aggregationIndex, message.hints()));
      }
      return;
    }
    long queuedBytes = 0;
    Set<String> partitionAddresses = new HashSet<>();
    for (int offset = 0; offset < tree.getInputCount(merger); offset++) {
      int input = tree.getFirstInput(merger) + offset;
      MergerId child = merger.level() == 0 ? null : new MergerId(merger.level() - 1, input);
      NodeIdentity worker =
          (child == null ? job.getAssignment(input) : job.getMergerAssignment(child)).primary();
      if (!memory.hasRoom(queuedBytes + CODEC_EXPANSION_FACTOR * message.hints().length)) {
        return;
      }
      if (worker != null && (child != null || partitionAddresses.add(worker.address()))) {
        byte[] bytes =
            new MergeMessage.Hints(
                    job.getLayoutId(), child, message.operatorIndex(), message.hints())
                .encodeMessage();
        sentBytes += bytes.length;
        queuedBytes += bytes.length;
        environment.transport().sendMessage(worker.address(), Transport.Channel.MERGE, bytes);
      }
    }
  }

  private boolean admitsHints(long byteCount) {
    return byteCount <= memory.getLimitBytes(BufferLimit.SCALE_HINTS)
        && memory.hasRoom(CODEC_EXPANSION_FACTOR * byteCount);
  }

  private boolean hasConsumer(OperatorPlan source) {
    return BackupPolicy.fromPlan(plan).allowsRounding()
        && operators.stream()
            .anyMatch(
                other -> other.errorBudget().allowsError() && findSource(other).equals(source));
  }

  /** Returns the operator with the shortest window that computes what {@code operator} does. */
  private OperatorPlan findSource(OperatorPlan operator) {
    return operators.stream()
        .filter(other -> other.reductions().containsAll(operator.reductions()))
        .filter(other -> other.index() == operator.index() || hasCurrentQuery(other))
        .min(Comparator.comparingLong(other -> other.window().sizeMillis()))
        .orElseThrow();
  }

  private boolean hasCurrentQuery(OperatorPlan operator) {
    return operator.queryIndexes().stream()
        .anyMatch(index -> !plan.history().lifetimes().get(index).isRemoved());
  }
}
