package dev.ridethrough.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.config.JsonFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Kafka log that release 0.1.0 left in a broker's data directory. It may be absent. */
final class KafkaDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaDirectory.class);
  private static final int FENCED_HISTORY_VERSION = 2;
  private static final Pattern PARTITION_NAME = Pattern.compile("(.+)-(\\d{1,9})");

  /**
   * The replicas of Ridethrough's topics on one disk.
   *
   * @param brokerCount the length of that broker's bootstrap servers, or 0 if it is unknown
   */
  record Inventory(boolean hasKafkaLog, List<Replica> replicas, int brokerCount) {
    Inventory withBrokerCount(int newBrokerCount) {
      return new Inventory(hasKafkaLog, replicas, newBrokerCount);
    }
  }

  /** The history of release 0.1.0. Its keys are the other brokers' indexes in the servers. */
  private record OldHistory(
      @Nullable Long generation,
      @Nullable Long brokerEpoch,
      @Nullable Map<Integer, Long> witnessedGenerations,
      @Nullable Long checksum) {
    /** Returns 0 if the checksum does not match. */
    int countBrokers() {
      if (witnessedGenerations == null || witnessedGenerations.isEmpty() || checksum == null) {
        return 0;
      }
      TreeMap<Integer, Long> generations = new TreeMap<>(witnessedGenerations);
      CRC32C actual = new CRC32C();
      actual.update((generation + " " + brokerEpoch + " " + generations).getBytes(UTF_8));
      return checksum == actual.getValue() ? generations.lastKey() + 1 : 0;
    }
  }

  private record History(int formatVersion) {}

  private final Path directory;
  private final Path metaFile;
  private final Path historyFile;

  KafkaDirectory(Path dataDirectory) {
    directory = dataDirectory.resolve("log");
    metaFile = directory.resolve("meta.properties");
    historyFile = directory.resolve("history.json");
  }

  static String formatName(LogPartition partition) {
    return partition.topic() + "-" + partition.index();
  }

  /** Omits the users' own topics. */
  List<LogPartition> listPartitions() throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return parsePartitions(files.map(file -> file.getFileName().toString()));
    }
  }

  /** Returns whether release 0.1.0 had synced records here, also if their directories are lost. */
  boolean hasSyncedRecords() {
    return !parsePartitions(readSyncedRanges().keySet().stream()).isEmpty();
  }

  private static List<LogPartition> parsePartitions(Stream<String> directoryNames) {
    return directoryNames
        .map(PARTITION_NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> new LogPartition(name.group(1), Integer.parseInt(name.group(2))))
        .filter(KafkaDirectory::isRidethroughPartition)
        .toList();
  }

  /** Makes release 0.1.0 refuse this directory, by a format version that it does not know. */
  void fenceOldRelease() {
    if (Files.isDirectory(directory)) {
      JsonFiles.writeFile(historyFile, FENCED_HISTORY_VERSION, Map.of());
    }
  }

  /** Returns whether release 0.1.0 cannot have run here since {@link #fenceOldRelease}. */
  boolean isFenced() {
    try {
      return JsonFiles.readFile(historyFile, FENCED_HISTORY_VERSION, History.class)
          .filter(history -> history.formatVersion() == FENCED_HISTORY_VERSION)
          .isPresent();
    } catch (ConfigurationException _) {
      // A run of 0.1.0 leaves an intact file.
      return true;
    }
  }

  Inventory scanInventory(String brokerAddress) throws IOException {
    Map<String, SyncedRange> ranges = readSyncedRanges();
    Set<LogPartition> partitions = new LinkedHashSet<>(listPartitions());
    partitions.addAll(parsePartitions(ranges.keySet().stream()));
    List<Replica> replicas = new ArrayList<>();
    for (LogPartition partition : partitions) {
      replicas.add(
          ReplicaScan.scanReplica(
              brokerAddress,
              partition,
              resolvePartition(partition),
              ranges.get(formatName(partition))));
    }
    return new Inventory(readClusterId().isPresent(), replicas, 0);
  }

  private Map<String, SyncedRange> readSyncedRanges() {
    Path file = directory.resolve(SyncedRange.FILE_NAME);
    try {
      return Files.notExists(file) ? Map.of() : SyncedRange.decodeRanges(Files.readAllBytes(file));
    } catch (IOException cause) {
      logReadError(file, cause);
      return Map.of();
    }
  }

  private static void logReadError(Path file, Exception cause) {
    LOGGER.warn("file={} cannot be read: {}", file, cause.toString());
  }

  /** Release 0.1.0 derived Kafka's cluster ID from the first three bootstrap servers. */
  void checkClusterId(String bootstrapServers) {
    String controllers =
        Endpoint.joinEndpoints(
            Endpoint.parseEndpoints(bootstrapServers).stream().limit(3).toList());
    UUID id = UUID.nameUUIDFromBytes(("cluster@" + controllers).getBytes(UTF_8));
    Uuid expectedId = new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
    if (!readClusterId().orElse(expectedId).equals(expectedId)) {
      throw new ConfigurationException(
          "%s belongs to a cluster whose first brokers are not %s; migrate it with its old --bootstrap-servers, or delete this file if it is corrupt"
              .formatted(metaFile, controllers));
    }
  }

  /** Refuses a list that omits a broker of release 0.1.0. The fence erases that evidence. */
  void checkBrokerCount(String bootstrapServers) {
    int brokerCount;
    try {
      brokerCount =
          JsonFiles.readFile(historyFile, FENCED_HISTORY_VERSION, OldHistory.class)
              .map(OldHistory::countBrokers)
              .orElse(0);
    } catch (ConfigurationException _) {
      // The other brokers check their own files.
      return;
    }
    if (brokerCount > Endpoint.parseEndpoints(bootstrapServers).size()) {
      throw new ConfigurationException(
          "the cluster had %d brokers under release 0.1.0, but bootstrap-servers=%s has fewer; list all of them, or delete %s if the others hold no replica"
              .formatted(brokerCount, bootstrapServers, historyFile));
    }
  }

  /** Refuses a log without partitions that no other broker can fill. */
  void requireOtherCopy(String bootstrapServers) {
    if (Files.exists(metaFile)
        && !isFenced()
        && Endpoint.parseEndpoints(bootstrapServers).size() == 1) {
      throw new ConfigurationException(
          ("%1$s is the log of the only broker of release 0.1.0, but has no partition; restore"
                  + " them, or move %1$s elsewhere to start a cluster without jobs")
              .formatted(directory));
    }
  }

  /** Is empty if the file is missing, unreadable or malformed. */
  private Optional<Uuid> readClusterId() {
    try {
      return Files.exists(metaFile)
          ? Optional.ofNullable(Utils.loadProps(metaFile.toString()).getProperty("cluster.id"))
              .map(Uuid::fromString)
          : Optional.empty();
    } catch (IOException | IllegalArgumentException cause) {
      logReadError(metaFile, cause);
      return Optional.empty();
    }
  }

  /** Returns null if the extent is from an earlier disk, or is no longer readable and intact. */
  byte @Nullable [] readExtent(Inventory inventory, LogPartition partition, Extent extent)
      throws IOException {
    if (inventory.replicas().stream()
        .noneMatch(
            replica ->
                replica.partition().equals(partition) && replica.extents().contains(extent))) {
      return null;
    }
    ByteBuffer bytes = ByteBuffer.allocate(extent.byteCount());
    Path file = ReplicaScan.getSegmentFile(resolvePartition(partition), extent.segmentOffset());
    try (FileChannel channel = FileChannel.open(file)) {
      Utils.readFullyOrFail(channel, bytes, extent.position(), file.toString());
    } catch (IOException cause) {
      logReadError(file, cause);
      return null;
    }
    return ReplicaScan.matchesExtent(bytes.array(), extent) ? bytes.array() : null;
  }

  /** Leaves the users' own topics and Kafka's metadata, so that a stock Kafka can serve them. */
  void deleteRidethroughPartitions() throws IOException {
    for (LogPartition partition : listPartitions()) {
      Utils.delete(resolvePartition(partition).toFile());
    }
    Utils.flushDirIfExists(directory);
  }

  /** Moves Ridethrough's partitions to a new directory beside the log, and returns that. */
  Path moveRidethroughPartitions() throws IOException {
    Path target =
        Files.createTempDirectory(directory.toAbsolutePath().getParent(), "log-not-copied-");
    for (LogPartition partition : listPartitions()) {
      Utils.atomicMoveWithFallback(
          resolvePartition(partition), target.resolve(formatName(partition)));
    }
    Utils.flushDir(directory);
    return target;
  }

  private Path resolvePartition(LogPartition partition) throws IOException {
    if (!isRidethroughPartition(partition)) {
      throw new IOException("topic=%s is not one of Ridethrough's".formatted(partition.topic()));
    }
    return directory.resolve(formatName(partition));
  }

  private static boolean isRidethroughPartition(LogPartition partition) {
    return partition.equals(Topics.CONTROL) || Topics.findJobId(partition.topic()).isPresent();
  }
}
