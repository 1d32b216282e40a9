package dev.ridethrough.broker.raft;

import io.microraft.RaftEndpoint;

/** A Raft member, which is identified by the address of its transport. */
record MemberEndpoint(String address) implements RaftEndpoint {
  static String getAddress(RaftEndpoint endpoint) {
    return (String) endpoint.getId();
  }

  @Override
  public Object getId() {
    return address;
  }
}
