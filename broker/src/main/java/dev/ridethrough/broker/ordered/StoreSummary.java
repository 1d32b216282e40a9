package dev.ridethrough.broker.ordered;

/**
 * What the leader needs to know of a broker's block store.
 *
 * @param confirmedFaultTolerance the number of other racks that hold a copy of each entry that the
 *     store has acknowledged, up to {@link FaultTolerance#target}
 */
public record StoreSummary(
    int confirmedFaultTolerance, boolean isCaughtUp, StoreIntegrity integrity) {
  public static final StoreSummary STARTING = new StoreSummary(0, false, StoreIntegrity.UNVERIFIED);
}
