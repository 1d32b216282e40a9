package dev.ridethrough.verification.faults;

import dev.ridethrough.verification.cluster.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Random bits in the recent batches of each input partition on one broker. */
record BitFlips(List<Runnable> flips) {
  private static final int FLIPS_PER_PARTITION = 4;
  private static final int RECENT_BATCH_COUNT = 30;

  /** A third each are in the base offset's low byte, in the unchecked header, and anywhere. */
  static BitFlips chooseBits(Node broker, Random random) {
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
}
