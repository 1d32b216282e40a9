package org.apache.kafka.storage.internals.epoch;

/**
 * Lets {@code KafkaPatches} define the patched {@code LeaderEpochFileCache}. That requires another
 * class in the same package, and Kafka has none.
 */
public final class EpochPackageMember {
  private EpochPackageMember() {}
}
