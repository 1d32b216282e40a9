package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.commit.AdmissionTable;
import dev.ridethrough.gateway.commit.RecoveryReserve;
import dev.ridethrough.gateway.entry.ConditionQueue;
import dev.ridethrough.gateway.entry.EndpointRole;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.ledger.LedgerClient;
import dev.ridethrough.gateway.ledger.LedgerReader;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.ledger.LedgerWriter;
import dev.ridethrough.gateway.sealing.InputMaintenance;
import dev.ridethrough.gateway.table.TableIngest;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One job's ingest on one gateway: it runs the parts' duty cycles, and writes the entries. */
final class JobIngest implements LedgerReader.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobIngest.class);

  /** After a longer pause of this process, the other gateways may have closed panes without it. */
  private static final long PAUSE_MILLIS = 150;

  /** An own entry that has not been read back by then may be behind a failed broker. */
  private static final long OVERDUE_MILLIS = 15;

  private static final long SLOW_CHECK_INTERVAL_MILLIS = 100;

  private final NodeEnvironment environment;
  private final UUID jobId;
  private final OpenInputTracker openInput = new OpenInputTracker();
  private final LedgerClient ledger;
  private final LedgerReader reader;
  private final LedgerWriter writer;
  private final ConditionQueue conditions;
  private final AdmissionTable admissions;
  private final EntrySchedule schedule;
  private final ProducerLeases leases;
  private final BatchPipeline pipeline;
  private final CloseCoordinator closes;
  private final UpdatePublisher updatePublisher;
  private final PlanGuard planGuard;
  private final InputMaintenance maintenance;
  private final SourceIngest source;
  private final TableIngest tables;
  private final String jobName;

  private long workTimeMillis;
  private long slowCheckTimeMillis;

  JobIngest(
      NodeEnvironment environment,
      ControlClient controlClient,
      PeerMonitor peers,
      JobState job,
      RecoveryReserve recoveryReserve) {
    this.environment = environment;
    jobId = job.getId();
    jobName = job.getPlan().name();
    ledger = new LedgerClient(environment, job, this);
    reader = ledger.getReader();
    writer = ledger.getWriter();
    conditions = ledger.getConditions();
    admissions = new AdmissionTable(environment, job, reader, writer, conditions);
    schedule = new EntrySchedule(environment, writer, admissions);
    leases = new ProducerLeases(ledger);
    pipeline =
        new BatchPipeline(
            environment, controlClient::getState, job, ledger, leases, admissions, recoveryReserve);
    closes = new CloseCoordinator(environment, controlClient, peers, job, ledger);
    updatePublisher = new UpdatePublisher(environment.clock(), controlClient, job, conditions);
    planGuard = new PlanGuard(job, ledger);
    maintenance = new InputMaintenance(environment, job, ledger);
    source = new SourceIngest(environment, peers, job, this, pipeline.getCapacity());
    tables = new TableIngest(environment, job.getId(), ledger, pipeline.getCapacity());
    workTimeMillis = environment.clock().getMonotonicMillis();
    slowCheckTimeMillis = workTimeMillis;
  }

  /** {@code gateways} are those that may be writing to the ledger. */
  int doWork(List<NodeIdentity> gateways, boolean isReachable) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis - workTimeMillis > PAUSE_MILLIS) {
      admissions.requireBarrier();
    }
    workTimeMillis = nowMillis;
    source.setGateways(gateways);
    int workCount = reader.applyRecords();
    if (!planGuard.checkPlans()) {
      return workCount;
    }
    if (planGuard.closeReopenedWindows()) {
      admissions.requireBarrier();
    }
    workCount += conditions.runContinuations();
    workCount += pipeline.runDueAppends(closes.isClosing());
    if (nowMillis >= slowCheckTimeMillis) {
      slowCheckTimeMillis = nowMillis + SLOW_CHECK_INTERVAL_MILLIS;
      pipeline.runPeriodicChecks();
      leases.scheduleTimeoutCheck();
    }
    if (ledger.isCaughtUp()) {
      leases.checkTimeoutsIfDue(gateways);
      closes.bypassSilentGateways(gateways);
      updatePublisher.publishIfDue(ledger.getState());
      closes.sealIfDue();
      workCount += tables.doWork();
      pipeline.appendDueNotices();
      workCount += maintenance.maintainInput(ledger.getState());
    }
    writer.retryIfDue();
    if (schedule.isEntryDue(reader.getReplica(), closes.hasSilentGateway(), isReachable)) {
      sendEntry(admissions.isAdmitting());
      workCount++;
    } else if (leases.isHeartbeatDue()) {
      // A gateway that stays registered also restarts the timeouts if it leaves the cluster.
      sendEntry(writer.hasSentAdmitting());
      workCount++;
    }
    reader.setDelayTolerant(!isEntryAwaited(nowMillis));
    return workCount;
  }

  long getIdleIntervalMillis(long maxIntervalMillis) {
    return schedule.getIdleIntervalMillis(ledger.getState(), maxIntervalMillis);
  }

  private void sendEntry(boolean isAdmitting) {
    // An old prefix of the ledger may have been written under the heuristics of another release.
    List<LedgerCommand> proposals =
        ledger.isCaughtUp()
            ? ledger.getPolicy().proposeCommands(environment.clock().getEpochMillis())
            : List.of();
    writer.sendEntry(isAdmitting, admissions.computeDrainedPosition(), proposals);
  }

  /** Between commits the ledger is idle, and a reader that hedged would triple its messages. */
  private boolean isEntryAwaited(long nowMillis) {
    return !ledger.getState().getWatermark().isLive()
        || closes.isCloseNear()
        || closes.isClosing()
        || (writer.hasUnappliedEntry() && nowMillis - writer.getSendTimeMillis() >= OVERDUE_MILLIS);
  }

  @Override
  public void handleEntry(
      LedgerRecord.Entry entry,
      long appendTimeMillis,
      long previousClosedMillis,
      LatePosition previousSealedPosition) {
    writer.handleEntry(
        entry, appendTimeMillis, previousClosedMillis, previousSealedPosition, reader.getReplica());
    source.handleEntry(entry);
    schedule.handleEntry(entry);
    leases.handleEntry(entry);
    closes.handleEntry(entry, previousClosedMillis);
    conditions.markChanged();
    if (entry.writerId() == writer.getWriterId()) {
      reader.writeSnapshotIfDue();
    }
  }

  @Override
  public void handleGap() {
    writer.abandonEntry();
  }

  /** Applies {@code command}, waits until the panes then closing have closed, and reports. */
  void applyCommand(LedgerCommand command, Callback<IngestStatus> callback) {
    ledger.submitCommand(
        command,
        _ -> {
          long decidedMillis = ledger.getPolicy().getDecidedMillis();
          conditions.awaitCondition(
              "the ledger",
              () -> ledger.getState().getWatermark().getTimeMillis() >= decidedMillis,
              () -> awaitClose(callback),
              callback::handleFailure);
        },
        callback::handleFailure);
  }

  private void awaitClose(Callback<IngestStatus> callback) {
    long closingMillis = ledger.getState().getClosingMillis();
    conditions.awaitCondition(
        "the requests in flight",
        () -> ledger.getState().getClosedMillis() >= closingMillis,
        () -> callback.handleSuccess(getStatus()),
        callback::handleFailure);
  }

  void updatePlan(LedgerCommand.UpdatePlan command, Callback<UpdateOutcome> callback) {
    planGuard.awaitRepair(() -> submitUpdate(command, callback), callback::handleFailure);
  }

  private void submitUpdate(LedgerCommand.UpdatePlan command, Callback<UpdateOutcome> callback) {
    ledger.submitCommand(
        command,
        submission -> {
          LedgerState state = ledger.getState();
          int version = state.getPlan().getVersion();
          if (version == command.update().plan().getVersion()) {
            callback.handleSuccess(
                new UpdateOutcome.BoundaryRefused(
                    state
                        .getPlanState()
                        .computeBoundaryMillis(state, ledger.estimateClockMillis())));
            return;
          }
          UpdateOutcome outcome =
              submission.isOutdated()
                  ? new UpdateOutcome.Superseded()
                  : new UpdateOutcome.Applied();
          updatePublisher.awaitVersion(
              version, () -> callback.handleSuccess(outcome), callback::handleFailure);
        },
        callback::handleFailure);
  }

  LedgerClient getLedger() {
    return ledger;
  }

  LedgerState getState() {
    return ledger.getState();
  }

  boolean isCaughtUp() {
    return ledger.isCaughtUp();
  }

  ProducerLeases getLeases() {
    return leases;
  }

  CloseCoordinator getCloses() {
    return closes;
  }

  BatchPipeline getPipeline() {
    return pipeline;
  }

  TableIngest getTables() {
    return tables;
  }

  SourceIngest getSource() {
    return source;
  }

  OpenInput observeOpenInput() {
    return openInput.observeState(ledger.getState(), ledger.getPolicy().getWatermark());
  }

  IngestStatus getStatus() {
    long clockMillis = ledger.estimateClockMillis();
    return IngestStatus.fromState(
        ledger.getState(), ledger.getPolicy(), findLogProblem(clockMillis), clockMillis);
  }

  private @Nullable JobProblem findLogProblem(long clockMillis) {
    if (planGuard.findProblem() instanceof JobProblem conflict) {
      return conflict;
    }
    if (closes.getSealer().findProblem() instanceof JobProblem fullIndex) {
      return fullIndex;
    }
    JobProblem fullLog = pipeline.getCapacity().findProblem(ledger.getState(), clockMillis);
    if (fullLog != null) {
      return fullLog;
    }
    boolean isLive = ledger.getPolicy().getWatermark().isLive();
    return environment
        .log()
        .findProblem(jobId)
        .flatMap(problem -> IngestProblems.convertProblem(problem, isLive))
        .orElse(null);
  }

  /** A gateway that has left the cluster may still have requests, which it cannot complete. */
  void handleDeparture(long writerId) {
    closes.removeWriter(writerId);
    leases.handleDeparture(writerId);
  }

  void setEndpointError(EndpointRole role, @Nullable String message) {
    if (!Objects.equals(message, ledger.getState().findEndpointError(role))
        && ledger.submitUnlessPending(role, new LedgerCommand.SetEndpointError(role, message))
        && message != null) {
      LOGGER.warn("job={} {}", jobName, message);
    }
  }

  /** Tells whether this gateway does the work that a job needs from only one. */
  void setOwned(boolean isOwned) {
    maintenance.setEnabled(isOwned);
    closes.setOwner(isOwned);
  }

  void handleDeletion(Exception cause) {
    maintenance.setEnabled(false);
    reader.closeCursor();
    tables.handleDeletion(cause);
    conditions.failPermanently(cause);
  }
}
