package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.MergerId;

/** Each lane has its own limit of unacknowledged bytes, so that a backlog delays no other. */
record OutboxLane(MergerId target, BatchPriority priority) {
  boolean isFull(long unacknowledgedBytes, long limitBytes) {
    return priority != BatchPriority.OLDEST && unacknowledgedBytes > limitBytes;
  }
}
