package dev.ridethrough.runtime.api;

import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.Subscription;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The undecoded results that one principal may read. It keeps no state between calls, so it can
 * serve another process. See {@link GatewayApi}.
 */
public interface ResultSource {
  /** Current versions, oldest window first. */
  record Page(List<ServedResult> results, boolean isLast) {}

  /** Throws if the principal's token is known to be revoked. It passes no barrier. */
  void checkToken();

  /** Returns the queries of all jobs, including removed queries that still have results. */
  List<QueryHandle> listQueries();

  /** Returns the first windows with {@code fromEndMillis <= end < toEndMillis}. */
  Page readPage(QueryHandle query, long fromEndMillis, long toEndMillis);

  /** Returns whether a closed window in that range has input, but no result yet. */
  boolean hasPendingWindows(QueryHandle query, long fromEndMillis, long toEndMillis);

  /** Returns the newest window, if there is one. */
  Page readLatest(QueryHandle query);

  /** Starts after the versions that any client may have seen. */
  Subscription openSubscription(QueryHandle query);

  /** Returns the next versions, or none after a fraction of a second. */
  Subscription.Batch pollBatch(Subscription subscription);

  /** Returns the input of a {@code PayloadReader}. */
  IntFunction<byte[]> createRecordSource(ServedResult result);
}
