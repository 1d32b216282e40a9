package dev.ridethrough.verification.faults;

import dev.ridethrough.verification.cluster.Node;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Corrupts the files of one broker. */
final class BitFlips {
  private static final int HEAD_BYTES = 64;
  private static final int TAIL_BYTES = 65_536;

  private BitFlips() {}

  /** Flips three bits in every file: near its start, near its end, and anywhere. */
  static void flipRandomBits(Node broker, Random random) {
    List<Runnable> flips = new ArrayList<>();
    for (File file : listFiles(broker.dataDirectory().toFile())) {
      int byteCount = (int) Math.min(Integer.MAX_VALUE, file.length());
      if (byteCount > 0) {
        for (int byteIndex :
            List.of(
                random.nextInt(Math.min(byteCount, HEAD_BYTES)),
                byteCount - 1 - random.nextInt(Math.min(byteCount, TAIL_BYTES)),
                random.nextInt(byteCount))) {
          int mask = 1 << random.nextInt(Byte.SIZE);
          flips.add(() -> flipBits(file.toPath(), byteIndex, mask));
        }
      }
    }
    if (flips.isEmpty()) {
      throw new AssertionError("node=" + broker.id() + " has no file to corrupt");
    }
    flips.forEach(Runnable::run);
  }

  private static void flipBits(Path path, int byteIndex, int mask) {
    try (var file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer value = ByteBuffer.allocate(1);
      file.read(value, byteIndex);
      file.write(value.put(0, (byte) (value.get(0) ^ mask)).flip(), byteIndex);
    } catch (NoSuchFileException _) {
      // The broker has deleted the file.
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Unlike {@code Files.walk}, tolerates files that the running broker deletes. */
  private static List<File> listFiles(File root) {
    File[] children = root.listFiles();
    return children == null
        ? List.of(root)
        : Stream.of(children).sorted().flatMap(child -> listFiles(child).stream()).toList();
  }
}
