package dev.ridethrough.runtime.ingest;

import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.ledger.StagedLoads;
import dev.ridethrough.gateway.table.TopicBatch;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Commits the batches of a table's {@link TableSession}s, and tells why it cannot. A commit applies
 * only if no other reader has committed since the read, so any number of gateways may read.
 */
final class TableTopicReader implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** Kafka's client ignores the lower leader epochs of a restored cluster, so it is replaced. */
  private static final Duration RECONNECT_DELAY = Duration.ofSeconds(30);

  /** Commits one batch. Throws {@link ProblemException} if the outcome is unknown. */
  interface Committer {
    TopicBatch.Outcome commitBatch(TopicBatch batch);
  }

  private final TableResources resources;
  private final SourceClient<SourceFetcher.Fetch> kafka;
  private final KafkaClientSettings endpointSettings;
  private final Committer committer;

  private @Nullable TableSession session;
  private @Nullable TopicBatch pendingBatch;
  private @Nullable String commitFailure;
  private long connectedNanos = System.nanoTime();
  private long maxRowCount;

  /** {@code endpointSettings} has all bootstrap servers. Closes the client of {@code resources}. */
  TableTopicReader(
      TableResources resources, KafkaClientSettings endpointSettings, Committer committer) {
    this.resources = resources;
    this.endpointSettings = endpointSettings;
    this.committer = committer;
    kafka = resources.connection().kafka();
    maxRowCount = resources.getTable().getMaxKeyCount();
  }

  /**
   * Fetches or commits once, after the ledger's {@code committed}. Throws if the topic cannot be
   * read, and returns false if another reader must continue.
   */
  boolean runCycle(TableTopic committed) {
    if (pendingBatch == null) {
      SourceClient.Topic topic = kafka.findTopic();
      if (topic == null) {
        waitForTopic();
        return true;
      }
      TableSession current = openSession(committed, topic);
      pendingBatch = current.readBatch(topic);
      connectedNanos = current.isDisconnected() ? connectedNanos : System.nanoTime();
    }
    return pendingBatch instanceof TopicBatch batch
        ? commitBatch(batch, committed)
        : System.nanoTime() - connectedNanos < RECONNECT_DELAY.toNanos();
  }

  /** Returns whether the last cycle has had a failure. */
  boolean hasFailure() {
    return findRefusal() != null || (session != null && session.findFetchFailure() != null);
  }

  /** Returns whether the table follows all partitions. */
  boolean isHealthy() {
    return !hasFailure() && session != null && session.isReading();
  }

  /** Requires {@link #hasFailure}. While Kafka responds, it adds the lag of {@code committed}. */
  String describeFailure(TableTopic committed) {
    if (session != null && session.findFetchFailure() instanceof String failure) {
      return failure;
    }
    int partitionCount =
        kafka.findTopic() instanceof SourceClient.Topic topic ? topic.partitionCount() : 0;
    List<Long> endOffsets =
        resources.connection().queryTopic(topic -> topic.fetchEndOffsets(partitionCount));
    return "%.900s; the table is %d offsets behind the topic's end"
        .formatted(findRefusal(), committed.countOffsetsBefore(endOffsets));
  }

  @Override
  public void close() {
    closeSession();
    kafka.close();
  }

  private @Nullable String findRefusal() {
    if (commitFailure != null || session == null) {
      return commitFailure;
    }
    return session.findSchemaFailure() instanceof String failure
        ? failure
        : session.findOpenTransaction();
  }

  private void waitForTopic() {
    if (kafka.hasMetadata()) {
      throw new KafkaException("the topic does not exist");
    }
    if (System.nanoTime() - connectedNanos > METADATA_TIMEOUT.toNanos()) {
      throw new KafkaException(
          "no broker responds; check the addresses, and the TLS and SASL settings");
    }
    kafka.pollResponses(POLL_TIMEOUT);
  }

  private TableSession openSession(TableTopic committed, SourceClient.Topic topic) {
    if (session == null || !session.appliesTo(committed, topic)) {
      closeSession();
      if (!committed.identity().matchesTopic(topic.identity())) {
        SourceTopic.checkBootstrapServers(
            endpointSettings, kafka.getTopicName(), kafka.findClusterId());
      }
      session = new TableSession(resources, committed, topic, maxRowCount);
    }
    return session;
  }

  private void closeSession() {
    if (session != null) {
      session.close();
      session = null;
    }
  }

  private boolean commitBatch(TopicBatch batch, TableTopic committed) {
    TopicBatch.Outcome outcome;
    try {
      outcome = committer.commitBatch(batch);
      commitFailure =
          outcome == TopicBatch.Outcome.DELAYED
              ? "the ledger has not accepted its last change"
              : null;
    } catch (ProblemException e) {
      outcome = TopicBatch.Outcome.DELAYED;
      commitFailure = "its last change cannot be stored: " + e.getMessage();
    }
    pendingBatch = null;
    switch (outcome) {
      case APPLIED -> {
        // A reload needs a new client, because the cluster may have been restored.
        return batch.part() != null || batch.topic().reloadCause() == null;
      }
      case DELAYED -> {
        pendingBatch = batch;
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
      case SUPERSEDED -> closeSession();
      case TABLE_FULL -> handleFullTable(committed);
      case LOAD_DROPPED ->
          throw new KafkaException(
              "its load has stalled for %d minutes, or is too large for one change"
                  .formatted(StagedLoads.TIMEOUT_MILLIS / 60_000));
    }
    return true;
  }

  /**
   * The next session tells new keys from others with an index. If this one had an index, the table
   * has further keys, whose messages have expired, so the limit is what the index has.
   */
  private void handleFullTable(TableTopic committed) {
    if (committed.keyLayout().needsIndex()) {
      long rowCount = Objects.requireNonNull(session).getRowCountBeforeBatch();
      if (rowCount >= maxRowCount) {
        throw new KafkaException(
            "the table is full, and its topic does not show which keys are new");
      }
      maxRowCount = rowCount;
    } else {
      pendingBatch =
          resources.createEmptyBatch(
              committed.createSuccessor(committed.keyLayout().withIndex(true), null));
    }
    closeSession();
  }
}
