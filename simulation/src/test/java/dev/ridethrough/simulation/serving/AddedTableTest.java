package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AddedTableTest extends UpdateFixture {
  private static final String UPDATED_TEXT =
      SOURCE_TEXT + "tables: {items: {columns: {id: BIGINT}, primary_key: id}}";

  @Test
  void refusesAChangeUntilTheLedgerHasItsTable() {
    UUID jobId = awaitOutcome(submitJob(first));
    JobPlan plan = UpdatePlanner.planUpdate(SOURCE_TEXT, PLAN, UPDATED_TEXT, Set.of()).plan();
    ColumnVector keys = new ColumnVector(plan.tables().getFirst().getKeyColumn().type(), 1);
    keys.appendLong(1);
    TableChange change = TableChange.encodeChange(plan, 0, List.of(keys), _ -> false);

    assertThatThrownBy(() -> commitChange(jobId, change))
        .hasCauseInstanceOf(IngestRefusedException.class);

    awaitOutcome(updateJob(first, UPDATED_TEXT, Set.of()));
    assertThat(commitChange(jobId, change)).isZero();
  }

  @Test
  void refusesChangesThatLeaveNoRoomToCompactTheTable() {
    UUID jobId = awaitOutcome(submitJob(first));
    JobPlan plan = UpdatePlanner.planUpdate(SOURCE_TEXT, PLAN, UPDATED_TEXT, Set.of()).plan();
    awaitOutcome(updateJob(first, UPDATED_TEXT, Set.of()));
    ColumnVector keys = new ColumnVector(plan.tables().getFirst().getKeyColumn().type(), 10_000);
    LongStream.range(0, 10_000).forEach(key -> keys.appendLong(key * 0x9E3779B97F4A7C15L));
    TableChange change = TableChange.encodeChange(plan, 0, List.of(keys), _ -> false);
    Runnable reload =
        () -> {
          commitChange(jobId, change);
          cluster.getScheduler().runFor(2_000);
        };
    cluster.getBroker().setUsableBytes(129 << 20);
    reload.run();

    assertThatThrownBy(() -> LongStream.range(0, 20).forEach(_ -> reload.run()))
        .hasCauseInstanceOf(IngestRefusedException.class)
        .hasMessageContaining("room to compact");

    cluster.getBroker().setUsableBytes(1 << 30);
    cluster.getScheduler().runFor(2_000);
    // This attempt makes the gateway poll the disks.
    catchThrowable(reload::run);
    cluster.getScheduler().runFor(2_000);
    reload.run();
  }

  private long commitChange(UUID jobId, TableChange change) {
    return awaitOutcome(
        this.<Long>startCall(
            first,
            (gateway, callback) ->
                gateway
                    .getIngestService()
                    .callTables(
                        jobId,
                        callback,
                        tables ->
                            tables.commitChange(new BatchRequest(null, 0), change, callback))));
  }
}
