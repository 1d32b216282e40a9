package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far a table has read its Kafka topic.
 *
 * @param commitCount the batches so far. A commit applies only if it raises this by one.
 * @param offsets the next offset of each partition
 * @param leaderEpochs that of the message before each offset, or {@link #NO_EPOCH}
 * @param initialEndOffsets the end of each partition when the topic was first found
 * @param invalidCount the messages that were skipped
 * @param keyEncodingBits the encodings that the keys of the upserts have had; 0 before the first
 * @param lossMessage set once the topic has lost messages, after which it is never read again
 * @param caughtUpMillis a time at which the table had read all messages, or had no rows
 */
public record TableTopic(
    long commitCount,
    TopicIdentity identity,
    List<Long> offsets,
    List<Long> leaderEpochs,
    List<Long> initialEndOffsets,
    long invalidCount,
    @Nullable String lastInvalidMessage,
    int keyEncodingBits,
    @Nullable String lossMessage,
    long caughtUpMillis) {
  public static final long NO_EPOCH = -1;

  public static final TableTopic UNREAD =
      new TableTopic(
          0, TopicIdentity.MISSING, List.of(), List.of(), List.of(), 0, null, 0, null, 0);

  /** Returns the next commit, which ends the reading. */
  public TableTopic recordLoss(String message) {
    return new TableTopic(
        commitCount + 1,
        identity,
        offsets,
        leaderEpochs,
        initialEndOffsets,
        invalidCount,
        lastInvalidMessage,
        keyEncodingBits,
        message,
        caughtUpMillis);
  }

  /** Returns whether the table has all that its topic had when it was first found. */
  public boolean isLoaded() {
    return commitCount > 0 && countUnreadOffsets() == 0;
  }

  /** Returns at least the number of messages before the initial end that are not read yet. */
  public long countUnreadOffsets() {
    return IntStream.range(0, initialEndOffsets.size())
        .mapToLong(index -> Math.max(0, initialEndOffsets.get(index) - offsets.get(index)))
        .sum();
  }

  public static TableTopic readFrom(ByteReader reader) {
    return new TableTopic(
        reader.readVarLong(),
        TopicIdentity.readFrom(reader),
        reader.readList(reader::readVarLong),
        reader.readList(reader::readSignedVarLong),
        reader.readList(reader::readVarLong),
        reader.readVarLong(),
        reader.readOptional(reader::readString),
        reader.readByte(),
        reader.readOptional(reader::readString),
        reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    identity.writeTo(writer.writeVarLong(commitCount));
    writer
        .writeList(offsets, writer::writeVarLong)
        .writeList(leaderEpochs, writer::writeSignedVarLong)
        .writeList(initialEndOffsets, writer::writeVarLong)
        .writeVarLong(invalidCount)
        .writeOptional(lastInvalidMessage, writer::writeString)
        .writeByte(keyEncodingBits)
        .writeOptional(lossMessage, writer::writeString)
        .writeVarLong(caughtUpMillis);
  }
}
