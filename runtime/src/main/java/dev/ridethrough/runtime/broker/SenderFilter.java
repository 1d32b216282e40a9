package dev.ridethrough.runtime.broker;

/** Decides whose messages a broker handles. Called from any thread. */
public interface SenderFilter {
  /** Returns whether every node is admitted. Until then, the broker is not ready. */
  boolean admitsAll();

  boolean admitsSender(String address);
}
