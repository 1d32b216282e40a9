package dev.ridethrough.cli.broker;

import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.NodeConfig;
import dev.ridethrough.runtime.node.ProcessExit;
import dev.ridethrough.runtime.transport.NettyTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a broker's disk was emptied or rolled back, which Kafka itself does not.
 *
 * <p>A running broker keeps incrementing a generation on its disk, and only then tells it to its
 * witnesses: the other brokers, and optionally a file on another disk. So a witness that knows a
 * later generation than the disk proves a rollback. See {@code journal/broker-disk-rollback.md}.
 */
final class DiskWitness {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskWitness.class);
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(200);

  private final BrokerTopology topology;
  private final int nodeId;
  private final Path historyFile;
  private final @Nullable Path witnessFile;
  private final NettyTransport transport;
  private final Map<Integer, WitnessReport> reports = new ConcurrentHashMap<>();
  private final Map<Integer, Long> reportTimesNanos = new ConcurrentHashMap<>();
  private DiskHistory history;

  /** Set once the disk is verified. The generation advances from then on. */
  private @Nullable KafkaServer server;

  DiskWitness(
      NodeConfig node, BrokerTopology topology, Path historyFile, @Nullable Path witnessFile) {
    this.topology = topology;
    this.nodeId = topology.getNodeId(node.advertise());
    this.historyFile = historyFile;
    this.witnessFile = witnessFile;
    history = DiskHistory.readHistory(historyFile);
    transport =
        new NettyTransport(
            BrokerTopology.getWitnessEndpoint(node.listen()),
            node.advertise().host(),
            node.credentials(),
            Runnable::run);
  }

  void startReporting() {
    transport.setHandler(Channel.HEARTBEAT, this::handleReport);
    Thread.ofPlatform()
        .name("disk-witness")
        .daemon()
        .uncaughtExceptionHandler((_, failure) -> ProcessExit.haltAfterFailure(failure))
        .start(this::reportPeriodically);
  }

  /** Returns the transport between the brokers, whose HEARTBEAT channel is taken. */
  Transport getTransport() {
    return transport;
  }

  synchronized DiskHistory getHistory() {
    return history;
  }

  /** Returns the time since the last report of {@code brokerId}, or 0 if it has sent none. */
  long getSilenceMillis(int brokerId) {
    long nowNanos = System.nanoTime();
    return Duration.ofNanos(nowNanos - reportTimesNanos.getOrDefault(brokerId, nowNanos))
        .toMillis();
  }

  /**
   * Blocks until the verdict is not {@link DiskVerdict.Pending}.
   *
   * @param isCorrupt makes the disk count as empty, if the other brokers can refill it
   */
  DiskVerdict awaitVerdict(boolean isCorrupt) throws InterruptedException {
    long fileGeneration =
        witnessFile == null ? 0 : DiskHistory.readHistory(witnessFile).generation();
    OptionalLong localWitness =
        fileGeneration > 0 ? OptionalLong.of(fileGeneration) : OptionalLong.empty();
    boolean canRefill = topology.listControllers().size() == BrokerTopology.MAX_CONTROLLER_COUNT;
    long diskGeneration = isCorrupt && canRefill ? 0 : getHistory().generation();
    if (localWitness.orElse(0) > diskGeneration && !canRefill) {
      throw new ConfigurationException(
          ("the broker's disk is empty or old, and only a cluster of %d brokers can refill it;"
                  + " restore the current disk, or start a new cluster")
              .formatted(BrokerTopology.MAX_CONTROLLER_COUNT));
    }
    DiskVerdict loggedVerdict = null;
    while (true) {
      DiskVerdict verdict =
          DiskVerdict.judgeDisk(
              topology, nodeId, diskGeneration, localWitness, Map.copyOf(reports));
      if (!(verdict instanceof DiskVerdict.Pending(String reason))) {
        return verdict;
      }
      if (!verdict.equals(loggedVerdict)) {
        LOGGER.info("Waiting: {}", reason);
        loggedVerdict = verdict;
      }
      Thread.sleep(REPORT_INTERVAL.dividedBy(4));
    }
  }

  /** Records that the disk has been formatted anew, and so belongs to no earlier registration. */
  synchronized void recordReplacement(long witnessedGeneration) {
    history = history.withGeneration(Math.max(history.generation(), witnessedGeneration), null);
  }

  synchronized void storeBrokerEpoch(long brokerEpoch) {
    history = history.withGeneration(history.generation(), brokerEpoch);
    history.writeHistory(historyFile);
  }

  /** Stores the next generation before it returns, and keeps advancing it afterwards. */
  synchronized void markVerified(KafkaServer verifiedServer) {
    server = verifiedServer;
    storeAndReport();
  }

  private void handleReport(String senderAddress, byte[] message) {
    WitnessReport report = WitnessReport.decodeReport(message);
    if (!report.clusterId().equals(topology.getClusterId())) {
      throw new FormatException(
          "the broker at %s has different --bootstrap-servers".formatted(senderAddress));
    }
    reports.put(report.nodeId(), report);
    reportTimesNanos.put(report.nodeId(), System.nanoTime());
  }

  private void reportPeriodically() {
    try {
      while (true) {
        storeAndReport();
        Thread.sleep(REPORT_INTERVAL);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("the disk witness was interrupted", e);
    }
  }

  private synchronized void storeAndReport() {
    for (WitnessReport report : reports.values()) {
      history = history.withWitnessedGeneration(report.nodeId(), report.history().generation());
    }
    Integer quorumLeaderId = null;
    if (server != null) {
      quorumLeaderId = server.getQuorumLeaderId();
      OptionalLong epoch = server.getBrokerEpoch();
      history =
          history.withGeneration(
              history.generation() + 1,
              epoch.isPresent() ? Long.valueOf(epoch.getAsLong()) : history.brokerEpoch());
      history.writeHistory(historyFile);
      if (witnessFile != null) {
        history.writeHistory(witnessFile);
      }
    }
    sendReports(new WitnessReport(topology.getClusterId(), nodeId, quorumLeaderId, history));
  }

  private void sendReports(WitnessReport report) {
    byte[] message = report.encodeReport();
    for (int otherId = 0; otherId < topology.brokers().size(); otherId++) {
      if (otherId != nodeId && (topology.isController(nodeId) || topology.isController(otherId))) {
        String address =
            BrokerTopology.getWitnessEndpoint(topology.brokers().get(otherId)).toString();
        transport.sendMessage(address, Channel.HEARTBEAT, message);
      }
    }
  }
}
