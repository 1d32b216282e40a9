package dev.ridethrough.core.node;

/**
 * One run of a worker or gateway process.
 *
 * @param incarnation a random number that changes at every process start
 * @param address the {@code host:port} of the node's {@link Transport}
 * @param url the node's HTTP base URL
 */
public record NodeIdentity(
    String id, long incarnation, Role role, String rack, String address, String url) {
  /** What a node does. */
  public enum Role {
    WORKER,
    GATEWAY
  }
}
