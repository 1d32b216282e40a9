package dev.ridethrough.migration;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import java.util.List;
import java.util.function.Consumer;

/** Read access to the log that an earlier release kept in a Kafka cluster. Thread-safe. */
interface SourceLog {
  /** The records of one partition from {@code startOffset} up to {@code endOffset}. */
  record Range(LogPartition partition, String topicId, long startOffset, long endOffset) {
    Range withStartOffset(long offset) {
      return new Range(partition, topicId, offset, endOffset);
    }

    String formatName() {
      return KafkaDirectory.formatName(partition);
    }
  }

  /** Returns the retained range of each partition by index, or none if the topic does not exist. */
  List<Range> listRanges(String topic);

  /** Passes every record of {@code range} to {@code consumer}, in order and in non-empty lists. */
  void readRecords(Range range, Consumer<List<LogRecord>> consumer);
}
