package dev.ridethrough.gateway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.block.Series;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.gateway.batch.BlockRanges;
import org.junit.jupiter.api.Test;

class ManifestTableTest {
  private static final Series FIRST_PANE = new Series(0, 1_000, 7);
  private static final Series SECOND_PANE = new Series(1_000, 2_000, 7);

  private final ManifestTable table = new ManifestTable(1);

  @Test
  void keepsBlockOfLaterPaneThatPrecedesReleasedBlocks() {
    table.addBlocks(createBlock(SECOND_PANE, 0, 3));
    table.addBlocks(createBlock(FIRST_PANE, 0, 9));
    table.addClose(0, 1_000);
    table.releasePanes(1_000);

    assertThat(table.getTrimPosition(0)).isEqualTo(new InputPosition(3, 1_000));
    assertThat(table.getEntryCount()).isEqualTo(1);
  }

  @Test
  void refusesUncommittedBlockBeforeTrimOffsetAfterRestoringSnapshot() {
    table.addBlocks(createBlock(FIRST_PANE, 0, 9));
    table.addClose(0, 1_000);
    table.releasePanes(1_000);
    ByteWriter snapshot = new ByteWriter();
    table.writeTo(snapshot);
    ManifestTable restored = new ManifestTable(1);
    restored.readFrom(new ByteReader(snapshot.toByteArray()));

    assertThat(restored.isTrimmed(createBlock(SECOND_PANE, 0, 3))).isTrue();
    assertThat(restored.isTrimmed(createBlock(SECOND_PANE, 1, 10))).isFalse();
  }

  @Test
  void admitsBlocksAfterReleaseIfLogReportsOneOffsetForAllAppends() {
    table.addBlocks(createBlock(FIRST_PANE, 0, 1));
    table.addClose(0, 1_000);
    table.releasePanes(1_000);

    assertThat(table.isTrimmed(createBlock(SECOND_PANE, 0, 1))).isFalse();
  }

  @Test
  void createsNoManifestOfReleasedPane() {
    table.addBlocks(createBlock(FIRST_PANE, 0, 0));
    table.addBlocks(createBlock(SECOND_PANE, 0, 1));
    table.addClose(0, 2_000);
    table.releasePanes(1_000);

    assertThat(table.createManifests(0, new Seal(1_000, 0))).isEmpty();
    Manifest manifest = table.createManifests(0, new Seal(2_000, 0)).getFirst();
    assertThat(manifest.startMillis()).isEqualTo(1_000);
    assertThat(manifest.blocks().sequencesBySeries()).containsOnlyKeys(SECOND_PANE);
  }

  private static BlockRanges createBlock(Series series, long sequence, long offset) {
    BlockRanges blocks = new BlockRanges();
    blocks.addBlock(series, 0, sequence, offset);
    return blocks;
  }
}
