package dev.ridethrough.verification.faults;

import dev.ridethrough.verification.cluster.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/**
 * Gives one process a wrong clock, or a full or slow disk, through the control file of
 * fault_shim.c.
 */
public record ProcessFaults(Path controlFile) {
  static final int CONTROL_BYTES = 5 * Long.BYTES;

  void shiftClock(Node node, long offsetSeconds) {
    writeControl(node.pid(), offsetSeconds, false, Duration.ZERO);
  }

  void fillDisk(Node node) {
    writeControl(node.pid(), 0, true, Duration.ZERO);
  }

  /** Adds {@code syncDelay} to each fsync, fdatasync and msync of the node. */
  public void delaySyncs(Node node, Duration syncDelay) {
    writeControl(node.pid(), 0, false, syncDelay);
  }

  /** Throws AssertionError if {@code expectsEffect} and the fault has changed no system call. */
  public void clearFaults(boolean expectsEffect) {
    try {
      byte[] control = Files.readAllBytes(controlFile);
      writeControl(0, 0, false, Duration.ZERO);
      if (expectsEffect && ByteBuffer.wrap(control).getLong(4 * Long.BYTES) == 0) {
        throw new AssertionError(
            "the clock or disk fault had no effect; is fault_shim.c preloaded?");
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void writeControl(
      long pid, long clockOffsetSeconds, boolean diskFull, Duration syncDelay) {
    ByteBuffer control = ByteBuffer.allocate(CONTROL_BYTES).order(ByteOrder.nativeOrder());
    control.putLong(pid).putLong(clockOffsetSeconds).putLong(diskFull ? 1 : 0);
    control.putLong(syncDelay.toMillis());
    try {
      // No truncation: the nodes have the file mapped.
      Files.write(controlFile, control.array(), StandardOpenOption.WRITE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
