package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A worker is lost while replay is blocked, so the shards get approximate partials. Only the sums
 * below a window over a window are both sharded and rounded. {@code -Dshard.seeds} runs more seeds.
 */
class ShardedApproximationTest extends WorkerFixture {
  private static final long WINDOW_MILLIS = 10_000;
  private static final int BUCKET_COUNT = 100;
  private static final String PEAK_QUERY =
      "WITH sums AS (SELECT window_time, SUM(amount) AS part FROM TABLE(TUMBLE(TABLE events,"
          + " DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, window_time,"
          + " MOD(id, %d)) SELECT window_start, window_end, MAX(part) AS peak, SUM(part) AS total"
              .formatted(BUCKET_COUNT)
          + " FROM TABLE(TUMBLE(TABLE sums, DESCRIPTOR(window_time), INTERVAL '10' SECOND))"
          + " GROUP BY window_start, window_end";

  /** By second and bucket, for the checked window. */
  private final Map<List<Long>, Long> sums = new HashMap<>();

  private final Set<Integer> approximateShards = new HashSet<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("shard.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void boundsHoldTrueValues(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    JobState job = startJob(random.nextInt(16, 40));
    long endMillis = (scheduler.getEpochMillis() / WINDOW_MILLIS + 2) * WINDOW_MILLIS;
    // In later windows, the scale hints lack the keys of the new inner windows, which stay exact.
    scheduler.runFor(endMillis - WINDOW_MILLIS - scheduler.getEpochMillis());
    // The last sealed pane has a backup by then.
    ingestUntil(job, random, endMillis, endMillis - 1_000 * random.nextLong(1, 5) + 200);
    cluster.getBroker().setReplayBlocked(true);
    workers.get(random.nextInt(workers.size())).killProcess();
    ingestUntil(job, random, endMillis, endMillis + 1_800);

    assertThat(approximateShards).hasSameSizeAs(job.getMergeTree().listShards());
    assertResult(job, endMillis, ResultStatus.APPROXIMATE);
    cluster.getBroker().setReplayBlocked(false);
    ingestUntil(job, random, endMillis, endMillis + 6_000);
    assertResult(job, endMillis, ResultStatus.EXACT);
  }

  private JobState startJob(int partitionCount) {
    addWorkers(4, 1 << 30);
    cluster
        .getNetwork()
        .setSendListener(
            (channel, bytes) -> {
              if (channel == Channel.MERGE
                  && MergeMessage.decodeMessage(bytes) instanceof MergeMessage.Delivery delivery
                  && delivery.target().isShard()
                  && !delivery.batch().exact()) {
                approximateShards.add(delivery.target().index());
              }
            });
    return submitJob(
        formatJob(
            "job",
            partitionCount,
            "error_budget: 20%\nbackup: {mode: fixed_interval, interval: 200ms}",
            PEAK_QUERY,
            formatQuery("", "COUNT(*) AS n", "'1' SECOND")));
  }

  private void ingestUntil(
      JobState job, SplittableRandom random, long windowEndMillis, long untilMillis) {
    while (scheduler.getEpochMillis() < untilMillis) {
      long timeMillis = scheduler.getEpochMillis();
      boolean isInWindow = timeMillis / WINDOW_MILLIS == windowEndMillis / WINDOW_MILLIS - 1;
      ingestRows(
          job,
          1_000,
          _ -> {
            long id = random.nextLong(40_000);
            long amount = random.nextLong(1_000_000);
            if (isInWindow) {
              sums.merge(List.of(timeMillis / 1_000, id % BUCKET_COUNT), amount, Long::sum);
            }
            return List.of(id, amount, timeMillis);
          });
      scheduler.runFor(200);
    }
  }

  private void assertResult(JobState job, long endMillis, ResultStatus expectedStatus) {
    WindowResult result = getResult(job, endMillis - WINDOW_MILLIS);
    assertThat(result.status()).isEqualTo(expectedStatus);
    WindowResult.Row row = result.groups().getFirst().rows().getFirst();
    assertThat(
            row.bounds().stream()
                .anyMatch(each -> each != null && !each.lower().equals(each.upper())))
        .isEqualTo(expectedStatus == ResultStatus.APPROXIMATE);
    List<Long> expected =
        List.of(
            Collections.max(sums.values()),
            sums.values().stream().mapToLong(Long::longValue).sum());
    for (int index = 0; index < expected.size(); index++) {
      BigDecimal value = (BigDecimal) Objects.requireNonNull(row.values().get(index));
      WindowResult.Bounds bounds =
          Objects.requireNonNullElse(
              row.bounds().isEmpty() ? null : row.bounds().get(index),
              new WindowResult.Bounds(value, value));
      assertThat(BigDecimal.valueOf(expected.get(index))).isBetween(bounds.lower(), bounds.upper());
    }
  }
}
