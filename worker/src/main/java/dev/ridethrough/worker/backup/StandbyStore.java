package dev.ridethrough.worker.backup;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copies that one worker holds for other workers' partitions of one job. */
public final class StandbyStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyStore.class);

  /** How long backups are ignored after the copies were dropped for lack of memory. */
  private static final long REFUSAL_MILLIS = 30_000;

  private final NodeEnvironment environment;
  private final Map<Integer, StandbyCopy> copies = new TreeMap<>();
  private long refusalEndMillis = Long.MIN_VALUE;

  public StandbyStore(NodeEnvironment environment) {
    this.environment = environment;
  }

  /** Applies a primary's message, or asks for a new session if an earlier message is missing. */
  public void handleEntries(String senderAddress, BackupMessage message) {
    if (environment.clock().getMonotonicMillis() < refusalEndMillis) {
      return;
    }
    StandbyCopy copy = copies.get(message.partition());
    int order = copy == null ? 1 : message.session().compareTo(copy.getSession());
    if (order > 0 && message.sequence() == 0) {
      copy = new StandbyCopy(message.session());
      copies.put(message.partition(), copy);
      order = 0;
    }
    if (copy != null && order == 0 && message.sequence() == copy.getNextSequence()) {
      copy.applyEntries(message.entries());
    } else if (copy == null
        || order > 0
        || (order == 0 && message.sequence() > copy.getNextSequence())) {
      BackupMessage request = BackupMessage.createReply(message, List.of());
      environment
          .transport()
          .sendMessage(senderAddress, Transport.Channel.BACKUP, request.encodeMessage());
    }
  }

  /** Removes and returns the copy of {@code partition}. */
  public @Nullable StandbyCopy takeCopy(int partition) {
    return copies.remove(partition);
  }

  public @Nullable StandbyCopy findCopy(int partition) {
    return copies.get(partition);
  }

  /**
   * Decodes or indexes a few keys of a partition that {@code isRunning} rejects, or returns false.
   */
  public boolean decodeKeys(JobPlan plan, IntPredicate isRunning) {
    for (Map.Entry<Integer, StandbyCopy> entry : copies.entrySet()) {
      StandbyDictionary dictionary = entry.getValue().getDictionary();
      if (!dictionary.isDecoded() && !isRunning.test(entry.getKey())) {
        dictionary.continueDecoding(plan, entry.getKey());
        return true;
      }
    }
    return false;
  }

  /**
   * Must be called when {@code state} stops, because it may have borrowed a copy's decoded keys.
   */
  public void reclaimKeys(PartitionState state) {
    StandbyCopy copy = copies.get(state.getPartition());
    if (copy != null) {
      copy.getDictionary().reclaimKeys(state);
    }
  }

  /** Frees the decoded dictionaries, and returns false if there was none. */
  public boolean dropDecodedKeys() {
    boolean hasDropped = false;
    for (StandbyCopy copy : copies.values()) {
      hasDropped |= copy.getDictionary().dropDecodedKeys();
    }
    return hasDropped;
  }

  /** Frees the memory of all copies, and returns false if there was none. */
  public boolean dropCopies() {
    if (copies.isEmpty()) {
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

  public boolean holdsCopy(int partition) {
    return copies.containsKey(partition);
  }

  /** Drops finished windows, and the copies of partitions that this worker has no role in. */
  public void handleJobChange(JobState job, List<TimeRanges> finishedEndsByOperator) {
    NodeIdentity identity = environment.identity();
    copies
        .keySet()
        .removeIf(
            partition -> {
              Assignment assignment = job.getAssignment(partition);
              return !identity.equals(assignment.standby())
                  && !identity.equals(assignment.primary());
            });
    copies.values().forEach(copy -> copy.dropFinishedWindows(finishedEndsByOperator));
  }

  public long getRetainedBytes() {
    return copies.values().stream().mapToLong(StandbyCopy::getRetainedBytes).sum();
  }
}
