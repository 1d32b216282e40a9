package dev.ridethrough.core.control;

/**
 * Recognizes an outage of most workers, and its end. No partition is placed in between, because the
 * first workers to return would run out of memory with everyone's partitions.
 *
 * @param expectedCount the workers before the outage
 * @param returnedCount the most workers that have been members since the outage
 * @param lastReturnMillis when {@code returnedCount} was last set
 */
record WorkerReturn(int expectedCount, int returnedCount, long lastReturnMillis) {
  static final WorkerReturn NONE = new WorkerReturn(0, 0, 0);

  /** An outage leaves fewer workers than the expected count divided by this. */
  private static final int OUTAGE_DIVISOR = 2;

  /** Workers are too few if each would get more than this many times its earlier share. */
  private static final int MAX_OVERLOAD_FACTOR = 4;

  /** An outage ends if no further worker returns for this long, and those present are enough. */
  private static final long SHORT_TIMEOUT_MILLIS = 3_000;

  /** The same if they are too few. It is also how long a smaller fleet takes to become expected. */
  private static final long LONG_TIMEOUT_MILLIS = 30_000;

  boolean isAwaitingWorkers() {
    return returnedCount < expectedCount;
  }

  WorkerReturn startOutage(long nowMillis) {
    return new WorkerReturn(expectedCount, 0, nowMillis);
  }

  /** Returns the next state, given that the workers have not changed for {@code quietMillis}. */
  WorkerReturn applyWorkerCount(int workerCount, long quietMillis, long nowMillis) {
    boolean complete = workerCount >= expectedCount;
    if (!isAwaitingWorkers()) {
      if (workerCount * OUTAGE_DIVISOR < expectedCount) {
        return startOutage(nowMillis);
      }
      return complete || quietMillis >= LONG_TIMEOUT_MILLIS ? expectWorkers(workerCount) : this;
    }
    if (!complete && (workerCount > returnedCount || workerCount == 0)) {
      return new WorkerReturn(expectedCount, workerCount, nowMillis);
    }
    boolean tooFew = workerCount * MAX_OVERLOAD_FACTOR < expectedCount;
    long timeoutMillis = tooFew ? LONG_TIMEOUT_MILLIS : SHORT_TIMEOUT_MILLIS;
    return complete || nowMillis - lastReturnMillis >= timeoutMillis
        ? expectWorkers(workerCount)
        : this;
  }

  private static WorkerReturn expectWorkers(int workerCount) {
    return new WorkerReturn(workerCount, workerCount, 0);
  }
}
