package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.merge.PartialBatch;

/** One operator's window at one merger of the {@link EarlyMergeTree}. */
record EarlyWindowKey(MergerId target, int operatorIndex, long endMillis) {
  EarlyWindowKey(MergerId target, PartialBatch batch) {
    this(target, batch.operatorIndex(), batch.getLastEndMillis());
  }

  EarlyWindowKey withTarget(MergerId otherTarget) {
    return new EarlyWindowKey(otherTarget, operatorIndex, endMillis);
  }
}
