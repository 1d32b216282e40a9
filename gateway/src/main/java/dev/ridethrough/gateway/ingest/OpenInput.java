package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger knows about the windows of a live job that have not closed.
 *
 * @param times those with acknowledged rows, and those that a source with a backlog has not reached
 * @param ledgerTimeMillis the append time of the latest entry
 * @param holderName the producer or source topic that limits the watermark, if any does
 * @param lateArrivals late rows, which also belong to the windows that were open at their arrival
 */
public record OpenInput(
    TimeRanges times,
    long ledgerTimeMillis,
    @Nullable String holderName,
    List<LateArrival> lateArrivals) {
  public static final OpenInput NONE = new OpenInput(TimeRanges.EMPTY, 0, null, List.of());
}
