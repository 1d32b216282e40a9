package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.gateway.deduplication.ResponseTable;
import java.util.Collection;
import java.util.List;

/** Accounts for the ledgers of all jobs in a gateway's memory pool. */
final class LedgerMemory {
  private static final long MEASUREMENT_INTERVAL_MILLIS = 1_000;

  /** The share of the memory pool for all jobs' responses that outlast their retention time. */
  private static final double REQUIRED_RESPONSE_POOL_SHARE = 0.25;

  private final NodeEnvironment environment;
  private final MemoryPool.Reservation reservation;
  private long nextMeasurementMillis = Long.MIN_VALUE;

  LedgerMemory(NodeEnvironment environment) {
    this.environment = environment;
    reservation = environment.memory().createReservation("ledgers");
  }

  /** Every gateway needs the whole ledgers, so it is request bodies that then find no room. */
  void measureIfDue(Collection<JobIngest> jobs) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis >= nextMeasurementMillis) {
      nextMeasurementMillis = nowMillis + MEASUREMENT_INTERVAL_MILLIS;
      List<ResponseTable> tables =
          jobs.stream()
              .map(job -> job.getState().getResponses())
              .filter(ResponseTable::hasRequiredResponses)
              .toList();
      double maxBytes = environment.memory().getCapacityBytes() * REQUIRED_RESPONSE_POOL_SHARE;
      tables.forEach(table -> table.limitRequiredBytes((long) (maxBytes / tables.size())));
      reservation.forceResize(
          jobs.stream()
              .map(JobIngest::getState)
              .mapToLong(
                  state ->
                      state.getResponses().estimateHeapBytes()
                          + state.getManifests().estimateHeapBytes()
                          + state.getTables().estimateHeapBytes())
              .sum());
    }
  }
}
