package dev.ridethrough.core.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class BlockEncoderTest {
  private static final long PANE_MILLIS = 10_000;
  private static final JobPlan PLAN =
      createPlan(
          new PartitionLayout(10, 3, 4), Kind.BIGINT, Kind.TIMESTAMP, Kind.BIGINT, Kind.VARCHAR);

  @Property(seed = "1", tries = 300)
  void storesEachRowOnceInItsPaneAndPartition(@ForAll long seed) {
    Random random = new Random(seed);
    List<List<Object>> rows = generateRows(random, random.nextInt(200), 50_000, 9);
    List<List<Object>> decodedRows = new ArrayList<>();
    for (EncodedBlock encoded : encodeRows(PLAN, rows, Long.MAX_VALUE)) {
      Block block = decodeBlock(encoded.bytes());
      assertThat(block.getRowCount()).isEqualTo(encoded.rowCount());
      assertThat(block.getPaneStartMillis()).isEqualTo(encoded.paneStartMillis());
      for (int partition = 0; partition < 10; partition++) {
        for (List<Object> row : listRows(block, partition)) {
          assertThat(computePartition(row.get(0), 10)).isEqualTo(partition);
          assertThat(PLAN.layout().getLogPartition(partition)).isEqualTo(encoded.logPartition());
          assertThat(PLAN.getPaneStart((Long) row.get(1))).isEqualTo(encoded.paneStartMillis());
          decodedRows.add(row);
        }
      }
    }
    assertThat(countRows(decodedRows)).isEqualTo(countRows(rows));
  }

  @Property(seed = "2", tries = 3)
  void retryAddsOnlyFormerlyFutureRowsToSplitBlocks(@ForAll long seed) {
    Random random = new Random(seed);
    List<List<Object>> rows = generateRows(random, 600, PANE_MILLIS, 60_000);
    Map<List<Long>, Long> admittedUntilByBlock = new HashMap<>();
    List<List<Object>> countedRows = new ArrayList<>();
    for (long limitMillis :
        List.of(random.nextLong(100), random.nextLong(PANE_MILLIS), PANE_MILLIS)) {
      for (EncodedBlock encoded : encodeRows(PLAN, rows, limitMillis)) {
        assertThat(encoded.bytes().length).isLessThanOrEqualTo(Log.MAX_RECORD_BYTES);
        Block block = decodeBlock(encoded.bytes());
        List<Long> key = List.of(block.getBlockId(), (long) encoded.logPartition());
        Block newRows = block.selectRowsAfter(admittedUntilByBlock.getOrDefault(key, -1L));
        admittedUntilByBlock.merge(key, block.getAdmittedUntilMillis(), Math::max);
        IntStream.range(0, 10)
            .forEach(partition -> countedRows.addAll(listRows(newRows, partition)));
      }
    }
    assertThat(admittedUntilByBlock).hasSizeGreaterThan(PLAN.layout().logPartitionCount());
    assertThat(countRows(countedRows)).isEqualTo(countRows(rows));
  }

  @Test
  void leavesOutInvalidRowsOversizedRowsAndExcludedPanes() {
    RowBatch batch =
        RowBatch.fromRows(
            PLAN,
            List.of(
                Arrays.asList(null, 5L, 1L, "a"),
                Arrays.asList(1L, -5L, 1L, "a"),
                List.of(1L, 5L, 1L, "x".repeat(Log.MAX_RECORD_BYTES)),
                List.of(1L, PANE_MILLIS, 1L, "a"),
                List.of(1L, 5L, 1L, "a")));
    List<EncodedBlock> blocks =
        new BlockEncoder(PLAN).encodeBlocks(batch, 1, Long.MAX_VALUE, pane -> pane == 0, null);
    assertThat(blocks).extracting(EncodedBlock::rowCount).containsExactly(1);
    assertThat(batch.listRejections()).extracting(Rejection::index).containsExactly(0, 1, 2);
  }

  @Test
  void packsRandomKeyAndFourNarrowColumnsInFifteenBytes() {
    JobPlan plan =
        createPlan(
            new PartitionLayout(64, 6, 8),
            Kind.BIGINT,
            Kind.TIMESTAMP,
            Kind.INT,
            Kind.INT,
            Kind.BIGINT);
    Random random = new Random(1);
    List<List<Object>> rows =
        Stream.generate(
                () ->
                    List.<Object>of(
                        random.nextLong(),
                        1_800_000_000_000L + random.nextInt(10_000),
                        random.nextInt(8000),
                        random.nextInt(200),
                        random.nextInt(-20_000, 20_000)))
            .limit(10_000)
            .toList();
    List<EncodedBlock> blocks = encodeRows(plan, rows, Long.MAX_VALUE);
    int maxHeaderBytes = 128;
    assertThat(blocks.stream().mapToInt(block -> block.bytes().length - maxHeaderBytes).sum())
        .isLessThanOrEqualTo(15 * rows.size());
  }

  /** The expected values come from the reference C implementation of XXH3. */
  @Property(seed = "4")
  void storesTextOfUniformLength(@ForAll @IntRange(max = 40) int length, @ForAll long seed) {
    Random random = new Random(seed);
    List<List<Object>> rows = generateRows(random, 50, 1, 9);
    for (List<Object> row : rows) {
      row.set(3, new String(random.ints(length, 'a', 'z').toArray(), 0, length));
    }
    List<List<Object>> decodedRows = new ArrayList<>();
    for (EncodedBlock encoded : encodeRows(PLAN, rows, Long.MAX_VALUE)) {
      Block block = decodeBlock(encoded.bytes());
      IntStream.range(0, 10).forEach(partition -> decodedRows.addAll(listRows(block, partition)));
    }
    assertThat(countRows(decodedRows)).isEqualTo(countRows(rows));
  }

  @Test
  void keepsPartitionFunctionOfStoredLogs() {
    assertThat(Stream.of(0L, -1L, 4711L, "VBCD000022").map(key -> computePartition(key, 1000)))
        .containsExactly(281, 35, 812, 564);
  }

  @Test
  void decodesManifest() {
    SequenceRanges sequences = new SequenceRanges();
    sequences.addRange(0, 7);
    sequences.addRange(9, 12);
    Manifest manifest = new Manifest(10_000, new Seal(20_000, 20_512), new BlockSet(), 41);
    manifest.blocks().addSequences(new Series(10_000, 20_000, -3), sequences);
    assertThat(new InputRecordCodec(PLAN).decodeRecord(InputRecordCodec.encodeManifest(manifest)))
        .isEqualTo(manifest);
  }

  @Property(seed = "3", tries = 5000)
  void failsOnlyWithFormatExceptionOnCorruptRecord(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] bytes =
        encodeRows(PLAN, generateRows(random, 9, 100, 9), Long.MAX_VALUE).getFirst().bytes();
    byte[] truncated = Arrays.copyOf(bytes, random.nextInt(bytes.length));
    assertThatThrownBy(() -> decodeBlock(truncated)).isInstanceOf(FormatException.class);
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 + random.nextInt(255));
    assertThatThrownBy(() -> decodeBlock(bytes)).isInstanceOf(FormatException.class);
  }

  private static JobPlan createPlan(PartitionLayout layout, Kind... kinds) {
    List<Column> columns =
        IntStream.range(0, kinds.length)
            .mapToObj(index -> new Column("column" + index, ColumnType.of(kinds[index])))
            .toList();
    SourcePlan source = new SourcePlan("events", columns, 0, 1, 0, 0, 0, TextFormat.DEFAULT, null);
    return new JobPlan(
        "job", source, List.of(), layout, PANE_MILLIS, List.of(), List.of(), null, 0, null, null);
  }

  private static List<List<Object>> generateRows(
      Random random, int rowCount, long endMillis, int maxTextLength) {
    int shift = random.nextInt(64);
    int nullPercent = random.nextInt(3) * 50;
    return Stream.generate(
            () ->
                Arrays.<Object>asList(
                    random.nextLong(),
                    random.nextLong(endMillis),
                    random.nextInt(100) < nullPercent ? null : random.nextLong() >> shift,
                    random.nextInt(4) == 0 ? null : "é".repeat(random.nextInt(maxTextLength / 2))))
        .limit(rowCount)
        .toList();
  }

  private static List<EncodedBlock> encodeRows(
      JobPlan plan, List<List<Object>> rows, long admittedUntilMillis) {
    return new BlockEncoder(plan)
        .encodeBlocks(RowBatch.fromRows(plan, rows), 42, admittedUntilMillis);
  }

  /** Decodes the block from the middle of a larger buffer, as a worker does after a fetch. */
  private static Block decodeBlock(byte[] bytes) {
    byte[] buffer = new byte[bytes.length + 20];
    Arrays.fill(buffer, (byte) -1);
    System.arraycopy(bytes, 0, buffer, 7, bytes.length);
    return (Block) new InputRecordCodec(PLAN).decodeRecord(buffer, 7, bytes.length);
  }

  private static List<List<Object>> listRows(Block block, int partition) {
    long[] keys = new long[block.getRowCount(partition)];
    ColumnQueue queue = new ColumnQueue(PLAN.listLogColumns(), 0);
    queue.appendSlice(block, block.getFirstRow(partition), keys.length);
    queue.readValues(0, 1, keys);
    List<List<Object>> rows = new ArrayList<>();
    for (long key : keys) {
      int row = block.getFirstRow(partition) + rows.size();
      rows.add(
          Arrays.asList(
              key, block.getLong(1, row), block.getValue(2, row), block.getValue(3, row)));
    }
    return rows;
  }

  private static Map<List<Object>, Long> countRows(List<List<Object>> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  private static int computePartition(Object key, int partitionCount) {
    ColumnVector keys =
        new ColumnVector(ColumnType.of(key instanceof String ? Kind.VARCHAR : Kind.BIGINT), 1);
    keys.appendValue(key);
    return Partitioner.computePartition(keys, 0, partitionCount);
  }
}
