package dev.ridethrough.runtime.transport;

import java.time.Duration;

/**
 * The timeouts and queue sizes of a transport.
 *
 * @param stallTimeout the time without a keepalive for its data after which the sender drops its
 *     queue
 * @param idleTimeout the time without messages after which the sender closes the connection
 * @param connectionQueueBytes the queue size from which one connection drops messages
 * @param totalQueueBytes the size of all queues from which every non-empty one drops messages
 */
record TransportLimits(
    Duration stallTimeout, Duration idleTimeout, long connectionQueueBytes, long totalQueueBytes) {

  static TransportLimits fromHeapSize(long heapBytes) {
    return new TransportLimits(
        Duration.ofSeconds(5), Duration.ofMinutes(1), heapBytes / 8, heapBytes / 4);
  }

  /** Returns the most that a connection reads before its agent has handled it. */
  int getUnhandledBytes() {
    return Math.clamp(connectionQueueBytes / 32, 1 << 20, 4 << 20);
  }

  /** Returns the limit of the {@link ReceiveBudget}, which all connections share. */
  long getTotalReceivedBytes() {
    return totalQueueBytes / 2;
  }
}
