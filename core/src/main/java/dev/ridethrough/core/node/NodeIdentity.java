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

  /** Compares the incarnations first, because every node scans all assignments for its own. */
  @Override
  public boolean equals(Object object) {
    return object == this
        || (object instanceof NodeIdentity other
            && incarnation == other.incarnation
            && id.equals(other.id)
            && role == other.role
            && rack.equals(other.rack)
            && address.equals(other.address)
            && url.equals(other.url));
  }

  @Override
  public int hashCode() {
    return 31 * id.hashCode() + Long.hashCode(incarnation);
  }
}
