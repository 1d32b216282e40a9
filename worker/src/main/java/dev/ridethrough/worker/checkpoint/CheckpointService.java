package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.OperatorCheckpoints;
import dev.ridethrough.core.checkpoint.OperatorKey;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.RetryingCall;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One job's checkpoints on one worker. It loads them for all of the worker's partitions, writes
 * them for its primaries, and verifies them for its standbys. See {@code journal/checkpoints.md}.
 */
public final class CheckpointService {
  /** These bound the memory of the objects in transit, and the load on the brokers. */
  private static final int MAX_READ_COUNT = 4;

  private static final int MAX_WRITE_COUNT = 2;
  private static final int MAX_VERIFICATION_COUNT = 2;

  private static final long RETRY_DELAY_MILLIS = 500;

  /** One operator in one partition. */
  private record Entry(CheckpointTarget target, CheckpointLoader loader, CheckpointWriter writer) {}

  private final CheckpointContext context;
  private final NodeEnvironment environment;
  private final JobState job;
  private final RetryingCall topicCreation;
  private final CheckpointReporter reporter;
  private final LogPressure pressure;
  private final Map<PartitionState, List<Entry>> entriesByState = new LinkedHashMap<>();
  private final Map<CheckpointTarget, CheckpointVerifier> verifiers = new LinkedHashMap<>();
  private final Map<OperatorKey, OperatorCheckpoints> appliedCheckpoints = new HashMap<>();
  private List<Entry> entries = List.of();

  /** Has every entry that reads or appends, so that a step passes over no others. */
  private final List<Entry> transfers = new ArrayList<>();

  private int nextWriterIndex;
  private boolean hasTopic;

  public CheckpointService(CheckpointContext context, JobState job) {
    this.context = context;
    this.job = job;
    environment = context.environment();
    pressure = new LogPressure(context, job);
    reporter = new CheckpointReporter(context, job.getLayoutId());
    topicCreation = new RetryingCall(environment.clock(), RETRY_DELAY_MILLIS);
  }

  /** Must follow each change of the job that the partitions have applied, and no later one. */
  public void applyJobChange() {
    appliedCheckpoints.clear();
    job.getCheckpoints().listOperators().forEach(each -> appliedCheckpoints.put(each.key(), each));
    hasTopic |= !appliedCheckpoints.isEmpty();
  }

  /** Must be called after {@link #applyJobChange}, and before a new partition reads any input. */
  public void setPartitions(Collection<PartitionState> states) {
    Map<PartitionState, List<Entry>> removed = new LinkedHashMap<>(entriesByState);
    for (PartitionState state : states) {
      removed.remove(state);
      List<Entry> stateEntries = entriesByState.computeIfAbsent(state, _ -> new ArrayList<>());
      while (stateEntries.size() < state.listOperators().size()) {
        stateEntries.add(createEntry(state, stateEntries.size()));
      }
    }
    removed.values().forEach(closed -> closed.forEach(entry -> entry.loader().close()));
    entriesByState.keySet().removeAll(removed.keySet());
    entries = entriesByState.values().stream().flatMap(List::stream).toList();
    transfers.retainAll(entries);

    for (Entry entry : entries) {
      OperatorCheckpoints checkpoints = appliedCheckpoints.get(entry.target().key());
      if (checkpoints != null) {
        entry.loader().applyChain(checkpoints.getChain(entry.target().partition()));
      }
    }
  }

  /** Returns whether any operator of the job has been checkpointed. */
  public boolean isInUse() {
    return hasTopic;
  }

  /** Returns whether a read or an append is in progress. */
  public boolean isTransferring() {
    transfers.removeIf(entry -> !entry.loader().isReading() && !entry.writer().isAppending());
    return !transfers.isEmpty()
        || !verifiers.values().stream().allMatch(CheckpointVerifier::isDone);
  }

  /** Returns whether {@link #startReads} has reports to append. */
  public boolean hasReports() {
    return reporter.hasReports();
  }

  public long getRetainedBytes() {
    return verifiers.values().stream().mapToLong(CheckpointVerifier::getRetainedBytes).sum()
        + entries.stream()
            .mapToLong(each -> each.loader().getRetainedBytes() + each.writer().getRetainedBytes())
            .sum();
  }

  /** Continues the reads and appends in progress. It decodes at most one object. */
  public int continueTransfers() {
    if (!hasTopic) {
      createTopic();
      return 0;
    }

    int workCount = 0;
    for (Entry entry : transfers) {
      workCount += entry.writer().appendChunks();
    }
    for (Entry entry : transfers) {
      workCount += workCount > 0 ? 0 : entry.loader().continueRead();
    }
    for (CheckpointVerifier verifier : verifiers.values()) {
      workCount += workCount > 0 ? 0 : verifier.runStep();
    }
    return workCount;
  }

  /** Starts the reads and reports that are due, and returns how many reads it has started. */
  public int startReads() {
    int startedCount = 0;
    long readCount = countEntries(entry -> entry.loader().isReading());
    for (Entry entry : entries) {
      entry
          .writer()
          .reportIfDue(
              environment
                  .identity()
                  .equals(job.getAssignment(entry.target().partition()).primary()));
      if (readCount + startedCount < MAX_READ_COUNT
          && entry.loader().startRead(entry.writer().needsIndex())) {
        startedCount++;
        addTransfer(entry);
      }
    }
    updateVerifiers();
    reporter.appendIfDue();
    return startedCount;
  }

  /**
   * Encodes at most one operator's state, and returns whether it did.
   *
   * @param primaries the partitions of which this worker writes checkpoints
   */
  public boolean startWrite(Collection<PartitionState> primaries) {
    if (isAtWriteLimit()) {
      return false;
    }

    List<Entry> candidates =
        primaries.stream()
            .flatMap(state -> entriesByState.getOrDefault(state, List.of()).stream())
            .toList();
    for (int count = candidates.size(); count > 0; count--) {
      nextWriterIndex = (nextWriterIndex + 1) % candidates.size();
      Entry entry = candidates.get(nextWriterIndex);
      if (entry.writer().isReady() && entry.writer().writeIfDue()) {
        addTransfer(entry);
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@link #startWrite} waits for the appends in progress. */
  public boolean isAtWriteLimit() {
    return countEntries(entry -> entry.writer().isAppending()) >= MAX_WRITE_COUNT;
  }

  public void close() {
    entries.forEach(entry -> entry.loader().close());
    verifiers.values().forEach(CheckpointVerifier::close);
  }

  private Entry createEntry(PartitionState state, int operatorIndex) {
    OperatorPlan plan = state.listOperators().get(operatorIndex).getPlan();
    CheckpointTarget target =
        new CheckpointTarget(
            job,
            new OperatorKey(plan.aggregationIndex(), plan.queryIndexes()),
            state.getPartition());
    CheckpointLoader loader = new CheckpointLoader(environment, target, state, operatorIndex);
    return new Entry(
        target,
        loader,
        new CheckpointWriter(context, reporter, pressure, target, state, operatorIndex, loader));
  }

  private void updateVerifiers() {
    verifiers.values().stream()
        .filter(CheckpointVerifier::isObsolete)
        .forEach(CheckpointVerifier::close);
    verifiers.values().removeIf(CheckpointVerifier::isObsolete);

    for (OperatorCheckpoints operator : job.getCheckpoints().listOperators()) {
      operator
          .chainsByPartition()
          .forEach(
              (partition, chain) -> {
                if (chain.candidate() != null) {
                  addVerifier(
                      new CheckpointTarget(job, operator.key(), partition), chain.candidate());
                }
              });
    }
  }

  private void addVerifier(CheckpointTarget target, Checkpoint candidate) {
    CheckpointVerifier verifier = new CheckpointVerifier(context, reporter, target, candidate);
    if (verifiers.values().stream().filter(each -> !each.isStalled() && !each.isDone()).count()
            < MAX_VERIFICATION_COUNT
        && !verifier.isObsolete()) {
      verifiers.putIfAbsent(target, verifier);
    }
  }

  private void createTopic() {
    if (!topicCreation.isDue()) {
      return;
    }

    String topic = Topics.getCheckpoints(job.getId(), 0).topic();
    environment
        .log()
        .createTopics(
            List.of(
                new TopicSpec(
                    topic, job.getPlan().findSubmittedLayout().logPartitionCount(), false)),
            topicCreation.startAttempt(_ -> hasTopic = true));
  }

  private long countEntries(Predicate<Entry> condition) {
    return transfers.stream().filter(condition).count();
  }

  private void addTransfer(Entry entry) {
    if (!transfers.contains(entry)) {
      transfers.add(entry);
    }
  }
}
