package dev.ridethrough.gateway;

import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Deletes the topics of job IDs that the control state machine will never accept, until that
 * succeeds.
 */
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
    Callback<Integer> outcome =
        Callback.of(
            callback::handleSuccess,
            cause -> {
              scheduleDeletion(jobId);
              callback.handleFailure(cause);
            });
    Log log = environment.log();
    Predicate<String> belongsToJob = topic -> Topics.findJobId(topic).equals(Optional.of(jobId));
    log.listTopics(
        Callback.of(
            listedTopics -> {
              // A stale listing may lack the topics of a new job.
              Set<String> topics =
                  new TreeSet<>(listedTopics.stream().filter(belongsToJob).toList());
              Topics.listJobTopics(jobId, 1).forEach(topic -> topics.add(topic.name()));
              log.deleteTopics(List.copyOf(topics), outcome);
            },
            outcome::handleFailure));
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
