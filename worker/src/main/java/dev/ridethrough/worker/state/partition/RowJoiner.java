package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.block.Block;
import java.util.function.Consumer;

/** Adds the joined columns to the rows that a block has in one partition. */
@FunctionalInterface
public interface RowJoiner {
  /** Passes the rows to {@code output} in one or more views, each valid only during its call. */
  void joinRows(Block block, int partition, Consumer<Block> output);
}
