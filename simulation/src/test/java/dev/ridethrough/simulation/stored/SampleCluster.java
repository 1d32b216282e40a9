package dev.ridethrough.simulation.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.simulator.StoredPartition;
import dev.ridethrough.worker.WorkerNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/** The job of the samples, and the calls that both write and read them. */
final class SampleCluster {
  static final long START_MILLIS = 1_700_000_000_000L;
  static final long WINDOW_MILLIS = 10_000;
  static final String JOB_FILE =
      """
      name: sales
      source:
        name: sales
        columns: {item: BIGINT, shop: VARCHAR, ts: TIMESTAMP, amount: BIGINT}
        partition_key: item
        event_time: ts
        partitions: 2
      error_budget: 1%
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, shop, SUM(amount * 2) AS total, COUNT(DISTINCT item) AS item_count
            FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            WHERE item <> 4
            GROUP BY window_start, window_end, shop
        top_item:
          sql: >
            SELECT window_start, window_end, item, SUM(amount) AS total
            FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end, item
            QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY SUM(amount) DESC) <= 1
      """;

  /** The second byte of a snapshot record, in the ledger and in the results topic. */
  private static final int SNAPSHOT_TAG = 2;

  final SimulatedCluster cluster;
  final SimulatedProcess<GatewayNode> gateway;

  SampleCluster(SimulatedCluster cluster) {
    this.cluster = cluster;
    gateway = cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new);
  }

  SimulatedProcess<WorkerNode> startWorker() {
    return cluster.startProcess("worker", Role.WORKER, "rack-1", WorkerNode::new);
  }

  JobState findJob() {
    return callGateway((node, callback) -> node.findJob("sales", callback));
  }

  /** Posts the same batch for the same index. Its last row is invalid. */
  IngestReply postWindow(int windowIndex) {
    return postWindow(windowIndex, windowIndex);
  }

  IngestReply postWindow(int windowIndex, long sequence) {
    long timeMillis = START_MILLIS + windowIndex * WINDOW_MILLIS;
    JobState job = findJob();
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(),
            List.of(
                Arrays.asList(1L, "Zürich", timeMillis, 100L + windowIndex),
                Arrays.asList(2L, "Zürich", timeMillis + 1, null),
                Arrays.asList(Long.MIN_VALUE, "Oslo", timeMillis + 2, -7L),
                Arrays.asList(4L, "Oslo", timeMillis + 3, 5L),
                Arrays.asList(null, "Oslo", timeMillis, 1L)));
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    BatchRequest request = new BatchRequest(new ProducerHeaders("till", sequence, null), sequence);
    return callGateway(
        (node, callback) ->
            node.getIngestService().ingestBatch(job.getId(), request, rows, callback));
  }

  void closeWindow(int windowIndex) {
    long endMillis = START_MILLIS + (windowIndex + 1) * WINDOW_MILLIS;
    JobState job = findJob();
    this.<IngestStatus>callGateway(
        (node, callback) -> node.getIngestService().closeWindows(job.getId(), endMillis, callback));
    cluster.getScheduler().runFor(2_000);
  }

  <T> T callGateway(BiConsumer<GatewayNode, Callback<T>> call) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    gateway.submitTask(
        () ->
            call.accept(
                gateway.getAgent(),
                Callback.of(outcome::complete, outcome::completeExceptionally)));
    assertThat(cluster.getScheduler().runUntil(outcome::isDone, 60_000)).isTrue();
    return outcome.join();
  }

  void assertExactWindows(int windowCount) {
    List<WindowResult> totals = listResults(0);
    List<WindowResult> topItems = listResults(1);
    assertThat(totals).hasSize(windowCount).hasSameSizeAs(topItems);
    for (int index = 0; index < windowCount; index++) {
      assertThat(totals.get(index).windowEndMillis())
          .isEqualTo(START_MILLIS + (index + 1) * WINDOW_MILLIS);
      assertThat(formatGroups(totals.get(index)))
          .containsExactly("[Oslo] [-14, 1]", "[Zürich] [%d, 2]".formatted(200 + 2 * index));
      assertThat(formatGroups(topItems.get(index)))
          .containsExactly("[] [1, %d]".formatted(100 + index));
    }
  }

  List<WindowResult> listResults(int queryIndex) {
    return listServedResults(queryIndex).stream().map(ServedResult::decodeResult).toList();
  }

  List<ServedResult> listServedResults(int queryIndex) {
    JobState job = findJob();
    QueryHandle query = new QueryHandle(job.getId(), job.getPlan(), queryIndex);
    ResultPage page =
        callGateway(
            (node, callback) ->
                node.getResultService().listResults(query, 0, Long.MAX_VALUE, 10, callback));
    return page.results();
  }

  /** Runs until each state machine has a snapshot, and trims what that makes unnecessary. */
  void replaceRecordsBySnapshots(UUID jobId) {
    LogPartition ledger = Topics.getLedger(jobId);
    while (findSnapshotOffset(Topics.getResults(jobId)) == 0) {
      cluster.getScheduler().runFor(60_000);
    }
    while (findSnapshotOffset(ledger) == 0) {
      this.<IngestStatus>callGateway(
          (node, callback) ->
              node.getIngestService().deleteProducer(jobId, new ProducerKey("absent"), callback));
      cluster.getScheduler().runFor(500);
    }
    long trimOffset = findSnapshotOffset(ledger) - 2;
    this.<Long>callGateway(
        (_, callback) -> gateway.getLog().trimBefore(ledger, trimOffset, callback));
    StoredPartition control = cluster.getBroker().findPartition(Topics.CONTROL);
    long startOffset = control.getOffsetRange().startOffset();
    while (control.getOffsetRange().startOffset() == startOffset) {
      findJob();
    }
  }

  private long findSnapshotOffset(LogPartition partition) {
    StoredPartition stored = cluster.getBroker().findPartition(partition);
    return LongStream.range(0, stored.getOffsetRange().endOffset())
        .filter(offset -> stored.getRecord(offset).value()[1] == SNAPSHOT_TAG)
        .max()
        .orElse(0);
  }

  private static List<String> formatGroups(WindowResult result) {
    assertThat(result.status()).isEqualTo(ResultStatus.EXACT);
    return result.groups().stream()
        .map(group -> group.key() + " " + group.rows().getFirst().values())
        .toList();
  }

  /** Upserts rows of a table, and returns their effective time. */
  long changeRows(long sequence, int tableIndex, List<List<Object>> rows) {
    JobState job = findJob();
    List<ColumnVector> columns = new ArrayList<>();
    for (Column column : job.getPlan().tables().get(tableIndex).columns()) {
      ColumnVector values = new ColumnVector(column.type(), 0);
      rows.forEach(row -> values.appendValue(row.get(columns.size())));
      columns.add(values);
    }
    TableChange change = TableChange.encodeChange(job.getPlan(), tableIndex, columns, _ -> false);
    BatchRequest request = new BatchRequest(new ProducerHeaders("tables", sequence, null), 0);
    return this.<Long>callGateway(
        (node, callback) ->
            node.getIngestService()
                .callTables(
                    job.getId(),
                    callback,
                    tables -> tables.commitChange(request, change, callback)));
  }
}
