package dev.ridethrough.cli.broker;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kafka.server.BrokerServer;
import kafka.server.ControllerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.server.Server;
import kafka.server.SharedServer;
import kafka.server.StandardFaultHandlerFactory;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.BrokerHeartbeatRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.controller.ControllerRequestContext;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.metadata.properties.MetaPropertiesEnsemble;
import org.apache.kafka.raft.LeaderAndEpoch;
import org.apache.kafka.raft.QuorumConfig;
import org.apache.kafka.raft.RaftClient;
import org.apache.kafka.server.BrokerLifecycleManager;
import org.apache.kafka.server.ServerSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Apache Kafka in this process. Unlike {@link KafkaRaftServer}, it exposes the server's state. */
final class KafkaServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaServer.class);

  private final SharedServer sharedServer;
  private final BrokerServer broker;
  private final @Nullable ControllerServer controller;

  /** Published only once it is initialized; reading its leader earlier can throw. */
  private volatile @Nullable RaftClient<?> raftClient;

  KafkaServer(KafkaConfig config, boolean runsController, MedianClock logClock) {
    var directories = KafkaRaftServer.initializeLogDirs(config, LOGGER, "");
    MetaPropertiesEnsemble metaProperties = directories._1();
    sharedServer =
        new SharedServer(
            config,
            metaProperties,
            Time.SYSTEM,
            Server.initializeMetrics(config, Time.SYSTEM, metaProperties.clusterId().orElseThrow()),
            CompletableFuture.completedFuture(Map.of()),
            QuorumConfig.parseBootstrapServers(config.quorumConfig().bootstrapServers()),
            new StandardFaultHandlerFactory(),
            ServerSocketFactory.INSTANCE);
    broker = new MedianClockBroker(sharedServer, logClock);
    controller =
        runsController
            ? new ControllerServer(sharedServer, KafkaRaftServer.configSchema(), directories._2())
            : null;
  }

  /** Returns once the broker has caught up with the metadata and serves clients. */
  void startServer() {
    if (controller != null) {
      controller.startup();
      raftClient = sharedServer.raftManager().client();
    }
    broker.startup();
  }

  /** Hands the broker's partitions to other leaders, which blocks while there is no quorum. */
  void stopServer() {
    broker.shutdown();
    if (controller != null) {
      controller.shutdown();
    }
  }

  /** Returns null unless this server is a controller that knows the active one. */
  @Nullable Integer getQuorumLeaderId() {
    RaftClient<?> client = raftClient;
    OptionalInt leaderId =
        client == null ? OptionalInt.empty() : client.leaderAndEpoch().leaderId();
    return leaderId.isPresent() ? leaderId.getAsInt() : null;
  }

  /** Starts an election that prefers the most current other voter, if this controller is active. */
  void resignController(String reason) {
    RaftClient<?> client = Objects.requireNonNull(raftClient);
    LeaderAndEpoch leader = client.leaderAndEpoch();
    if (leader.leaderId().equals(client.nodeId())) {
      LOGGER.info("Resigning as the active controller: {}", reason);
      client.resign(leader.epoch());
    }
  }

  /**
   * Sends this process's controller a heartbeat in which {@code brokerId} asks to be fenced.
   * Returns whether it is fenced, which requires that this controller is the active one.
   */
  boolean fenceBroker(int brokerId, String reason) {
    ControllerServer server = Objects.requireNonNull(controller);
    Optional<Long> epoch = server.metadataCache().getAliveBrokerEpoch(brokerId);
    if (epoch.isEmpty()) {
      return true;
    }
    BrokerHeartbeatRequestData heartbeat =
        new BrokerHeartbeatRequestData()
            .setBrokerId(brokerId)
            .setBrokerEpoch(epoch.get())
            .setWantFence(true);
    ControllerRequestContext context =
        new ControllerRequestContext(
            new RequestHeaderData(), KafkaPrincipal.ANONYMOUS, OptionalLong.empty());
    try {
      server.controller().processBrokerHeartbeat(context, heartbeat).join();
      LOGGER.info("Fenced broker {}: {}", brokerId, reason);
      return true;
    } catch (ApiException | CompletionException e) {
      LOGGER.debug("Fencing broker {} failed: {}", brokerId, e.toString());
      return false;
    }
  }

  /**
   * Returns whether {@code brokerId} is an in-sync replica, and a majority of each partition's
   * replicas would remain in sync without it.
   */
  boolean isRedundantReplica(int brokerId) {
    List<PartitionRegistration> partitions =
        streamPartitions().filter(partition -> Replicas.contains(partition.isr, brokerId)).toList();
    return !partitions.isEmpty()
        && partitions.stream()
            .allMatch(partition -> partition.isr.length - 1 > partition.replicas.length / 2);
  }

  /** Returns whether {@code brokerId} leads a partition with an in-sync {@code isSuccessor}. */
  boolean isReplaceableLeader(int brokerId, IntPredicate isSuccessor) {
    return streamPartitions()
        .anyMatch(
            partition ->
                partition.leader == brokerId && IntStream.of(partition.isr).anyMatch(isSuccessor));
  }

  private Stream<PartitionRegistration> streamPartitions() {
    return broker.metadataCache().currentImage().topics().topicsById().values().stream()
        .flatMap(topic -> topic.partitions().values().stream());
  }

  /** Returns nothing until the broker has registered. */
  OptionalLong getBrokerEpoch() {
    BrokerLifecycleManager lifecycle = broker.lifecycleManager();
    long epoch = lifecycle == null ? -1 : lifecycle.brokerEpoch();
    return epoch < 0 ? OptionalLong.empty() : OptionalLong.of(epoch);
  }
}
