package dev.ridethrough.core.control;

/**
 * Recognizes that most partitions of a large job are starting, as after an outage. All its workers
 * are then slow, and hedges would add thousands of connections. See {@code
 * journal/fleet-stalls.md}.
 */
public final class MassRecovery {
  private static final int MIN_PARTITION_COUNT = 200;
  private static final int SAMPLE_COUNT = 32;

  private MassRecovery() {}

  /** Returns whether this node has recently resumed from a long pause. */
  public static boolean hasNodeResumed(PeerMonitor peers) {
    return peers.hasResumedRecently();
  }

  /** A resumed fleet's partitions are still ready, so a worker can judge only by its own pause. */
  public static boolean mayBeResuming(JobState job, PeerMonitor peers) {
    return job.getPartitionCount() >= MIN_PARTITION_COUNT && peers.hasResumedRecently();
  }

  /** Takes constant time, and gives the same answer on every node. */
  public static boolean isInProgress(JobState job) {
    if (job.getPartitionCount() < MIN_PARTITION_COUNT) {
      return false;
    }
    int readyCount = 0;
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      readyCount += job.isPartitionReady(index * job.getPartitionCount() / SAMPLE_COUNT) ? 1 : 0;
    }
    return readyCount < SAMPLE_COUNT / 3;
  }
}
