package dev.ridethrough.simulator;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated log as a whole: its topics, its clock, and the faults that all clients share. */
public final class SimulatedBroker {
  private final Scheduler scheduler;
  private final SimulatedClock clock;
  private final Map<String, List<StoredPartition>> topics = new LinkedHashMap<>();
  private final List<Predicate<LogPartition>> outages = new ArrayList<>();
  private final List<BiConsumer<LogPartition, LogRecord>> appendListeners = new ArrayList<>();
  private final List<BiConsumer<LogPartition, byte[]>> requestListeners = new ArrayList<>();
  private LinkConditions conditions = LinkConditions.HEALTHY;
  private double staleReadProbability;
  private double partialAppendProbability;
  private boolean replayBlocked;
  private int faultTolerance = 1;
  private long usableBytes = Long.MAX_VALUE;

  SimulatedBroker(Scheduler scheduler) {
    this.scheduler = scheduler;
    clock = new SimulatedClock(scheduler);
  }

  public static boolean isInputPartition(LogPartition partition) {
    return partition.topic().endsWith(".input");
  }

  /** Returns the clock that gives append times. */
  public SimulatedClock getClock() {
    return clock;
  }

  /** Sets the faults of requests and responses. A request that fails may still take effect. */
  public void setConditions(LinkConditions newConditions) {
    conditions = newConditions;
  }

  /** Sets how often a read goes to a deposed leader, which lacks the latest records. */
  public void setStaleReadProbability(double probability) {
    staleReadProbability = probability;
  }

  /** Sets how often an input append fails after only some replicas have stored the record. */
  public void setPartialAppendProbability(double probability) {
    partialAppendProbability = probability;
  }

  /** Stalls the replay of every worker, so that restored state stays in use. */
  public void setReplayBlocked(boolean blocked) {
    replayBlocked = blocked;
  }

  /** Sets the fault tolerance that is reported. The model loses no record regardless. */
  public void setFaultTolerance(int rackCount) {
    faultTolerance = rackCount;
  }

  int getFaultTolerance() {
    return faultTolerance;
  }

  /** Sets the free disk space that is reported. Appends succeed regardless. */
  public void setUsableBytes(long byteCount) {
    usableBytes = byteCount;
  }

  /** Stalls the matching partitions, as a leader election does, until the result is run. */
  public Runnable addOutage(Predicate<LogPartition> affectsPartition) {
    outages.add(affectsPartition);
    return () -> outages.remove(affectsPartition);
  }

  /** Calls {@code listener} with each record as it becomes durable, until the result is run. */
  public Runnable addAppendListener(BiConsumer<LogPartition, LogRecord> listener) {
    appendListeners.add(listener);
    return () -> appendListeners.remove(listener);
  }

  /** Calls {@code listener} with each value that a process tries to append. */
  public void addRequestListener(BiConsumer<LogPartition, byte[]> listener) {
    requestListeners.add(listener);
  }

  void reportRequest(LogPartition partition, byte[] value) {
    requestListeners.forEach(listener -> listener.accept(partition, value));
  }

  public List<LogPartition> listPartitions() {
    List<LogPartition> partitions = new ArrayList<>();
    topics.forEach(
        (topic, stored) -> {
          for (int index = 0; index < stored.size(); index++) {
            partitions.add(new LogPartition(topic, index));
          }
        });
    return partitions;
  }

  public @Nullable StoredPartition findPartition(LogPartition partition) {
    List<StoredPartition> partitions = topics.get(partition.topic());
    return partitions == null ? null : partitions.get(partition.index());
  }

  /** Stores a record at once, and returns its offset, or null if the topic does not exist. */
  public @Nullable Long appendRecord(LogPartition partition, long timestampMillis, byte[] value) {
    StoredPartition stored = findPartition(partition);
    if (stored == null) {
      return null;
    }
    scheduler.addToTrace(Arrays.hashCode(value));
    LogRecord record = stored.appendRecord(timestampMillis, clock.getEpochMillis(), value);
    appendListeners.forEach(listener -> listener.accept(partition, record));
    return record.offset();
  }

  boolean drawPartialAppend(LogPartition partition) {
    return Topics.isBlockTopic(partition.topic())
        && scheduler.drawBoolean(partialAppendProbability);
  }

  /** Stores a record on one or two replicas. */
  void appendToSomeReplicas(LogPartition partition, long timestampMillis, byte[] value) {
    StoredPartition stored = findPartition(partition);
    Long offset = appendRecord(partition, timestampMillis, value);
    if (stored != null && offset != null) {
      scheduler
          .getRandom()
          .ints(StoredPartition.REPLICA_COUNT - 1, 0, StoredPartition.REPLICA_COUNT)
          .forEach(replicaIndex -> stored.setDefect(replicaIndex, offset, RecordDefect.SKIPPED));
    }
  }

  LinkConditions getConditions() {
    return conditions;
  }

  long getUsableBytes() {
    return usableBytes;
  }

  boolean isReplayBlocked() {
    return replayBlocked;
  }

  boolean drawStaleRead() {
    return scheduler.drawBoolean(staleReadProbability);
  }

  boolean isAvailable(LogPartition partition) {
    for (Predicate<LogPartition> outage : outages) {
      if (outage.test(partition)) {
        return false;
      }
    }
    return true;
  }

  public boolean createTopic(TopicSpec topic) {
    List<StoredPartition> existing = topics.getOrDefault(topic.name(), List.of());
    List<StoredPartition> partitions =
        Stream.concat(
                existing.stream(),
                Stream.generate(() -> new StoredPartition(topic.usesAppendTime())))
            .limit(Math.max(existing.size(), topic.partitionCount()))
            .toList();
    return topics.put(topic.name(), partitions) == null;
  }

  boolean deleteTopic(String topic) {
    return topics.remove(topic) != null;
  }

  @Nullable Long findTopicBytes(String topic) {
    List<StoredPartition> partitions = topics.get(topic);
    return partitions == null
        ? null
        : partitions.stream().mapToLong(StoredPartition::getRetainedBytes).sum();
  }
}
