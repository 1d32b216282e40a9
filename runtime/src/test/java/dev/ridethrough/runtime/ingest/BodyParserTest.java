package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The memory of one request's rows and blocks, in a pool of 10 MB. */
class BodyParserTest {
  private static final JobPlan PLAN =
      JobPlanner.planJob(
          """
          name: job
          source:
            name: events
            columns: {id: BIGINT, ts: TIMESTAMP}
            partition_key: id
            event_time: ts
            timestamp_format: epoch_millis
          queries:
            counts:
              sql: >
                SELECT window_end, COUNT(*) AS row_count
                FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                GROUP BY window_end
          """,
          new ClusterSize(1, 1));

  private final MemoryPool pool = new MemoryPool(10_000_000);
  private final MemoryBudget budget = new MemoryBudget(pool, "parsed records", 0.45);

  @Test
  void refusesMoreRecordsThanTheMemoryHolds() {
    assertRefusal(200_000, _ -> "", "split it");
  }

  @Test
  void refusesRecordsInMoreWindowsThanTheMemoryHolds() {
    assertRefusal(50_000, row -> row + "000", "split it");
  }

  @Test
  void acceptsAsManyRecordsThatAlternateBetweenTwoDistantWindows() {
    assertThat(parseRows(50_000, row -> row % 2 + "000000000").getRowCount()).isEqualTo(50_000);
  }

  @Test
  void reservesMemoryForEachWindow() {
    parseRows(5_000, row -> row + "000");

    assertThat(pool.getReservedBytes()).isGreaterThan(5_000L * 300);
  }

  @Test
  void reservesAllOfALargeRequestAndStillAdmitsASmallOne() {
    parseRows(100_000, _ -> "1000");

    assertThat(pool.getReservedBytes()).isGreaterThan(4_000_000);
    assertThat(parseRows(1_000, _ -> "1000").getRowCount()).isEqualTo(1_000);
  }

  @Test
  void refusesALargeRequestOnlyWhileOtherOwnersHoldItsMemory() {
    try (MemoryPool.Reservation index = pool.createReservation("index");
        MemoryBudget.Reservation memory = budget.createReservation()) {
      index.forceResize(4_000_000);

      assertThatThrownBy(() -> memory.requireBytes(7_000_000, 0, Duration.ZERO))
          .hasMessageContaining("no room for 7000000");
      index.forceResize(0);
      memory.requireBytes(7_000_000, 0, Duration.ZERO);
    }
    assertThat(pool.getReservedBytes()).isZero();
  }

  @Test
  void reservesTheSpareCapacityOfGrownColumns() {
    for (int rowCount = 20_000; rowCount < 100_000; rowCount += 7_000) {
      try (MemoryBudget.Reservation memory = budget.createReservation()) {
        byte[] body = ("id,ts\n" + "1,1000\n".repeat(rowCount)).getBytes(UTF_8);
        RowBatch rows = new BodyParser("text/csv", ByteBuffer.wrap(body), memory).parseRows(PLAN);

        assertThat((long) Long.BYTES * rows.getColumn(0).readLongs().length)
            .isLessThanOrEqualTo(12L * rowCount);
      }
    }
  }

  @Test
  void acceptsBlankLinesThatCouldHoldMoreRecordsThanTheMemory() {
    assertThat(parseBody("id,ts\n" + "\n".repeat(1_000_000)).getRowCount()).isZero();
  }

  private void assertRefusal(int rowCount, IntFunction<String> timeByRow, String expectedText) {
    assertThatThrownBy(() -> parseRows(rowCount, timeByRow))
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            ProblemException.class,
            problem -> assertThat(problem.getStatus().code()).isEqualTo(413));
  }

  private RowBatch parseRows(int rowCount, IntFunction<String> timeByRow) {
    return parseBody(
        IntStream.range(0, rowCount)
            .mapToObj(row -> "1," + timeByRow.apply(row) + "\n")
            .collect(Collectors.joining("", "id,ts\n", "")));
  }

  private RowBatch parseBody(String body) {
    return new BodyParser(
            "text/csv", ByteBuffer.wrap(body.getBytes(UTF_8)), budget.createReservation())
        .parseRows(PLAN);
  }
}
