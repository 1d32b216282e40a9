package dev.ridethrough.cli.broker;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * How far one broker has caught up.
 *
 * @param inSync whether it is registered, in sync on all its partitions, and a voter if it should
 *     be
 * @param displacedPartitions the partitions that prefer it as their leader, but have another one
 */
public record ReplicaStatus(boolean inSync, Set<TopicPartition> displacedPartitions) {
  /** A live voter fetches twice a second. A replaced one stays listed, but no longer fetches. */
  private static final long MAX_VOTER_LAG_RECORDS = 4;

  public static ReplicaStatus fetchStatus(Admin admin, BrokerTopology topology, int nodeId)
      throws ExecutionException, InterruptedException {
    boolean inSync =
        admin.describeCluster().nodes().get().stream().anyMatch(node -> node.id() == nodeId)
            && (!topology.isController(nodeId) || isVoter(admin, nodeId));
    Set<TopicPartition> displacedPartitions = new HashSet<>();
    Set<String> names = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
    for (TopicDescription topic : admin.describeTopics(names).allTopicNames().get().values()) {
      for (TopicPartitionInfo partition : topic.partitions()) {
        if (partition.replicas().stream().anyMatch(node -> node.id() == nodeId)) {
          inSync &= partition.isr().stream().anyMatch(node -> node.id() == nodeId);
        }
        Node leader = partition.leader();
        if (partition.replicas().getFirst().id() == nodeId
            && (leader == null || leader.id() != nodeId)) {
          displacedPartitions.add(new TopicPartition(topic.name(), partition.partition()));
        }
      }
    }
    return new ReplicaStatus(inSync, displacedPartitions);
  }

  private static boolean isVoter(Admin admin, int nodeId)
      throws ExecutionException, InterruptedException {
    QuorumInfo quorum = admin.describeMetadataQuorum().quorumInfo().get();
    return quorum.voters().stream()
        .anyMatch(
            voter ->
                voter.replicaId() == nodeId
                    && quorum.highWatermark() - voter.logEndOffset() <= MAX_VOTER_LAG_RECORDS);
  }
}
