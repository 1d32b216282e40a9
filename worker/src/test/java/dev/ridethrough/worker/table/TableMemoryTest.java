package dev.ridethrough.worker.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's memory follows its live rows, and that of a join or a deletion its input. */
class TableMemoryTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "valid_from: since"})
  void doesNotGrowWithUnchangedRows(String setting) {
    TableFixture fixture = new TableFixture(setting);
    List<byte[]> records = fixture.encodeRows(0, 1_000, key -> "x".repeat(100) + key);
    fixture.applyRecords(records, 0);
    fixture.applyRecords(records, 1);
    long initialBytes = fixture.table.getRetainedBytes();

    LongStream.range(2, 20).forEach(timeMillis -> fixture.applyRecords(records, timeMillis));

    assertThat(fixture.table.getRetainedBytes()).isEqualTo(initialBytes);
    assertThat(fixture.readNotes(7, 10)).isEqualTo("x".repeat(100) + 7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "valid_from: since"})
  void freesReplacedTextsAndKeepsEveryNeededVersion(String setting) {
    TableFixture fixture = new TableFixture(setting);
    Random random = new Random(1);
    List<TreeMap<Long, String>> expected =
        Stream.generate(TreeMap<Long, String>::new).limit(4).toList();
    for (long timeMillis = 0; timeMillis < 2_000; timeMillis++) {
      int key = random.nextInt(expected.size());
      int choice = random.nextInt(4);
      String notes = choice == 0 ? null : String.valueOf(key).repeat((choice - 1) * 10_000);
      expected.get(key).put(timeMillis, notes);
      fixture.applyRecords(fixture.encodeRows(key, key + 1, _ -> notes), timeMillis);
      fixture.table.removeRowsBefore(timeMillis - 10);

      long readMillis = timeMillis - random.nextInt(11);
      int readKey = random.nextInt(expected.size());
      var entry = expected.get(readKey).floorEntry(readMillis);
      assertThat(fixture.readNotes(readKey, readMillis))
          .isEqualTo(entry == null ? null : entry.getValue());
    }

    assertThat(fixture.table.getRetainedBytes()).isLessThan(500_000);
  }

  @Test
  void storesNoRowForTheDeletionOfAnAbsentKey() {
    TableFixture fixture = new TableFixture("");
    fixture.applyRecords(fixture.encodeRows(5, 6, _ -> "notes"), 0);

    fixture.applyRecords(
        TableChange.encodeDeletion(fixture.plan, 0, createKeys(1_000)).recordsByShard().getLast(),
        10);

    assertThat(fixture.table.getKeyCount()).isOne();
    assertThat(fixture.readNotes(5, 9)).isEqualTo("notes");
    assertThat(fixture.readNotes(5, 10)).isNull();
  }

  @Test
  void encodesADeletionWithoutAValueForEachColumn() {
    String columns =
        IntStream.range(0, 200)
            .mapToObj("value_%d: INT"::formatted)
            .collect(Collectors.joining(", "));
    JobPlan plan =
        JobPlanner.planJob(
            """
            name: job
            source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, partition_key: id, event_time: ts}
            tables:
              wide: {columns: {id: BIGINT, notes: VARCHAR, %s}, primary_key: id}
            queries:
              counts:
                sql: >
                  SELECT window_end, COUNT(*) AS row_count
                  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                  GROUP BY window_end
            """
                .formatted(columns),
            new ClusterSize(1, 1));
    ColumnVector keys = createKeys(20_000);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    TableChange change = TableChange.encodeDeletion(plan, 0, keys);

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
        .isLessThan(200L * Long.BYTES * keys.getRowCount() / 2);
    assertThat(change.rowCount()).isEqualTo(keys.getRowCount());
  }

  @Test
  void joinsLongTextsInSlices() {
    TableFixture fixture = new TableFixture("");
    IntFunction<String> notesByKey = key -> key > 8 ? null : "x".repeat(key * key * 500) + key;
    fixture.applyRecords(fixture.encodeRows(0, 9, notesByKey), 0);
    RowBatch rows =
        RowBatch.fromRows(
            fixture.plan,
            LongStream.range(0, 1_001).mapToObj(id -> List.of(id, id / 100, 0L)).toList());
    new DerivedColumnEvaluator(fixture.plan).addDerivedColumns(rows);
    byte[] bytes =
        new BlockEncoder(fixture.plan).encodeBlocks(rows, 1, Long.MAX_VALUE).getFirst().bytes();
    int notesColumn = fixture.plan.aggregations().getFirst().groupColumnIndexes().getFirst();
    List<Long> joinedIds = new ArrayList<>();

    new BlockJoiner(fixture.plan, (_, _) -> fixture.table)
        .joinRows(
            (Block) new InputRecordCodec(fixture.plan).decodeRecord(bytes),
            0,
            slice -> {
              long textBytes = 0;
              for (int row = slice.getFirstRow(0); row < slice.getFirstRow(1); row++) {
                String notes = (String) slice.getValue(notesColumn, row);
                assertThat(notes).isEqualTo(notesByKey.apply((int) slice.getLong(1, row)));
                textBytes += notes == null ? 0 : notes.length();
                joinedIds.add(slice.getLong(0, row));
              }
              assertThat(textBytes).isLessThanOrEqualTo(1 << 20);
            });

    assertThat(joinedIds).isEqualTo(LongStream.range(0, 1_001).boxed().toList());
  }

  private static ColumnVector createKeys(int keyCount) {
    ColumnVector keys = new ColumnVector(ColumnType.of(ColumnType.Kind.BIGINT), keyCount);
    IntStream.range(0, keyCount).forEach(keys::appendLong);
    return keys;
  }
}
