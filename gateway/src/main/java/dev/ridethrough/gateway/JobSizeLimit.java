package dev.ridethrough.gateway;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.JobSizes;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.status.JobStatusClient;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a submission or update after which the {@link JobSizes} would not fit the heap of this
 * gateway or of some worker. Concurrent requests to several gateways may exceed the limit.
 */
final class JobSizeLimit {
  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final JobStatusClient statusClient;
  private final JobSizes sizes = new JobSizes();
  private final Map<NodeIdentity, Long> heapBytesByNode = new LinkedHashMap<>();

  /** The size of the admitted versions whose requests have no outcome yet. */
  private long admittedBytes;

  JobSizeLimit(
      NodeEnvironment environment, ControlClient controlClient, JobStatusClient statusClient) {
    this.environment = environment;
    this.controlClient = controlClient;
    this.statusClient = statusClient;
  }

  /**
   * Either fails {@code callback}, or runs {@code request}, which must complete the callback that
   * it gets. {@code updatedJob} is null for a submission.
   */
  <T> void admitVersion(
      @Nullable JobState updatedJob,
      String sourceText,
      JobPlan plan,
      Callback<T> callback,
      Consumer<Callback<T>> request) {
    long addedBytes =
        JobSizes.computeVersionBytes(sourceText, plan)
            - (updatedJob == null ? 0 : sizes.computeUpdateBytes(updatedJob));
    Runnable admission = () -> request.accept(holdBytes(Math.max(0, addedBytes), callback));
    if (addedBytes <= 0 || computeTotalBytes() + addedBytes <= JobSizes.UNRESERVED_BYTES) {
      admission.run();
      return;
    }
    Runnable decision =
        () -> {
          // A submission with a name that is taken adds nothing, and has its own error.
          boolean isNameTaken =
              updatedJob == null && controlClient.getState().findJob(plan.name()) != null;
          if (!isNameTaken
              && findRefusal(computeTotalBytes() + addedBytes) instanceof String message) {
            callback.handleFailure(new ServingException(ErrorCode.INVALID_JOB_DEFINITION, message));
          } else {
            admission.run();
          }
        };
    controlClient.awaitBarrier(
        Callback.of(
            _ -> fetchHeapSizes(decision),
            cause -> callback.handleFailure(ServingException.fromCause(cause))));
  }

  private long computeTotalBytes() {
    return sizes.computeTotalBytes(controlClient.getState()) + admittedBytes;
  }

  private <T> Callback<T> holdBytes(long byteCount, Callback<T> callback) {
    admittedBytes += byteCount;
    return Callback.of(
        value -> {
          admittedBytes -= byteCount;
          callback.handleSuccess(value);
        },
        cause -> {
          admittedBytes -= byteCount;
          callback.handleFailure(cause);
        });
  }

  /** Asks each worker once. One that does not answer sets no limit until it does. */
  private void fetchHeapSizes(Runnable continuation) {
    List<NodeIdentity> workers = controlClient.getState().listMembers(NodeIdentity.Role.WORKER);
    heapBytesByNode.keySet().retainAll(Set.copyOf(workers));
    heapBytesByNode.put(environment.identity(), environment.tasks().getHeapBytes());
    List<NodeIdentity> unknownWorkers =
        workers.stream().filter(worker -> !heapBytesByNode.containsKey(worker)).toList();
    int[] remainingCount = {unknownWorkers.size() + 1};
    Runnable finishRequest =
        () -> {
          if (--remainingCount[0] == 0) {
            continuation.run();
          }
        };
    for (NodeIdentity worker : unknownWorkers) {
      statusClient.fetchHeapBytes(
          worker,
          Callback.of(
              heapBytes -> {
                heapBytesByNode.put(worker, heapBytes);
                finishRequest.run();
              },
              _ -> finishRequest.run()));
    }
    finishRequest.run();
  }

  private @Nullable String findRefusal(long totalBytes) {
    long requiredBytes = JobSizes.computeHeapBytes(totalBytes);
    return heapBytesByNode.entrySet().stream()
        .filter(entry -> entry.getValue() < requiredBytes)
        .min(Map.Entry.comparingByValue())
        .map(
            entry ->
                ("the files and plans of all jobs would take %d KiB, which needs a heap of %d MiB"
                     + " on every node, and node=%s has %d MiB; cancel a job, or restart the nodes"
                     + " with a larger -Xmx")
                    .formatted(
                        totalBytes >> 10,
                        Math.ceilDiv(requiredBytes, 1 << 20),
                        entry.getKey().id(),
                        entry.getValue() >> 20))
        .orElse(null);
  }
}
