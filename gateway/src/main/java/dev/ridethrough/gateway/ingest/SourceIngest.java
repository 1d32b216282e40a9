package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.gateway.commit.CapacityGuard;
import dev.ridethrough.gateway.entry.EndpointRole;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceReset;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.source.SourceAssignment;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.gateway.source.SourceState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Connects one gateway's reader of a job's Kafka source to the ledger. */
public final class SourceIngest {
  /** A gateway that answers no probe keeps its partitions while its entries are this frequent. */
  private static final long ENTRY_TIMEOUT_MILLIS = 100;

  /** The gateways probe each other at the fast rate for this long after a commit. */
  private static final long FAST_PROBE_MILLIS = 2_000;

  /** Gateways with different errors would otherwise replace each other's in every entry. */
  private static final long ERROR_INTERVAL_MILLIS = 1_000;

  private final Clock clock;
  private final PeerMonitor peers;
  private final JobState job;
  private final JobIngest ingest;
  private final CapacityGuard capacity;
  private final SourceAssignment assignment;
  private final Map<Long, Long> recentEntryTimesMillis = new HashMap<>();
  private List<NodeIdentity> gateways = List.of();
  private long fastProbeEndMillis = Long.MIN_VALUE;
  private long nextErrorMillis = Long.MIN_VALUE;

  SourceIngest(
      NodeEnvironment environment,
      PeerMonitor peers,
      JobState job,
      JobIngest ingest,
      CapacityGuard capacity) {
    this.clock = environment.clock();
    this.peers = peers;
    this.job = job;
    this.ingest = ingest;
    this.capacity = capacity;
    assignment = new SourceAssignment(environment.identity().incarnation(), job.getId());
  }

  /** Returns the input of the reader's next cycle. {@code error} is why the last one failed. */
  public SourceProgress startCycle(@Nullable String error) {
    KafkaEndpoint endpoint = Objects.requireNonNull(job.getPlan().source().kafka());
    LedgerState state = ingest.getState();
    SourceState source = getSource();
    long activeMillis = state.getTime().getActiveMillis();
    String refusal = state.getTableTopics().findSourceRefusal(state.getPlan(), source);
    if (refusal == null && !source.hasEnded()) {
      refusal = ingest.getPipeline().findSourceRefusal(endpoint);
    }
    if (refusal != null) {
      showError("reading topic=%s is paused: %s".formatted(endpoint.topic(), refusal));
    } else if (source.hasEnded()
        || source.isReportedSince(activeMillis - SourceAssignment.REPORT_TIMEOUT_MILLIS)) {
      showError(null);
    } else if (error != null) {
      showError(error);
    }
    long expiryMillis = clock.getMonotonicMillis() - ENTRY_TIMEOUT_MILLIS;
    recentEntryTimesMillis.values().removeIf(timeMillis -> timeMillis <= expiryMillis);
    assignment.setGateways(gateways, activeMillis);
    return createProgress(
        assignment.listPartitions(source.listPartitions().size(), this::isSilent, activeMillis),
        refusal != null);
  }

  /** Reports the state once it has every entry that was durable at this call. */
  public void readProgress(Callback<SourceProgress> callback) {
    ingest
        .getLedger()
        .readCurrentState(
            Callback.of(
                _ -> callback.handleSuccess(createProgress(List.of(), false)),
                callback::handleFailure));
  }

  /** Reports the state after {@code reset}, whose binding shows whether it has applied. */
  public void resetSource(SourceReset reset, Callback<SourceProgress> callback) {
    ingest
        .getLedger()
        .submitCommand(
            new LedgerCommand.ResetSource(reset),
            _ -> callback.handleSuccess(createProgress(List.of(), false)),
            callback::handleFailure);
  }

  private SourceProgress createProgress(List<Integer> assignedIndexes, boolean isPaused) {
    LedgerState state = ingest.getState();
    SourceState source = getSource();
    return new SourceProgress(
        job.getPlan(),
        source.getBinding(),
        source.listPartitions(),
        source.findFormat1SourceOffset(),
        assignedIndexes,
        state.getWatermark().isLive(),
        capacity.isNearAnyLimit(state),
        capacity.isResultIndexFull(),
        isPaused,
        source.hasEnded(),
        state.findEndpointError(EndpointRole.SOURCE) != null,
        state.getPlan().findLateLimitMillis(state.getClosingMillis()),
        job.findNonFinalStartMillis(),
        ingest.getLedger().estimateClockMillis());
  }

  /** Reports whether the source is bound to {@code topic}, once the ledger has its partitions. */
  public void openTopic(TopicRanges topic, Callback<Boolean> callback) {
    ingest
        .getLedger()
        .submitCommand(
            new LedgerCommand.OpenSource(topic),
            _ ->
                callback.handleSuccess(
                    getSource().getBinding().topic().matchesTopic(topic.identity())),
            callback::handleFailure);
  }

  /** Returns whether the start offsets are fixed, as they also are for a missing topic. */
  public boolean hasStarted() {
    return getSource().hasStartOffsets();
  }

  /** Returns whether the start offsets are fixed, or the job's status says why they are not. */
  public boolean hasStartedOrFailed() {
    return hasStarted() || ingest.getState().findEndpointError(EndpointRole.SOURCE) != null;
  }

  /** Best effort, since the reader repeats its reports. */
  public void submitReports(String topicId, List<SourceReport> reports) {
    ingest
        .getLedger()
        .submitCommand(new LedgerCommand.ReportSource(topicId, reports), _ -> {}, _ -> {});
  }

  void setGateways(List<NodeIdentity> newGateways) {
    gateways = newGateways;
  }

  void handleEntry(LedgerRecord.Entry entry) {
    if (job.getPlan().source().kafka() == null) {
      return;
    }
    recentEntryTimesMillis.put(entry.writerId(), clock.getMonotonicMillis());
    for (LedgerCommand command : entry.commands()) {
      if (command instanceof LedgerCommand.ReportSource report) {
        long activeMillis = ingest.getState().getTime().getActiveMillis();
        assignment.handleReports(entry.writerId(), report.reports(), activeMillis);
      } else if (command instanceof LedgerCommand.CommitSource) {
        fastProbeEndMillis = clock.getMonotonicMillis() + FAST_PROBE_MILLIS;
      }
    }
  }

  private boolean isSilent(NodeIdentity gateway) {
    boolean isFast = clock.getMonotonicMillis() < fastProbeEndMillis;
    return peers.isSilent(gateway, isFast ? PeerMonitor.ProbeRate.FAST : PeerMonitor.ProbeRate.SLOW)
        && !recentEntryTimesMillis.containsKey(gateway.incarnation());
  }

  private void showError(@Nullable String message) {
    if (clock.getMonotonicMillis() >= nextErrorMillis
        && !Objects.equals(message, ingest.getState().findEndpointError(EndpointRole.SOURCE))) {
      nextErrorMillis = clock.getMonotonicMillis() + ERROR_INTERVAL_MILLIS;
      ingest.setEndpointError(EndpointRole.SOURCE, message);
    }
  }

  private SourceState getSource() {
    return ingest.getState().getSource();
  }
}
