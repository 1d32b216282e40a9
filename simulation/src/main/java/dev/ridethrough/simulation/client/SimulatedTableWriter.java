package dev.ridethrough.simulation.client;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.core.table.TableRecord;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.simulation.check.CountedRows;
import dev.ridethrough.simulation.check.RunReport;
import dev.ridethrough.simulation.check.TableModel;
import dev.ridethrough.simulation.workload.Draws;
import dev.ridethrough.simulation.workload.RowGenerator;
import dev.ridethrough.simulation.workload.TableEdit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes a job's tables, one request at a time, so request {@code n} must become version {@code
 * n}. It retries until it has a reply, sometimes repeats an old request, and reads rows back.
 */
final class SimulatedTableWriter {
  private static final int ZONE_COUNT = 12;

  /** Enough dead rows for a snapshot of a partition. */
  private static final int LARGE_ROW_COUNT = 2_500;

  private final ClientContext context;
  private final RandomGenerator random;
  private final UUID jobId;
  private final JobPlan plan;
  private final RowGenerator generator;
  private final CountedRows countedRows;
  private final TableModel model;
  private final long maxIntervalMillis;
  private final double largeProbability;
  private final List<TableEdit> edits = new ArrayList<>();
  private boolean isPending;
  private boolean stopped;

  SimulatedTableWriter(
      ClientContext context,
      JobDriver.Setup setup,
      UUID jobId,
      JobPlan plan,
      RowGenerator generator,
      CountedRows countedRows) {
    this.context = context;
    this.jobId = jobId;
    this.plan = plan;
    this.generator = generator;
    this.countedRows = countedRows;
    model = countedRows.getTables();
    random = context.scheduler.getRandom().split();
    maxIntervalMillis = Draws.drawElement(random, 100, 500, 2_000);
    largeProbability = Draws.drawElement(random, 0.0, 0.1, 0.3) * maxIntervalMillis / 1_000;
    setup.cluster().getBroker().addAppendListener(this::handleAppend);
    sendNextEdit();
  }

  void stopWriting() {
    stopped = true;
  }

  boolean hasPendingRequest() {
    return isPending;
  }

  private void sendNextEdit() {
    if (stopped) {
      return;
    }
    isPending = true;
    edits.add(drawEdit());
    long minMillis = countedRows.getAcknowledgedEndMillis();
    sendEdit(
        edits.size(),
        effectiveMillis -> {
          checkPromise(
              effectiveMillis >= minMillis,
              "table: effective_at=%d alters an acknowledged row before %d",
              effectiveMillis,
              minMillis);
          isPending = false;
          context.report.addCount(RunReport.Counter.TABLE_CHANGE, 1);
          if (random.nextInt(10) == 0) {
            sendEdit(1 + random.nextInt(edits.size()), _ -> {});
          }
          if (random.nextInt(5) == 0) {
            readRow(edits.getLast());
          } else {
            context.scheduleWithin(edits.size() < 3 ? 1 : maxIntervalMillis, this::sendNextEdit);
          }
        });
  }

  private void sendEdit(int version, LongConsumer replyHandler) {
    TableEdit edit = edits.get(version - 1);
    List<ColumnVector> columns =
        IntStream.range(0, edit.rows().getFirst().size())
            .mapToObj(column -> createColumn(edit, column))
            .toList();
    TableChange change =
        edit.deletes()
            ? TableChange.encodeDeletion(plan, edit.tableIndex(), columns.get(edit.getKeyIndex()))
            : TableChange.encodeChange(plan, edit.tableIndex(), columns, _ -> false);
    BatchRequest request = new BatchRequest(new ProducerHeaders("tables", (long) version, null), 0);
    context.<Long>repeatRequest(
        (gateway, callback) ->
            gateway
                .getIngestService()
                .callTables(
                    jobId, callback, tables -> tables.commitChange(request, change, callback)),
        effectiveMillis -> {
          model.addChange(version, edit, effectiveMillis);
          replyHandler.accept(effectiveMillis);
        });
  }

  private void readRow(TableEdit edit) {
    TableEdit row =
        new TableEdit(edit.tableIndex(), false, List.of(Draws.drawFromList(random, edit.rows())));
    ColumnVector keys = createColumn(row, row.getKeyIndex());
    context.<Optional<List<@Nullable Object>>>repeatRequest(
        (gateway, callback) ->
            gateway
                .getIngestService()
                .callTables(
                    jobId, callback, tables -> tables.readRow(edit.tableIndex(), keys, callback)),
        values -> {
          var expected =
              model.listCurrentRows(edit.tableIndex(), Objects.requireNonNull(keys.getValue(0)));
          checkPromise(
              expected.contains(values.orElse(null)),
              "table: read %s, expected one of %s",
              values,
              expected);
          context.scheduleWithin(maxIntervalMillis, this::sendNextEdit);
        });
  }

  /** A result may depend on a change before its reply arrives, but not before its publication. */
  private void handleAppend(LogPartition partition, LogRecord record) {
    if (!partition.topic().contains(jobId + ".table-")) {
      return;
    }
    switch (TableRecord.decodeRecord(record)) {
      case TableRecord.Publication publication -> {
        checkPromise(
            publication.lastVersion() <= edits.size(),
            "table: a request has applied twice: %s",
            publication);
        publication
            .changes()
            .forEach(
                change ->
                    model.addChange(
                        change.version(),
                        edits.get((int) change.version() - 1),
                        change.effectiveMillis()));
      }
      case TableRecord.Snapshot _ -> context.report.addCount(RunReport.Counter.TABLE_SNAPSHOT, 1);
      case TableRecord.Rows _ -> {}
    }
  }

  private TableEdit drawEdit() {
    boolean isInitial = edits.size() < 2;
    boolean changesItems = isInitial ? edits.isEmpty() : random.nextInt(3) > 0;
    int rowCount =
        random.nextDouble() < largeProbability
            ? LARGE_ROW_COUNT
            : isInitial ? 200 : random.nextInt(1, 8);
    return new TableEdit(
        changesItems ? TableEdit.ITEMS : TableEdit.ZONES,
        !isInitial && rowCount < LARGE_ROW_COUNT && random.nextInt(5) == 0,
        Stream.generate(() -> changesItems ? drawItem() : drawZone()).limit(rowCount).toList());
  }

  /** Times are rounded, so that they tie. */
  private List<@Nullable Object> drawItem() {
    Long sinceMillis =
        random.nextBoolean()
            ? null
            : generator.getWatermarkMillis() / 1_000 * 1_000 + 1_000L * random.nextInt(-2, 4);
    return Arrays.asList(
        drawNullable(random.nextLong(ZONE_COUNT + 1)),
        generator.drawItem(),
        drawNullable(Draws.drawFromList(random, RowGenerator.TAGS)),
        drawNullable(random.nextInt(5) == 0 ? -1L : 1L),
        sinceMillis);
  }

  private List<@Nullable Object> drawZone() {
    return Arrays.asList(random.nextLong(ZONE_COUNT), drawNullable(random.nextLong(-1, 3)));
  }

  private @Nullable Object drawNullable(Object value) {
    return random.nextInt(30) == 0 ? null : value;
  }

  private ColumnVector createColumn(TableEdit edit, int column) {
    ColumnVector values =
        new ColumnVector(plan.tables().get(edit.tableIndex()).columns().get(column).type(), 0);
    edit.rows().forEach(row -> values.appendValue(row.get(column)));
    return values;
  }
}
