package dev.ridethrough.worker.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.PlainBlocks;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.core.table.TableRecord;
import dev.ridethrough.core.table.TableShards;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionedTableTest {
  private static final int KEY_COUNT = 4;
  private static final String JOB_FILE =
      """
      name: job
      source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, partition_key: id, event_time: ts}
      tables:
        meters: {columns: {meter_id: BIGINT, feeder_id: BIGINT, since: TIMESTAMP}, primary_key: meter_id, %s}
      queries:
        counts:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_end
      """;

  private JobPlan plan = planJob("valid_from: since");

  @ParameterizedTest
  @ValueSource(strings = {"", "valid_from: since"})
  void replacesAllRowsAsIfEveryKeyHadBeenDeleted(String setting) {
    plan = planJob(setting);
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      VersionedTable actual = createTable();
      VersionedTable expected = createTable();
      for (long effectiveMillis = 0; effectiveMillis < 20; effectiveMillis += random.nextInt(4)) {
        boolean replaces = random.nextBoolean();
        if (replaces) {
          actual.startReplacement();
          for (long key = 0; key < KEY_COUNT; key++) {
            expected.applyRows(encodeRow(key, null, 0), effectiveMillis);
          }
        }
        for (int count = random.nextInt(5); count > 0; count--) {
          Long feederId = random.nextInt(4) == 0 ? null : random.nextLong(3);
          Block block = encodeRow(random.nextLong(KEY_COUNT), feederId, random.nextLong(25));
          actual.applyRows(block, effectiveMillis);
          expected.applyRows(block, effectiveMillis);
        }
        if (replaces) {
          actual.finishReplacement(effectiveMillis);
        }
      }

      for (long key = 0; key < KEY_COUNT; key++) {
        assertThat(listFeeders(actual, key, 25))
            .as("seed=%d", seed)
            .isEqualTo(listFeeders(expected, key, 25));
      }
    }
  }

  @Test
  void keepsTheVersionsBeforeATombstoneAndAppliesARowThatFollowsIt() {
    VersionedTable table = createTable();
    table.applyRows(encodeRow(0, 7L, 1), 0);
    table.applyRows(encodeRow(0, 8L, 3), 0);

    table.applyRows(encodeRow(0, null, 4), 0);
    assertThat(listFeeders(table, 0, 5)).containsExactly(null, 7L, 7L, 8L, null);

    table.applyRows(encodeRow(0, 9L, 2), 0);
    assertThat(listFeeders(table, 0, 5)).containsExactly(null, 7L, 9L, 9L, 9L);
  }

  private VersionedTable createTable() {
    return new VersionedTable(plan.tables().getFirst(), TableShards.COPIED_PARTITION);
  }

  /** Returns the key's feeder at each time before {@code endMillis}. */
  private List<Object> listFeeders(VersionedTable table, long key, long endMillis) {
    TablePlan definition = plan.tables().getFirst();
    RowSet probes =
        new KeyProbes(TableShards.listStoredColumns(definition), 0)
            .loadKeys(encodeRow(key, null, 0), 0);
    return LongStream.range(0, endMillis)
        .mapToObj(
            timeMillis ->
                table
                    .gatherColumn(table.findRows(probes, timeMillis, _ -> timeMillis), 1)
                    .getValue(0))
        .toList();
  }

  /** A null {@code feederId} gives a deletion at {@code timeMillis}. */
  private Block encodeRow(long key, Long feederId, long timeMillis) {
    TablePlan table = plan.tables().getFirst();
    List<ColumnVector> columns =
        table.columns().stream().map(column -> new ColumnVector(column.type(), 1)).toList();
    columns.get(0).appendValue(key);
    columns.get(1).appendValue(feederId);
    columns.get(2).appendValue(feederId == null ? null : timeMillis);
    byte[] record =
        TableChange.encodeChange(plan, 0, columns, _ -> feederId == null, _ -> timeMillis)
            .recordsByShard()
            .getLast()
            .getFirst();
    var rows = (TableRecord.Rows) TableRecord.decodeRecord(new ByteReader(record));
    return PlainBlocks.decodeBlock(TableShards.listStoredColumns(table), rows.block());
  }

  private static JobPlan planJob(String setting) {
    return JobPlanner.planJob(JOB_FILE.formatted(setting), new ClusterSize(1, 1));
  }
}
