package dev.ridethrough.runtime.api;

import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.runtime.result.RowCursor;
import java.util.List;

/**
 * Results as tables, whose rows have the query's {@code RowLayout}. A cursor holds memory until it
 * is closed. See {@link GatewayApi}.
 */
public interface RowApi {
  /** Returns the queries of all jobs, including removed queries that still have results. */
  List<QueryHandle> listQueries(Principal principal);

  /** Runs {@code cancellationCheck} between versions; it throws to end the scan. */
  RowCursor openScan(
      Principal principal, QueryHandle query, RowSelection selection, Runnable cancellationCheck);

  /** Starts after the versions that any client may have seen. */
  RowFeed openFeed(Principal principal, QueryHandle query);
}
