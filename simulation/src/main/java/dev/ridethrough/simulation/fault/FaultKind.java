package dev.ridethrough.simulation.fault;

/** What can go wrong. Each fault lasts for a random time. */
public enum FaultKind {
  /** Processes end, and their peers see the connections close. */
  KILL,
  /** Processes end silently. */
  POWER_LOSS,
  /** Processes are suspended, and then continue with their old state. */
  PAUSE,
  /** A suspended process resumes beside its replacement. */
  ZOMBIE,
  /** Workers hand over their work, exit and return. */
  DRAIN,
  /** A worker joins. */
  NEW_WORKER,
  /** Some nodes cannot send to the others, or receive from them, or both. */
  PARTITION,
  /** Two workers cannot reach each other, in one or both directions, but reach all other nodes. */
  BROKEN_LINK,
  /** Messages are lost, repeated and delayed. */
  UNRELIABLE_NETWORK,
  /** Appends fail, take effect after their failure, are stored twice, and are reordered. */
  UNRELIABLE_LOG,
  /** Input appends fail after only some replicas have stored the record. */
  PARTIAL_APPENDS,
  /** One replica skips, repeats, reorders, corrupts or truncates input records, permanently. */
  DAMAGED_REPLICA,
  /** Log partitions have no leader. */
  LOG_OUTAGE,
  /** Some nodes cannot append, or cannot read, or both. */
  LOG_DISCONNECTION,
  /** One worker cannot read any input, but can use the other topics. */
  INPUT_DISCONNECTION,
  /** The workers that hold a root merger cannot append results, but can use the other topics. */
  RESULTS_DISCONNECTION,
  /** A broker reports a full disk, so gateways refuse records. */
  FULL_DISK,
  /** Reads go to a deposed leader. */
  STALE_LEADER,
  /** Workers have no memory left, so they suspend their jobs. */
  MEMORY_SHORTAGE,
  /** No worker can replay. */
  REPLAY_STALL,
  /** The wall clocks of some nodes jump by up to a day. */
  CLOCK_JUMP,
  /** The clock that gives append times jumps by up to two minutes. */
  BROKER_CLOCK_JUMP,
  /** Copies of old records are appended, sometimes enough to cause a snapshot and a trim. */
  LATE_DUPLICATES
}
