package dev.ridethrough.migration;

import dev.ridethrough.broker.disk.FileDisk;
import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.migration.PeerCalls.Reply;
import dev.ridethrough.migration.PeerCalls.Request;
import dev.ridethrough.migration.PeerCalls.State;
import dev.ridethrough.runtime.broker.BrokerServer;
import dev.ridethrough.runtime.broker.SenderFilter;
import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.config.JsonFiles;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.node.ProcessExit;
import dev.ridethrough.runtime.node.ServerProbe;
import dev.ridethrough.runtime.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One broker's part in replacing the Kafka log of release 0.1.0. See {@code
 * journal/log-migration.md}.
 *
 * <p>A broker that has such a log, or hears from one that has, admits only other migrating brokers.
 * The first bootstrap server copies the records, and then creates {@link #CUT_OVER_TOPIC}. Nothing
 * is deleted before a quorum has confirmed that, nor a log that the copy has not read. Every step
 * can be repeated after a crash.
 */
public final class Migration implements SenderFilter {
  /** The first topic of a migrated cluster. */
  static final String START_TOPIC = "ridethrough.migration-start";

  static final String CUT_OVER_TOPIC = "ridethrough.migration-end";

  private static final Logger LOGGER = LoggerFactory.getLogger(Migration.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final String MARKER_NAME = "migrating.json";
  private static final int MARKER_FORMAT_VERSION = 4;

  /**
   * The state of an unfinished migration.
   *
   * @param isLogOffered whether the copier was sent this log's inventory; from version 3 on
   * @param brokerCount the length of the longest bootstrap list so far; from version 4 on
   */
  record Marker(@Nullable Boolean isLogOffered, @Nullable Integer brokerCount) {
    /** Replaces {@link KafkaDirectory#checkBrokerCount} once the fence has erased its evidence. */
    void checkBrokerCount(String bootstrapServers) {
      if (brokerCount != null && brokerCount > Endpoint.parseEndpoints(bootstrapServers).size()) {
        throw new ConfigurationException(
            ("the upgrade began with %d brokers, but bootstrap-servers=%s has fewer; list all of"
                    + " them, or delete this broker's %s if the others hold no replica")
                .formatted(brokerCount, bootstrapServers, MARKER_NAME));
      }
    }
  }

  private interface Task {
    void runTask() throws IOException, InterruptedException;
  }

  private final NodeConfig config;
  private final BrokerServer server;
  private final KafkaDirectory kafkaDirectory;
  private final Path markerFile;
  private final PeerCalls peers;
  private final boolean hadRaftFiles;
  private final Set<String> admittedAddresses = ConcurrentHashMap.newKeySet();
  private volatile CompletableFuture<KafkaDirectory.Inventory> inventory =
      new CompletableFuture<>();
  private volatile boolean isMigrating;
  private boolean hasFinished;
  private boolean isLogOffered;
  private boolean isInventoryStale;

  private Migration(NodeConfig config, Path dataDirectory, BrokerServer server) throws IOException {
    this.config = config;
    this.server = server;
    kafkaDirectory = new KafkaDirectory(dataDirectory);
    markerFile = dataDirectory.resolve(MARKER_NAME);
    peers = new PeerCalls(server.getTransport());
    hadRaftFiles = hasRaftFiles(dataDirectory);
  }

  /**
   * Starts or resumes the migration if {@code dataDirectory} needs one, and answers other brokers
   * in any case.
   */
  public static SenderFilter attachToServer(
      NodeConfig config, Path dataDirectory, BrokerServer server) throws IOException {
    Migration migration = new Migration(config, dataDirectory, server);
    if (isRequired(dataDirectory)) {
      migration.kafkaDirectory.checkClusterId(config.bootstrapServers());
      migration.kafkaDirectory.checkBrokerCount(config.bootstrapServers());
      requireOldBrokersStopped(config.bootstrapServers(), config.credentials());
      migration.loadMarker(dataDirectory);
      migration.startMigration();
    } else if (!migration.hadRaftFiles) {
      migration.kafkaDirectory.requireOtherCopy(config.bootstrapServers());
    }
    migration.peers.startServing(migration::handleRequest);
    return migration;
  }

  @Override
  public boolean admitsAll() {
    return !isMigrating;
  }

  @Override
  public boolean admitsSender(String address) {
    return admitsAll() || admittedAddresses.contains(address);
  }

  /** Returns whether the broker of {@code dataDirectory} has an unfinished migration. */
  public static boolean isInProgress(Path dataDirectory) {
    return Files.exists(dataDirectory.resolve(MARKER_NAME));
  }

  /** Returns whether the broker of {@code dataDirectory} has to start or resume a migration. */
  public static boolean isRequired(Path dataDirectory) throws IOException {
    KafkaDirectory log = new KafkaDirectory(dataDirectory);
    return isInProgress(dataDirectory)
        || !log.listPartitions().isEmpty()
        || (!log.isFenced() && log.hasSyncedRecords() && !hasRaftFiles(dataDirectory));
  }

  private static boolean hasRaftFiles(Path dataDirectory) throws IOException {
    return !new FileDisk(dataDirectory.resolve("ordered")).listFiles().isEmpty();
  }

  /** Throws {@link ConfigurationException} if one of the servers still runs Kafka. */
  public static void requireOldBrokersStopped(
      String bootstrapServers, @Nullable Credentials credentials) {
    for (Endpoint broker : Endpoint.parseEndpoints(bootstrapServers)) {
      if (ServerProbe.detectProtocol(broker, credentials) == ServerProbe.Protocol.KAFKA) {
        throw new ConfigurationException(
            "broker=%s still runs release 0.1.0; stop all nodes on all machines before you start this release"
                .formatted(broker));
      }
    }
  }

  /** Refuses a Kafka log that was restored beside the new log, which would hide its records. */
  private void loadMarker(Path dataDirectory) throws IOException {
    Optional<Marker> marker = readMarker(markerFile);
    marker.ifPresent(stored -> stored.checkBrokerCount(config.bootstrapServers()));
    boolean wasOffered = marker.map(Marker::isLogOffered).orElse(false);
    if (kafkaDirectory.isFenced() || kafkaDirectory.listPartitions().isEmpty()) {
      isLogOffered = wasOffered;
    } else if (hadRaftFiles && (marker.isEmpty() || wasOffered)) {
      throw new ConfigurationException(
          ("data-dir=%s holds a log of release 0.1.0 in log/, and the files of an earlier upgrade;"
               + " to keep that upgrade, move log/ elsewhere; only if every broker was rolled back"
               + " to 0.1.0, move each one's ordered/, blocks/ and witness file elsewhere instead")
              .formatted(dataDirectory));
    }
  }

  static Optional<Marker> readMarker(Path markerFile) {
    try {
      return JsonFiles.readFile(markerFile, MARKER_FORMAT_VERSION, Marker.class);
    } catch (ConfigurationException _) {
      // Without the proof, the log is moved aside instead of deleted.
      return Optional.of(new Marker(false, null));
    }
  }

  private void writeMarker() {
    JsonFiles.writeFile(
        markerFile,
        MARKER_FORMAT_VERSION,
        new Marker(isLogOffered, Endpoint.parseEndpoints(config.bootstrapServers()).size()));
  }

  private synchronized void startMigration() {
    LOGGER.info(
        "Migrating the Kafka log of release 0.1.0; this needs all of bootstrap-servers={}",
        config.bootstrapServers());
    writeMarker();
    kafkaDirectory.fenceOldRelease();
    isMigrating = true;
    String ownAddress = server.getTransport().getAddress();
    Endpoint copier = Endpoint.parseEndpoints(config.bootstrapServers()).getFirst();
    admittedAddresses.add(ownAddress);
    admittedAddresses.add(BrokerPorts.getMigrationEndpoint(copier).toString());
    startTask(
        () -> {
          inventory.complete(scanInventory());
          if (copier.equals(config.advertise())) {
            LogCopy.copyLog(config, peers);
            finishMigration();
          }
        });
    BrokerPorts.listTransportAddresses(config.bootstrapServers())
        .forEach(address -> startTask(() -> pollBroker(address)));
  }

  /** A broker joins Raft only after its answer, so none with an empty disk lets a gateway write. */
  private void pollBroker(String address) throws IOException, InterruptedException {
    while (isMigrating) {
      State state = peers.fetchState(address).orElse(null);
      if (state == State.FINISHED || server.getMetadata().findTopic(CUT_OVER_TOPIC).isPresent()) {
        inventory.join();
        finishMigration();
      } else if (state == State.MIGRATING && admittedAddresses.add(address)) {
        LOGGER.info("The broker at {} has joined the migration", address);
      } else if (state == State.UNCONFIRMED && admittedAddresses.add(address)) {
        LOGGER.warn(
            "The broker at {} is not migrating: its disk is from an earlier run of this release."
                + " If that run was rolled back, restore its directory of 0.1.0, or empty it",
            address);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private synchronized void finishMigration() throws IOException {
    if (!hasFinished) {
      hasFinished = true;
      if (isLogOffered) {
        kafkaDirectory.deleteRidethroughPartitions();
      } else if (!kafkaDirectory.listPartitions().isEmpty()) {
        LOGGER.warn(
            "The cluster was upgraded without this broker's log of release 0.1.0, which is now in"
                + " directory={}",
            kafkaDirectory.moveRidethroughPartitions());
      }
      Files.delete(markerFile);
      isMigrating = false;
      LOGGER.info("The migration has finished");
    }
  }

  private Reply handleRequest(Request request) throws IOException {
    State state = joinMigration();
    if (state == State.MIGRATING && request.needsInventory()) {
      inventory.join();
      return offerLog();
    }
    if (state == State.MIGRATING && request.partition() != null && request.extent() != null) {
      inventory.join();
      return readExtent(request.partition(), request.extent());
    }
    return new Reply(state, null, null);
  }

  private KafkaDirectory.Inventory scanInventory() throws IOException {
    return kafkaDirectory
        .scanInventory(server.getTransport().getAddress())
        .withBrokerCount(Endpoint.parseEndpoints(config.bootstrapServers()).size());
  }

  private synchronized Reply offerLog() throws IOException {
    if (hasFinished) {
      return new Reply(State.FINISHED, null, null);
    }
    if (isInventoryStale) {
      inventory = CompletableFuture.completedFuture(scanInventory());
      isInventoryStale = false;
    }
    KafkaDirectory.Inventory content = inventory.join();
    isLogOffered = !content.replicas().isEmpty();
    writeMarker();
    return new Reply(State.MIGRATING, content, null);
  }

  private synchronized Reply readExtent(LogPartition partition, Extent extent) throws IOException {
    if (hasFinished) {
      return new Reply(State.FINISHED, null, null);
    }
    byte[] bytes = kafkaDirectory.readExtent(inventory.join(), partition, extent);
    isInventoryStale |= bytes == null;
    return new Reply(State.MIGRATING, null, bytes);
  }

  private synchronized State joinMigration() {
    BrokerMetadata metadata = server.getMetadata();
    if (hasFinished || metadata.findTopic(CUT_OVER_TOPIC).isPresent()) {
      return State.FINISHED;
    }
    if (!isMigrating) {
      if (hadRaftFiles && metadata.version() == 0) {
        return State.UNCONFIRMED;
      }
      if (!metadata.topics().isEmpty() && metadata.findTopic(START_TOPIC).isEmpty()) {
        return State.UNRELATED;
      }
      startMigration();
    }
    return State.MIGRATING;
  }

  private static void startTask(Task task) {
    Thread.ofPlatform()
        .daemon()
        .name("migration")
        .start(
            () -> {
              try {
                task.runTask();
              } catch (IOException | InterruptedException | RuntimeException cause) {
                ProcessExit.haltAfterFailure(cause);
              }
            });
  }
}
