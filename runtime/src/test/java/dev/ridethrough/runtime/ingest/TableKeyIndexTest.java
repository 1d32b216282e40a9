package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.entry.TableFailure;
import dev.ridethrough.runtime.ingest.TableKeyIndex.Outcome;
import org.junit.jupiter.api.Test;

/** The order of one key's messages in a table with valid_from. */
class TableKeyIndexTest {
  private final TableKeyIndex index = new TableKeyIndex(true);

  @Test
  void appliesDifferentVersionsOfALoadInAnyOrder() {
    index.startBatch(true);
    addMessage(0, 10, 6L);
    index.startBatch(true);

    assertThat(addMessage(1, 9, 1L)).isEqualTo(Outcome.APPLIED);
    assertThat(addMessage(1, 10, 3L)).isEqualTo(Outcome.APPLIED);
    assertThat(addMessage(2, 9, 6L)).isEqualTo(Outcome.OUTDATED);
    assertThat(addMessage(2, 10, 6L)).isEqualTo(Outcome.UNORDERED);
  }

  /** In a later change, it would outrank the newer version. */
  @Test
  void namesAnOlderVersionThatMissesTheChangeOfANewerOne() {
    index.startBatch(false);
    addMessage(0, 10, 6L);
    assertThat(addMessage(1, 8, 1L)).isEqualTo(Outcome.APPLIED);

    index.startBatch(false);
    assertThat(addMessage(1, 9, 3L)).isEqualTo(Outcome.UNORDERED);
  }

  @Test
  void namesAMessageThatCrossesADeletion() {
    index.startBatch(true);
    addMessage(0, 10, null);
    addMessage(0, 12, 6L);

    assertThat(addMessage(1, 9, 7L)).isEqualTo(Outcome.UNORDERED);
    assertThat(addMessage(1, 11, null)).isEqualTo(Outcome.UNORDERED);
  }

  /** A null {@code validFrom} gives a deletion. */
  private Outcome addMessage(int partitionIndex, long timestamp, Long validFrom) {
    var message = new TableMessage(partitionIndex, 0, timestamp, null, null, 0);
    message.primaryKey = 1L;
    message.version = validFrom == null ? TableFailure.DELETION_VERSION : validFrom;
    message.isDeletion = validFrom == null;
    return index.addMessage(message, Long.MAX_VALUE);
  }
}
