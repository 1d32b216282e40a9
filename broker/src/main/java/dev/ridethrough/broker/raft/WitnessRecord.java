package dev.ridethrough.broker.raft;

import dev.ridethrough.core.node.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The last synced frame of a journal, noted in the machine's volatile memory before any message
 * depends on that frame. It survives a crash of the process, but no reboot and no restore of the
 * disk, so a record that exists is never stale.
 *
 * @param isCurrent whether the member was current when it wrote the frame
 */
record WitnessRecord(long diskId, long sequence, boolean isCurrent) {
  private static final String FILE_NAME = "witness-1";
  private static final int RECORD_BYTES = 2 * Long.BYTES + 1;

  static @Nullable WitnessRecord readRecord(@Nullable Disk memory) throws IOException {
    if (memory == null || !memory.listFiles().contains(FILE_NAME)) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.allocate(RECORD_BYTES);
    memory.readBytes(FILE_NAME, 0, buffer);
    return buffer.hasRemaining()
        ? null
        : new WitnessRecord(buffer.flip().getLong(), buffer.getLong(), buffer.get() == 1);
  }

  /** Replaces the previous record, or at least deletes it. */
  void writeRecord(Disk memory) throws IOException {
    ByteBuffer buffer =
        ByteBuffer.allocate(RECORD_BYTES)
            .putLong(diskId)
            .putLong(sequence)
            .put((byte) (isCurrent ? 1 : 0));
    try {
      memory.writeBytes(FILE_NAME, 0, buffer.flip());
    } catch (IOException _) {
      memory.deleteFile(FILE_NAME);
    }
  }
}
