package dev.ridethrough.worker.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.table.ShardReader;
import dev.ridethrough.core.table.TableRecord;
import dev.ridethrough.core.table.TableSink;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader applies snapshots and changes that are larger than the rows that it may hold. */
class ShardReaderTest {
  private static final int RECORD_COUNT = 40;
  private static final String NOTES = "a b,".repeat(125_000);
  private static final List<Long> ALL_KEYS = LongStream.range(0, RECORD_COUNT).boxed().toList();

  private static final class AppliedKeys implements TableSink {
    final List<Long> keys = new ArrayList<>();

    @Override
    public void applyRows(int tableIndex, Block block, long effectiveMillis) {
      keys.add(block.getLong(0, 0));
    }

    @Override
    public void startReplacement(int tableIndex, long effectiveMillis) {
      keys.clear();
    }
  }

  private final TableFixture fixture = new TableFixture("");
  private final List<byte[]> records = new ArrayList<>();
  private long startOffset;
  private int openCursorCount;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void appliesRowsInTheirListedOrderWithBoundedMemory(boolean isSnapshot) {
    appendChange();
    startOffset = isSnapshot ? appendSnapshot() : 0;
    ShardReader<AppliedKeys> reader = openReader();

    readUntil(reader, () -> reader.getVersion(0) == 1 && reader.isSettled());

    assertThat(reader.getSink(0).keys).isEqualTo(ALL_KEYS);
    assertThat(reader.getPendingBytes()).isZero();
    assertThat(openCursorCount).isOne();
  }

  @Test
  void continuesFromASnapshotIfEvictedRowsAreTrimmed() {
    appendChange();
    ShardReader<AppliedKeys> reader = openReader();
    readUntil(reader, () -> reader.getSink(0).keys.size() == 3);

    startOffset = appendSnapshot();
    readUntil(reader, () -> reader.getVersion(0) == 1 && reader.isSettled());

    assertThat(reader.getSink(0).keys).isEqualTo(ALL_KEYS);
    reader.close();
    assertThat(openCursorCount).isZero();
  }

  private static void readUntil(ShardReader<AppliedKeys> reader, BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(reader.runStep()).isTrue();
      assertThat(reader.getPendingBytes()).isLessThan(9 << 20);
    }
  }

  private void appendChange() {
    var change = new TableRecord.Change(1, 0, appendRows(null));
    records.add(
        new TableRecord.Publication(0, 1, records.size(), 0, List.of(change)).encodeRecord());
  }

  /** Returns its base offset. */
  private long appendSnapshot() {
    long baseOffset = records.size();
    List<Long> offsets = appendRows(0);
    records.add(new TableRecord.Snapshot(0, 1, 1, 0, baseOffset, offsets).encodeRecord());
    return baseOffset;
  }

  /** Appends a record for each key, in random order and some twice, and returns their offsets. */
  private List<Long> appendRows(Integer snapshotPartition) {
    List<Integer> keys = new ArrayList<>(IntStream.range(0, RECORD_COUNT + 5).boxed().toList());
    Collections.shuffle(keys, new Random(1));
    Long[] offsets = new Long[RECORD_COUNT];
    for (int index : keys) {
      int key = index % RECORD_COUNT;
      byte[] record = fixture.encodeRows(key, key + 1, _ -> NOTES).getFirst();
      var rows = (TableRecord.Rows) TableRecord.decodeRecord(new ByteReader(record));
      offsets[key] = (long) records.size();
      records.add(new TableRecord.Rows(0, snapshotPartition, rows.block()).encodeRecord());
    }
    return Arrays.asList(offsets);
  }

  private ShardReader<AppliedKeys> openReader() {
    Log log =
        (Log)
            Proxy.newProxyInstance(
                Log.class.getClassLoader(),
                new Class<?>[] {Log.class},
                (_, _, arguments) -> openCursor((Long) arguments[1]));
    return new ShardReader<>(
        log,
        Topics.getTableShard(new UUID(0, 0), 0),
        Log.ReadClass.REPLAY,
        () -> fixture.plan,
        List.of(0),
        _ -> new AppliedKeys());
  }

  private LogCursor openCursor(long firstOffset) {
    openCursorCount++;
    return new LogCursor() {
      private long nextOffset = firstOffset;

      @Override
      public LogRecord pollRecord() {
        long offset = Math.max(nextOffset, startOffset);
        if (offset == records.size()) {
          return null;
        }
        nextOffset = offset + 1;
        return new LogRecord(offset, 0, records.get((int) offset));
      }

      @Override
      public void close() {
        openCursorCount--;
      }
    };
  }
}
