package dev.ridethrough.core.gateway;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Deletes the empty topics of a job whose gateway failed before it appended the submission. The ID
 * is retired in the control state machine first, so a submission that was only slow is refused, and
 * no job loses its topics.
 */
final class OrphanSweeper {
  private static final long SWEEP_INTERVAL_MILLIS = 120_000;

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private Set<String> previousOrphans = Set.of();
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
    Set<String> orphans = new TreeSet<>();
    for (String topic : topics) {
      Optional<UUID> jobId = Topics.findJobId(topic).filter(this::isUnknown);
      if (jobId.isPresent()) {
        orphans.add(topic);
        if (previousOrphans.contains(topic)) {
          deleteIfEmpty(jobId.get(), topic);
        }
      }
    }
    previousOrphans = orphans;
  }

  private void deleteIfEmpty(UUID jobId, String topic) {
    Consumer<Long> sizeHandler =
        byteCount -> {
          if (byteCount == 0) {
            controlClient.appendRecord(
                new ControlRecord.JobAbandoned(jobId),
                createStep(_ -> deleteIfRetired(jobId, topic)));
          }
        };
    environment.log().getTopicBytes(topic, createStep(sizeHandler));
  }

  private void deleteIfRetired(UUID jobId, String topic) {
    if (isUnknown(jobId)) {
      environment.log().deleteTopics(List.of(topic), Callback.ignoreOutcome());
    }
  }

  private boolean isUnknown(UUID jobId) {
    return controlClient.getState().findJob(jobId) == null;
  }

  /** After a failure, the next sweep starts again. */
  private static <T> Callback<T> createStep(Consumer<T> successHandler) {
    return Callback.of(successHandler, _ -> {});
  }
}
