package dev.ridethrough.verification.faults;

import dev.ridethrough.verification.cluster.Node;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Random bits in the files of one broker. */
record BitFlips(List<Runnable> flips) {
  private static final int FLIPS_PER_PARTITION = 4;
  private static final int RECENT_BATCH_COUNT = 30;
  private static final int HEAD_BYTES = 64;
  private static final int TAIL_BYTES = 65_536;

  /** Chooses three bits in every file: near its start, near its end, and anywhere. */
  static BitFlips chooseBits(Node broker, Random random) {
    List<Runnable> flips = new ArrayList<>();
    for (File file : listFiles(broker.dataDirectory().toFile())) {
      int byteCount = (int) Math.min(Integer.MAX_VALUE, file.length());
      if (byteCount > 0) {
        StoredBatch content = new StoredBatch(file.toPath(), 0, byteCount, 0);
        for (int byteIndex :
            List.of(
                random.nextInt(Math.min(byteCount, HEAD_BYTES)),
                byteCount - 1 - random.nextInt(Math.min(byteCount, TAIL_BYTES)),
                random.nextInt(byteCount))) {
          int mask = 1 << random.nextInt(Byte.SIZE);
          flips.add(() -> content.flipBits(byteIndex, mask));
        }
      }
    }
    if (flips.isEmpty()) {
      throw new AssertionError("node=" + broker.id() + " has no file to corrupt");
    }
    return new BitFlips(flips);
  }

  /**
   * Chooses bits in the recent batches of each input partition. A third each are in the base
   * offset's low byte, in the unchecked header, and anywhere.
   */
  static BitFlips chooseKafkaBits(Node broker, Random random) {
    List<Runnable> flips = new ArrayList<>();
    for (Path directory : StoredBatch.listPartitionDirectories(broker, ".*\\.input-\\d+")) {
      List<StoredBatch> batches = StoredBatch.listBatches(directory).reversed();
      for (int index = 0; index < Math.min(FLIPS_PER_PARTITION, batches.size()); index++) {
        StoredBatch batch =
            batches.get(random.nextInt(Math.min(RECENT_BATCH_COUNT, batches.size())));
        int byteIndex =
            switch (random.nextInt(3)) {
              case 0 -> StoredBatch.BASE_OFFSET_LOW_BYTE;
              case 1 -> random.nextInt(StoredBatch.UNCHECKED_HEADER_BYTES);
              default -> random.nextInt(batch.byteCount());
            };
        int mask = 1 << random.nextInt(Byte.SIZE);
        flips.add(() -> batch.flipBits(byteIndex, mask));
      }
    }
    if (flips.isEmpty()) {
      throw new AssertionError("node=" + broker.id() + " has no input batch to corrupt");
    }
    return new BitFlips(flips);
  }

  /** A second call restores the bits. */
  void flipBits() {
    flips.forEach(Runnable::run);
  }

  /** Unlike {@code Files.walk}, tolerates files that the running broker deletes. */
  private static List<File> listFiles(File root) {
    File[] children = root.listFiles();
    return children == null
        ? List.of(root)
        : Stream.of(children).sorted().flatMap(child -> listFiles(child).stream()).toList();
  }
}
