package dev.ridethrough.gateway.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerTime;
import org.junit.jupiter.api.Test;

class LoadTableTest {
  private final LedgerTime time = new LedgerTime();
  private LoadTable table = new LoadTable(time);

  @Test
  void connectsReorderedAndRepeatedSequencesAcrossSnapshot() {
    for (long sequence : new long[] {0, 3, 0, 2}) {
      addCommit("file-a", sequence);
    }
    ByteWriter writer = new ByteWriter();
    table.writeTo(writer);
    table = new LoadTable(time);
    table.readFrom(new ByteReader(writer.toByteArray()));
    assertThat(table.getLoad("file-a").nextSequence()).isEqualTo(1);
    assertThat(table.getLoad("file-a").computeEndSequence()).isEqualTo(4);

    addCommit("file-a", 1);

    assertThat(table.getLoad("file-a").nextSequence()).isEqualTo(4);
  }

  @Test
  void forgetsOldestLoadAndReportsItsTime() {
    for (int index = 0; index <= LoadTable.MAX_LOAD_COUNT; index++) {
      time.advanceTime(1_000 + index);
      addCommit("file-" + index, 0);
      addCommit("meter-" + index, 0);
    }

    assertThat(table.getLoad("file-0")).isEqualTo(new StoredLoad(0, 0, 0, 1_000));
    assertThat(table.getLoad("file-1").nextSequence()).isEqualTo(1);
  }

  private void addCommit(String producerId, long sequence) {
    table.addCommit(
        new LedgerCommand.Commit(
            sequence,
            AcceptedRange.ALL,
            TimeRanges.EMPTY,
            null,
            new ProducerHeaders(producerId, sequence, null),
            false,
            new BlockRanges(),
            0,
            0,
            null,
            null));
  }
}
