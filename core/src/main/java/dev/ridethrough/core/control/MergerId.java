package dev.ridethrough.core.control;

/** A node of the {@link MergeTree}. The inputs of level 0, and of a shard, are partitions. */
public record MergerId(int level, int index) {
  /** Exceeds the height of any tree. */
  private static final int SHARD_LEVEL = Integer.SIZE;

  public static MergerId createShard(int index) {
    return new MergerId(SHARD_LEVEL, index);
  }

  public boolean isShard() {
    return level == SHARD_LEVEL;
  }
}
