package dev.ridethrough.worker.backup;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.backup.policy.BackupPolicy;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copies that one worker holds for other workers' partitions of one job. */
public final class StandbyStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyStore.class);

  /** How long backups are ignored after the copies were dropped for lack of memory. */
  private static final long REFUSAL_MILLIS = 30_000;

  /** A reserve keeps a copy for this long after its last message. */
  private static final long RESERVE_TIMEOUT_MILLIS = 10_000;

  private final NodeEnvironment environment;
  private final Map<Integer, PartitionCopies> copies = new TreeMap<>();
  private List<Integer> replacedPartitions = List.of();
  private long placementVersion;
  private long refusalEndMillis = Long.MIN_VALUE;

  public StandbyStore(NodeEnvironment environment) {
    this.environment = environment;
  }

  /** Applies a primary's message, or asks for a new session if an earlier message is missing. */
  public void handleEntries(String senderAddress, BackupMessage message) {
    if (environment.clock().getMonotonicMillis() < refusalEndMillis) {
      return;
    }
    if (!copies
        .computeIfAbsent(message.partition(), _ -> new PartitionCopies())
        .handleMessage(message, environment.clock().getMonotonicMillis())) {
      BackupMessage.createReply(message, List.of()).sendTo(environment.transport(), senderAddress);
    }
  }

  /** Drops the copies that this worker has restored. A successor's session continues. */
  public void dropRestoredCopies(int partition, Assignment assignment) {
    if (copies.get(partition) instanceof PartitionCopies held) {
      held.removeCopies(copy -> !isSentBy(copy, assignment.successor()));
    }
  }

  public @Nullable StandbyCopy findCopy(int partition) {
    return copies.get(partition) instanceof PartitionCopies held ? held.findBestCopy() : null;
  }

  /**
   * Decodes or indexes a few keys of a partition that {@code isRunning} rejects, or returns false.
   */
  public boolean decodeKeys(JobPlan plan, IntPredicate isRunning) {
    for (Map.Entry<Integer, PartitionCopies> entry : copies.entrySet()) {
      for (StandbyCopy copy : entry.getValue().listCopies()) {
        if (copy.getDictionary().awaitsDecoding() && !isRunning.test(entry.getKey())) {
          copy.getDictionary().continueDecoding(plan, entry.getKey());
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Must be called when {@code state} stops, because it may have borrowed a copy's decoded keys.
   */
  public void reclaimKeys(PartitionState state) {
    if (copies.get(state.getPartition()) instanceof PartitionCopies held) {
      held.listCopies().forEach(copy -> copy.getDictionary().reclaimKeys(state));
    }
  }

  /** Frees the decoded dictionaries, and returns false if there was none. */
  public boolean dropDecodedKeys() {
    boolean hasDropped = false;
    for (StandbyCopy copy : streamCopies().toList()) {
      hasDropped |= copy.getDictionary().dropDecodedKeys();
    }
    return hasDropped;
  }

  /** Returns the partitions whose standby this worker can now replace. */
  public List<Integer> listReplaceablePartitions(JobState job) {
    if (placementVersion != job.getPlacement().getVersion()) {
      placementVersion = job.getPlacement().getVersion();
      replacedPartitions =
          IntStream.range(0, job.getPlan().layout().partitionCount())
              .filter(index -> job.getAssignment(index).isReplacingStandby(environment.identity()))
              .boxed()
              .toList();
    }
    return replacedPartitions.stream()
        .filter(
            partition ->
                !BackupPolicy.fromPlan(job.getPlan()).sendsBackups()
                    || (findCopy(partition) instanceof StandbyCopy copy
                        && copy.isComplete()
                        && isSentBy(copy, job.getAssignment(partition).primary())))
        .toList();
  }

  /** Frees the memory of all copies, and returns false if there was none. */
  public boolean dropCopies() {
    if (streamCopies().findAny().isEmpty()) {
      return false;
    }
    LOGGER.warn(
        "Dropped standby copies of byteCount={} for lack of memory; a takeover will read the log",
        getRetainedBytes());
    copies.clear();
    refusalEndMillis = environment.clock().getMonotonicMillis() + REFUSAL_MILLIS;
    return true;
  }

  Set<Integer> listPartitions() {
    return copies.keySet();
  }

  public boolean holdsSelfContainedBackup() {
    return streamCopies().anyMatch(StandbyCopy::holdsSelfContainedBackup);
  }

  public boolean holdsCopy(int partition) {
    return findCopy(partition) != null;
  }

  /** Drops finished windows, and the copies of partitions that this worker has no role in. */
  public void handleJobChange(JobState job, List<TimeRanges> finishedEndsByOperator) {
    NodeIdentity identity = environment.identity();
    long nowMillis = environment.clock().getMonotonicMillis();
    copies.forEach(
        (partition, held) -> {
          Assignment assignment = job.getAssignment(partition);
          if (!identity.equals(assignment.standby())
              && !identity.equals(assignment.primary())
              && !identity.equals(assignment.nextStandby())) {
            boolean isReserve = identity.equals(assignment.reserve());
            if (!isReserve) {
              held.dropWaitingMessages();
            }
            held.removeCopies(
                copy ->
                    !isReserve || nowMillis - copy.getUpdatedAtMillis() >= RESERVE_TIMEOUT_MILLIS);
          }
        });
    copies.values().removeIf(PartitionCopies::isEmpty);
    streamCopies().forEach(copy -> copy.dropFinishedWindows(finishedEndsByOperator));
  }

  public long getRetainedBytes() {
    return streamCopies().mapToLong(StandbyCopy::getRetainedBytes).sum()
        + copies.values().stream().mapToLong(PartitionCopies::countWaitingBytes).sum();
  }

  private Stream<StandbyCopy> streamCopies() {
    return copies.values().stream().flatMap(held -> held.listCopies().stream());
  }

  private static boolean isSentBy(StandbyCopy copy, @Nullable NodeIdentity sender) {
    return sender != null && copy.getSession().senderIncarnation() == sender.incarnation();
  }
}
