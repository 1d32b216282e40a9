package dev.ridethrough.cli.broker;

import dev.ridethrough.cli.node.Foreground;
import dev.ridethrough.cli.node.NodeOptions;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.migration.Migration;
import dev.ridethrough.runtime.broker.BrokerFiles;
import dev.ridethrough.runtime.broker.BrokerServer;
import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.LogSwitch;
import dev.ridethrough.runtime.config.NodeConfig;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.RetryingAdmin;
import dev.ridethrough.runtime.node.SystemClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import kafka.server.KafkaConfig;
import org.apache.kafka.server.util.KafkaScheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The broker role: Apache Kafka, started only on a disk that is known to be current or new. */
@Command(
    name = "broker",
    description = "Runs one Kafka broker in the foreground. SIGTERM hands over its partitions.")
public final class BrokerCommand implements Callable<Integer> {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

  @Mixin private NodeOptions options;

  @Option(
      names = "--witness-file",
      paramLabel = "FILE",
      description =
          "File on another disk that proves --data-dir current. Without it, a starting broker"
              + " waits until all controllers are running.")
  private @Nullable Path witnessFile;

  /**
   * Lets a majority start after a reboot while another voter is lost. It is off by default, because
   * an old disk could then overwrite acknowledged records. Set it once, for a disk that is known to
   * be current. See journal/broker-process.md.
   */
  @Option(
      names = "--trust-disk",
      description =
          "Votes without proof that --data-dir is current. With an old disk, this can lose"
              + " records.")
  private boolean trustsDisk;

  @Override
  public Integer call() throws Exception {
    if (LogSwitch.usesStore()) {
      return runStore();
    }
    KafkaPatches.applyPatches();
    NodeConfig node = options.createConfig();
    BrokerTopology topology = new BrokerTopology(options.getBootstrapServers());
    int nodeId = topology.getNodeId(node.advertise());
    BrokerDisk disk = new BrokerDisk(options.requireDataDirectory());
    disk.checkIdentity(topology, nodeId);
    DiskWitness witness = new DiskWitness(node, topology, disk.getHistoryFile(), witnessFile);
    witness.startReporting();
    MedianClock logClock = new MedianClock(new SystemClock());
    var detector =
        new BrokenLinkDetector(nodeId, topology.listControllers().size(), new SystemClock());
    var monitor =
        startCongestionMonitor(topology, nodeId, witness.getTransport(), detector, logClock);

    KafkaConfig config = BrokerSettings.createKafkaConfig(node, topology, disk.getLogDirectory());
    prepareDisk(disk, witness, topology, config);
    KafkaServer server = new KafkaServer(config, topology.isController(nodeId), logClock);
    witness.markVerified(server);
    server.startServer();
    if (topology.isController(nodeId)) {
      var fencer =
          new PredecessorFencer(
              nodeId,
              witness::getSilenceMillis,
              brokerId -> server.fenceBroker(brokerId, "it is the silent previous controller"));
      startPeriodicTask(
          "predecessor-fencer",
          PredecessorFencer.CHECK_INTERVAL_MILLIS,
          () -> fencer.checkLeader(server.getQuorumLeaderId()));
      startPeriodicTask(
          "link-fencer",
          CongestionMonitor.PROBE_INTERVAL_MILLIS,
          new LinkFencer(nodeId, topology, server, monitor, detector)::fenceBrokers);
    }
    startPeriodicTask(
        "deletion-pacer", DeletionPacer.STEP_INTERVAL_MILLIS, disk.getDeletionPacer()::runStep);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopWithinTimeout(server)));
    getLogger().info("Broker {} is serving on {}", nodeId, node.advertise());

    try (RetryingAdmin admin = new RetryingAdmin(KafkaClientSettings.fromNodeConfig(node))) {
      new LeaderBalancer(admin, topology, nodeId, disk, monitor).runUntilInterrupted();
    }
    return ExitCode.OK;
  }

  private int runStore() throws IOException, InterruptedException {
    NodeConfig config = options.createConfig();
    BrokerPorts.requireListed(config.advertise(), config.bootstrapServers());
    Path dataDirectory = options.requireDataDirectory();
    Path witness = Objects.requireNonNullElse(witnessFile, dataDirectory.resolve("witness.json"));
    BrokerServer server =
        new BrokerServer(config, new BrokerFiles(dataDirectory, witness, trustsDisk));
    server.startServer(Migration.attachToServer(config, dataDirectory, server));
    return Foreground.waitForSignal();
  }

  private static void prepareDisk(
      BrokerDisk disk, DiskWitness witness, BrokerTopology topology, KafkaConfig config)
      throws Exception {
    int nodeId = config.nodeId();
    Long brokerEpoch = witness.getHistory().brokerEpoch();
    CrashRecovery recovery = new CrashRecovery(disk.getLogDirectory());
    Optional<String> corruption =
        brokerEpoch == null ? Optional.empty() : recovery.findCorruption();
    corruption.ifPresent(getLogger()::error);
    DiskVerdict verdict = witness.awaitVerdict(corruption.isPresent());
    if (verdict instanceof DiskVerdict.Outdated(long witnessedGeneration)) {
      getLogger().warn("The disk is empty, old or corrupt; refilling it from the other brokers");
      disk.moveLogAside();
      disk.formatLog(topology, nodeId, false);
      witness.recordReplacement(witnessedGeneration);
    } else if (corruption.isPresent()) {
      throw new ConfigurationException(
          ("%s; no other broker can refill it, so restore its files, or delete %s and the witness"
                  + " file to accept the loss of records")
              .formatted(corruption.get(), disk.getHistoryFile()));
    } else if (!disk.isFormatted()) {
      disk.moveLogAside();
      boolean neverRan = witness.getHistory().generation() == 0;
      disk.formatLog(topology, nodeId, neverRan && topology.isController(nodeId));
      witness.recordReplacement(witness.getHistory().generation());
    } else if (brokerEpoch != null) {
      long checkedEpoch = recovery.chooseBrokerEpoch(brokerEpoch);
      witness.storeBrokerEpoch(checkedEpoch);
      recovery.recoverLog(config, checkedEpoch);
    } else {
      disk.deleteSyncedRanges();
    }
    SyncedRangeTracker.startTracking(disk.getLogDirectory());
    startPeriodicTask(
        "range-sync",
        SyncedRangeTracker.SYNC_INTERVAL_MILLIS,
        () -> SyncedRangeTracker.syncRanges(disk.getLogDirectory()));
  }

  private static CongestionMonitor startCongestionMonitor(
      BrokerTopology topology,
      int nodeId,
      Transport transport,
      BrokenLinkDetector detector,
      MedianClock logClock) {
    List<String> peerAddresses =
        topology.listControllers().stream()
            .filter(controller -> topology.getNodeId(controller) != nodeId)
            .map(controller -> BrokerTopology.getWitnessEndpoint(controller).toString())
            .toList();
    var monitor =
        new CongestionMonitor(
            nodeId,
            peerAddresses,
            transport,
            new SystemClock(),
            detector,
            logClock::recordPeerTime);
    transport.setHandler(Transport.Channel.STATUS, monitor);
    startPeriodicTask(
        "congestion-prober", CongestionMonitor.PROBE_INTERVAL_MILLIS, monitor::sendProbes);
    return monitor;
  }

  /** An exception is logged, and does not cancel later runs. */
  private static void startPeriodicTask(String threadName, long intervalMillis, Runnable task) {
    KafkaScheduler scheduler = new KafkaScheduler(1, true, threadName + "-");
    scheduler.startup();
    scheduler.schedule(threadName, task, 0, intervalMillis);
  }

  private static void stopWithinTimeout(KafkaServer server) {
    try {
      Thread.ofPlatform().daemon().start(server::stopServer).join(STOP_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Not a static field, since every command's start would then initialize the logging. */
  private static Logger getLogger() {
    return LoggerFactory.getLogger(BrokerCommand.class);
  }
}
