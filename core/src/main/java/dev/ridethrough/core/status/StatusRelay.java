package dev.ridethrough.core.status;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sums partition statuses up each job's merge tree, so that no node hears from all workers, and
 * answers gateways.
 */
public final class StatusRelay {
  private static final long MAX_AGE_MILLIS = 5_000;

  private static final long MAX_SUSPENSION_AGE_MILLIS = 2_500;

  /** An expiry passes over the entries of all jobs. */
  private static final long EXPIRY_INTERVAL_MILLIS = 250;

  private record Origin(UUID jobId, MergerId merger) {}

  private record Entry<T>(long receivedAtMillis, T value) {}

  private final NodeEnvironment environment;
  private final Map<Origin, Map<Integer, Entry<byte[]>>> entries = new LinkedHashMap<>();
  private final Map<Origin, Entry<String>> suspensions = new HashMap<>();

  private long nextExpiryMillis = Long.MIN_VALUE;

  public StatusRelay(NodeEnvironment environment) {
    this.environment = environment;
    environment.transport().setHandler(Transport.Channel.STATUS, this::handleMessage);
    // The first request could otherwise stall a close.
    List.of(PartitionStatus.class, JobStatusReport.class).forEach(JsonCodec::prepareType);
  }

  /** Sends this worker's statuses, and those collected here, one level up. */
  public void reportStatuses(
      JobState job, List<PartitionStatus> statuses, @Nullable String suspensionReason) {
    MergeTree tree = job.getMergeTree();
    Map<MergerId, Map<Integer, byte[]>> reports = new LinkedHashMap<>();
    for (PartitionStatus status : statuses) {
      reports
          .computeIfAbsent(tree.getLeafMerger(status.partition()), _ -> new TreeMap<>())
          .put(status.partition(), JsonCodec.encodeValue(StatusMessage.VERSION, status));
    }
    removeExpiredEntries();
    Map<MergerId, String> reasons = new HashMap<>();
    if (suspensionReason != null) {
      MergerId target = findCollector(job);
      reasons.put(target, suspensionReason);
      reports.computeIfAbsent(target, _ -> new TreeMap<>());
    }
    for (MergerId merger : tree.listMergers()) {
      Origin origin = new Origin(job.getLayoutId(), merger);
      MergerId parent = entries.containsKey(origin) ? tree.getParent(merger) : null;
      if (parent != null
          && environment.identity().equals(job.getMergerAssignment(origin.merger()).primary())) {
        reports
            .computeIfAbsent(parent, _ -> new TreeMap<>())
            .put(origin.merger().index(), encodeSummary(origin));
      }
    }
    reports.forEach(
        (target, report) -> {
          NodeIdentity worker = job.getMergerAssignment(target).primary();
          if (worker != null) {
            sendMessage(
                worker.address(),
                new StatusMessage(
                    StatusMessage.Kind.REPORT,
                    job.getLayoutId(),
                    0,
                    target,
                    report,
                    reasons.get(target)));
          }
        });
  }

  private void handleMessage(String senderAddress, byte[] bytes) {
    if (!StatusMessage.hasCurrentVersion(bytes)) {
      return;
    }
    StatusMessage message = StatusMessage.decodeMessage(bytes);
    Origin origin = new Origin(message.jobId(), message.target());
    if (message.kind() == StatusMessage.Kind.PARTITIONS_REQUEST) {
      sendResponse(senderAddress, message, listStatuses(origin));
    } else if (message.kind() == StatusMessage.Kind.SUMMARY_REQUEST) {
      sendResponse(senderAddress, message, Map.of(origin.merger().index(), encodeSummary(origin)));
    } else if (message.kind() == StatusMessage.Kind.HEAP_REQUEST) {
      sendMessage(senderAddress, message.createHeapResponse(environment.tasks().getHeapBytes()));
    } else if (message.kind() == StatusMessage.Kind.REPORT) {
      long nowMillis = environment.clock().getMonotonicMillis();
      Map<Integer, Entry<byte[]>> collected = entries.computeIfAbsent(origin, _ -> new TreeMap<>());
      message
          .statuses()
          .forEach((key, status) -> collected.put(key, new Entry<>(nowMillis, status)));
      if (message.suspensionReason() != null) {
        suspensions.put(origin, new Entry<>(nowMillis, message.suspensionReason()));
      }
    }
  }

  /** Returns the leaf merger of this worker's first partition, or the root if it has none. */
  private MergerId findCollector(JobState job) {
    return IntStream.range(0, job.getPlan().layout().partitionCount())
        .filter(partition -> environment.identity().equals(job.getAssignment(partition).primary()))
        .mapToObj(job.getMergeTree()::getLeafMerger)
        .findFirst()
        .orElse(job.getMergeTree().getRoot());
  }

  private @Nullable String findSuspensionReason(Origin origin) {
    Entry<String> entry = suspensions.get(origin);
    return entry == null ? null : entry.value();
  }

  private byte[] encodeSummary(Origin origin) {
    JobStatusReport summary = JobStatusReport.fromSuspension(findSuspensionReason(origin));
    for (byte[] json : listStatuses(origin).values()) {
      summary =
          summary.addReport(
              origin.merger().level() == 0
                  ? JobStatusReport.fromPartition(
                      JsonCodec.decodeValue(StatusMessage.VERSION, json, PartitionStatus.class))
                  : JsonCodec.decodeValue(StatusMessage.VERSION, json, JobStatusReport.class));
    }
    return JsonCodec.encodeValue(StatusMessage.VERSION, summary);
  }

  private void sendResponse(String address, StatusMessage request, Map<Integer, byte[]> statuses) {
    sendMessage(address, request.createResponse(statuses));
  }

  private void removeExpiredEntries() {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis < nextExpiryMillis) {
      return;
    }
    nextExpiryMillis = nowMillis + EXPIRY_INTERVAL_MILLIS;
    suspensions
        .values()
        .removeIf(entry -> nowMillis - entry.receivedAtMillis() > MAX_SUSPENSION_AGE_MILLIS);
    long cutoffMillis = nowMillis - MAX_AGE_MILLIS;
    for (Map<Integer, Entry<byte[]>> collected : entries.values()) {
      collected.values().removeIf(entry -> entry.receivedAtMillis() < cutoffMillis);
    }
    entries.values().removeIf(Map::isEmpty);
  }

  private Map<Integer, byte[]> listStatuses(Origin origin) {
    Map<Integer, byte[]> statuses = new TreeMap<>();
    entries
        .getOrDefault(origin, Map.of())
        .forEach((key, entry) -> statuses.put(key, entry.value()));
    return statuses;
  }

  private void sendMessage(String address, StatusMessage message) {
    environment.transport().sendMessage(address, Transport.Channel.STATUS, message.encodeMessage());
  }
}
