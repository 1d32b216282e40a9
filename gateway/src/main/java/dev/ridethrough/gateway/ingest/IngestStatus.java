package dev.ridethrough.gateway.ingest;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.gateway.entry.EndpointRole;
import dev.ridethrough.gateway.entry.SourceStatus;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.table.TableStatus;
import dev.ridethrough.gateway.watermark.JobWatermark;
import dev.ridethrough.gateway.watermark.ProducerState;
import dev.ridethrough.gateway.watermark.WatermarkPolicy;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's view of a job's ingest.
 *
 * @param watermark null until the job has one
 * @param closedUntil every window that ends by this time has closed; null before the first close
 * @param lateUntil records before this time are rejected as late; null while none is
 * @param holdingProducer the producer or source topic that limits the watermark, if any does
 * @param sourceError why the Kafka source cannot be read, if it cannot
 * @param sinkError why the Kafka sink cannot be written, if it cannot
 * @param kafkaSource null for a job without a Kafka source
 * @param capacityProblem why the log is full, slow or incomplete, if it is
 */
public record IngestStatus(
    Mode mode,
    @Nullable Instant watermark,
    @Nullable Instant closedUntil,
    @Nullable Instant lateUntil,
    @Nullable String holdingProducer,
    @Nullable String sourceError,
    @Nullable String sinkError,
    @Nullable SourceStatus kafkaSource,
    @JsonIgnore @Nullable JobProblem capacityProblem,
    @JsonIgnore List<TableStatus> tables,
    List<Producer> producers) {
  /** Whether windows close by event time alone, or by the clock. */
  public enum Mode {
    BACKFILL,
    LIVE
  }

  /** Whether a producer can hold windows open, and if not, why. */
  public enum HoldState {
    ACTIVE,
    TIMED_OUT,
    BEHIND
  }

  /** A named producer. {@code nextSequence} ends its unbroken run of completed sequences. */
  public record Producer(
      String id, @Nullable Instant watermark, long nextSequence, HoldState state) {}

  static IngestStatus fromState(
      LedgerState state,
      WatermarkPolicy policy,
      @Nullable JobProblem capacityProblem,
      long clockMillis) {
    JobWatermark watermark = policy.getWatermark();
    return new IngestStatus(
        watermark.isLive() ? Mode.LIVE : Mode.BACKFILL,
        convertTime(Math.max(policy.getClosingMillis(), watermark.computeWatermark(clockMillis))),
        convertTime(state.getPlan().findLateLimitMillis(state.getClosedMillis())),
        convertTime(state.getAdmittedFromMillis()),
        watermark.findHolderName(clockMillis),
        state.findEndpointError(EndpointRole.SOURCE),
        state.findEndpointError(EndpointRole.SINK),
        watermark.findSourceStatus(policy.getClosingMillis(), clockMillis),
        capacityProblem,
        TableStatus.listTables(state),
        policy.getProducers().listProducers().stream()
            .map(producer -> describeProducer(producer, policy.getClosingMillis()))
            .toList());
  }

  private static Producer describeProducer(ProducerState producer, long closingMillis) {
    long watermarkMillis = producer.getWatermarkMillis();
    HoldState state = watermarkMillis < closingMillis ? HoldState.BEHIND : HoldState.ACTIVE;
    return new Producer(
        producer.getId(),
        convertTime(watermarkMillis),
        producer.getRun().getNextSequence(),
        producer.isTimedOut() ? HoldState.TIMED_OUT : state);
  }

  private static @Nullable Instant convertTime(long timeMillis) {
    return timeMillis > 0 ? Instant.ofEpochMilli(timeMillis) : null;
  }
}
