package dev.ridethrough.verification.memory;

import static dev.ridethrough.verification.memory.LargeJob.START_MILLIS;
import static dev.ridethrough.verification.memory.LargeJob.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One block's joined texts become 100 MB of keys in each partition, within one step. */
class HeapExhaustionIT {
  private static final int ROW_COUNT = 15_000;

  /** The JVM's cache of boxed integers takes 140 MB of the heap, of which no estimate knows. */
  private static final String BALLAST_OPTIONS =
      "-Xmx300m -Xms300m -XX:NewSize=160m -XX:AutoBoxCacheMax=7000000";

  private static final String JOB_FILE =
      """
      name: large
      source:
        name: events
        columns: {id: BIGINT, site: INT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        mode: backfill
        partitions: 3
      tables:
        sites: {columns: {site: INT, notes: VARCHAR}, primary_key: site}
      queries:
        total:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS n FROM (
              SELECT window_start, window_end, id, notes, COUNT(*) AS c
              FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) AS e
              JOIN sites AS s ON e.site = s.site
              GROUP BY window_start, window_end, id, notes)
            GROUP BY window_start, window_end
      """;

  @Test
  void suspendsTheJobBeforeTheHeapIsExhausted() {
    try (SmallHeapCluster cluster = new SmallHeapCluster("-Xmx96m")) {
      submitLargeJob(cluster);

      cluster.waitForValue(
          "a suspension",
          () -> cluster.getCluster().findLogLines("needs at least").stream().findAny());

      cluster.assertSmallJobProgresses();
      assertThat(countExhaustions(cluster.getCluster())).isZero();
    }
  }

  @Test
  void suspendsOnlyTheJobThatExhaustsAllHeapsUntilTheyAreLarger() {
    try (SmallHeapCluster cluster = new SmallHeapCluster(BALLAST_OPTIONS)) {
      LocalCluster nodes = cluster.getCluster();
      ApiClient gateway = cluster.getGateway();
      submitLargeJob(cluster);

      waitForExhaustions(cluster, 3);
      cluster.assertSmallJobProgresses();

      nodes.killNodes(nodes.listNodes(Role.WORKER));
      int exhaustionCount = countExhaustions(nodes);
      nodes.startNodes(nodes.listNodes(Role.WORKER));
      waitForExhaustions(cluster, exhaustionCount + 1);
      cluster.assertSmallJobProgresses();

      nodes.killNodes(nodes.listNodes(Role.WORKER));
      nodes
          .runClusterCommand(
              "start", List.of("--skip-warm-up", "--worker-java-options=-Xmx1500m"), Map.of())
          .requireSuccess();
      assertThat(
              gateway
                  .withTimeout(SmallHeapCluster.TIMEOUT)
                  .waitForExactResult("large", "total", START_MILLIS)
                  .at("/groups/0/rows/0/n")
                  .asLong())
          .isEqualTo(ROW_COUNT);
    }
  }

  private static void submitLargeJob(SmallHeapCluster cluster) {
    ApiClient gateway = cluster.getGateway();
    gateway.submitJob(JOB_FILE).requireStatus(201);
    gateway
        .sendPost(
            "/v1/jobs/large/tables/sites/rows", "text/csv", "site,notes\n1," + "x".repeat(20_000))
        .requireStatus(200);
    cluster.postRecords(
        "large",
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> id + ",1," + START_MILLIS + "\n")
            .collect(Collectors.joining("", "id,site,ts\n", "")));
    cluster.closeWindows("large", START_MILLIS + WINDOW_MILLIS);
  }

  private static void waitForExhaustions(SmallHeapCluster cluster, int minCount) {
    cluster.waitForValue(
        minCount + " suspensions after an OutOfMemoryError",
        () -> Optional.of(countExhaustions(cluster.getCluster())).filter(n -> n >= minCount));
  }

  private static int countExhaustions(LocalCluster nodes) {
    return nodes.findLogLines("was exhausted in a step of this job").size();
  }
}
