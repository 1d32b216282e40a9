package dev.ridethrough.broker;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.broker.store.BlockClient;
import dev.ridethrough.broker.store.StoreEnvironment;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogProblem;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.Log.AppendMode;
import dev.ridethrough.core.node.Log.OffsetRange;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.Transport;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The {@link Log} on our brokers: input goes to the block stores, and all else through Raft. Call
 * {@link #doWork} after each duty cycle of the agent that uses it.
 */
public class BrokerLog implements Log, Agent {
  private final OrderedClient orderedClient;
  private final BlockClient blockClient;

  /**
   * @param bootstrapAddresses the transport addresses of some brokers
   * @param rack the rack whose stores are read first
   */
  public BrokerLog(
      List<String> bootstrapAddresses,
      String rack,
      Clock clock,
      RandomGenerator random,
      Transport transport,
      MemoryPool memory) {
    orderedClient = new OrderedClient(bootstrapAddresses, clock, random, transport);
    orderedClient.setRack(rack);
    blockClient =
        new BlockClient(
            new StoreEnvironment(
                clock,
                random,
                new ClusterTransport(transport, orderedClient::getClusterId, false),
                memory,
                orderedClient::getMetadata),
            rack);
  }

  /** Returns the client that also reads and changes the set of brokers. */
  public OrderedClient getOrderedClient() {
    return orderedClient;
  }

  @Override
  public int doWork() {
    // Without a leader, this node may have missed a restore, which its manifests must not reach.
    blockClient.setAppendsSuspended(orderedClient.getLeaderAddress() == null);
    return orderedClient.doWork() + blockClient.doWork();
  }

  @Override
  public void appendRecord(
      LogPartition partition,
      long timestampMillis,
      byte[] value,
      AppendMode mode,
      Callback<Long> callback) {
    if (isInput(partition)) {
      blockClient.appendRecord(partition, timestampMillis, value, callback);
    } else {
      orderedClient.appendRecord(partition.topic(), timestampMillis, value, callback);
    }
  }

  @Override
  public LogCursor openCursor(LogPartition partition, long offset, ReadClass readClass) {
    return openInputCursor(partition, new InputPosition(offset, 0), readClass, 0);
  }

  @Override
  public LogCursor openInputCursor(
      LogPartition partition, InputPosition start, ReadClass readClass, int attempt) {
    return isInput(partition)
        ? blockClient.openCursor(partition, start, readClass, attempt)
        : orderedClient.openCursor(partition.topic(), start.offset());
  }

  @Override
  public LogCursor openTimestampCursor(LogPartition partition, long timestampMillis, int attempt) {
    return blockClient.openTimestampCursor(partition, timestampMillis, attempt);
  }

  @Override
  public void getOffsetRange(LogPartition partition, Callback<OffsetRange> callback) {
    if (isInput(partition)) {
      blockClient.getOffsetRange(callback);
    } else {
      orderedClient.getOffsetRange(partition.topic(), callback);
    }
  }

  @Override
  public void readLastOffset(
      LogPartition partition, long timestampMillis, byte[] marker, Callback<Long> callback) {
    orderedClient.getOffsetRange(
        partition.topic(),
        Callback.of(
            range -> callback.handleSuccess(range.endOffset() - 1), callback::handleFailure));
  }

  @Override
  public void trimBefore(LogPartition partition, long offset, Callback<Long> callback) {
    orderedClient.trimBefore(partition.topic(), offset, callback);
  }

  @Override
  public void trimInput(LogPartition partition, InputPosition end, Callback<Long> callback) {
    orderedClient.trimInput(partition.topic(), end.timeMillis(), callback);
  }

  @Override
  public void getTopicBytes(String topic, Callback<Long> callback) {
    if (Topics.isBlockTopic(topic)) {
      blockClient.getTopicBytes(topic, callback);
    } else {
      orderedClient.getTopicBytes(topic, callback);
    }
  }

  @Override
  public void getUsableBytes(Callback<Long> callback) {
    blockClient.getUsableBytes(callback);
  }

  @Override
  public void getQuorumUsableBytes(Callback<Long> callback) {
    blockClient.getQuorumUsableBytes(callback);
  }

  @Override
  public int getFaultTolerance() {
    return orderedClient.getMetadata().faultTolerance().target();
  }

  @Override
  public long getRestoreId() {
    return orderedClient.getMetadata().restoreId();
  }

  @Override
  public int getFetchLimitBytes() {
    return BlockClient.FETCH_LIMIT_BYTES;
  }

  @Override
  public Optional<LogProblem> findProblem(UUID jobId) {
    return orderedClient.getStoreOutage().findProblem(jobId).or(blockClient::findBacklog);
  }

  @Override
  public boolean isAvailable(String topic) {
    return orderedClient.getLeaderAddress() != null
        && (!Topics.isBlockTopic(topic) || orderedClient.getStoreOutage().hasReadQuorums(topic));
  }

  @Override
  public void getBrokerCount(Callback<Integer> callback) {
    // The listing refreshes the metadata.
    orderedClient.listTopics(
        Callback.of(_ -> callback.handleSuccess(countActiveBrokers()), callback::handleFailure));
  }

  @Override
  public void createTopics(List<TopicSpec> topics, Callback<Integer> callback) {
    orderedClient.createTopics(topics, callback);
  }

  @Override
  public void listTopics(Callback<List<String>> callback) {
    orderedClient.listTopics(callback);
  }

  @Override
  public void deleteTopics(List<String> topics, Callback<Integer> callback) {
    orderedClient.deleteTopics(topics, callback);
  }

  private int countActiveBrokers() {
    return (int)
        orderedClient.getMetadata().brokers().stream()
            .filter(broker -> broker.state() == BrokerMetadata.BrokerState.ACTIVE)
            .count();
  }

  private static boolean isInput(LogPartition partition) {
    return Topics.isBlockTopic(partition.topic());
  }
}
