package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** What all clients have been told about one topic. Any two statements must agree. */
final class TopicHistory {
  final String topic;
  private final NavigableMap<Long, Long> idsByOffset = new TreeMap<>();
  private final Map<Long, Long> offsetsById = new HashMap<>();
  private final Map<Long, Long> timestampsByOffset = new HashMap<>();
  private final List<Integer> hashesById = new ArrayList<>();
  private final List<Long> minOffsetsById = new ArrayList<>();
  long requestedTrimOffset;

  TopicHistory(String topic) {
    this.topic = topic;
  }

  long getEndOffset() {
    return idsByOffset.isEmpty() ? 0 : idsByOffset.lastKey() + 1;
  }

  byte[] createValue(int byteCount) {
    byte[] value = new byte[byteCount];
    new SplittableRandom(hashesById.size()).nextBytes(value);
    ByteBuffer.wrap(value).putLong(hashesById.size());
    hashesById.add(Arrays.hashCode(value));
    minOffsetsById.add(getEndOffset());
    return value;
  }

  void checkOffset(long offset, byte[] value) {
    long id = ByteBuffer.wrap(value).getLong();
    assertThat(idsByOffset.computeIfAbsent(offset, _ -> id))
        .as("the record at offset=%d", offset)
        .isEqualTo(id);
    assertThat(offsetsById.computeIfAbsent(id, _ -> offset))
        .as("the offset of id=%d", id)
        .isEqualTo(offset);
    assertThat(offset)
        .as("the order of id=%d", id)
        .isGreaterThanOrEqualTo(minOffsetsById.get((int) id));
    assertThat(Arrays.hashCode(value))
        .as("the content of id=%d", id)
        .isEqualTo(hashesById.get((int) id));
  }

  void checkRecord(LogRecord record, long expectedOffset) {
    assertThat(record.offset())
        .as("the next offset of a cursor")
        .isBetween(expectedOffset, Math.max(expectedOffset, requestedTrimOffset));
    checkOffset(record.offset(), record.value());
    assertThat(timestampsByOffset.computeIfAbsent(record.offset(), _ -> record.timestampMillis()))
        .isEqualTo(record.timestampMillis());
  }
}
