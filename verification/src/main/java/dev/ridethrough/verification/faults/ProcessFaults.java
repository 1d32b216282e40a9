package dev.ridethrough.verification.faults;

import dev.ridethrough.verification.cluster.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Gives one process a wrong clock or a full disk, through the control file of fault_shim.c. */
record ProcessFaults(Path controlFile) {
  static final int CONTROL_BYTES = 4 * Long.BYTES;

  void shiftClock(Node node, long offsetSeconds) {
    writeControl(node.pid(), offsetSeconds, false);
  }

  void fillDisk(Node node) {
    writeControl(node.pid(), 0, true);
  }

  /** Throws AssertionError if {@code expectsEffect} and the fault has changed no system call. */
  void clearFaults(boolean expectsEffect) {
    try {
      byte[] control = Files.readAllBytes(controlFile);
      writeControl(0, 0, false);
      if (expectsEffect && ByteBuffer.wrap(control).getLong(3 * Long.BYTES) == 0) {
        throw new AssertionError(
            "the clock or disk fault had no effect; is fault_shim.c preloaded?");
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void writeControl(long pid, long clockOffsetSeconds, boolean diskFull) {
    ByteBuffer control = ByteBuffer.allocate(CONTROL_BYTES).order(ByteOrder.nativeOrder());
    control.putLong(pid).putLong(clockOffsetSeconds).putLong(diskFull ? 1 : 0);
    try {
      // No truncation: the nodes have the file mapped.
      Files.write(controlFile, control.array(), StandardOpenOption.WRITE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
