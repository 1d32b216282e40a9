package dev.ridethrough.verification.faults;

import dev.ridethrough.verification.cluster.Node;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.FileRecords;

/** A record batch at byte {@code position} of a broker's segment file. */
public record StoredBatch(Path segment, int position, int byteCount, long baseOffset) {
  /** The last byte of the big-endian base offset, which is the batch's first field. */
  public static final int BASE_OFFSET_LOW_BYTE = 7;

  /** The base offset, length, leader epoch and magic byte, which the checksum does not cover. */
  public static final int UNCHECKED_HEADER_BYTES = 17;

  /** Returns the broker's partition directories whose names match the regular expression. */
  public static List<Path> listPartitionDirectories(Node broker, String namePattern) {
    return listFiles(broker.dataDirectory().resolve("log"), namePattern);
  }

  /** Returns the batches in the order of the log. The broker may be running. */
  public static List<StoredBatch> listBatches(Path partitionDirectory) {
    List<StoredBatch> batches = new ArrayList<>();
    for (Path segment : listFiles(partitionDirectory, "\\d+\\.log")) {
      try (FileRecords records = FileRecords.open(segment.toFile(), false)) {
        for (var batch : records.batches()) {
          batches.add(
              new StoredBatch(segment, batch.position(), batch.sizeInBytes(), batch.baseOffset()));
        }
      } catch (NoSuchFileException _) {
        // The segment has been trimmed.
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return batches;
  }

  /** Inverts the bits of {@code mask} in one byte, unless the segment has been trimmed. */
  public void flipBits(int byteIndex, int mask) {
    try (var file = FileChannel.open(segment, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer value = ByteBuffer.allocate(1);
      file.read(value, position + byteIndex);
      file.write(value.put(0, (byte) (value.get(0) ^ mask)).flip(), position + byteIndex);
    } catch (NoSuchFileException _) {
      // The segment has been trimmed.
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<Path> listFiles(Path directory, String namePattern) {
    File[] files = directory.toFile().listFiles((_, name) -> name.matches(namePattern));
    if (files == null) {
      throw new UncheckedIOException(new FileNotFoundException("directory=" + directory));
    }
    return Stream.of(files).map(File::toPath).sorted().toList();
  }
}
