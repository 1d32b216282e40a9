package dev.ridethrough.gateway;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord.JobSizeReserved;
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
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a submission or update after which the {@link JobSizes} would not fit the heap of this
 * gateway or of some worker. The control topic orders concurrent requests: each reserves its size
 * there, and counts the earlier reservations.
 */
final class JobSizeLimit {
  /** Far below the limit, a gateway's pending requests need no reservation up to this size. */
  private static final long MAX_UNLOGGED_BYTES = 128 << 10;

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final JobStatusClient statusClient;
  private final JobSizes sizes = new JobSizes();
  private final Map<NodeIdentity, Long> heapBytesByNode = new LinkedHashMap<>();

  /** The size of the admitted versions that have neither a reservation nor an outcome. */
  private long unloggedBytes;

  JobSizeLimit(
      NodeEnvironment environment, ControlClient controlClient, JobStatusClient statusClient) {
    this.environment = environment;
    this.controlClient = controlClient;
    this.statusClient = statusClient;
  }

  /**
   * Either fails {@code callback}, or runs {@code request}, which must complete the callback that
   * it gets.
   */
  <T> void admitVersion(
      UUID jobId,
      String sourceText,
      JobPlan plan,
      Callback<T> callback,
      Consumer<Callback<T>> request) {
    JobState updatedJob = controlClient.getState().findJob(jobId);
    long addedBytes =
        JobSizes.computeVersionBytes(sourceText, plan)
            - (updatedJob == null ? 0 : sizes.computeUpdateBytes(updatedJob));
    if (addedBytes <= 0) {
      request.accept(callback);
      return;
    }
    if (unloggedBytes + addedBytes <= MAX_UNLOGGED_BYTES
        && computeTotalBytes() + addedBytes <= JobSizes.UNRESERVED_BYTES) {
      request.accept(holdBytes(addedBytes, callback));
      return;
    }
    // The plan of an update has the version that it replaces.
    int planVersion = updatedJob == null ? 0 : plan.getVersion() + 1;
    JobSizeReserved reservation = new JobSizeReserved(jobId, planVersion, addedBytes);
    JobSizeReserved release = new JobSizeReserved(jobId, planVersion, 0);
    // After a success, the version's own control record has released the reservation.
    Callback<T> releasingCallback =
        Callback.of(
            callback::handleSuccess,
            cause -> {
              controlClient.appendRecord(release, Callback.ignoreOutcome());
              callback.handleFailure(cause);
            });
    Consumer<ServingException> refusal =
        cause -> {
          // The client's next request, to any gateway, must not count this reservation.
          controlClient.appendRecord(
              release,
              Callback.of(_ -> callback.handleFailure(cause), _ -> callback.handleFailure(cause)));
        };
    controlClient.appendRecord(
        reservation,
        Callback.of(
            offset ->
                checkReservation(
                    reservation, offset, plan, () -> request.accept(releasingCallback), refusal),
            cause -> releasingCallback.handleFailure(ServingException.fromCause(cause))));
  }

  /** Runs {@code admission}, or passes an error to {@code refusal}. */
  private void checkReservation(
      JobSizeReserved reservation,
      long offset,
      JobPlan plan,
      Runnable admission,
      Consumer<ServingException> refusal) {
    LongSupplier totalBytes =
        () ->
            computeTotalBytes()
                + controlClient
                    .getState()
                    .getSizeReservations()
                    .sumEarlierBytes(reservation, offset)
                + reservation.byteCount();
    if (totalBytes.getAsLong() <= JobSizes.UNRESERVED_BYTES) {
      admission.run();
      return;
    }
    fetchHeapSizes(
        () -> {
          // A submission with a name that is taken adds nothing, and has its own error.
          boolean isNameTaken =
              reservation.planVersion() == 0
                  && controlClient.getState().findJob(plan.name()) != null;
          if (isNameTaken || findRefusal(totalBytes.getAsLong()) == null) {
            admission.run();
          } else if (findRefusal(computeTotalBytes() + reservation.byteCount())
              instanceof String message) {
            refusal.accept(new ServingException(ErrorCode.INVALID_JOB_DEFINITION, message));
          } else {
            refusal.accept(
                new ServingException(
                    ErrorCode.UNAVAILABLE,
                    "pending submissions or updates have reserved the room that job=%s needs; retry"
                        .formatted(plan.name())));
          }
        });
  }

  private long computeTotalBytes() {
    return sizes.computeTotalBytes(controlClient.getState()) + unloggedBytes;
  }

  private <T> Callback<T> holdBytes(long byteCount, Callback<T> callback) {
    unloggedBytes += byteCount;
    return Callback.of(
        value -> {
          unloggedBytes -= byteCount;
          callback.handleSuccess(value);
        },
        cause -> {
          unloggedBytes -= byteCount;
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
