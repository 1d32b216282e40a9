package dev.ridethrough.verification.memory;

import static dev.ridethrough.verification.memory.LargeJob.START_MILLIS;
import static dev.ridethrough.verification.memory.LargeJob.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Random jobs on small heaps end no node, and stop no other job. Each gets its exact results, or a
 * status that names the memory that it lacks. {@code -Dmemory.firstSeed} and {@code
 * -Dmemory.seedCount} select the jobs, and {@code -Dmemory.heap} the workers' heap.
 */
class RandomLargeJobsIT {
  /** The accepted rows, and a time by which their windows of the query {@code total} end. */
  private record Input(long rowCount, long endMillis) {}

  private static final long FIRST_SEED = Long.getLong("memory.firstSeed", 1);
  private static final int SEED_COUNT = Integer.getInteger("memory.seedCount", 6);
  private static final String HEAP = System.getProperty("memory.heap", "96m");

  @Test
  void keepsAllNodesAndOtherJobsRunning() {
    try (SmallHeapCluster cluster = new SmallHeapCluster("-Xmx" + HEAP)) {
      for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
        runJob(cluster, seed);
      }
    }
  }

  private static void runJob(SmallHeapCluster cluster, long seed) {
    String name = "large-" + seed;
    LargeJob job = new LargeJob(name, seed);
    System.out.printf("seed=%d %s", seed, job);
    ApiClient gateway = cluster.getGateway();
    gateway.submitJob(job.getJobFile()).requireStatus(201);
    gateway
        .sendPost(
            "/v1/jobs/%s/tables/%s/rows".formatted(name, LargeJob.TABLE),
            "text/csv",
            job.formatTableRows())
        .requireStatus(200);

    String workerId = cluster.getCluster().listNodes(Role.WORKER).get((int) (seed % 3)).id();
    Input input =
        job.isLive()
            ? sendLiveInput(cluster, name, job, workerId)
            : sendBackfill(cluster, name, job, workerId);

    String outcome =
        cluster.waitForValue(
            "the outcome of seed=" + seed, () -> findOutcome(gateway, name, input));
    System.out.printf("seed=%d outcome=%s%n", seed, outcome);
    cluster.assertSmallJobProgresses();
    gateway.deleteJob(name);
  }

  private static Input sendLiveInput(
      SmallHeapCluster cluster, String name, LargeJob job, String workerId) {
    long rowCount = 0;
    for (String csv : job.formatBatches()) {
      rowCount += cluster.postRecords(name, LargeJob.insertCurrentTime(csv));
    }
    long endMillis = System.currentTimeMillis() + 6_000;
    cluster.getGateway().sendDelete("/v1/jobs/%s/producers/%1$s".formatted(name));
    if (job.hasTakeover()) {
      cluster.getCluster().killNode(workerId);
      cluster.getCluster().startNode(workerId);
    }
    return new Input(rowCount, endMillis);
  }

  private static Input sendBackfill(
      SmallHeapCluster cluster, String name, LargeJob job, String workerId) {
    long endMillis = START_MILLIS + 2 * WINDOW_MILLIS;
    List<String> batches = job.formatBatches();
    int punctualCount = job.hasLateRows() ? batches.size() / 2 : batches.size();
    long rowCount = 0;
    for (String csv : batches.subList(0, punctualCount)) {
      rowCount += cluster.postRecords(name, csv);
    }
    if (job.hasTakeover()) {
      cluster.closeWindows(name, START_MILLIS + WINDOW_MILLIS * 2 / 3);
      cluster.assertSmallJobProgresses();
      cluster.getCluster().killNode(workerId);
      cluster.getGateway().postWatermark(name, endMillis);
      cluster.getCluster().startNode(workerId);
    }
    cluster.closeWindows(name, endMillis);
    for (String csv : batches.subList(punctualCount, batches.size())) {
      rowCount += cluster.postRecords(name, csv);
    }
    return new Input(rowCount, endMillis);
  }

  private static Optional<String> findOutcome(ApiClient gateway, String name, Input input) {
    JsonNode status = gateway.getJobStatus(name);
    if (status.hasNonNull("suspension_reason")) {
      String reason = status.get("suspension_reason").asString();
      assertThat(reason).containsAnyOf("-Xmx", "add an equality of keys to ON");
      return Optional.of(reason);
    }
    boolean isClosed =
        status.hasNonNull("exact_until")
            && Instant.parse(status.get("exact_until").asString()).toEpochMilli()
                >= input.endMillis;
    long rowCount =
        gateway.listResults(name, "total").stream()
            .filter(result -> result.get("status").asString().equals("exact"))
            .mapToLong(result -> result.at("/groups/0/rows/0/n").asLong())
            .sum();
    assertThat(rowCount).isLessThanOrEqualTo(input.rowCount);
    return isClosed && rowCount == input.rowCount ? Optional.of("exact") : Optional.empty();
  }
}
