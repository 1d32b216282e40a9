package dev.ridethrough.verification.cluster;

import dev.ridethrough.verification.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.TopicPartition;

/** Reads the brokers' state through Kafka's admin API. Failures are UncheckedIOExceptions. */
record KafkaProbe(LocalCluster cluster) {
  private interface AdminCall<T> {
    T callAdmin(Admin admin) throws InterruptedException, ExecutionException;
  }

  /** Returns the rack of the active controller. */
  String findControllerRack() {
    return runCall(
        admin -> {
          int leaderId = admin.describeMetadataQuorum().quorumInfo().get().leaderId();
          return admin.describeCluster().nodes().get().stream()
              .filter(node -> node.id() == leaderId)
              .findFirst()
              .orElseThrow(
                  () -> new UncheckedIOException(new IOException("no broker has id=" + leaderId)))
              .rack();
        });
  }

  /** Returns whether every broker votes and every replica is in sync, so that one may be lost. */
  boolean isFullyReplicated() {
    int brokerCount = cluster.listNodes(Role.BROKER).size();
    return runCall(
        admin -> {
          QuorumInfo quorum = admin.describeMetadataQuorum().quorumInfo().get();
          return quorum.voters().size() == brokerCount
              && quorum.voters().stream()
                  .allMatch(voter -> voter.logEndOffset() >= quorum.highWatermark())
              && admin.describeCluster().nodes().get().size() == brokerCount
              && admin
                  .describeTopics(admin.listTopics().names().get())
                  .allTopicNames()
                  .get()
                  .values()
                  .stream()
                  .flatMap(topic -> topic.partitions().stream())
                  .allMatch(
                      partition ->
                          partition.isr().size() == partition.replicas().size()
                              && partition.replicas().size() >= Math.min(3, brokerCount));
        });
  }

  /** Returns the size of one replica of the largest topic, which under load is the input log. */
  long measureLargestTopicBytes() {
    return runCall(
        admin -> {
          List<Integer> brokerIds =
              admin.describeCluster().nodes().get().stream().map(node -> node.id()).toList();
          Map<TopicPartition, Long> sizes = new HashMap<>();
          admin.describeLogDirs(brokerIds).allDescriptions().get().values().stream()
              .flatMap(directories -> directories.values().stream())
              .flatMap(directory -> directory.replicaInfos().entrySet().stream())
              .forEach(
                  replica -> sizes.merge(replica.getKey(), replica.getValue().size(), Math::max));
          return sizes.entrySet().stream()
              .collect(
                  Collectors.groupingBy(
                      entry -> entry.getKey().topic(), Collectors.summingLong(Map.Entry::getValue)))
              .values()
              .stream()
              .reduce(0L, Math::max);
        });
  }

  /** Uses a new client for each call, because one that has met a frozen controller can hang. */
  private <T> T runCall(AdminCall<T> call) {
    Admin admin =
        Admin.create(
            Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "request.timeout.ms",
                2_000,
                "default.api.timeout.ms",
                4_000));
    try {
      return call.callAdmin(admin);
    } catch (ExecutionException exception) {
      throw new UncheckedIOException(new IOException(exception));
    } catch (InterruptedException exception) {
      throw Waits.convertInterruption(exception);
    } finally {
      admin.close(Duration.ZERO);
    }
  }
}
