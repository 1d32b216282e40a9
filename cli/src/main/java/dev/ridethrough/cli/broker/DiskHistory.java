package dev.ridethrough.cli.broker;

import dev.ridethrough.cli.config.JsonFiles;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a broker records about the disks of the cluster.
 *
 * @param generation counts up while the broker runs; 0 means that it has never run on this disk
 * @param brokerEpoch the epoch of the broker's latest registration with the controller
 * @param witnessedGenerations the highest generation that each other broker has reported
 */
record DiskHistory(
    long generation, @Nullable Long brokerEpoch, Map<Integer, Long> witnessedGenerations) {
  static final int FORMAT_VERSION = 1;

  /** Returns generation 0 if the file does not exist. */
  static DiskHistory readHistory(Path file) {
    return JsonFiles.readFile(file, FORMAT_VERSION, DiskHistory.class)
        .orElseGet(() -> new DiskHistory(0, null, Map.of()));
  }

  void writeHistory(Path file) {
    JsonFiles.writeFile(file, FORMAT_VERSION, this);
  }

  long getWitnessedGeneration(int nodeId) {
    return witnessedGenerations.getOrDefault(nodeId, 0L);
  }

  DiskHistory withGeneration(long newGeneration, @Nullable Long newBrokerEpoch) {
    return new DiskHistory(newGeneration, newBrokerEpoch, witnessedGenerations);
  }

  DiskHistory withWitnessedGeneration(int nodeId, long reportedGeneration) {
    Map<Integer, Long> merged = new HashMap<>(witnessedGenerations);
    merged.merge(nodeId, reportedGeneration, Math::max);
    return new DiskHistory(generation, brokerEpoch, Map.copyOf(merged));
  }
}
