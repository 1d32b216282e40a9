package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.KafkaStart;
import dev.ridethrough.gateway.entry.TopicIdentity;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.source.SourceBinding;
import dev.ridethrough.gateway.source.SourcePause;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares the topic that a {@link SourceReader} finds with the ledger's {@link SourceBinding}. It
 * binds the first topic and adds new partitions, but never replaces a topic: a recreated one, a
 * mirror and a wrong address look the same. See {@code journal/source-pauses.md}.
 */
final class SourceOpener {
  private static final Duration SERVER_CHECK_INTERVAL = Duration.ofSeconds(5);

  private final IngestClient client;
  private final KafkaEndpoint endpoint;
  private final SourceResources resources;

  /** Has all bootstrap servers, whereas the resources of a SASL client have one. */
  private final KafkaClientSettings endpointSettings;

  private long nextServerCheckNanos = System.nanoTime();
  private boolean hasReportedAbsence;

  SourceOpener(
      IngestClient client,
      KafkaEndpoint endpoint,
      KafkaClientSettings endpointSettings,
      SourceResources resources) {
    this.client = client;
    this.endpoint = endpoint;
    this.endpointSettings = endpointSettings;
    this.resources = resources;
  }

  /** Returns why the job must not read {@code topic}, which is null if it does not exist. */
  static @Nullable String findPauseCause(
      SourceClient.@Nullable Topic topic, SourceProgress progress) {
    if (topic == null) {
      return "the topic does not exist";
    }
    SourceBinding binding = progress.binding();
    if (binding.topic().isMissing()) {
      return binding.wasTopicMissing() && progress.getEndpoint().end() != null
          ? new SourcePause(
                  "the topic was created after the job, so source.kafka.end is undefined",
                  "wait until the topic has all messages, and run "
                      + formatResetCommand(topic, progress))
              .formatError()
          : null;
    }
    return binding.topic().matchesTopic(topic.identity())
        ? null
        : new SourcePause(
                "it has %s, but the job has read %s, so messages may be missing or count twice"
                    .formatted(topic.identity().formatIds(), binding.topic().formatIds()),
                "restore that topic, or run %s, with a later position if this topic has copies"
                    .formatted(formatResetCommand(topic, progress)))
            .formatError();
  }

  /** Tells the ledger that its topic is not at the job's address. */
  void reportAbsence(SourceProgress progress) {
    boolean isBound = !progress.binding().topic().isMissing();
    KafkaStart start = endpoint.start();
    if (!isBound && start != null && start.timeMillis() != null && endpoint.end() == null) {
      // The start time also applies to a topic that is created later.
      return;
    }
    // A client that has moved to another listed cluster during an outage does not move back.
    if (!hasReportedAbsence || (isBound && System.nanoTime() - nextServerCheckNanos >= 0)) {
      checkBootstrapServers();
    }
    hasReportedAbsence = hasReportedAbsence || submitTopic(TopicRanges.MISSING);
  }

  /**
   * Returns whether the ledger has the IDs and all partitions of {@code topic}, and otherwise adds
   * them. Requires that {@link #findPauseCause} returns null.
   */
  boolean openTopic(SourceClient.Topic topic, SourceProgress progress) {
    hasReportedAbsence = false;
    TopicIdentity bound = progress.binding().topic();
    int count = topic.partitionCount();
    if (bound.isMissing()) {
      checkBootstrapServers();
      submitTopic(
          resources
              .createConnection()
              .queryTopic(current -> fetchRanges(current, topic, progress.getEndpoint())));
      return false;
    }
    if (count > progress.partitions().size()
        || !bound.fillUnknownIds(topic.identity()).equals(bound)) {
      submitTopic(TopicRanges.createUnbounded(topic.identity(), Collections.nCopies(count, 0L)));
      return false;
    }
    return true;
  }

  private static TopicRanges fetchRanges(
      SourceTopic current, SourceClient.Topic topic, KafkaEndpoint source) {
    int count = topic.partitionCount();
    Map<Integer, Integer> epochs = current.fetchLookupEpochs(count);
    return TopicRanges.fromOffsets(
            topic.identity(),
            current.fetchStartOffsets(count, source.start(), source.compacted()),
            current.fetchStopOffsets(count, source.end(), source.compacted()))
        .withLookupEpochs(epochs);
  }

  private static String formatResetCommand(SourceClient.Topic topic, SourceProgress progress) {
    return "`ridethrough job reset-source %s --topic-id=%s --to=earliest`"
        .formatted(progress.plan().name(), topic.identity().topicId());
  }

  private void checkBootstrapServers() {
    SourceTopic.checkBootstrapServers(
        endpointSettings, endpoint.topic(), resources.kafka().findClusterId());
    nextServerCheckNanos = System.nanoTime() + SERVER_CHECK_INTERVAL.toNanos();
  }

  /** Returns false if the job is not available. */
  private boolean submitTopic(TopicRanges topic) {
    return client.callService(
        (service, callback) ->
            service
                .findSource(resources.jobId())
                .ifPresentOrElse(
                    source ->
                        source.openTopic(
                            topic,
                            Callback.of(
                                _ -> callback.handleSuccess(true), callback::handleFailure)),
                    () -> callback.handleSuccess(false)));
  }
}
