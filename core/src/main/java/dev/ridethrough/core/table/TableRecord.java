package dev.ridethrough.core.table;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.log.LogRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record of one of a job's table topics, its <em>shards</em>. Each log partition has a shard for
 * the partitioned tables, and a last shard has the copied tables, as partition 0.
 *
 * <p>A change takes three steps. A gateway appends its {@link Rows}. The ledger commits their
 * offsets, and gives the change the next <em>table version</em> and its effective time. Then any
 * gateway appends a {@link Publication} to every shard. A record may be stored more than once.
 */
public sealed interface TableRecord {
  int VERSION = 2;

  /** Only a replacement marker needs a later one. */
  int FIRST_VERSION = 1;

  int ROWS_TAG = 1;
  int PUBLICATION_TAG = 2;
  int SNAPSHOT_TAG = 3;

  /**
   * A block with the columns of {@link TableShards#listStoredColumns}. It has no effect until a
   * publication or snapshot lists its offset.
   *
   * @param snapshotPartition the partition whose snapshot it is a part of; null in a change
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Rows(int tableIndex, @Nullable Integer snapshotPartition, byte[] block)
      implements TableRecord {
    /** Returns the first record of a change that replaces all rows of a table. It has no block. */
    static Rows createReplacementMarker(int tableIndex) {
      return new Rows(tableIndex, null, new byte[0]);
    }

    public boolean isReplacementMarker() {
      return block.length == 0;
    }
  }

  /**
   * The part of one committed change that is in one shard.
   *
   * @param effectiveMillis 0 for all times
   * @param offsets of its rows, in the order in which they apply
   */
  record Change(long version, long effectiveMillis, List<Long> offsets) {
    public static Change readFrom(ByteReader reader) {
      return new Change(
          reader.readVarLong(), reader.readVarLong(), reader.readList(reader::readVarLong));
    }

    public void writeTo(ByteWriter writer) {
      writer
          .writeVarLong(version)
          .writeVarLong(effectiveMillis)
          .writeList(offsets, writer::writeVarLong);
    }
  }

  /**
   * The versions after {@code afterVersion}, all of which earlier records have, up to {@code
   * lastVersion}.
   *
   * @param fenceOffset no later version has rows before it
   * @param completeUntilMillis no later version applies before this event time
   * @param changes omits the versions without rows in this shard
   */
  record Publication(
      long afterVersion,
      long lastVersion,
      long fenceOffset,
      long completeUntilMillis,
      List<Change> changes)
      implements TableRecord {}

  /**
   * All tables of one partition at {@code version}.
   *
   * @param generation exceeds those of the partition's snapshots that its writer has read
   * @param baseOffset precedes its rows, and all records of later versions
   */
  record Snapshot(
      int partition,
      long generation,
      long version,
      long completeUntilMillis,
      long baseOffset,
      List<Long> offsets)
      implements TableRecord {}

  static TableRecord decodeRecord(LogRecord record) {
    return decodeRecord(new ByteReader(record.buffer(), record.startIndex(), record.byteCount()));
  }

  static TableRecord decodeRecord(ByteReader reader) {
    reader.readVersion("table record", VERSION);
    int tag = reader.readByte();
    return switch (tag) {
      case ROWS_TAG ->
          new Rows(
              reader.readVarInt(), reader.readOptional(reader::readVarInt), reader.readBytes());
      case PUBLICATION_TAG ->
          new Publication(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readList(() -> Change.readFrom(reader)));
      case SNAPSHOT_TAG ->
          new Snapshot(
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readList(reader::readVarLong));
      default -> throw new FormatException("table record has unknown tag=" + tag);
    };
  }

  default byte[] encodeRecord() {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(
                this instanceof Rows marker && marker.isReplacementMarker()
                    ? VERSION
                    : FIRST_VERSION);
    switch (this) {
      case Rows rows ->
          writer
              .writeByte(ROWS_TAG)
              .writeVarLong(rows.tableIndex)
              .writeOptional(rows.snapshotPartition, partition -> writer.writeVarLong(partition))
              .writeBytes(rows.block);
      case Publication publication ->
          writer
              .writeByte(PUBLICATION_TAG)
              .writeVarLong(publication.afterVersion)
              .writeVarLong(publication.lastVersion)
              .writeVarLong(publication.fenceOffset)
              .writeVarLong(publication.completeUntilMillis)
              .writeList(publication.changes, change -> change.writeTo(writer));
      case Snapshot snapshot ->
          writer
              .writeByte(SNAPSHOT_TAG)
              .writeVarLong(snapshot.partition)
              .writeVarLong(snapshot.generation)
              .writeVarLong(snapshot.version)
              .writeVarLong(snapshot.completeUntilMillis)
              .writeVarLong(snapshot.baseOffset)
              .writeList(snapshot.offsets, writer::writeVarLong);
    }
    return writer.toByteArray();
  }
}
