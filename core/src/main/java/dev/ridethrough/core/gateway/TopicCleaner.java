package dev.ridethrough.core.gateway;

import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;

/** Deletes the topics of job IDs that the control fold will never accept, until that succeeds. */
final class TopicCleaner implements Agent {
  private static final long DELAY_MILLIS = 5_000;

  private record Deletion(UUID jobId, long dueMillis) {}

  private final NodeEnvironment environment;
  private final Queue<Deletion> deletions = new ArrayDeque<>();

  TopicCleaner(NodeEnvironment environment) {
    this.environment = environment;
  }

  /** Reports the outcome of the first attempt. */
  void deleteTopics(UUID jobId, Callback<Integer> callback) {
    List<String> topics = Topics.listJobTopics(jobId, 1).stream().map(TopicSpec::name).toList();
    environment
        .log()
        .deleteTopics(
            topics,
            Callback.of(
                callback::handleSuccess,
                cause -> {
                  scheduleDeletion(jobId);
                  callback.handleFailure(cause);
                }));
  }

  void scheduleDeletion(UUID jobId) {
    deletions.add(new Deletion(jobId, environment.clock().getMonotonicMillis() + DELAY_MILLIS));
  }

  @Override
  public int doWork() {
    if (deletions.isEmpty()
        || deletions.element().dueMillis() > environment.clock().getMonotonicMillis()) {
      return 0;
    }
    deleteTopics(deletions.remove().jobId(), Callback.ignoreOutcome());
    return 1;
  }
}
