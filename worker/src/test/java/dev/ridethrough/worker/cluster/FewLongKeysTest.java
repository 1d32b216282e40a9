package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rows that wait for their aggregation take memory in proportion to the state. */
class FewLongKeysTest extends WorkerFixture {
  @Test
  void aggregatesMoreTextThanTheHeapHoldsWithoutSuspension() {
    addWorkers(1, 16 << 20);
    String query = formatQuery(", amount", "COUNT(*) AS n", "'1' MINUTE");
    JobState job =
        submitJob(
            formatJob("job", 4, "  mode: backfill", query)
                .replace("amount: BIGINT", "amount: VARCHAR"));
    SplittableRandom random = new SplittableRandom(getSeed());
    List<String> keys = Stream.generate(() -> drawText(random)).limit(20).toList();

    for (int batch = 0; batch < 40; batch++) {
      ingestRows(job, 2_000, id -> List.of(id, keys.get(random.nextInt(keys.size())), 0L));
      scheduler.runFor(500);
      assertThat(fetchStatus(job).suspensionReason()).as("batch=%d", batch).isNull();
    }
    closeWindows(job, 60_000);
    scheduler.runFor(2_000);

    assertThat(getResult(job, 0).groups()).hasSize(keys.size());
  }

  private static String drawText(SplittableRandom random) {
    return random.ints(250, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
  }
}
