package dev.ridethrough.core.status;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Fetches a job's status from the workers that run its mergers. */
public final class JobStatusClient implements Agent {
  private static final long TIMEOUT_MILLIS = 1_000;

  private record Request(long deadlineMillis, Callback<StatusMessage> callback) {}

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final NavigableMap<Long, Request> requests = new TreeMap<>();
  private long nextRequestId;

  public JobStatusClient(NodeEnvironment environment, ControlClient controlClient) {
    this.environment = environment;
    this.controlClient = controlClient;
    environment.transport().setHandler(Transport.Channel.STATUS, this::handleMessage);
  }

  /** Fails after one second if no worker answers. */
  public void fetchStatus(UUID jobId, Callback<JobStatusReport> callback) {
    JobState job = controlClient.getState().findJob(jobId);
    long requestId =
        addRequest(
            Callback.of(
                response ->
                    callback.handleSuccess(
                        response.decodeStatuses(JobStatusReport.class).getFirst()),
                callback::handleFailure));
    if (job != null) {
      sendRequest(StatusMessage.Kind.SUMMARY_REQUEST, job, requestId, job.getMergeTree().getRoot());
    }
  }

  /** Asks every leaf merger, and omits the partitions of those that do not answer in one second. */
  public void fetchPartitions(JobState job, Callback<List<PartitionStatus>> callback) {
    List<MergerId> leaves =
        job.getMergeTree().listMergers().stream().filter(merger -> merger.level() == 0).toList();
    Map<Integer, List<PartitionStatus>> statusesByLeaf = new TreeMap<>();
    for (MergerId leaf : leaves) {
      Consumer<List<PartitionStatus>> handler =
          statuses -> {
            statusesByLeaf.put(leaf.index(), statuses);
            if (statusesByLeaf.size() == leaves.size()) {
              callback.handleSuccess(
                  statusesByLeaf.values().stream().flatMap(List::stream).toList());
            }
          };
      long requestId =
          addRequest(
              Callback.of(
                  response -> handler.accept(response.decodeStatuses(PartitionStatus.class)),
                  _ -> handler.accept(List.of())));
      sendRequest(StatusMessage.Kind.PARTITIONS_REQUEST, job, requestId, leaf);
    }
  }

  /** Fails after one second if the worker or gateway does not answer. */
  public void fetchHeapBytes(NodeIdentity node, Callback<Long> callback) {
    long requestId =
        addRequest(
            Callback.of(
                response -> callback.handleSuccess(response.decodeStatuses(Long.class).getFirst()),
                callback::handleFailure));
    sendMessage(
        node.address(),
        new StatusMessage(
            StatusMessage.Kind.HEAP_REQUEST,
            new UUID(0, 0),
            requestId,
            new MergerId(0, 0),
            Map.of(),
            null));
  }

  @Override
  public int doWork() {
    int expiredCount = 0;
    long nowMillis = environment.clock().getMonotonicMillis();
    while (!requests.isEmpty() && requests.firstEntry().getValue().deadlineMillis() <= nowMillis) {
      String message = "no worker sent the job status within %d ms".formatted(TIMEOUT_MILLIS);
      requests.pollFirstEntry().getValue().callback().handleFailure(new TimeoutException(message));
      expiredCount++;
    }
    return expiredCount;
  }

  private long addRequest(Callback<StatusMessage> callback) {
    requests.put(
        nextRequestId,
        new Request(environment.clock().getMonotonicMillis() + TIMEOUT_MILLIS, callback));
    return nextRequestId++;
  }

  private void sendRequest(StatusMessage.Kind kind, JobState job, long requestId, MergerId merger) {
    NodeIdentity worker = job.getMergerAssignment(merger).primary();
    if (worker != null) {
      sendMessage(
          worker.address(),
          new StatusMessage(kind, job.getLayoutId(), requestId, merger, Map.of(), null));
    }
  }

  private void sendMessage(String address, StatusMessage message) {
    environment.transport().sendMessage(address, Transport.Channel.STATUS, message.encodeMessage());
  }

  private void handleMessage(String senderAddress, byte[] bytes) {
    if (!StatusMessage.hasCurrentVersion(bytes)) {
      return;
    }
    StatusMessage message = StatusMessage.decodeMessage(bytes);
    if (message.kind() == StatusMessage.Kind.HEAP_REQUEST) {
      sendMessage(senderAddress, message.createHeapResponse(environment.tasks().getHeapBytes()));
    }
    Request request =
        message.kind() == StatusMessage.Kind.RESPONSE ? requests.remove(message.requestId()) : null;
    if (request != null) {
      request.callback().handleSuccess(message);
    }
  }
}
