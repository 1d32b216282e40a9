package dev.ridethrough.worker.memory;

/** Ends a step that cannot pause, and that would exhaust the heap. Its job is then suspended. */
public final class MemoryShortageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long requiredBytes;

  MemoryShortageException(long requiredBytes) {
    super("requiredBytes=" + requiredBytes, null, false, false);
    this.requiredBytes = requiredBytes;
  }

  public long getRequiredBytes() {
    return requiredBytes;
  }
}
