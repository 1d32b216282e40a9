package dev.ridethrough.runtime.broker;

import java.nio.file.Path;

/**
 * Where a broker keeps its state.
 *
 * @param witnessFile names the {@link WitnessDirectory}
 * @param trustsDisk whether the broker votes without proof that {@code dataDirectory} is current
 */
public record BrokerFiles(Path dataDirectory, Path witnessFile, boolean trustsDisk) {}
