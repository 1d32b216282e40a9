package dev.ridethrough.verification.faults;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import dev.ridethrough.verification.run.Testbed;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A backfill beside the checked job, with one partition and sums by key. Closing deletes it. */
record NeighborJob(ApiClient gateway) implements AutoCloseable {
  private static final String NAME = "neighbor";
  private static final String QUERY = "sums";
  private static final long START_MILLIS = 1_700_000_000_000L;

  /** Many sums for each key fill a heap of any size with little input. */
  private static final int OVERSIZED_SUM_COUNT = 100;

  private static final int OVERSIZED_BATCH_KEY_COUNT = 10_000;

  static NeighborJob submitJob(ApiClient gateway, int sumCount) {
    String sums =
        IntStream.range(0, sumCount)
            .mapToObj(index -> "SUM(amount + " + index + ") AS total_" + index)
            .collect(Collectors.joining(", "));
    String yaml =
        """
        name: %s
        source:
          name: sales
          columns: {id: BIGINT, ts: TIMESTAMP, amount: INT}
          partition_key: id
          event_time: ts
          watermark_delay: 500ms
          partitions: 1
        error_budget: 1%%
        queries:
          %s:
            sql: >
              SELECT window_start, window_end, id, %s
              FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '1' SECOND))
              GROUP BY window_start, window_end, id
        """
            .formatted(NAME, QUERY, sums);
    gateway.submitJob(yaml).requireStatus(201);
    return new NeighborJob(gateway);
  }

  /** Submits a job, and adds keys to one open window until a worker suspends the job. */
  static NeighborJob submitOversizedJob(ApiClient gateway) {
    NeighborJob job = submitJob(gateway, OVERSIZED_SUM_COUNT);
    long deadlineNanos = System.nanoTime() + Testbed.RECOVERY_TIMEOUT.toNanos();
    for (long keyCount = 0; !job.isSuspended(); keyCount += OVERSIZED_BATCH_KEY_COUNT) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("job=%s is not suspended at %d keys".formatted(NAME, keyCount));
      }
      job.postKeys(0, keyCount, OVERSIZED_BATCH_KEY_COUNT);
    }
    return job;
  }

  static String getStreamPath(int firstWindowIndex) {
    return ApiClient.getResultsPath(NAME, QUERY)
        + "/stream?from="
        + getStartMillis(firstWindowIndex);
  }

  /** Returns once the window has a result. */
  void publishWindow(int windowIndex, int keyCount) {
    postKeys(windowIndex, 0, keyCount);
    gateway.postWatermark(NAME, getStartMillis(windowIndex + 1)).requireStatus(200);
    String path =
        ApiClient.getResultsPath(NAME, QUERY) + "?key.id=0&from=" + getStartMillis(windowIndex);
    Waits.waitUntil(
        "a group of window %d of job=%s".formatted(windowIndex, NAME),
        Testbed.RECOVERY_TIMEOUT,
        () -> !gateway.sendGet(path).parseJson().at("/results/0/groups").isEmpty());
  }

  @Override
  public void close() {
    gateway.deleteJob(NAME);
  }

  private boolean isSuspended() {
    return gateway.getJobStatus(NAME).get("state").asString().equals("suspended");
  }

  private void postKeys(int windowIndex, long firstKey, int keyCount) {
    String body =
        LongStream.range(firstKey, firstKey + keyCount)
            .mapToObj(key -> key + "," + getStartMillis(windowIndex) + ",1\n")
            .collect(Collectors.joining("", "id,ts,amount\n", ""));
    Waits.waitUntil(
        "admission of a batch of job=" + NAME, Testbed.RECOVERY_TIMEOUT, () -> tryPostBody(body));
  }

  private boolean tryPostBody(String body) {
    ApiResponse response = gateway.postRecords(NAME, "text/csv", body);
    if (response.status() == 429) {
      return false;
    }
    response.requireStatus(200);
    return true;
  }

  private static long getStartMillis(int windowIndex) {
    return START_MILLIS + windowIndex * 1_000L;
  }
}
