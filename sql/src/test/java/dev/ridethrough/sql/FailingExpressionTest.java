package dev.ridethrough.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.plan.JobPlan;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailingExpressionTest {
  private static final String JOB_TEMPLATE =
      """
      name: events
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
      error_budget: 0
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, SUM(%s) AS total
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """;

  @ParameterizedTest
  @ValueSource(strings = {"100 / (id - id)", "id * 9223372036854775807"})
  void reservesMemoryForEveryMessageThatRowsDoNotShare(String expression) {
    JobPlan plan = JobPlanner.planJob(JOB_TEMPLATE.formatted(expression), new ClusterSize(1, 1));
    RowBatch rows =
        RowBatch.fromRows(
            plan, LongStream.range(2, 102).mapToObj(id -> List.of(id, 5_000L)).toList());
    AtomicLong reservedLength = new AtomicLong();

    new DerivedColumnEvaluator(plan).addDerivedColumns(rows, reservedLength::addAndGet);

    Set<String> messages = Collections.newSetFromMap(new IdentityHashMap<>());
    rows.listRejections().forEach(rejection -> messages.add(rejection.message()));
    assertThat(rows.getRejectedCount()).isEqualTo(100);
    assertThat(reservedLength.get())
        .isGreaterThanOrEqualTo(messages.stream().mapToLong(String::length).sum());
  }
}
