package dev.ridethrough.core.status;

import dev.ridethrough.core.codec.JsonCodec;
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

/** Fetches a job's status from the worker that runs its root merger. */
public final class JobStatusClient implements Agent {
  private static final long TIMEOUT_MILLIS = 1_000;

  private record Request(long deadlineMillis, Callback<JobStatusReport> callback) {}

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final NavigableMap<Long, Request> requests = new TreeMap<>();
  private long nextRequestId;

  public JobStatusClient(NodeEnvironment environment, ControlClient controlClient) {
    this.environment = environment;
    this.controlClient = controlClient;
    environment.transport().setHandler(Transport.Channel.STATUS, (_, bytes) -> complete(bytes));
  }

  /** Fails after one second if no worker answers. */
  public void fetchStatus(UUID jobId, Callback<JobStatusReport> callback) {
    long requestId = nextRequestId++;
    long deadlineMillis = environment.clock().getMonotonicMillis() + TIMEOUT_MILLIS;
    requests.put(requestId, new Request(deadlineMillis, callback));
    JobState job = controlClient.getState().findJob(jobId);
    if (job == null) {
      return;
    }
    MergerId root = job.getMergeTree().getRoot();
    NodeIdentity worker = job.getMergerAssignment(root).primary();
    if (worker != null) {
      StatusMessage request =
          new StatusMessage(StatusMessage.Kind.REQUEST, jobId, requestId, root, Map.of(), null);
      environment
          .transport()
          .sendMessage(worker.address(), Transport.Channel.STATUS, request.encodeMessage());
    }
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

  private void complete(byte[] bytes) {
    StatusMessage message = StatusMessage.decodeMessage(bytes);
    Request request =
        message.kind() == StatusMessage.Kind.RESPONSE ? requests.remove(message.requestId()) : null;
    if (request != null) {
      List<PartitionStatus> partitions =
          message.statuses().values().stream()
              .map(
                  json -> JsonCodec.decodeValue(StatusMessage.VERSION, json, PartitionStatus.class))
              .toList();
      request.callback().handleSuccess(new JobStatusReport(partitions, message.suspensionReason()));
    }
  }
}
