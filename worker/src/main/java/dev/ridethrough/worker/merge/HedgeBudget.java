package dev.ridethrough.worker.merge;

/**
 * Permits hedges while most closes need none. Each close earns one token, and one that needs a
 * hedge loses two, whether or not it gets it. So lasting overload ends all hedging.
 */
final class HedgeBudget {
  private static final int HEDGE_COST = 2;

  private final int maxTokenCount;
  private int tokenCount;
  private long newestEndMillis = Long.MIN_VALUE;
  private long decidedEndMillis = Long.MIN_VALUE;
  private boolean granted;

  /** A full budget hedges {@code burstCount} consecutive closes. */
  HedgeBudget(int burstCount) {
    maxTokenCount = burstCount + 1;
    tokenCount = maxTokenCount;
  }

  void recordClose(long endMillis) {
    if (endMillis > newestEndMillis) {
      newestEndMillis = endMillis;
      tokenCount = Math.min(maxTokenCount, tokenCount + 1);
    }
  }

  /** Decides once for each close, because an alternate needs all of a window's batches. */
  boolean requestHedge(long endMillis) {
    if (endMillis > decidedEndMillis) {
      decidedEndMillis = endMillis;
      granted = tokenCount >= HEDGE_COST;
      tokenCount = Math.max(0, tokenCount - HEDGE_COST);
    }
    return granted;
  }
}
