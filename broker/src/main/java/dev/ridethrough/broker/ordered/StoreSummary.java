package dev.ridethrough.broker.ordered;

/**
 * What the leader needs to know of a broker's block store.
 *
 * @param confirmedFaultTolerance the number of other racks that hold a copy of each entry that the
 *     store has acknowledged, up to {@link FaultTolerance#target}
 * @param isLoaded whether it has loaded its segments, and so answers readers
 */
public record StoreSummary(
    int confirmedFaultTolerance, boolean isCaughtUp, StoreIntegrity integrity, boolean isLoaded) {
  public static final StoreSummary STARTING =
      new StoreSummary(0, false, StoreIntegrity.UNVERIFIED, false);
}
