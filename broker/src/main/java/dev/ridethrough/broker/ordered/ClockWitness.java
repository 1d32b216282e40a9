package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.node.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the difference between the agreed time and the monotonic clock in volatile memory, for the
 * next process. On Linux, that clock has one origin until a reboot, which also deletes the record.
 * With another origin, the restored time matches no peer's, and is ignored.
 */
final class ClockWitness {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockWitness.class);
  private static final String FILE_NAME = "clock-1";
  private static final long PRECISION_MILLIS = 5_000;

  private final @Nullable Disk memory;
  private final Optional<Long> restoredOffsetMillis;
  private @Nullable Long writtenOffsetMillis;

  ClockWitness(@Nullable Disk memory) {
    this.memory = memory;
    restoredOffsetMillis = memory == null ? Optional.empty() : readOffset(memory);
  }

  /** Returns the offset that an earlier process has written. */
  Optional<Long> findRestoredOffsetMillis() {
    return restoredOffsetMillis;
  }

  void writeOffset(long offsetMillis) {
    if (memory == null
        || (writtenOffsetMillis != null
            && Math.abs(offsetMillis - writtenOffsetMillis) <= PRECISION_MILLIS)) {
      return;
    }
    writtenOffsetMillis = offsetMillis;
    try {
      memory.writeBytes(FILE_NAME, 0, ByteBuffer.allocate(Long.BYTES).putLong(offsetMillis).flip());
    } catch (IOException cause) {
      LOGGER.warn("Cannot write file={}: {}", FILE_NAME, cause.toString());
    }
  }

  private static Optional<Long> readOffset(Disk memory) {
    ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES);
    try {
      if (memory.listFiles().contains(FILE_NAME)) {
        memory.readBytes(FILE_NAME, 0, buffer);
      }
    } catch (IOException cause) {
      LOGGER.warn("Cannot read file={}: {}", FILE_NAME, cause.toString());
    }
    return buffer.hasRemaining() ? Optional.empty() : Optional.of(buffer.getLong(0));
  }
}
