package dev.ridethrough.verification.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Records which requests got a definite answer, and which got 5xx or no reply. Thread-safe. */
public final class RequestHistory {
  private record Request(long sentAtMillis, long endedAtMillis, @Nullable String failure) {}

  /** On a shared machine, one stall can fail a majority of fewer requests than this. */
  private static final int MIN_SAMPLE_COUNT = 20;

  private final Map<String, List<Request>> requestsByClient = new TreeMap<>();
  private final List<Long> readTimesMillis = new ArrayList<>();

  /** {@code failure} is null if the request got a definite answer. */
  public synchronized void recordRequest(
      String client, long sentAtMillis, long endedAtMillis, @Nullable String failure) {
    requestsByClient
        .computeIfAbsent(client, _ -> new ArrayList<>())
        .add(new Request(sentAtMillis, endedAtMillis, failure));
  }

  /** Records a request for results or for a stream of them. */
  public synchronized void recordRead(
      String gateway, long sentAtMillis, long endedAtMillis, @Nullable String failure) {
    recordRequest("reads from " + gateway, sentAtMillis, endedAtMillis, failure);
    if (failure == null) {
      readTimesMillis.add(endedAtMillis);
    }
  }

  /**
   * Reports the failed requests that no fault overlaps, and any 15 s in which no gateway served a
   * read although at most one rack had a fault.
   *
   * @param isMachineShared whether a minority of a client's requests may fail without a fault
   */
  public synchronized void checkRequests(
      List<FaultPeriod> faults, boolean isMachineShared, Violations violations) {
    requestsByClient.forEach(
        (client, requests) -> {
          List<Request> normal =
              requests.stream()
                  .filter(
                      request ->
                          faults.stream()
                              .noneMatch(
                                  fault ->
                                      fault.overlapsInterval(
                                          request.sentAtMillis(), request.endedAtMillis())))
                  .toList();
          List<Request> failed = normal.stream().filter(each -> each.failure() != null).toList();
          int allowedCount = isMachineShared ? Math.max(MIN_SAMPLE_COUNT, normal.size()) / 2 : 0;
          if (failed.size() > allowedCount) {
            violations.addViolation(
                Promise.REQUEST_IS_ANSWERED,
                "%d of %d %s failed without a fault, the first sent at %s: %s"
                    .formatted(
                        failed.size(),
                        normal.size(),
                        client,
                        Instant.ofEpochMilli(failed.getFirst().sentAtMillis()),
                        failed.getFirst().failure()));
          }
        });
    checkReadGaps(faults, violations);
  }

  private void checkReadGaps(List<FaultPeriod> faults, Violations violations) {
    List<Long> timesMillis = readTimesMillis.stream().sorted().toList();
    for (int index = 1; index < timesMillis.size(); index++) {
      long fromMillis = timesMillis.get(index - 1);
      if (timesMillis.get(index) > DelayChecker.computeRecoveryDeadlineMillis(faults, fromMillis)) {
        violations.addViolation(
            Promise.REQUEST_IS_ANSWERED,
            "no gateway served a read for %d ms from %s"
                .formatted(timesMillis.get(index) - fromMillis, Instant.ofEpochMilli(fromMillis)));
      }
    }
  }
}
