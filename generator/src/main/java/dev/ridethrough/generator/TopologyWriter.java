package dev.ridethrough.generator;

import dev.ridethrough.client.EncodedBatch;
import dev.ridethrough.client.RidethroughClient;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Writes the table {@code meters} of {@link ReadingSchema#TOPOLOGY}, so that the join gives each
 * reading the feeder and district that the other schemas send in it.
 */
public final class TopologyWriter {
  public static final String TABLE_YAML =
      "{columns: {meter_id: BIGINT, feeder_id: INT, district_id: INT, since: TIMESTAMP},"
          + " primary_key: meter_id, valid_from: since}";

  private static final List<ReadingColumn> COLUMNS =
      List.of(
          new ReadingColumn("meter_id", ReadingColumn.IntegerType.BIGINT, batch -> batch.meterIds),
          new ReadingColumn(
              "feeder_id",
              ReadingColumn.IntegerType.INT,
              (ReadingColumn.IntSource) batch -> batch.feederIds),
          new ReadingColumn(
              "district_id",
              ReadingColumn.IntegerType.INT,
              (ReadingColumn.IntSource) batch -> batch.districtIds),
          new ReadingColumn(
              "since", ReadingColumn.IntegerType.TIMESTAMP, batch -> batch.timesMillis));
  private static final int ROWS_PER_REQUEST = 250_000;
  private static final int LOAD_THREAD_COUNT = 4;
  private static final int CHANGE_INTERVAL_MILLIS = 100;
  private static final int CHANGES_PER_INTERVAL = 100;

  /**
   * A move that is committed after its time applies later, so it is sent early enough for any
   * outage.
   */
  private static final long MOVE_LEAD_MILLIS = 90_000;

  private final ReadingSource source;
  private final int meterCount;
  private final String job;
  private final RidethroughClient client;
  private final String producerId = "topology-" + UUID.randomUUID();
  private final AtomicLong nextSequence = new AtomicLong();
  private int[] movingIndexes = {};
  private long movedUntilMillis;

  private record Row(int meterIndex, long sinceMillis) {}

  public TopologyWriter(ReadingSource source, Delivery delivery) {
    this.source = source;
    meterCount = source.getWorkload().population().meterCount();
    job = delivery.job();
    client =
        new RidethroughClient(
            delivery
                .credentials()
                .createClientOptions(delivery.gatewayUrls())
                .setRetryTimeout(ChronoUnit.FOREVER.getDuration()));
  }

  /** Writes one row for each meter. Call it before the job's first record. */
  public void loadMeters() {
    try (ExecutorService executor = Executors.newFixedThreadPool(LOAD_THREAD_COUNT)) {
      CompletableFuture.allOf(
              IntStream.iterate(0, first -> first < meterCount, first -> first + ROWS_PER_REQUEST)
                  .mapToObj(
                      first ->
                          CompletableFuture.runAsync(
                              () ->
                                  sendRows(
                                      Math.min(ROWS_PER_REQUEST, meterCount - first),
                                      row -> new Row(first + row, 0)),
                              executor))
                  .toArray(CompletableFuture[]::new))
          .join();
    }
  }

  /** Writes the moves of the readings that are due already, up to {@code endMillis}. */
  void sendInitialMoves(long endMillis) {
    long startMillis = source.getWorkload().startMillis();
    movingIndexes =
        IntStream.range(0, meterCount)
            .filter(index -> source.findNextMoveMillis(index, 0) != Long.MAX_VALUE)
            .toArray();
    sendRows(movingIndexes.length, row -> new Row(movingIndexes[row], startMillis));
    movedUntilMillis = startMillis;
    long untilMillis = Math.min(endMillis, System.currentTimeMillis() + MOVE_LEAD_MILLIS);
    while (movedUntilMillis < untilMillis) {
      List<Row> rows = collectMoves(movedUntilMillis + MOVE_LEAD_MILLIS);
      sendRows(rows.size(), rows::get);
    }
  }

  /**
   * Sends 1,000 changes a second until {@code isFinished}: the moves, and then rewrites of other
   * meters with their values.
   */
  void sendChanges(BooleanSupplier isFinished) throws InterruptedException {
    Random random = new Random(source.getWorkload().population().seed());
    long dueMillis = System.currentTimeMillis();
    while (!isFinished.getAsBoolean()) {
      long nowMillis = System.currentTimeMillis();
      List<Row> rows = collectMoves(Math.min(nowMillis, movedUntilMillis) + MOVE_LEAD_MILLIS);
      random
          .ints(Math.max(0, CHANGES_PER_INTERVAL - rows.size()), 0, meterCount)
          .filter(index -> Arrays.binarySearch(movingIndexes, index) < 0)
          .forEach(index -> rows.add(new Row(index, nowMillis)));
      sendRows(rows.size(), rows::get);
      dueMillis += CHANGE_INTERVAL_MILLIS;
      Thread.sleep(Math.max(0, dueMillis - System.currentTimeMillis()));
    }
  }

  private List<Row> collectMoves(long untilMillis) {
    List<Row> rows = new ArrayList<>();
    for (int index : movingIndexes) {
      for (long moveMillis = source.findNextMoveMillis(index, movedUntilMillis);
          moveMillis <= untilMillis;
          moveMillis = source.findNextMoveMillis(index, moveMillis)) {
        rows.add(new Row(index, moveMillis));
      }
    }
    movedUntilMillis = Math.max(movedUntilMillis, untilMillis);
    return rows;
  }

  private void sendRows(int rowCount, IntFunction<Row> rows) {
    if (rowCount == 0) {
      return;
    }
    ReadingBatch batch = new ReadingBatch();
    batch.resizeColumns(rowCount);
    for (int index = 0; index < rowCount; index++) {
      Row row = rows.apply(index);
      source.fillTopologyRow(row.meterIndex, row.sinceMillis, batch, index);
    }
    client.changeTable(
        job,
        "meters",
        new EncodedBatch(
            producerId,
            nextSequence.getAndIncrement(),
            null,
            BatchFormat.ARROW.getContentType(),
            ArrowEncoder.encodeBatch(batch, COLUMNS)),
        false);
  }
}
