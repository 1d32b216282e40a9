package dev.ridethrough.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.EncodedBlock;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.Series;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TextFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommitFilterTest {
  /** A heap histogram of a worker showed about 550 bytes for each pending block of one row. */
  private static final int MIN_HEAP_BYTES_PER_BLOCK = 500;

  @Test
  void countsDecodedSizeOfSmallPendingBlocks() {
    List<Column> columns =
        List.of(
            new Column("id", ColumnType.of(ColumnType.Kind.BIGINT)),
            new Column("ts", ColumnType.of(ColumnType.Kind.TIMESTAMP)));
    SourcePlan source = new SourcePlan("events", columns, 0, 1, 0, 0, 0, TextFormat.DEFAULT, null);
    JobPlan plan =
        new JobPlan(
            "job",
            source,
            List.of(),
            new PartitionLayout(1, 1, 4),
            1_000,
            List.of(),
            List.of(),
            null,
            0,
            null,
            null);
    RowBatch rows =
        RowBatch.fromRows(
            plan, LongStream.range(0, 1_000).mapToObj(pane -> List.of(1L, pane * 1_000)).toList());
    CommitFilter filter =
        new CommitFilter(
            new InputRecordCodec(plan),
            Topics.getInput(new UUID(1, 2), 0),
            new MemoryPool(1 << 30),
            _ -> true);

    for (EncodedBlock block : new BlockEncoder(plan).encodeBlocks(rows, 1, Long.MAX_VALUE)) {
      long sequence = block.paneStartMillis() / 1_000;
      InputRecordCodec.labelBlock(block.bytes(), new Series(0, 1_000_000, 7), sequence);
      assertThat(filter.addRecord(new LogRecord(sequence, 0, block.bytes()))).isNotNull();
    }

    assertThat(filter.getPendingBytes()).isGreaterThan(1_000L * MIN_HEAP_BYTES_PER_BLOCK);
  }
}
