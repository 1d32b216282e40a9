package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.KafkaStart;
import dev.ridethrough.gateway.source.SourceOrigin;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.gateway.source.SourceState;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's reader of a job's Kafka source. It opens the topic in the ledger, and exchanges
 * reports and assignments with it. See {@code journal/distributed-source.md}.
 */
final class SourceReader implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration REOPEN_DELAY = Duration.ofSeconds(1);
  private static final Duration SERVER_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(5);

  private final IngestClient client;
  private final KafkaEndpoint endpoint;
  private final SourceSession.Resources resources;

  /** Has all bootstrap servers, whereas the resources of a SASL client have one. */
  private final KafkaClientSettings endpointSettings;

  private @Nullable SourceSession session;
  private @Nullable String failure;
  private long metadataNanos = System.nanoTime();
  private long serverCheckNanos = System.nanoTime() - SERVER_CHECK_INTERVAL.toNanos();
  private boolean hasReportedAbsence;

  SourceReader(
      IngestClient client,
      KafkaEndpoint endpoint,
      KafkaClientSettings endpointSettings,
      SourceSession.Resources resources) {
    this.client = client;
    this.endpoint = endpoint;
    this.endpointSettings = endpointSettings;
    this.resources = resources;
  }

  /** Returns the ledger's state, after passing on why this gateway cannot read, if it cannot. */
  static Optional<SourceProgress> startCycle(
      IngestClient client, UUID jobId, KafkaEndpoint endpoint, @Nullable String failure) {
    String error =
        failure == null
            ? null
            : "cannot read topic=%s from %s: %.500s"
                .formatted(
                    endpoint.topic(),
                    Objects.requireNonNullElse(endpoint.bootstrapServers(), "the default cluster"),
                    failure);
    return client.readService(
        service -> service.findSource(jobId).map(source -> source.startCycle(error)));
  }

  /** Returns why the last cycle could not read, if it could not. */
  @Nullable String findFailure() {
    return failure;
  }

  void runCycle() {
    Optional<Boolean> outcome = resources.committer().takeOutcome();
    if (session != null) {
      outcome.ifPresent(session::finishCommit);
    }
    SourceProgress progress = startCycle(client, resources.jobId(), endpoint, failure).orElse(null);
    SourceClient.Topic topic = findTopic();
    if (progress != null
        && mayUseWrongCluster(topic, progress)
        && System.nanoTime() - serverCheckNanos > SERVER_CHECK_INTERVAL.toNanos()) {
      checkBootstrapServers();
    }
    if (progress == null
        || topic == null
        || mayBeMirror(topic, progress)
        || !isOpen(topic, progress)) {
      handleResponses(resources.kafka().pollResponses(PAUSE));
      return;
    }
    if (session == null || !session.appliesTo(progress)) {
      closeSession();
      session = new SourceSession(resources, progress);
    }
    SourceSession current = session;
    handleResponses(resources.kafka().pollResponses(current.startRequests(progress, topic)));
    failure = current.findFailure();
    current
        .takeReports(progress.clockMillis())
        .ifPresent(
            reports ->
                client.runService(
                    service ->
                        service
                            .findSource(resources.jobId())
                            .ifPresent(
                                source -> source.submitReports(progress.topicId(), reports))));
  }

  @Override
  public void close() {
    closeSession();
    resources.committer().close();
    resources.kafka().close();
  }

  private void closeSession() {
    if (session != null) {
      session.close();
    }
  }

  private void handleResponses(List<SourceClient.Response<SourceSession.Fetch>> responses) {
    for (SourceClient.Response<SourceSession.Fetch> response : responses) {
      if (response.context().session() == session) {
        response.context().session().handleResponse(response);
      }
    }
  }

  private SourceClient.@Nullable Topic findTopic() {
    SourceClient.Topic topic = resources.kafka().findTopic();
    if (resources.kafka().hasMetadata()) {
      metadataNanos = System.nanoTime();
      failure = topic == null ? "the topic does not exist" : null;
      if (topic == null) {
        reportAbsence();
      }
    } else if (System.nanoTime() - metadataNanos > METADATA_TIMEOUT.toNanos()) {
      failure = "no broker responds; check the addresses, and the TLS and SASL settings";
      if (resources.settings().usesSasl()) {
        // A SASL client has one bootstrap server. If that is down, this throws, and the next
        // reader selects another. A server that is only slow keeps its reader.
        KafkaClientSettings _ = resources.settings().selectVerifiedServer();
        metadataNanos = System.nanoTime();
      }
    }
    return topic;
  }

  /** Makes the job read the topic from its start once it exists, unless it has a start time. */
  private void reportAbsence() {
    KafkaStart start = endpoint.start();
    if (!hasReportedAbsence && (start == null || start.timeMillis() == null)) {
      checkBootstrapServers();
      hasReportedAbsence = openTopic("", List.of()).isPresent();
    }
  }

  /**
   * Returns whether {@code topic} would get the offsets of another cluster's topic, because one of
   * them has no ID, and sets that failure. {@link SourceCopyCheck} covers topics with IDs.
   */
  private boolean mayBeMirror(SourceClient.Topic topic, SourceProgress progress) {
    SourceOrigin origin = progress.origin();
    if (origin == null
        || !origin.mayHaveCopiesIn(topic.clusterId(), topic.id())
        || !List.of(topic.id(), progress.topicId()).contains(SourceState.UNKNOWN_TOPIC_ID)) {
      return false;
    }
    failure = SourceCopyCheck.describeMirror(origin, topic.clusterId());
    return true;
  }

  /** Returns whether the ledger has all partitions of {@code topic}, and otherwise adds them. */
  private boolean isOpen(SourceClient.Topic topic, SourceProgress progress) {
    boolean isFirstTopic = progress.topicId().isEmpty();
    boolean isSameTopic =
        topic.id().equals(progress.topicId())
            || (!isFirstTopic && topic.id().equals(SourceState.UNKNOWN_TOPIC_ID));
    if (isSameTopic && topic.partitionCount() <= progress.partitions().size()) {
      return true;
    }
    List<Long> offsets = Collections.nCopies(topic.partitionCount(), 0L);
    if (!isSameTopic) {
      checkBootstrapServers();
      try (SourceTopic current = new SourceTopic(resources.settings(), endpoint.topic())) {
        current.checkClusterId(topic.clusterId());
        if (isFirstTopic) {
          offsets = current.fetchStartOffsets(topic.partitionCount(), endpoint.start());
        } else if (!current.fetchTopicId().equals(topic.id())) {
          // The cached metadata is older than the ledger.
          return false;
        }
      }
    }
    if (!openTopic(topic.id(), offsets).orElse(true) && !isSameTopic) {
      failure =
          "the topic with id=%s has returned, but the job no longer has its offsets; submit the job again"
              .formatted(topic.id());
      LockSupport.parkNanos(REOPEN_DELAY.toNanos());
    }
    return false;
  }

  /** A client that has moved to another listed cluster during an outage does not move back. */
  private boolean mayUseWrongCluster(SourceClient.@Nullable Topic topic, SourceProgress progress) {
    SourceOrigin origin = progress.origin();
    return topic == null
        ? resources.kafka().hasMetadata() && !progress.topicId().isEmpty()
        : origin != null && origin.mayHaveCopiesIn(topic.clusterId(), topic.id());
  }

  private void checkBootstrapServers() {
    SourceTopic.checkBootstrapServers(
        endpointSettings, endpoint.topic(), resources.kafka().findClusterId());
    serverCheckNanos = System.nanoTime();
  }

  /** Returns whether the ledger now has {@code topicId}, or nothing if the job is not available. */
  private Optional<Boolean> openTopic(String topicId, List<Long> offsets) {
    return client.callService(
        (service, callback) ->
            service
                .findSource(resources.jobId())
                .ifPresentOrElse(
                    source ->
                        source.openTopic(
                            topicId,
                            offsets,
                            Callback.of(
                                isOpen -> callback.handleSuccess(Optional.of(isOpen)),
                                callback::handleFailure)),
                    () -> callback.handleSuccess(Optional.empty())));
  }
}
