package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed position of one partition of a Kafka source.
 *
 * @param version random for each commit, and 0 before the first
 * @param offset every earlier message has been committed, and no other
 * @param leaderEpoch of the message before {@code offset}, if known; reveals a truncation
 * @param reachedMillis the event time that the committed messages have reached
 * @param truncations where the reader had got to before each truncation of the partition
 * @param needsReset whether a truncation has paused the partition until the source is reset
 * @param isLookupEpoch whether {@code leaderEpoch} is instead that of the leader at the lookup of
 *     {@code offset}, in which no message may have been written
 */
public record CommittedSourceOffset(
    long version,
    long offset,
    @Nullable Integer leaderEpoch,
    long reachedMillis,
    List<Truncation> truncations,
    boolean needsReset,
    boolean isLookupEpoch) {
  private static final int HAS_EPOCH_FLAG = 1;

  /** Since format version 3. */
  private static final int HAS_TRUNCATIONS_FLAG = 2;

  /** Since format version 6. */
  private static final int NEEDS_RESET_FLAG = 4;

  /** Since format version 7. */
  private static final int LOOKUP_EPOCH_FLAG = 8;

  /**
   * The messages before {@code offset} of {@code leaderEpoch} and earlier epochs have been read. An
   * unclean leader election can bring them back.
   */
  public record Truncation(int leaderEpoch, long offset) {}

  /** Creates the committed offset of a partition that has never been truncated. */
  public CommittedSourceOffset(
      long version, long offset, @Nullable Integer leaderEpoch, long reachedMillis) {
    this(version, offset, leaderEpoch, reachedMillis, List.of(), false, false);
  }

  /** Returns the position at an offset that a leader with {@code lookupEpoch} has listed. */
  public static CommittedSourceOffset fromLookup(
      long version, long offset, @Nullable Integer lookupEpoch) {
    return new CommittedSourceOffset(
        version, offset, lookupEpoch, 0, List.of(), false, lookupEpoch != null);
  }

  public static CommittedSourceOffset createInitial(long offset) {
    return new CommittedSourceOffset(0, offset, null, 0);
  }

  public CommittedSourceOffset incrementVersion() {
    return new CommittedSourceOffset(
        version + 1, offset, leaderEpoch, reachedMillis, truncations, needsReset, isLookupEpoch);
  }

  /** Never moves back, because the earlier messages have been counted. */
  public CommittedSourceOffset resumeAt(
      long newVersion, long minOffset, @Nullable Integer lookupEpoch) {
    boolean usesLookup = minOffset > offset || leaderEpoch == null;
    return new CommittedSourceOffset(
        newVersion,
        Math.max(offset, minOffset),
        usesLookup ? lookupEpoch : leaderEpoch,
        reachedMillis,
        truncations,
        false,
        usesLookup ? lookupEpoch != null : isLookupEpoch);
  }

  public static CommittedSourceOffset readFrom(ByteReader reader) {
    long version = reader.readLong();
    long offset = reader.readVarLong();
    int flags = reader.readByte();
    return new CommittedSourceOffset(
        version,
        offset,
        (flags & HAS_EPOCH_FLAG) == 0 ? null : reader.readVarInt(),
        reader.readVarLong(),
        (flags & HAS_TRUNCATIONS_FLAG) == 0
            ? List.of()
            : reader.readList(() -> new Truncation(reader.readVarInt(), reader.readVarLong())),
        (flags & NEEDS_RESET_FLAG) != 0,
        (flags & LOOKUP_EPOCH_FLAG) != 0);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(version).writeVarLong(offset);
    writer.writeByte(
        (leaderEpoch == null ? 0 : HAS_EPOCH_FLAG)
            | (truncations.isEmpty() ? 0 : HAS_TRUNCATIONS_FLAG)
            | (needsReset ? NEEDS_RESET_FLAG : 0)
            | (isLookupEpoch ? LOOKUP_EPOCH_FLAG : 0));
    if (leaderEpoch != null) {
      writer.writeVarLong(leaderEpoch);
    }
    writer.writeVarLong(reachedMillis);
    if (!truncations.isEmpty()) {
      writer.writeList(
          truncations, each -> writer.writeVarLong(each.leaderEpoch).writeVarLong(each.offset));
    }
  }
}
