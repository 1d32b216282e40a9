package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far a table has read its Kafka topic.
 *
 * @param commitCount the batches so far. A commit applies only if it raises this by one.
 * @param offsets the next offset of each partition
 * @param endOffsets the end of each partition: at the start of the load until that is read
 * @param reloadCause set while the table must be loaded again from the topic's start
 */
public record TableTopic(
    long commitCount,
    TopicIdentity identity,
    List<CommittedSourceOffset> offsets,
    List<Long> endOffsets,
    Stage stage,
    TableKeyLayout keyLayout,
    InvalidMessages invalidMessages,
    TableFailure.Summary failures,
    @Nullable String reloadCause) {
  /** The first version with {@link Stage}, {@link TableKeyLayout} and failures. */
  public static final int FIRST_VERSION_WITH_STAGE = 7;

  public static final TableTopic UNREAD =
      new TableTopic(
          0,
          TopicIdentity.MISSING,
          List.of(),
          List.of(),
          Stage.LOADING,
          TableKeyLayout.UNKNOWN,
          InvalidMessages.NONE,
          TableFailure.Summary.NONE,
          null);

  /** The progress of the first load. The ledger stores the ordinal. */
  public enum Stage {
    LOADING,
    /** The topic is read up to its end, but the table has failures. */
    INCOMPLETE,
    LOADED
  }

  /** Counts the invalid messages since the start of the latest load. */
  public record InvalidMessages(long count, @Nullable String lastDescription) {
    public static final InvalidMessages NONE = new InvalidMessages(0, null);
  }

  /** Returns the next commit, which reads no message. */
  public TableTopic createSuccessor(TableKeyLayout newKeyLayout, @Nullable String newReloadCause) {
    return new TableTopic(
        commitCount + 1,
        identity,
        offsets,
        endOffsets,
        stage,
        newKeyLayout,
        invalidMessages,
        failures,
        newReloadCause);
  }

  public TableTopic withCommitCount(long count) {
    return new TableTopic(
        count,
        identity,
        offsets,
        endOffsets,
        stage,
        keyLayout,
        invalidMessages,
        failures,
        reloadCause);
  }

  public TableTopic withOffsets(List<CommittedSourceOffset> newOffsets, List<Long> newEndOffsets) {
    return new TableTopic(
        commitCount,
        identity,
        newOffsets,
        newEndOffsets,
        stage,
        keyLayout,
        invalidMessages,
        failures,
        reloadCause);
  }

  /** Returns 0 for a partition whose end is unknown. */
  public long getEndOffset(int partitionIndex) {
    return partitionIndex < endOffsets.size() ? endOffsets.get(partitionIndex) : 0;
  }

  public boolean isLoaded() {
    return stage == Stage.LOADED;
  }

  /** Returns at least the number of messages before {@code ends} that are not read yet. */
  public long countOffsetsBefore(List<Long> ends) {
    return IntStream.range(0, ends.size())
        .mapToLong(
            index ->
                Math.max(
                    0,
                    ends.get(index) - (index < offsets.size() ? offsets.get(index).offset() : 0)))
        .sum();
  }

  public static TableTopic readFrom(ByteReader reader, int version) {
    if (version < FIRST_VERSION_WITH_STAGE) {
      return readVersion6(reader);
    }
    return new TableTopic(
        reader.readVarLong(),
        TopicIdentity.readFrom(reader),
        reader.readList(() -> CommittedSourceOffset.readFrom(reader)),
        reader.readList(reader::readVarLong),
        Stage.values()[reader.readByte()],
        TableKeyLayout.readFrom(reader),
        new InvalidMessages(reader.readVarLong(), reader.readOptional(reader::readString)),
        TableFailure.Summary.readFrom(reader),
        reader.readOptional(reader::readString));
  }

  public void writeTo(ByteWriter writer) {
    identity.writeTo(writer.writeVarLong(commitCount));
    writer
        .writeList(offsets, offset -> offset.writeTo(writer))
        .writeList(endOffsets, writer::writeVarLong)
        .writeByte(stage.ordinal());
    keyLayout.writeTo(writer);
    writer
        .writeVarLong(invalidMessages.count)
        .writeOptional(invalidMessages.lastDescription, writer::writeString);
    failures.writeTo(writer);
    writer.writeOptional(reloadCause, writer::writeString);
  }

  private static TableTopic readVersion6(ByteReader reader) {
    long commitCount = reader.readVarLong();
    TopicIdentity identity = TopicIdentity.readFrom(reader);
    List<Long> nextOffsets = reader.readList(reader::readVarLong);
    List<Long> epochs = reader.readList(reader::readSignedVarLong);
    List<Long> ends = reader.readList(reader::readVarLong);
    var invalidMessages =
        new InvalidMessages(reader.readVarLong(), reader.readOptional(reader::readString));
    var keyLayout = new TableKeyLayout(reader.readByte(), 0, 0, 0, false);
    String lossMessage = reader.readOptional(reader::readString);
    reader.readVarLong(); // The time at which the table was caught up is unused.
    List<CommittedSourceOffset> offsets = new ArrayList<>();
    for (long epoch : epochs) {
      offsets.add(
          new CommittedSourceOffset(
              0, nextOffsets.get(offsets.size()), epoch < 0 ? null : (int) epoch, 0));
    }
    boolean isLoaded =
        commitCount > 0
            && IntStream.range(0, ends.size())
                .allMatch(index -> nextOffsets.get(index) >= ends.get(index));
    return new TableTopic(
        commitCount,
        identity,
        offsets,
        ends,
        isLoaded ? Stage.LOADED : Stage.LOADING,
        keyLayout,
        invalidMessages,
        TableFailure.Summary.NONE,
        // Its remedy follows a semicolon.
        lossMessage == null ? null : lossMessage.split(";", -1)[0]);
  }
}
