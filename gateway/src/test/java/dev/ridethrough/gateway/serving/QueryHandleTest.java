package dev.ridethrough.gateway.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.plan.QueryLifetime;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class QueryHandleTest {
  private static final long HORIZON_MILLIS = 2_000_000;

  /** Many updates precede the first window of the previous one. */
  @Test
  void ordersTheWindowsOfAllDefinitionsWithoutAGap() {
    Random random = new Random(1);
    for (int jobIndex = 0; jobIndex < 25; jobIndex++) {
      String text = drawJobFile(random, 0);
      JobPlan plan = JobPlanner.planJob(text, new ClusterSize(1, 1));
      long boundaryMillis = 600_000;
      for (int version = 1; version <= 4; version++) {
        String updatedText = drawJobFile(random, version);
        boundaryMillis =
            plan.createPaneLayout().getPaneEnd(boundaryMillis + 10_000L * random.nextInt(2) - 1);
        plan =
            UpdatePlanner.planUpdate(text, plan, updatedText, Set.of())
                .createPlan(plan, new JobUpdate.Position(boundaryMillis, 0, 0, 0));
        text = updatedText;
        checkWindows(new QueryHandle(new UUID(0, 0), plan, plan.findQueryIndex("counts")));
      }
    }
  }

  private static void checkWindows(QueryHandle query) {
    long previousStartMillis = Long.MIN_VALUE;
    long previousEndMillis = 0;
    for (int index : query.plan().listDefinitionIndexes(query.queryIndex())) {
      WindowSpec window = query.plan().queries().get(index).window();
      QueryLifetime lifetime = query.plan().history().lifetimes().get(index);
      for (long endMillis = window.getFirstEnd(lifetime.afterEndMillis());
          endMillis <= Math.min(lifetime.lastEndMillis(), HORIZON_MILLIS);
          endMillis = window.getFirstEnd(endMillis)) {
        long startMillis = window.getStart(endMillis);
        assertThat(startMillis).isBetween(previousStartMillis, previousEndMillis);
        assertThat(endMillis).isGreaterThan(previousEndMillis);
        assertThat(query.findWindow(endMillis)).isEqualTo(window);
        assertThat(query.getWindowEnd(startMillis)).isLessThanOrEqualTo(endMillis);
        assertThat(query.getWindowEnd(startMillis + 1)).isGreaterThan(endMillis);
        previousStartMillis = startMillis;
        previousEndMillis = endMillis;
      }
    }
  }

  private static String drawJobFile(Random random, int version) {
    int slideSeconds = 10 * random.nextInt(1, 4);
    return """
    name: job
    source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, partition_key: id, event_time: ts}
    queries:
      counts:
        sql: >
          SELECT COUNT(*) AS n FROM TABLE(%s(TABLE events, DESCRIPTOR(ts), INTERVAL '%d' SECOND(3), INTERVAL '%d' SECOND(3)))
          WHERE id > %d GROUP BY window_start, window_end
    """
        .formatted(
            random.nextBoolean() ? "HOP" : "CUMULATE",
            slideSeconds,
            slideSeconds * random.nextInt(1, 6),
            version);
  }
}
