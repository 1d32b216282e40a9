package dev.ridethrough.broker.ordered;

/**
 * A cluster's fault tolerance, and what its ready brokers have left of it.
 *
 * @param toleratedRackLossCount how many more racks, whichever they are, may be lost at present
 */
public record Redundancy(FaultTolerance faultTolerance, int toleratedRackLossCount) {
  static final Redundancy UNKNOWN = new Redundancy(FaultTolerance.DEFAULT, 0);
}
