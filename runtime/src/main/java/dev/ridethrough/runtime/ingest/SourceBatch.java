package dev.ridethrough.runtime.ingest;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.gateway.ingest.SourceCheckpoint.OffsetRange;
import dev.ridethrough.core.gateway.ingest.SourceRead;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/** The messages that one cycle has read from a source, by partition index. */
record SourceBatch(List<Partition> partitions) {
  /** {@code value} is empty if the message has none. */
  record Message(int partition, long offset, byte[] value) {}

  /**
   * {@code position} follows the messages; the other components are those of {@link SourceRead}.
   */
  record Partition(
      List<Message> messages,
      OffsetAndMetadata position,
      long endOffset,
      boolean isAtOpenTransaction) {
    OffsetRange getRange() {
      return new OffsetRange(
          messages.isEmpty() ? position.offset() : messages.getFirst().offset(),
          position.offset(),
          position.leaderEpoch().orElse(null));
    }
  }

  /** Returns the messages in the order of the batch's rows. */
  List<Message> listMessages() {
    return partitions.stream().flatMap(partition -> partition.messages.stream()).toList();
  }

  List<OffsetRange> listRanges() {
    return partitions.stream().map(Partition::getRange).toList();
  }

  List<SourceRead> listReads() {
    List<SourceRead> reads = new ArrayList<>();
    for (Partition partition : partitions) {
      int fromRow = reads.isEmpty() ? 0 : reads.getLast().toRow();
      reads.add(
          new SourceRead(
              fromRow,
              fromRow + partition.messages.size(),
              partition.position.offset(),
              partition.endOffset,
              partition.isAtOpenTransaction));
    }
    return reads;
  }

  /** Returns an ID that changes with any message's offset or value, or null without messages. */
  @Nullable Long computeBatchId(long checkpointVersion) {
    List<Message> messages = listMessages();
    HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(checkpointVersion);
    for (Message message : messages) {
      hash.putInt(message.partition()).putLong(message.offset()).putByteArray(message.value());
    }
    return messages.isEmpty() ? null : hash.getAsLong();
  }
}
