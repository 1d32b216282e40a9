package dev.ridethrough.core.result;

/** The label of a window or group, in the only order in which it may change. */
public enum ResultStatus {
  UNAVAILABLE,
  APPROXIMATE,
  EXACT
}
