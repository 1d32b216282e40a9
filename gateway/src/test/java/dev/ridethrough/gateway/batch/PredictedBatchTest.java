package dev.ridethrough.gateway.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.LateRange;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A prediction is used only if it equals the batch that is encoded after the admission. */
class PredictedBatchTest {
  private static final UUID JOB_ID = new UUID(1, 2);
  private static final String JOB_FILE =
      """
      name: events
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        partitions: 4
      queries:
        counts:
          sql: >
            SELECT window_end, id, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_end, id
      """;
  private static final JobPlan PLAN = JobPlanner.planJob(JOB_FILE, new ClusterSize(3, 3));
  private static final BatchRequest REQUEST =
      new BatchRequest(new ProducerHeaders("meters", 7L, null), 11);

  /** Starts with the fields of a new batch whose rows are all accepted. */
  private static final class AdmissionBuilder {
    JobPlan plan = PLAN;
    long batchId = REQUEST.batchId();
    AcceptedRange range = AcceptedRange.ALL;
    LateRange late;
    BatchResponse response;
    boolean isUnconfirmed;

    Admission buildAdmission(RowBatch rows) {
      return new Admission(
          JOB_ID,
          plan,
          42,
          REQUEST,
          batchId,
          BatchExtent.fromRows(rows),
          range,
          late,
          response,
          null,
          isUnconfirmed,
          null);
    }
  }

  @Test
  void equalsTheBatchThatIsEncodedAfterTheAdmission() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 100; trial++) {
      RowBatch rows = createRows(random, trial * 3);
      Admission admission = new AdmissionBuilder().buildAdmission(rows);

      PreparedBatch batch = predictBatch(REQUEST, rows).applyAdmission(admission);

      assertThat(batch)
          .as("trial=%d", trial)
          .usingRecursiveComparison()
          .ignoringFields("admission")
          .isEqualTo(PreparedBatch.encodeBatch(admission, rows, null));
      assertThat(batch.admission()).isSameAs(admission);
      // The caller releases the request's body, of which the rows may be views.
      assertThat(batch.rows()).isNull();
    }
  }

  static Stream<Named<Consumer<AdmissionBuilder>>> streamDifferences() {
    JobPlan updatedPlan =
        UpdatePlanner.planUpdate(JOB_FILE, PLAN, JOB_FILE.replace("counts", "totals"), Set.of())
            .plan();
    return Stream.of(
        Named.of("late rows", builder -> builder.range = new AcceptedRange(10_000, Long.MAX_VALUE)),
        Named.of("future rows", builder -> builder.range = new AcceptedRange(0, 20_000)),
        Named.of(
            "accepted late rows",
            builder -> builder.late = new LateRange(0, 10_000, 10_000, LatePosition.ZERO)),
        Named.of(
            "a repeat",
            builder ->
                builder.response = new BatchResponse(AcceptedRange.ALL, null, 0, false, true)),
        Named.of("an unconfirmed repeat", builder -> builder.isUnconfirmed = true),
        Named.of("another batch ID", builder -> builder.batchId++),
        Named.of("an updated plan", builder -> builder.plan = updatedPlan));
  }

  @ParameterizedTest
  @MethodSource("streamDifferences")
  void isDiscardedIfTheAdmissionDiffers(Consumer<AdmissionBuilder> difference) {
    RowBatch rows = createRows(new SplittableRandom(1), 100);
    AdmissionBuilder builder = new AdmissionBuilder();
    difference.accept(builder);

    assertThat(predictBatch(REQUEST, rows).applyAdmission(builder.buildAdmission(rows))).isNull();
  }

  @Test
  void predictsNoBatchWithoutAnId() {
    RowBatch rows = createRows(new SplittableRandom(1), 100);

    assertThat(predictBatch(new BatchRequest(null, 11).deduplicatePartialAcceptance(), rows))
        .isNull();
  }

  @Test
  void predictsNoBatchWithAnInvalidRow() {
    RowBatch rows = createRows(new SplittableRandom(1), 100);
    rows.rejectRow(3, "id is not a BIGINT");

    assertThat(predictBatch(REQUEST, rows)).isNull();
  }

  private static PredictedBatch predictBatch(BatchRequest request, RowBatch rows) {
    return PredictedBatch.encodeRows(JOB_ID, PLAN, request, BatchExtent.fromRows(rows), rows);
  }

  /** The rows span three panes. */
  private static RowBatch createRows(SplittableRandom random, int rowCount) {
    return RowBatch.fromRows(
        PLAN,
        Stream.generate(() -> List.of(random.nextLong(), random.nextLong(30_000)))
            .limit(rowCount)
            .toList());
  }
}
