package dev.ridethrough.core.node;

import java.util.random.RandomGenerator;

/** Everything through which a node's state machines reach the outside, real or simulated. */
public record NodeEnvironment(
    NodeIdentity identity,
    Clock clock,
    RandomGenerator random,
    Log log,
    Transport transport,
    TaskRunner tasks,
    MemoryPool memory) {}
