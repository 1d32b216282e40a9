package dev.ridethrough.migration;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.migration.CopyPlan.Piece;
import dev.ridethrough.migration.KafkaDirectory.Inventory;
import dev.ridethrough.migration.PeerCalls.Reply;
import dev.ridethrough.migration.PeerCalls.Request;
import dev.ridethrough.migration.PlannedLog.PieceReader;
import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies Ridethrough's topics from all brokers' Kafka directories into the new log, with their
 * offsets and timestamps. Repeating it, even after the cut-over, changes no record.
 */
final class LogCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogCopy.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A broker no longer has an extent of the plan. */
  private static final class StalePlanException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StalePlanException(String message) {
      super(message);
    }
  }

  private final PeerCalls peers;
  private final TargetLog target;

  private LogCopy(PeerCalls peers, NodeRuntime runtime) {
    this.peers = peers;
    target = new TargetLog(runtime, ChronoUnit.FOREVER.getDuration());
  }

  /** Returns once the cut-over is committed, by this call or by an earlier one. */
  static void copyLog(NodeConfig broker, PeerCalls peers) throws InterruptedException {
    try (NodeRuntime runtime = createRuntime(broker)) {
      runtime.startAgent(() -> 0);
      LogCopy copy = new LogCopy(peers, runtime);
      // The write makes the listing current. After the cut-over, the Kafka logs may be partly
      // deleted.
      copy.target.createTopic(Migration.START_TOPIC, 1);
      if (!copy.target.listTopics().contains(Migration.CUT_OVER_TOPIC)) {
        copy.copyUntilComplete(BrokerPorts.listTransportAddresses(broker.bootstrapServers()));
      }
    } catch (CancellationException _) {
      LOGGER.info("Another broker reports that the log has already been copied");
    }
  }

  /** Returns a client at the one address that migrating brokers admit. */
  static NodeRuntime createRuntime(NodeConfig broker) {
    return new NodeRuntime(
        broker.withTransportPort(BrokerPorts.getMigrationEndpoint(broker.listen()).port()),
        NodeIdentity.Role.GATEWAY,
        BrokerPorts.getMigrationEndpoint(broker.advertise()).port());
  }

  private List<CopyPlan> planCopies(List<String> addresses) {
    List<Inventory> inventories =
        addresses.stream()
            .map(
                address ->
                    Objects.requireNonNull(
                        callBroker(peers, address, Request.INVENTORY).inventory()))
            .toList();
    return planCopies(inventories, this::fetchRecords);
  }

  /**
   * Throws {@link ConfigurationException} unless the disks hold every acknowledged ordered record.
   * A broker that was down when a job was cancelled still has its topics, which are omitted if they
   * are damaged.
   */
  static List<CopyPlan> planCopies(List<Inventory> inventories, PieceReader reader) {
    int brokerCount = inventories.stream().mapToInt(Inventory::brokerCount).max().orElse(0);
    if (brokerCount > inventories.size()) {
      throw new ConfigurationException(
          "this broker's --bootstrap-servers has %d brokers, but another's has %d, whose records would not be copied; give every broker the same list"
              .formatted(inventories.size(), brokerCount));
    }
    long logCount = inventories.stream().filter(Inventory::hasKafkaLog).count();
    if (inventories.size() - logCount > 1) {
      throw new ConfigurationException(
          "only %d of %d brokers have a Kafka log, so records may be missing; restore the others' directories"
              .formatted(logCount, inventories.size()));
    }
    long lostDiskCount =
        inventories.stream()
            .filter(inventory -> !inventory.hasKafkaLog() && inventory.replicas().isEmpty())
            .count();
    Map<LogPartition, List<Replica>> replicasByPartition =
        inventories.stream()
            .flatMap(inventory -> inventory.replicas().stream())
            .collect(Collectors.groupingBy(Replica::partition));
    replicasByPartition.values().forEach(LogCopy::requireOneTopicId);
    List<CopyPlan> plans = new ArrayList<>();
    Map<UUID, ConfigurationException> failuresByJob = new TreeMap<>();
    replicasByPartition.forEach(
        (partition, replicas) -> {
          try {
            plans.add(planPartition(replicas, lostDiskCount));
          } catch (ConfigurationException cause) {
            failuresByJob.putIfAbsent(
                Topics.findJobId(partition.topic()).orElseThrow(() -> cause), cause);
          }
        });
    failuresByJob.forEach(
        (jobId, cause) -> {
          if (!isCancelled(jobId, plans, reader)) {
            throw cause;
          }
          LOGGER.warn("Omitting the damaged topics of the cancelled job with id={}", jobId);
          plans.removeIf(
              plan -> Topics.findJobId(plan.partition().topic()).filter(jobId::equals).isPresent());
        });
    return plans;
  }

  private static CopyPlan planPartition(List<Replica> replicas, long lostDiskCount) {
    CopyPlan plan = CopyPlan.planCopy(requireIntactTail(replicas, lostDiskCount));
    OptionalLong lostOffset = plan.findLostOffset();
    if (lostOffset.isPresent() && !TargetLog.isInput(plan.partition())) {
      throw new ConfigurationException(
          "offset=%d of %s is corrupt or missing on every broker; restore one replica from a backup"
              .formatted(lostOffset.getAsLong(), KafkaDirectory.formatName(plan.partition())));
    }
    return plan;
  }

  /** Returns false if the control topic is missing or empty, which shows nothing. */
  private static boolean isCancelled(UUID jobId, List<CopyPlan> plans, PieceReader reader) {
    return plans.stream()
        .map(plan -> new PlannedLog(plan, reader))
        .flatMap(
            log ->
                log.listRanges(Topics.CONTROL.topic()).stream()
                    .map(range -> ControlScan.scanTopic(log, range).cluster()))
        .anyMatch(
            cluster -> cluster.listJobs().stream().noneMatch(job -> job.getId().equals(jobId)));
  }

  /** Clusters at the same addresses had the same cluster ID, but not the same topic IDs. */
  private static void requireOneTopicId(List<Replica> replicas) {
    SortedMap<String, List<String>> addressesById = new TreeMap<>();
    for (Replica replica : replicas) {
      if (replica.topicId() != null) {
        addressesById
            .computeIfAbsent(replica.topicId(), _ -> new ArrayList<>())
            .add(replica.brokerAddress());
      }
    }
    if (addressesById.keySet().stream()
        .anyMatch(id -> areUnrelated(id, addressesById.firstKey()))) {
      throw new ConfigurationException(
          "the replicas of %s are from different clusters, with the topic IDs %s; restore or empty the wrong directory"
              .formatted(
                  KafkaDirectory.formatName(replicas.getFirst().partition()), addressesById));
    }
  }

  /** Random IDs differ in most characters, and a corrupt copy of one in few. */
  private static boolean areUnrelated(String id, String otherId) {
    return IntStream.range(0, id.length())
            .filter(index -> id.charAt(index) != otherId.charAt(index))
            .count()
        > id.length() / 2;
  }

  /** An acknowledged record may be on only two replicas, and nothing shows what a tail held. */
  private static List<Replica> requireIntactTail(List<Replica> replicas, long lostDiskCount) {
    List<String> tails =
        replicas.stream()
            .filter(replica -> replica.corruptTail() != null)
            .map(replica -> "%s on %s".formatted(replica.corruptTail(), replica.brokerAddress()))
            .toList();
    if (tails.size() + lostDiskCount > 1 || tails.size() == replicas.size()) {
      throw new ConfigurationException(
          ("the log is corrupt from %s to its end, so records may be missing; restore these files"
               + " from a backup, or accept the loss by truncating them at any named position and"
               + " deleting those brokers' log/%s; then restart those brokers")
              .formatted(String.join(" and ", tails), SyncedRange.FILE_NAME));
    }
    return replicas;
  }

  /** A broker may return on another disk during the copy. */
  private void copyUntilComplete(List<String> addresses) throws InterruptedException {
    while (true) {
      try {
        copyPartitions(planCopies(addresses));
        return;
      } catch (StalePlanException cause) {
        LOGGER.warn("Planning the copy again: {}", cause.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void copyPartitions(List<CopyPlan> plans) {
    target.createTopic(Migration.START_TOPIC, 1);
    Map<String, Integer> partitionCounts = new TreeMap<>();
    for (CopyPlan plan : plans) {
      partitionCounts.put(TargetLog.getOrderedTopic(plan.partition()), 1);
      partitionCounts.merge(plan.partition().topic(), plan.partition().index() + 1, Math::max);
    }
    for (Map.Entry<String, Integer> topic : partitionCounts.entrySet()) {
      target.createTopic(topic.getKey(), topic.getValue());
    }
    TargetLog.copyConcurrently(plans, this::copyPartition);
    target.createTopic(Migration.CUT_OVER_TOPIC, 1);
  }

  private LogPartition copyPartition(CopyPlan plan) {
    LogPartition partition = plan.partition();
    // An earlier plan may have begun with records that only a lost disk had not yet trimmed.
    target.importEndOffset(partition, plan.startOffset());
    long nextOffset = plan.startOffset();
    for (Piece piece : plan.pieces()) {
      // InputUpgrade reports an unreadable record as lost input.
      for (; nextOffset < piece.startOffset(); nextOffset++) {
        target.importRecords(partition, List.of(new LogRecord(nextOffset, 0, new byte[1])));
      }
      List<LogRecord> records = fetchRecords(partition, piece);
      target.importRecords(partition, records);
      if (TargetLog.isInput(partition)) {
        target.appendLabeledInput(partition, records);
      }
      nextOffset = piece.endOffset();
    }
    return partition;
  }

  private List<LogRecord> fetchRecords(LogPartition partition, Piece piece) {
    Reply reply =
        callBroker(peers, piece.brokerAddress(), new Request(false, partition, piece.extent()));
    byte[] bytes = reply.bytes();
    if (bytes == null) {
      throw new StalePlanException(
          "the broker at %s no longer has offset=%d of %s"
              .formatted(
                  piece.brokerAddress(),
                  piece.startOffset(),
                  KafkaDirectory.formatName(partition)));
    }
    List<LogRecord> records = new ArrayList<>();
    for (RecordBatch batch : MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)).batches()) {
      batch.ensureValid();
      for (var record : batch) {
        if (record.offset() >= piece.startOffset() && record.offset() < piece.endOffset()) {
          records.add(
              new LogRecord(record.offset(), record.timestamp(), Utils.toArray(record.value())));
        }
      }
    }
    return records;
  }

  /** Throws {@link CancellationException} if the broker knows of the cut-over. */
  private static Reply callBroker(PeerCalls peers, String address, Request request) {
    Reply reply = peers.callUntilAnswered(address, request);
    if (reply.state() == PeerCalls.State.FINISHED) {
      throw new CancellationException();
    }
    return reply;
  }
}
