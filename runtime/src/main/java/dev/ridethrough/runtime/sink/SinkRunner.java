package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.result.codec.ResultRecord.SinkAssignment;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.kafka.KafkaErrors;
import io.prometheus.metrics.core.metrics.Counter;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the sessions of one sink on this gateway, one at a time, and adapts their limits to
 * failures.
 *
 * <p>It passes the sink to the next gateway if it cannot open the topic, or at the second failure
 * in a row. The one retry keeps a transient error from moving the sink, and tells an outage from a
 * slow transaction. The next gateway continues with this one's transaction timeout.
 */
final class SinkRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(SinkRunner.class);
  private static final Counter FAILURES =
      Counter.builder()
          .name("ridethrough_sink_failures_total")
          .help("Failed attempts to write results to a job's Kafka topic")
          .labelNames("job_name")
          .register();

  private static final int MIN_MESSAGE_BYTES = 2 << 10;
  private static final double POOL_SHARE = 0.4;

  /** Kafka's default {@code transaction.max.timeout.ms}. */
  private static final Duration MAX_TRANSACTION_TIMEOUT = Duration.ofMinutes(15);

  /** The producer's buffer, and as much for the fragments and the message that are in progress. */
  private static final long SESSION_BYTES = 2L * SinkTopic.BUFFER_BYTES;

  private final Sink sink;
  private final SinkCoordinator coordinator;
  private final EndpointSettings settings;
  private final MemoryPool pool;
  private final Set<UUID> fencedJobIds;
  private int maxMessageBytes = SinkTopic.MAX_MESSAGE_BYTES;
  private Duration transactionTimeout = SinkTopic.MIN_TRANSACTION_TIMEOUT;
  private long assignmentNumber;
  private boolean isRetry;

  /** For {@code fencedJobIds}, see {@link SinkTopic#fenceRetiredJobs}. */
  SinkRunner(
      Sink sink,
      SinkCoordinator coordinator,
      EndpointSettings settings,
      MemoryPool pool,
      Set<UUID> fencedJobIds) {
    this.sink = sink;
    this.coordinator = coordinator;
    this.settings = settings;
    this.pool = pool;
    this.fencedJobIds = fencedJobIds;
  }

  /** Returns after a failure or an interrupt, or if this gateway should not run the sink. */
  void runSession() {
    try (MemoryPool.Reservation memory = createReservation()) {
      // A new session fences the running one, so a gateway with a stale view must not start it.
      if (coordinator.readJobContext(sink).isEmpty()) {
        return;
      }
      SinkAssignment assignment = coordinator.readAssignment(sink);
      if (assignment.number() != assignmentNumber) {
        assignmentNumber = assignment.number();
        transactionTimeout = Duration.ofMillis(assignment.transactionTimeoutMillis());
      }
      if (memory.tryResize(SESSION_BYTES)) {
        writeTopic(coordinator.createSession(sink, this::createReservation));
      } else {
        handleFailure(
            "the gateway cannot reserve %d bytes for the sink; increase its heap"
                .formatted(SESSION_BYTES),
            /* hasFencedWriters= */ false);
      }
    } catch (ServingException e) {
      LOGGER.debug("The sink of job={} cannot reach the log: {}", sink.jobName(), e.getMessage());
    }
  }

  private MemoryPool.Reservation createReservation() {
    return pool.createReservation("Kafka sinks", POOL_SHARE);
  }

  private void writeTopic(SinkSession session) {
    KafkaEndpoint endpoint = sink.endpoint();
    boolean hasFencedWriters = false;
    try (SinkTopic topic =
        new SinkTopic(
            settings.chooseSettings(endpoint),
            endpoint.listTopics(),
            sink.jobId(),
            maxMessageBytes,
            transactionTimeout)) {
      try {
        session.copyResults(
            topic, () -> coordinator.readJobContext(sink), fencedJobIds, this::handleProgress);
      } catch (ServingException e) {
        throw Thread.currentThread().isInterrupted()
            ? new InterruptException("the session has ended")
            : e;
      } finally {
        hasFencedWriters = topic.hasFencedWriters();
        if (topic.getTransactionAge().compareTo(transactionTimeout.dividedBy(2)) > 0) {
          transactionTimeout =
              Collections.min(List.of(transactionTimeout.multipliedBy(4), MAX_TRANSACTION_TIMEOUT));
        }
      }
    } catch (InterruptedException | InterruptException e) {
      LOGGER.info("Stopped writing job={} to topic={}", sink.jobName(), sink.formatTopics());
    } catch (ExecutionException | RuntimeException e) {
      // Halving needs no permission to describe the topic's configuration.
      if (isMessageTooLarge(e)) {
        maxMessageBytes = Math.max(MIN_MESSAGE_BYTES, maxMessageBytes / 2);
      }
      handleFailure(KafkaErrors.describeCauses(e), hasFencedWriters);
    }
  }

  private void handleProgress() {
    isRetry = false;
    coordinator.clearError(sink);
  }

  private void handleFailure(String cause, boolean hasFencedWriters) {
    FAILURES.labelValues(sink.jobName()).inc();
    if (!hasFencedWriters) {
      // The brokers have refused the timeout, or an outage and no slow result has raised it.
      transactionTimeout = SinkTopic.MIN_TRANSACTION_TIMEOUT;
    }
    isRetry = hasFencedWriters && !isRetry;
    coordinator.reportFailure(sink, cause, /* reassignsSink= */ !isRetry, transactionTimeout);
  }

  private static boolean isMessageTooLarge(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof RecordTooLargeException
        || (cause != null && isMessageTooLarge(cause));
  }
}
