package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** When the first load of a topic that Kafka compacts meanwhile may end. */
class CompactedTableLoadTest extends TableTopicFixture {
  /** The reader is replaced between the load and the pass that would find the missed deletion. */
  @Test
  void repeatsAnInterruptedLoadOfACompactedTopic() throws Exception {
    createTopic(1, EAGER_COMPACTION);
    table.updateSettings("compacted: true");
    sendRow(0, 1, 1);
    try (var open = openTransaction(name, 2, null)) {
      table.readUntil(() -> table.getRows().containsKey(1L));
      open.commitTransaction();
    }
    long tombstoneOffset = sendValue(0, 1, null);
    compactUpTo(tombstoneOffset);
    table.readUntil(
        () ->
            table.topic.offsets().getFirst().offset() > tombstoneOffset
                && table.topic.countOffsetsBefore(table.topic.endOffsets()) == 0);

    table.restartReader();
    table.readUntil(() -> table.topic.isLoaded());

    assertThat(table.getRows()).isEqualTo(Map.of(2L, 1L));
  }

  /** An open transaction holds the load. Large rows put the update beyond the next batch. */
  @Test
  void loadsAKeyWhoseRowIsReplacedAndRemovedDuringTheLoad() throws Exception {
    Map<String, String> configs = new HashMap<>(EAGER_COMPACTION);
    configs.put("segment.bytes", "1048576");
    createTopic(1, configs);
    table.updateSettings("compacted: true");
    sendRow(0, 5, 1);
    long replacedOffset;
    try (var open = openTransaction(name, 6, formatRow(6, 1))) {
      // A fetch that is in flight at the commit ends with the transaction's segment.
      timestamp += 10;
      replacedOffset = sendValue(0, 1, formatRow(1, 1));
      table.readUntil(() -> table.getRows().containsKey(5L));
      open.commitTransaction();
    }
    byte[] padding = new byte[600_000];
    new SplittableRandom(1).nextBytes(padding);
    for (long meterId = 10; meterId < 25; meterId++) {
      sendValue(
          0,
          meterId,
          "{\"meter_id\": %d, \"feeder_id\": 1, \"padding\": \"%s\"}"
              .formatted(meterId, Base64.getEncoder().encodeToString(padding)));
    }
    sendRow(0, 1, 2);
    compactBetween(replacedOffset, replacedOffset);

    table.readUntil(() -> table.topic.isLoaded());

    assertThat(table.getRows()).containsEntry(1L, 2L);
  }
}
