package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.raft.RaftReplica;
import dev.ridethrough.core.node.Clock;

/** What the parts of an {@link OrderedServer} share. */
record ServerContext(
    String address, Clock clock, MessageLink link, RaftReplica raft, OrderedState state) {}
