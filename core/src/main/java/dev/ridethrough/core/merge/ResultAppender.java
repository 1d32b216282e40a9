package dev.ridethrough.core.merge;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.FailureLatch;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends a root's records to the results topic until each is durable. While no direct append
 * succeeds, a watcher of this worker appends them too; the results index ignores duplicates. See
 * {@code journal/partial-connectivity.md}.
 */
public final class ResultAppender {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultAppender.class);
  private static final long RETRY_DELAY_MILLIS = 100;

  /** The time without a success after which the direct link, or a relay, counts as stalled. */
  private static final long STALL_TIMEOUT_MILLIS = 1_000;

  private static final int MAX_RELAYED_APPENDS = 8;

  /** The status reports a wait of this length, which exceeds the election of a leader. */
  private static final long REPORTED_STALL_MILLIS = 10_000;

  @SuppressWarnings("ArrayRecordComponent")
  private record PendingAppend(byte[] record, Runnable successHandler) {}

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final FailureLatch latch;
  private final UUID jobId;
  private final Map<Long, PendingAppend> pendingBySequence = new LinkedHashMap<>();
  private final Set<Long> directSequences = new HashSet<>();
  private final Set<Long> relayedSequences = new HashSet<>();
  private long nextSequence;
  private long pendingBytes;
  private long retryAtMillis = Long.MIN_VALUE;
  private long directDeadlineMillis = Long.MAX_VALUE;
  private long relayDeadlineMillis;
  private long progressAtMillis;
  private long usableBytes = Long.MAX_VALUE;

  /** The node that has confirmed an append during this stall, and has not timed out since. */
  private @Nullable String confirmedRelayAddress;

  public ResultAppender(
      NodeEnvironment environment, ControlClient controlClient, FailureLatch latch, UUID jobId) {
    this.latch = latch;
    this.environment = environment;
    this.controlClient = controlClient;
    this.jobId = jobId;
    // A random origin keeps a late response for an earlier root from matching a pending append.
    nextSequence = environment.random().nextLong();
  }

  static void appendToTopic(
      NodeEnvironment environment, UUID jobId, byte[] record, Callback<Long> callback) {
    long timestampMillis = Math.max(0, environment.clock().getEpochMillis());
    environment
        .log()
        .appendRecord(
            Topics.getResults(jobId), timestampMillis, record, Log.AppendMode.IMMEDIATE, callback);
  }

  public int getPendingCount() {
    return pendingBySequence.size();
  }

  public long getPendingBytes() {
    return pendingBytes;
  }

  /**
   * Returns null unless appends have stalled. It then requests the free space for the next call.
   */
  public @Nullable String findStallReason() {
    long stallMillis = environment.clock().getMonotonicMillis() - progressAtMillis;
    if (pendingBySequence.isEmpty() || stallMillis < REPORTED_STALL_MILLIS || !isAssignedRoot()) {
      usableBytes = Long.MAX_VALUE;
      return null;
    }
    environment.log().getUsableBytes(Callback.of(byteCount -> usableBytes = byteCount, _ -> {}));
    String reason =
        "the log has accepted no result from %s for %d s"
            .formatted(environment.identity().id(), stallMillis / 1_000);
    return usableBytes == Long.MAX_VALUE
        ? reason
        : "%s, and the fullest broker has %d MiB of free disk space"
            .formatted(reason, usableBytes >> 20);
  }

  public void appendUntilDurable(byte[] record, Runnable successHandler) {
    if (pendingBySequence.isEmpty()) {
      progressAtMillis = environment.clock().getMonotonicMillis();
    }
    pendingBytes += record.length;
    long sequence = nextSequence++;
    pendingBySequence.put(sequence, new PendingAppend(record, successHandler));
    appendDirectly(sequence, record, environment.clock().getMonotonicMillis());
  }

  public void retryAppends(long nowMillis) {
    if (pendingBySequence.isEmpty()) {
      return;
    }
    if (!relayedSequences.isEmpty() && nowMillis >= relayDeadlineMillis) {
      relayedSequences.clear();
      confirmedRelayAddress = null;
    }
    if (nowMillis >= retryAtMillis) {
      pendingBySequence.forEach(
          (sequence, pending) -> appendDirectly(sequence, pending.record, nowMillis));
    }
    if (nowMillis >= directDeadlineMillis && isAssignedRoot()) {
      relayAppends(nowMillis);
    }
  }

  public void handleResponse(String relayAddress, MergeMessage.AppendResponse response) {
    if (pendingBySequence.containsKey(response.sequence())) {
      if (confirmedRelayAddress == null) {
        LOGGER.warn(
            "Appends to the results topic of jobId={} have stalled; relaying them through {}",
            jobId,
            relayAddress);
      }
      confirmedRelayAddress = relayAddress;
      relayDeadlineMillis = environment.clock().getMonotonicMillis() + STALL_TIMEOUT_MILLIS;
      completeAppend(response.sequence());
    }
  }

  /** An alternate root is itself a hedge, so it adds no further copies through relays. */
  private boolean isAssignedRoot() {
    JobState job = controlClient.getState().findJob(jobId);
    return job != null
        && job.listLayouts().stream()
            .map(layout -> layout.getMergerAssignment(layout.getMergeTree().getRoot()).primary())
            .anyMatch(environment.identity()::equals);
  }

  private void appendDirectly(long sequence, byte[] record, long nowMillis) {
    // During a stall, one direct append in flight is enough to detect its end.
    boolean isRedundant =
        nowMillis >= directDeadlineMillis
            ? !directSequences.isEmpty()
            : relayedSequences.contains(sequence);
    if (isRedundant || !directSequences.add(sequence)) {
      return;
    }
    directDeadlineMillis = Math.min(directDeadlineMillis, nowMillis + STALL_TIMEOUT_MILLIS);
    appendToTopic(
        environment,
        jobId,
        record,
        Callback.of(_ -> handleDirectSuccess(sequence), _ -> handleDirectFailure(sequence)));
  }

  private void handleDirectSuccess(long sequence) {
    directSequences.remove(sequence);
    directDeadlineMillis =
        directSequences.isEmpty()
            ? Long.MAX_VALUE
            : environment.clock().getMonotonicMillis() + STALL_TIMEOUT_MILLIS;
    confirmedRelayAddress = null;
    completeAppend(sequence);
  }

  private void handleDirectFailure(long sequence) {
    directSequences.remove(sequence);
    retryAtMillis = environment.clock().getMonotonicMillis() + RETRY_DELAY_MILLIS;
  }

  private void completeAppend(long sequence) {
    relayedSequences.remove(sequence);
    // A full disk still takes small records, so only the oldest append counts as progress.
    if (!pendingBySequence.isEmpty() && pendingBySequence.keySet().iterator().next() == sequence) {
      progressAtMillis = environment.clock().getMonotonicMillis();
    }
    PendingAppend pending = pendingBySequence.remove(sequence);
    if (pending != null) {
      pendingBytes -= pending.record.length;
      latch.runAction(pending.successHandler);
    }
  }

  /** Until a relay confirms one, sends one record for each timeout, since the topic may be down. */
  private void relayAppends(long nowMillis) {
    if (relayedSequences.isEmpty()) {
      relayDeadlineMillis = nowMillis + STALL_TIMEOUT_MILLIS;
    }
    int maxInFlightCount = confirmedRelayAddress == null ? 1 : MAX_RELAYED_APPENDS;
    pendingBySequence.forEach(
        (sequence, pending) -> {
          if (relayedSequences.size() < maxInFlightCount && relayedSequences.add(sequence)) {
            sendRequest(new MergeMessage.AppendRequest(jobId, sequence, pending.record));
          }
        });
  }

  private void sendRequest(MergeMessage.AppendRequest request) {
    String address = confirmedRelayAddress == null ? drawWatcherAddress() : confirmedRelayAddress;
    if (address != null) {
      MergeRelay.sendMessage(environment, new MergeRelay.Route(address, null), request);
    }
  }

  private @Nullable String drawWatcherAddress() {
    NodeIdentity root = environment.identity();
    NodeIdentity watcher = controlClient.getState().drawRelay(environment.random(), root, root);
    return watcher == null ? null : watcher.address();
  }
}
