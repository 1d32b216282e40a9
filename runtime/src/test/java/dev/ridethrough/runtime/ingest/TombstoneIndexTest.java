package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.MemoryPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TombstoneIndexTest {
  private final TombstoneIndex index =
      new TombstoneIndex(new MemoryPool(1 << 20).createReservation("tombstones"));

  /** The key has tombstones at the offsets 3 and 5, and rows at the others. */
  @ParameterizedTest
  @CsvSource({"'', false", "1, true", "1 3 4, true", "1 5, false", "1 6, false", "5 6, false"})
  void findsALoadedRowWhoseTombstoneHasBeenRemoved(String loadedOffsets, boolean expected) {
    index.addTombstone(7, 3);
    index.addTombstone(7, 5);

    index.addLoadedMessage(8, 0);
    loadedOffsets
        .chars()
        .filter(Character::isDigit)
        .forEach(digit -> index.addLoadedMessage(7, digit - '0'));

    assertThat(index.mayLackDeletion()).isEqualTo(expected);
  }

  @Test
  void provesNothingAboveItsMemoryLimit() {
    for (long keyHash = 0; keyHash < 10_000; keyHash++) {
      index.addTombstone(keyHash, keyHash);
    }

    assertThat(index.mayLackDeletion()).isTrue();
  }
}
