package dev.ridethrough.worker.state.partition;

import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.state.operator.AggregationState;
import java.util.List;

/**
 * Reserves the keys that each slice of a joined block adds. Only a table's texts can make the keys
 * of one block so much larger than the block that the next measurement would be too late.
 */
final class KeyGrowth {
  private KeyGrowth() {}

  static void runSlice(List<AggregationState> aggregations, JobMemory memory, Runnable adder) {
    long previousBytes = measureAggregations(aggregations);
    adder.run();
    long byteCount = measureAggregations(aggregations);
    if (byteCount > previousBytes) {
      memory.recordGrowth(byteCount - previousBytes, byteCount);
    }
  }

  static long measureAggregations(List<AggregationState> aggregations) {
    return aggregations.stream().mapToLong(AggregationState::getRetainedBytes).sum();
  }
}
