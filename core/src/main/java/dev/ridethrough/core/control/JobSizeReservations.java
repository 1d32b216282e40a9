package dev.ridethrough.core.control;

import dev.ridethrough.core.control.ControlRecord.JobSizeReserved;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * The {@link JobSizes} of the submissions and updates that gateways have in progress. No snapshot
 * has them, so nodes may differ, and no other part of the {@link ClusterState} depends on them.
 */
public final class JobSizeReservations {
  /** Releases the reservations of a gateway that has failed during its request. */
  private static final long TIMEOUT_MILLIS = 60_000;

  /** The attempts at one submission share the upper half of their IDs, and one reservation. */
  private record Key(long idPrefix, int planVersion) {
    Key(UUID jobId, int planVersion) {
      this(jobId.getMostSignificantBits(), planVersion);
    }
  }

  private record Reservation(long byteCount, long offset, long timeMillis) {}

  private final Map<Key, Reservation> reservations = new HashMap<>();

  /** Returns the size of the other versions that were reserved before {@code offset}. */
  public long sumEarlierBytes(JobSizeReserved record, long offset) {
    Key ownKey = new Key(record.jobId(), record.planVersion());
    return reservations.entrySet().stream()
        .filter(entry -> entry.getValue().offset < offset && !entry.getKey().equals(ownKey))
        .mapToLong(entry -> entry.getValue().byteCount)
        .sum();
  }

  void applyReservation(JobSizeReserved record, long offset, long timeMillis) {
    if (record.byteCount() == 0) {
      releaseVersion(record.jobId(), record.planVersion());
    } else {
      reservations.putIfAbsent(
          new Key(record.jobId(), record.planVersion()),
          new Reservation(record.byteCount(), offset, timeMillis));
    }
  }

  void releaseVersion(UUID jobId, int planVersion) {
    reservations.remove(new Key(jobId, planVersion));
  }

  /** {@code timeMillis} is an append time, which a clock step may move in either direction. */
  void removeExpired(long timeMillis) {
    reservations.values().removeIf(each -> Math.abs(timeMillis - each.timeMillis) > TIMEOUT_MILLIS);
  }
}
