package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.checkpoint.StoredObject;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The manifest of a checkpoint: which object holds which panes.
 *
 * @param partitionCount that of the job when the checkpoint was written
 * @param sharedParts closed slices that an earlier, verified checkpoint has written
 * @param addedParts the other closed slices
 * @param lateEndMillis {@code lateRows} has the late rows whose position is before this time
 * @param closedAtBySealTime when its windows were closed, if they can be revised
 */
public record CheckpointIndex(
    int partitionCount,
    List<Part> sharedParts,
    List<Part> addedParts,
    Part openPart,
    long lateEndMillis,
    @Nullable StoredObject lateRows,
    Map<Long, Long> closedAtBySealTime) {

  private static final int VERSION = 1;

  /**
   * All rows of {@code panes}. {@code object} is null if there is none. A part that a partition
   * shares with its parent has a lower {@code partitionCount}, and the rows of its siblings too.
   */
  public record Part(TimeRanges panes, int partitionCount, @Nullable StoredObject object) {
    private static Part readFrom(ByteReader reader) {
      return new Part(TimeRanges.readFrom(reader), reader.readVarInt(), readObject(reader));
    }

    private void writeTo(ByteWriter writer) {
      panes.writeTo(writer);
      writeObject(writer.writeVarLong(partitionCount), object);
    }
  }

  public static CheckpointIndex decodeIndex(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.checkVersion("checkpoint index", VERSION);
    Map<Long, Long> closedAtBySealTime = new TreeMap<>();
    reader
        .readList(() -> Map.entry(reader.readVarLong(), reader.readSignedVarLong()))
        .forEach(seal -> closedAtBySealTime.put(seal.getKey(), seal.getValue()));

    return new CheckpointIndex(
        reader.readVarInt(),
        reader.readList(() -> Part.readFrom(reader)),
        reader.readList(() -> Part.readFrom(reader)),
        Part.readFrom(reader),
        reader.readVarLong(),
        readObject(reader),
        closedAtBySealTime);
  }

  public byte[] encodeIndex() {
    ByteWriter writer = new ByteWriter().writeByte(VERSION);
    writer.writeList(
        closedAtBySealTime.entrySet(),
        seal -> writer.writeVarLong(seal.getKey()).writeSignedVarLong(seal.getValue()));

    writer.writeVarLong(partitionCount);
    writer.writeList(sharedParts, part -> part.writeTo(writer));
    writer.writeList(addedParts, part -> part.writeTo(writer));
    openPart.writeTo(writer);
    writeObject(writer.writeVarLong(lateEndMillis), lateRows);
    return writer.toByteArray();
  }

  Stream<Part> streamClosedParts() {
    return Stream.concat(sharedParts.stream(), addedParts.stream());
  }

  Stream<Part> streamParts() {
    return Stream.concat(streamClosedParts(), Stream.of(openPart));
  }

  /** Returns the objects that the next checkpoint replaces. */
  Stream<StoredObject> streamRewrittenObjects() {
    return Stream.of(openPart.object(), lateRows).filter(Objects::nonNull);
  }

  /** Returns the objects that no earlier checkpoint has. */
  Stream<StoredObject> streamAddedObjects() {
    return Stream.concat(streamObjects(addedParts), streamRewrittenObjects());
  }

  Stream<StoredObject> streamAllObjects() {
    return Stream.concat(streamObjects(sharedParts), streamAddedObjects());
  }

  private static Stream<StoredObject> streamObjects(List<Part> parts) {
    return parts.stream().map(Part::object).filter(Objects::nonNull);
  }

  private static @Nullable StoredObject readObject(ByteReader reader) {
    return reader.readOptional(() -> StoredObject.readFrom(reader));
  }

  private static void writeObject(ByteWriter writer, @Nullable StoredObject object) {
    writer.writeOptional(object, present -> present.writeTo(writer));
  }
}
