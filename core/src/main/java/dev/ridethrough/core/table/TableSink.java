package dev.ridethrough.core.table;

import dev.ridethrough.core.block.Block;

/**
 * The state that a {@link ShardReader} builds for one partition.
 *
 * <p>A stored row starts at {@link TableShards#getStartMillis}, and applies until the next start of
 * its key. Of two with one start, the higher valid_from wins, and then the later one. A deletion
 * first removes the key's rows that start at or after it, and loses a tie with any later row. A row
 * that directly follows a deletion with a later start removes such rows too, and that deletion.
 */
public interface TableSink {
  /** Applies, in order, the rows that {@code block} has in this sink's partition. */
  void applyRows(int tableIndex, Block block, long effectiveMillis);

  /**
   * Starts a change whose rows replace the table. By {@link #finishReplacement}, the sink must be
   * as if every key had been deleted here.
   */
  void startReplacement(int tableIndex, long effectiveMillis);

  default void finishReplacement(int tableIndex, long effectiveMillis) {}
}
