package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's reader of a job's Kafka source. It exchanges reports and assignments with the
 * ledger. See {@code journal/distributed-source.md}.
 */
final class SourceReader implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(5);

  private final IngestClient client;
  private final KafkaEndpoint endpoint;
  private final SourceResources resources;

  private final SourceOpener opener;

  private @Nullable SourceSession session;
  private @Nullable String failure;
  private long metadataNanos = System.nanoTime();

  /** Null before the first cycle. */
  private @Nullable Integer resetCount;

  SourceReader(
      IngestClient client,
      KafkaEndpoint endpoint,
      KafkaClientSettings endpointSettings,
      SourceResources resources) {
    this.client = client;
    this.endpoint = endpoint;
    this.resources = resources;
    opener = new SourceOpener(client, endpoint, endpointSettings, resources);
  }

  /** Returns the ledger's state, after passing on why this gateway cannot read, if it cannot. */
  static Optional<SourceProgress> startCycle(
      IngestClient client, UUID jobId, KafkaEndpoint endpoint, @Nullable String failure) {
    String error =
        failure == null
            ? null
            : "cannot read topic=%s from %s: %.1000s"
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

  /**
   * Returns false after a reset of the source. That needs a new reader, because Kafka's client
   * ignores the lower leader epochs of a restored cluster.
   */
  boolean runCycle() {
    Optional<Boolean> outcome = resources.committer().takeOutcome();
    if (session != null) {
      outcome.ifPresent(session::finishCommit);
    }
    SourceProgress progress = startCycle(client, resources.jobId(), endpoint, failure).orElse(null);
    if (progress == null || progress.hasEnded()) {
      failure = null;
      closeSession();
      LockSupport.parkNanos(PAUSE.toNanos());
      return true;
    }
    if (resetCount != null && resetCount != progress.binding().resetCount()) {
      return false;
    }
    resetCount = progress.binding().resetCount();
    SourceClient.Topic topic = findBoundTopic(progress);
    if (topic != null && opener.openTopic(topic, progress)) {
      runSession(topic, progress);
    } else {
      handleResponses(resources.kafka().pollResponses(PAUSE));
    }
    return true;
  }

  private void runSession(SourceClient.Topic topic, SourceProgress progress) {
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
                                source ->
                                    source.submitReports(
                                        progress.binding().topic().topicId(), reports))));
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
      session = null;
    }
  }

  private void handleResponses(List<SourceClient.Response<SourceFetcher.Fetch>> responses) {
    if (session != null) {
      responses.forEach(session::handleResponse);
    }
  }

  /** Returns the topic if the job may read it, and otherwise sets the failure. */
  private SourceClient.@Nullable Topic findBoundTopic(SourceProgress progress) {
    if (resources.kafka().hasMetadata()) {
      metadataNanos = System.nanoTime();
      SourceClient.Topic topic = resources.kafka().findTopic();
      failure = SourceOpener.findPauseCause(topic, progress);
      if (failure == null) {
        return topic;
      }
      closeSession();
      opener.reportAbsence(progress);
    } else if (System.nanoTime() - metadataNanos > METADATA_TIMEOUT.toNanos()) {
      failure = "no broker responds; check the addresses, and the TLS and SASL settings";
      if (resources.settings().usesSasl()) {
        // A SASL client has one bootstrap server. If that is down, this throws, and the next
        // reader selects another. A server that is only slow keeps its reader.
        KafkaClientSettings _ = resources.settings().selectVerifiedServer();
        metadataNanos = System.nanoTime();
      }
    }
    return null;
  }
}
