package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.entry.TableCommit;
import dev.ridethrough.gateway.ledger.StagedLoads;
import dev.ridethrough.gateway.table.TableIngest;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Loads of several requests, and the Kafka source that waits for the first. */
class TableLoadTest extends GatewayFixture {
  private static final String JOB_FILE =
      """
      name: clicks
      source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, partition_key: id, event_time: ts, %s}
      tables:
        items: {columns: {id: BIGINT, since: TIMESTAMP}, primary_key: id, valid_from: since}
        unused: {columns: {code: BIGINT, since: TIMESTAMP}, primary_key: code}
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, COUNT(i.since) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)) AS e
            LEFT JOIN items AS i ON e.id = i.id
            GROUP BY window_start, window_end
      """;

  private JobPlan plan;
  private UUID jobId;

  /** The other changes advance the fences, and the new gateway starts from the ledger. */
  @Test
  void appliesThePartsOfALoadAsOneChange() {
    submitTableJob("mode: live");
    RowBatch records = RowBatch.fromRows(plan, List.of(List.of(1L, Scheduler.START_EPOCH_MILLIS)));
    new DerivedColumnEvaluator(plan).addDerivedColumns(records);
    awaitOutcome(
        this.<IngestReply>startCall(
            first,
            (gateway, callback) ->
                gateway
                    .getIngestService()
                    .ingestBatch(jobId, new BatchRequest(null, 0), records, callback)));

    commitRow(first, 0, 2_000, createPart(0, false));
    for (int count = 0; count < 4; count++) {
      cluster.getScheduler().runFor(31_000);
      commitRow(second, 1, count, null);
    }
    assertThat(readRow()).isEmpty();
    SimulatedProcess<GatewayNode> third = startGateway("gateway-2");
    cluster.getScheduler().runFor(2_000);
    commitRow(third, 0, 1_000, createPart(1, true));

    assertThat(readRow()).contains(List.of(1L, 2_000L));
  }

  @Test
  void refusesAPartWhosePredecessorIsMissingOrHasExpired() {
    submitTableJob("");
    commitRow(first, 0, 2_000, createPart(0, false));

    assertThatThrownBy(() -> commitRow(first, 0, 1_000, createPart(2, true)))
        .hasMessageContaining("none of it applies");
    cluster.getScheduler().runFor(StagedLoads.TIMEOUT_MILLIS + 1_000);
    assertThatThrownBy(() -> commitRow(first, 0, 1_000, createPart(1, true)))
        .hasMessageContaining("none of it applies");
    assertThat(readRow()).isEmpty();
  }

  @Test
  void countsTheKeysOfAllPartsOfALoadButNotThoseOfAnAbandonedOne() {
    submitTableJob("");
    commitKeys(0, new TableCommit.Part(1, 0, false, true));
    assertThatThrownBy(() -> commitKeys(600_000, new TableCommit.Part(1, 1, false, true)))
        .hasMessageContaining("1,000,000 keys");

    commitKeys(600_000, new TableCommit.Part(2, 0, true, true));
  }

  @Test
  void holdsAKafkaSourceUntilEachJoinedTableHasHadAWholeLoad() {
    submitTableJob("kafka: {topic: events}");
    assertThat(isSourcePaused()).isTrue();

    commitRow(first, 0, 1_000, createPart(0, false));
    assertThat(isSourcePaused()).isTrue();

    commitRow(first, 0, 2_000, createPart(1, true));
    assertThat(isSourcePaused()).isFalse();
  }

  private void submitTableJob(String sourceSetting) {
    String text = JOB_FILE.formatted(sourceSetting);
    plan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    jobId =
        awaitOutcome(
            this.<UUID>startCall(first, (node, callback) -> node.submitJob(text, plan, callback)));
    cluster.getScheduler().runFor(1_000);
  }

  private static TableCommit.Part createPart(long index, boolean isLast) {
    return new TableCommit.Part(5, index, isLast, true);
  }

  private boolean isSourcePaused() {
    return awaitOutcome(
        this.<Boolean>startCall(
            first,
            (gateway, callback) ->
                callback.handleSuccess(
                    gateway
                        .getIngestService()
                        .findSource(jobId)
                        .orElseThrow()
                        .startCycle(null)
                        .isPaused())));
  }

  private void commitRow(
      SimulatedProcess<GatewayNode> process,
      int tableIndex,
      long sinceMillis,
      TableCommit.Part part) {
    List<ColumnVector> columns = List.of(createColumn(0, 1), createColumn(1, sinceMillis));
    TableChange change = TableChange.encodeChange(plan, tableIndex, columns, _ -> false);
    this.<Long>callTables(
        process,
        (tables, callback) ->
            tables.commitChange(new BatchRequest(null, 0), change, part, callback));
  }

  /** Writes 600,000 keys to the copied table. */
  private void commitKeys(long firstKey, TableCommit.Part part) {
    List<ColumnVector> columns = List.of(createColumn(0, firstKey), createColumn(1, 0));
    for (long key = firstKey + 1; key < firstKey + 600_000; key++) {
      columns.getFirst().appendLong(key);
      columns.getLast().appendLong(0);
    }
    TableChange change = TableChange.encodeChange(plan, 1, columns, _ -> false);
    this.<Long>callTables(
        first,
        (tables, callback) ->
            tables.commitChange(new BatchRequest(null, 0), change, part, callback));
  }

  private Optional<List<Object>> readRow() {
    return callTables(first, (tables, callback) -> tables.readRow(0, createColumn(0, 1), callback));
  }

  private ColumnVector createColumn(int index, long value) {
    ColumnVector column = new ColumnVector(plan.tables().getFirst().columns().get(index).type(), 1);
    column.appendLong(value);
    return column;
  }

  private <T> T callTables(
      SimulatedProcess<GatewayNode> process, BiConsumer<TableIngest, Callback<T>> call) {
    return awaitOutcome(
        this.<T>startCall(
            process,
            (gateway, callback) ->
                gateway
                    .getIngestService()
                    .callTables(jobId, callback, tables -> call.accept(tables, callback))));
  }
}
