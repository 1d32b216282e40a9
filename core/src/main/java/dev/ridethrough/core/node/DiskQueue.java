package dev.ridethrough.core.node;

import java.io.IOException;

/** Runs disk operations off the event loop, one at a time, in the order of submission. */
public interface DiskQueue {
  /** Blocking work on a disk. It must not touch the state of the event loop. */
  interface Operation<T> {
    T runOn(Disk disk) throws IOException;
  }

  /** Queues {@code operation}. Callbacks run on the event loop, in the order of submission. */
  <T> void submitOperation(Operation<T> operation, Callback<T> callback);
}
