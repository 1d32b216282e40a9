package dev.ridethrough.gateway;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Deletes the topics of retired job IDs, which a crash or a migration may have left. An unknown ID,
 * whose gateway failed before it appended the submission, is retired first if all its topics are
 * empty. So a submission that was only slow is refused, and no job loses its topics.
 */
final class OrphanSweeper {
  private static final long SWEEP_INTERVAL_MILLIS = 120_000;

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private Set<UUID> previousOrphanIds = Set.of();
  private long nextSweepMillis = Long.MIN_VALUE;

  OrphanSweeper(NodeEnvironment environment, ControlClient controlClient) {
    this.environment = environment;
    this.controlClient = controlClient;
  }

  void sweepIfDue() {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis >= nextSweepMillis) {
      nextSweepMillis = nowMillis + SWEEP_INTERVAL_MILLIS;
      environment.log().listTopics(createStep(this::handleTopics));
    }
  }

  private void handleTopics(List<String> topics) {
    Map<UUID, List<String>> orphans = new TreeMap<>();
    for (String topic : topics) {
      Topics.findJobId(topic)
          .filter(jobId -> controlClient.getState().findJob(jobId) == null)
          .ifPresent(jobId -> orphans.computeIfAbsent(jobId, _ -> new ArrayList<>()).add(topic));
    }
    orphans.forEach(
        (jobId, jobTopics) -> {
          if (!deleteIfRetired(jobId, jobTopics) && previousOrphanIds.contains(jobId)) {
            retireIfEmpty(jobId, jobTopics, 0);
          }
        });
    previousOrphanIds = orphans.keySet();
  }

  /** The first {@code emptyCount} topics are known to be empty. */
  private void retireIfEmpty(UUID jobId, List<String> topics, int emptyCount) {
    if (emptyCount == topics.size()) {
      controlClient.appendRecord(
          new ControlRecord.JobAbandoned(jobId), createStep(_ -> deleteIfRetired(jobId, topics)));
      return;
    }
    Consumer<Long> sizeHandler =
        byteCount -> {
          if (byteCount == 0) {
            retireIfEmpty(jobId, topics, emptyCount + 1);
          }
        };
    environment.log().getTopicBytes(topics.get(emptyCount), createStep(sizeHandler));
  }

  private boolean deleteIfRetired(UUID jobId, List<String> topics) {
    boolean isRetired = controlClient.getState().isRetired(jobId);
    if (isRetired) {
      environment.log().deleteTopics(topics, Callback.ignoreOutcome());
    }
    return isRetired;
  }

  /** After a failure, the next sweep starts again. */
  private static <T> Callback<T> createStep(Consumer<T> successHandler) {
    return Callback.of(successHandler, _ -> {});
  }
}
