package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.broker.store.StoreMessage.UsageReply;
import dev.ridethrough.broker.store.StoreMessage.UsageRequest;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Transport.Channel;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Asks all stores for their disk usage, and reports the replies that arrive in time. */
final class UsagePoller {
  private static final long TIMEOUT_MILLIS = 250;

  private record Poll(
      long deadlineMillis,
      int storeCount,
      Map<String, UsageReply> replies,
      Consumer<Map<String, UsageReply>> handler) {}

  private final StoreEnvironment environment;
  private final MetadataView metadata;
  private final Outbox outbox;
  private final Map<Long, Poll> polls = new LinkedHashMap<>();

  UsagePoller(StoreEnvironment environment, MetadataView metadata, Outbox outbox) {
    this.environment = environment;
    this.metadata = metadata;
    this.outbox = outbox;
  }

  void getUsableBytes(Callback<Long> callback) {
    startPoll(0, 0, replies -> callback.handleSuccess(findMinUsableBytes(replies)));
  }

  void getQuorumUsableBytes(Callback<Long> callback) {
    startPoll(
        0,
        0,
        replies -> {
          Map<String, UsageReply> others = new TreeMap<>(replies);
          others.entrySet().stream()
              .min(Comparator.comparingLong(entry -> entry.getValue().usableBytes()))
              .map(Map.Entry::getKey)
              .ifPresent(others::remove);
          List<Broker> brokers = metadata.listBrokers();
          boolean isQuorum =
              FaultTolerance.isWriteQuorum(
                  brokers.stream().filter(broker -> others.containsKey(broker.address())).toList(),
                  brokers,
                  metadata.getFaultTolerance().target());
          callback.handleSuccess(findMinUsableBytes(isQuorum ? others : replies));
        });
  }

  private static long findMinUsableBytes(Map<String, UsageReply> replies) {
    return replies.values().stream()
        .mapToLong(UsageReply::usableBytes)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void getTopicBytes(String name, Callback<Long> callback) {
    Topic topic = metadata.findTopic(name);
    long[] partitionBytes = new long[topic == null ? 0 : topic.partitions().size()];
    startPoll(
        topic == null ? 0 : MetadataView.computeStoredId(topic),
        partitionBytes.length,
        replies -> {
          for (UsageReply reply : replies.values()) {
            Arrays.setAll(
                partitionBytes,
                index -> Math.max(partitionBytes[index], reply.partitionBytes().get(index)));
          }
          if (replies.isEmpty()) {
            callback.handleFailure(
                new TimeoutException("no store reported the size of topic=" + name));
          } else {
            callback.handleSuccess(Arrays.stream(partitionBytes).sum());
          }
        });
  }

  void handleReply(String address, UsageReply reply) {
    Poll poll = polls.get(reply.requestId());
    if (poll != null) {
      poll.replies().put(address, reply);
    }
  }

  /** Returns the number of polls that it finished. */
  int finishPolls(long nowMillis) {
    if (polls.isEmpty()) {
      return 0;
    }
    Predicate<Poll> isFinished =
        poll -> nowMillis >= poll.deadlineMillis() || poll.replies().size() >= poll.storeCount();
    List<Poll> finishedPolls = polls.values().stream().filter(isFinished).toList();
    polls.values().removeIf(isFinished);
    finishedPolls.forEach(poll -> poll.handler().accept(poll.replies()));
    return finishedPolls.size();
  }

  private void startPoll(
      long topicId, int partitionCount, Consumer<Map<String, UsageReply>> handler) {
    UsageRequest request =
        new UsageRequest(environment.random().nextLong(), topicId, partitionCount);
    List<Broker> stores =
        metadata.listBrokers().stream()
            .filter(broker -> broker.state() == BrokerState.ACTIVE)
            .toList();
    stores.forEach(store -> outbox.addMessage(store.address(), Channel.STORE_REQUEST, request));
    long deadlineMillis = environment.clock().getMonotonicMillis() + TIMEOUT_MILLIS;
    polls.put(
        request.requestId(), new Poll(deadlineMillis, stores.size(), new HashMap<>(), handler));
  }
}
