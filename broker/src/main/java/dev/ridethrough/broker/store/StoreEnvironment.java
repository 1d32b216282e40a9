package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.Transport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Everything through which a block store or its client reaches the outside, apart from the disk.
 *
 * @param metadata returns the latest cached copy
 */
public record StoreEnvironment(
    Clock clock,
    RandomGenerator random,
    Transport transport,
    MemoryPool memory,
    Supplier<BrokerMetadata> metadata) {}
