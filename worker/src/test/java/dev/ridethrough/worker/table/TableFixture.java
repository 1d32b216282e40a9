package dev.ridethrough.worker.table;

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
import java.util.List;
import java.util.function.IntFunction;

/** A job that joins a copied table with a text. */
final class TableFixture {
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {id: BIGINT, site_id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        partitions: 1
      tables:
        sites: {columns: {site_id: BIGINT, notes: VARCHAR, since: TIMESTAMP}, primary_key: site_id, %s}
      queries:
        counts:
          sql: >
            SELECT window_end, s.notes, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)) AS e
            LEFT JOIN sites AS s ON e.site_id = s.site_id
            GROUP BY window_end, s.notes
      """;

  final JobPlan plan;
  final TablePlan definition;
  final VersionedTable table;

  TableFixture(String tableSetting) {
    plan = JobPlanner.planJob(JOB_FILE.formatted(tableSetting), new ClusterSize(1, 1));
    definition = plan.tables().getFirst();
    table = new VersionedTable(definition, TableShards.COPIED_PARTITION);
  }

  /** Returns the records that write the keys in {@code [fromKey, toKey)}. */
  List<byte[]> encodeRows(int fromKey, int toKey, IntFunction<String> notesByKey) {
    List<ColumnVector> columns =
        definition.columns().stream().map(column -> new ColumnVector(column.type(), 1)).toList();
    for (int key = fromKey; key < toKey; key++) {
      columns.get(0).appendLong(key);
      columns.get(1).appendValue(notesByKey.apply(key));
      columns.get(2).appendLong(0);
    }
    return TableChange.encodeChange(plan, 0, columns, _ -> false).recordsByShard().getLast();
  }

  void applyRecords(List<byte[]> records, long effectiveMillis) {
    records.forEach(record -> table.applyRows(decodeBlock(record), effectiveMillis));
  }

  Object readNotes(int key, long timeMillis) {
    Block block = decodeBlock(encodeRows(key, key + 1, _ -> null).getFirst());
    int[] references =
        table.findRows(
            new KeyProbes(TableShards.listStoredColumns(definition), 0).loadKeys(block, 0),
            timeMillis,
            _ -> timeMillis);
    return table.gatherColumn(references, 1).getValue(0);
  }

  private Block decodeBlock(byte[] record) {
    var rows = (TableRecord.Rows) TableRecord.decodeRecord(new ByteReader(record));
    return PlainBlocks.decodeBlock(TableShards.listStoredColumns(definition), rows.block());
  }
}
