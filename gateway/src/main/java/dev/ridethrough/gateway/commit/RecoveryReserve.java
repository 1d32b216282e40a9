package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.LogCapacity;
import dev.ridethrough.core.node.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * The disk space that one gateway keeps for the checkpoints of all jobs whose workers are down or
 * have just returned. See {@code journal/log-capacity.md}.
 */
public final class RecoveryReserve {
  /** A short takeover reserves little, and an outage takes at most a ninth of the needed room. */
  private static final int RESERVE_PER_ADDED_BYTE = 8;

  /** One job's log size: the latest, and the last one outside a recovery. */
  private static final class Entry {
    long logBytes;
    long steadyLogBytes;
    long recoveryEndMillis = Long.MIN_VALUE;
  }

  private final Clock clock;
  private final Map<UUID, Entry> entriesByJob = new HashMap<>();

  public RecoveryReserve(Clock clock) {
    this.clock = clock;
  }

  void recordLogBytes(JobState job, long logBytes) {
    Entry entry = entriesByJob.computeIfAbsent(job.getId(), _ -> new Entry());
    entry.logBytes = logBytes;
    updateEntry(job, entry);
  }

  /** Returns the size of one replica. */
  long computeBytes(ClusterState cluster) {
    entriesByJob.keySet().removeIf(jobId -> cluster.findJob(jobId) == null);
    long reserveBytes = 0;
    for (Map.Entry<UUID, Entry> keyed : entriesByJob.entrySet()) {
      Entry entry = keyed.getValue();
      if (entry.logBytes > entry.steadyLogBytes
          && cluster.findJob(keyed.getKey()) instanceof JobState job) {
        updateEntry(job, entry);
        reserveBytes +=
            Math.min(
                LogCapacity.estimateRecoveryBytes(job, entry.logBytes),
                RESERVE_PER_ADDED_BYTE * (entry.logBytes - entry.steadyLogBytes));
      }
    }
    return reserveBytes;
  }

  private void updateEntry(JobState job, Entry entry) {
    long nowMillis = clock.getMonotonicMillis();
    if (LogCapacity.awaitsCheckpoints(job)) {
      entry.recoveryEndMillis = nowMillis + LogCapacity.RECOVERY_RESERVE_MILLIS;
    } else if (nowMillis >= entry.recoveryEndMillis) {
      entry.steadyLogBytes = entry.logBytes;
    }
  }
}
