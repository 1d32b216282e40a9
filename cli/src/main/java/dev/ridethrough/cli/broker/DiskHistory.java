package dev.ridethrough.cli.broker;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.JsonFiles;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DatabindException;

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
  private static final DiskHistory EMPTY = new DiskHistory(0, null, Map.of());

  /** Without the checksum, one flipped digit could make the other brokers' disks look old. */
  record StoredHistory(
      long generation,
      @Nullable Long brokerEpoch,
      Map<Integer, Long> witnessedGenerations,
      @Nullable Long checksum) {}

  /** Returns generation 0 if the file is missing or corrupt, as for an empty disk. */
  static DiskHistory readHistory(Path file) {
    try {
      return JsonFiles.readFile(file, FORMAT_VERSION, StoredHistory.class)
          .map(DiskHistory::verifyHistory)
          .orElse(EMPTY);
    } catch (ConfigurationException e) {
      if (e.getCause() instanceof StreamReadException
          || e.getCause() instanceof DatabindException) {
        return EMPTY;
      }
      throw e;
    }
  }

  private static DiskHistory verifyHistory(StoredHistory stored) {
    var history =
        new DiskHistory(
            stored.generation(),
            stored.brokerEpoch(),
            Objects.requireNonNullElse(stored.witnessedGenerations(), Map.of()));
    return stored.checksum() == null || stored.checksum() == history.computeChecksum()
        ? history
        : EMPTY;
  }

  void writeHistory(Path file) {
    JsonFiles.writeFile(
        file,
        FORMAT_VERSION,
        new StoredHistory(generation, brokerEpoch, witnessedGenerations, computeChecksum()));
  }

  private long computeChecksum() {
    CRC32C checksum = new CRC32C();
    String text = generation + " " + brokerEpoch + " " + new TreeMap<>(witnessedGenerations);
    checksum.update(text.getBytes(US_ASCII));
    return checksum.getValue();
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
