package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;

/** A cursor's subscription at one store: what the store offers, and when to renew it. */
final class CursorReplica {
  private static final long MIN_RETRY_MILLIS = 100;
  private static final long MAX_RETRY_MILLIS = 1_000;
  private static final long MIN_RENEWAL_MILLIS = 500;
  private static final long MAX_RENEWAL_MILLIS = SubscriptionTable.LEASE_MILLIS / 4;

  final Broker store;
  int epoch;
  EntryIds offeredIds = new EntryIds();
  boolean hasOffered;

  /** Whether {@link #offeredIds} is an offer, which a failure discards. */
  boolean hasCurrentOffer;

  boolean hasCaughtUp;

  private boolean isConnected;
  private long requestMillis;
  private long nextRequestMillis;
  private long retryMillis = MIN_RETRY_MILLIS;

  CursorReplica(Broker store, int epoch) {
    this.store = store;
    this.epoch = epoch;
  }

  /** Returns whether it has answered since its latest failure or unanswered request. */
  boolean isConnected() {
    return isConnected;
  }

  boolean isRequestDue(long nowMillis) {
    return nowMillis >= nextRequestMillis;
  }

  void recordRequest(long nowMillis) {
    if (isRequestDue(nowMillis)) {
      isConnected &= retryMillis == MIN_RETRY_MILLIS;
      retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
    }
    requestMillis = nowMillis;
    nextRequestMillis = nowMillis + retryMillis;
  }

  /** Brings the next request forward, so that its answer shows whether the store still runs. */
  void scheduleProbe() {
    nextRequestMillis = Math.min(nextRequestMillis, requestMillis + retryMillis);
  }

  /** Renewals find lost messages and restarted stores. They get rarer while the cursor is idle. */
  void recordAnswer(long nowMillis, long idleMillis) {
    isConnected = true;
    retryMillis = MIN_RETRY_MILLIS;
    nextRequestMillis =
        Math.min(
            requestMillis + MAX_RENEWAL_MILLIS,
            nowMillis + Math.max(MIN_RENEWAL_MILLIS, idleMillis));
  }

  void recordFailure(long nowMillis) {
    isConnected = false;
    hasCurrentOffer = false;
    offeredIds = new EntryIds();
    nextRequestMillis = Math.min(nextRequestMillis, nowMillis + retryMillis);
  }
}
