package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.commit.AdmissionTable;
import dev.ridethrough.gateway.commit.AppendGroup;
import dev.ridethrough.gateway.commit.BatchCommitter;
import dev.ridethrough.gateway.commit.CapacityGuard;
import dev.ridethrough.gateway.commit.ResultIndexLimit;
import dev.ridethrough.gateway.entry.ConditionQueue;
import dev.ridethrough.gateway.entry.EndpointRole;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.ledger.LedgerReader;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.ledger.LedgerWriter;
import dev.ridethrough.gateway.ledger.LedgerWriter.Submission;
import dev.ridethrough.gateway.rejection.RejectedLog;
import dev.ridethrough.gateway.rejection.RejectedPage;
import dev.ridethrough.gateway.rejection.RejectionReporter;
import dev.ridethrough.gateway.sealing.InputMaintenance;
import dev.ridethrough.gateway.sealing.NoticeWriter;
import dev.ridethrough.gateway.sealing.RevisionSealer;
import dev.ridethrough.gateway.sealing.Sealer;
import dev.ridethrough.gateway.watermark.ProducerState;
import dev.ridethrough.gateway.watermark.ProducerTable;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One job's ingest on one gateway: it drives the ledger, and takes each batch to its commit. */
final class JobIngest implements LedgerReader.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobIngest.class);

  /** After a longer pause of this process, the other gateways may have closed panes without it. */
  private static final long PAUSE_MILLIS = 150;

  /** An own entry that has not been read back by then may be behind a failed broker. */
  private static final long OVERDUE_MILLIS = 15;

  private static final long SLOW_CHECK_INTERVAL_MILLIS = 100;

  private final NodeEnvironment environment;
  private final OpenInputTracker openInput = new OpenInputTracker();
  private final ProducerTimeoutGuard timeoutGuard = new ProducerTimeoutGuard();
  private final LedgerReader reader;
  private final LedgerWriter writer;
  private final ConditionQueue conditions;
  private final AdmissionTable admissions;
  private final AppendGroup appendGroup;
  private final EntrySchedule schedule;
  private final Sealer sealer;
  private final UpdatePublisher updatePublisher;
  private final RevisionSealer revisionSealer;

  private final GatewayFailureDetector gatewayFailureDetector;
  private final NoticeWriter notices;
  private final InputMaintenance maintenance;
  private final BatchCommitter committer;
  private final CapacityGuard capacity;
  private final RejectedLog rejectedLog;
  private final RejectionReporter rejectionReporter;
  private final SourceIngest source;
  private final String jobName;
  private final LogPartition ledgerPartition;
  private final Set<EndpointRole> unappliedErrors = EnumSet.noneOf(EndpointRole.class);
  private final Set<Long> unappliedRemovals = new HashSet<>();

  /** The author of the entry that caused the latest close. */
  private long closingWriterId;

  private long workTimeMillis;
  private long slowCheckTimeMillis;
  private boolean isTimeoutCheckDue;
  private boolean hasUnappliedTimeoutCommand;

  JobIngest(
      NodeEnvironment environment, ControlClient controlClient, PeerMonitor peers, JobState job) {
    this.environment = environment;
    ledgerPartition = Topics.getLedger(job.getId());
    jobName = job.getPlan().name();
    reader = new LedgerReader(environment, job.getId(), job.getSubmittedPlan(), this);
    writer = new LedgerWriter(environment, job.getId());
    conditions = new ConditionQueue(environment.clock());
    rejectedLog = new RejectedLog(environment, conditions, job.getId());
    admissions = new AdmissionTable(environment, job, reader, writer, conditions);
    appendGroup = new AppendGroup(environment.clock());
    schedule = new EntrySchedule(environment, writer, admissions);
    updatePublisher = new UpdatePublisher(environment.clock(), controlClient, job, conditions);
    sealer = new Sealer(environment, controlClient, job, writer);
    revisionSealer = new RevisionSealer(environment, controlClient, job);
    gatewayFailureDetector = new GatewayFailureDetector(environment.clock(), peers, job);
    notices = new NoticeWriter(environment, job.getId());
    maintenance = new InputMaintenance(environment, job, this::submitCommand);
    capacity = new CapacityGuard(environment, job, reader::getPolicy);
    committer =
        new BatchCommitter(
            environment,
            reader,
            writer,
            conditions,
            admissions,
            appendGroup,
            notices,
            capacity,
            rejectedLog,
            this::submitCommand);
    source = new SourceIngest(environment, peers, job, this, capacity);

    rejectionReporter = new RejectionReporter(environment.clock(), reader, this::submitCommand);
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
    workCount += conditions.runContinuations();
    workCount +=
        appendGroup.runDueAppends(getState().getClosedMillis() < getState().getClosingMillis());
    if (nowMillis >= slowCheckTimeMillis) {
      slowCheckTimeMillis = nowMillis + SLOW_CHECK_INTERVAL_MILLIS;
      admissions.checkSlowAttempts();
      rejectedLog.trimIfDue();
      capacity.observeState(getState());
      isTimeoutCheckDue = true;
    }
    if (isCaughtUp()) {
      checkProducerTimeouts(gateways);
      bypassSilentGateways(gateways);
      updatePublisher.publishIfDue(getState());
      sealer.sealIfDue(getState());
      revisionSealer.sealIfDue(getState());
      notices.appendIfDue(getState(), false);
      workCount += maintenance.maintainInput(getState());
    }
    writer.retryIfDue();
    if (schedule.isEntryDue(reader.getReplica(), gatewayFailureDetector.hasAny(), isReachable)) {
      sendEntry(admissions.isAdmitting());
      workCount++;
    } else if (isHeartbeatDue()) {
      // A gateway that stays registered also restarts the timeouts if it leaves the cluster.
      sendEntry(writer.hasSentAdmitting());
      workCount++;
    }
    reader.setDelayTolerant(!isEntryAwaited(nowMillis));
    return workCount;
  }

  private void sendEntry(boolean isAdmitting) {
    // An old prefix of the ledger may have been written under the heuristics of another release.
    List<LedgerCommand> proposals =
        isCaughtUp()
            ? reader.getPolicy().proposeCommands(environment.clock().getEpochMillis())
            : List.of();
    writer.sendEntry(isAdmitting, admissions.computeDrainedPosition(), proposals);
  }

  private void checkProducerTimeouts(List<NodeIdentity> gateways) {
    LedgerCommand command =
        isTimeoutCheckDue
            ? timeoutGuard.checkGateways(getState(), reader.getPolicy().getProducers(), gateways)
            : null;
    isTimeoutCheckDue = false;
    if (command != null && !hasUnappliedTimeoutCommand) {
      hasUnappliedTimeoutCommand = true;
      submitCommand(
          command,
          _ -> hasUnappliedTimeoutCommand = false,
          _ -> hasUnappliedTimeoutCommand = false);
    }
  }

  private boolean isHeartbeatDue() {
    return !writer.hasUnappliedEntry()
        && timeoutGuard.isHeartbeatDue(
            writer.getWriterId(), getState().getTime().getActiveMillis());
  }

  /** Between commits the ledger is idle, and a reader that hedged would triple its messages. */
  private boolean isEntryAwaited(long nowMillis) {
    return !getState().getWatermark().isLive()
        || gatewayFailureDetector.isCloseNear()
        || getState().getClosedMillis() < getState().getClosingMillis()
        || (writer.hasUnappliedEntry() && nowMillis - writer.getSendTimeMillis() >= OVERDUE_MILLIS);
  }

  @Override
  public void handleEntry(
      LedgerRecord.Entry entry,
      long appendTimeMillis,
      long previousClosedMillis,
      LatePosition previousSealedPosition) {
    writer.handleEntry(
        entry, appendTimeMillis, previousClosedMillis, previousSealedPosition, getState());
    source.handleEntry(entry);
    schedule.handleEntry(entry);
    timeoutGuard.recordEntry(entry, getState().getTime().getActiveMillis());
    conditions.markChanged();
    gatewayFailureDetector.recordEntry(entry.writerId());
    if (getState().getClosedMillis() > previousClosedMillis) {
      closingWriterId = entry.writerId();
    }
    if (entry.writerId() == writer.getWriterId()) {
      if (getState().getClosedMillis() > previousClosedMillis) {
        sealer.takeOwnership(getState().getClosedMillis());
      }
      reader.writeSnapshotIfDue();
      isTimeoutCheckDue |= timeoutGuard.isTimeoutDue(getState().getTime().getActiveMillis());
    }
  }

  @Override
  public void handleGap() {
    writer.abandonEntry();
  }

  LedgerState getState() {
    return reader.getState();
  }

  /**
   * Returns whether the state machine includes everything that was durable when this gateway
   * started.
   */
  boolean isCaughtUp() {
    return writer.getAppliedSequence() > 0;
  }

  long estimateClockMillis() {
    return isCaughtUp() ? writer.estimateClockMillis() : getState().getTime().getAppendTimeMillis();
  }

  /** Returns why a request must be refused, or null; a refusal renews the producer. */
  @Nullable String registerRequest(@Nullable ProducerHeaders producer, boolean hasRecords) {
    String producerId = producer == null ? null : producer.id();
    ProducerTable producers = reader.getPolicy().getProducers();
    if (producerId != null
        && producers.getActiveCount() >= ProducerTable.MAX_PRODUCER_COUNT
        && producers.findProducer(producerId) == null) {
      return rejectionReporter.reportRefusal(
          "the job has %d active producers, which is the limit"
              .formatted(ProducerTable.MAX_PRODUCER_COUNT));
    }
    if (producer != null) {
      announceSequence(producer);
    }
    String refusal =
        hasRecords ? capacity.findRefusal(getState(), producerId, estimateClockMillis()) : null;
    if (refusal != null && producerId != null) {
      renewProducer(producerId);
    }
    if (refusal == null && hasRecords) {
      appendGroup.expectBatch();
    }
    return rejectionReporter.reportRefusal(refusal);
  }

  @Nullable String findSourceRefusal(KafkaEndpoint source) {
    return rejectionReporter.reportRefusal(
        capacity.findRefusal(getState(), source.formatProducerId(), estimateClockMillis()));
  }

  void renewProducer(String producerId) {
    writer.renewProducer(producerId);
  }

  void renewAllProducers() {
    if (reader.getPolicy().getProducers().getActiveCount() > 0) {
      submitCommand(new LedgerCommand.RenewAllProducers(), _ -> {}, _ -> {});
    }
  }

  void admitBatch(
      JobPlan plan, BatchRequest request, BatchExtent extent, Callback<Admission> callback) {
    admissions.admitBatch(plan, request, extent, renewOnFailure(request, callback));
  }

  void commitBatch(PreparedBatch batch, Callback<Supplier<IngestReply>> callback) {
    committer.commitBatch(batch, renewOnFailure(batch.admission().request(), callback));
  }

  /** Applies {@code command}, waits until the panes then closing have closed, and reports. */
  void applyCommand(LedgerCommand command, Callback<IngestStatus> callback) {
    submitCommand(
        command,
        _ -> {
          long decidedMillis = reader.getPolicy().getDecidedMillis();
          conditions.awaitCondition(
              "the ledger",
              () -> getState().getWatermark().getTimeMillis() >= decidedMillis,
              () -> awaitClose(callback),
              callback::handleFailure);
        },
        callback::handleFailure);
  }

  private void awaitClose(Callback<IngestStatus> callback) {
    long closingMillis = getState().getClosingMillis();
    conditions.awaitCondition(
        "the requests in flight",
        () -> getState().getClosedMillis() >= closingMillis,
        () -> callback.handleSuccess(getStatus()),
        callback::handleFailure);
  }

  /** Reports the state once it has every entry that was durable at this call. */
  void readCurrentState(Callback<LedgerState> callback) {
    environment
        .log()
        .getOffsetRange(
            ledgerPartition,
            Callback.of(
                range ->
                    conditions.awaitCondition(
                        "the ledger",
                        () -> reader.getNextOffset() >= range.endOffset(),
                        () -> callback.handleSuccess(getState()),
                        callback::handleFailure),
                callback::handleFailure));
  }

  void updatePlan(LedgerCommand.UpdatePlan command, Callback<UpdateOutcome> callback) {
    submitCommand(
        command,
        submission -> {
          LedgerState state = getState();
          int version = state.getPlan().getVersion();
          if (version == command.update().plan().getVersion()) {
            callback.handleSuccess(
                new UpdateOutcome.BoundaryRefused(
                    state.getPlanState().computeBoundaryMillis(state, estimateClockMillis())));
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

  SourceIngest getSource() {
    return source;
  }

  OpenInput observeOpenInput() {
    return openInput.observeState(getState(), reader.getPolicy().getWatermark());
  }

  IngestStatus getStatus() {
    long clockMillis = estimateClockMillis();
    return IngestStatus.fromState(
        getState(), reader.getPolicy(), capacity.findProblem(getState(), clockMillis), clockMillis);
  }

  void readRejectedPage(long startOffset, Callback<RejectedPage> callback) {
    Consumer<Callback<LedgerState>> ledgerBarrier =
        getState().getPlan().source().kafka() == null
            ? barrierCallback -> barrierCallback.handleSuccess(getState())
            : this::readCurrentState;
    rejectedLog.readPage(startOffset, ledgerBarrier, this::getState, callback);
  }

  /** A gateway that has left the cluster may still have requests, which it cannot answer. */
  void handleDeparture(long writerId) {
    removeWriter(writerId);
    if (writerId != writer.getWriterId() && timeoutGuard.removeWriter(writerId)) {
      renewAllProducers();
    }
  }

  /** Stops closes from waiting for a gateway, until it writes another entry. */
  void removeWriter(long writerId) {
    if (writerId != writer.getWriterId()
        && getState().getWriters().isAdmitting(writerId)
        && unappliedRemovals.add(writerId)) {
      submitCommand(
          new LedgerCommand.RemoveWriter(writerId),
          _ -> unappliedRemovals.remove(writerId),
          _ -> unappliedRemovals.remove(writerId));
    }
  }

  void setResultRefusal(@Nullable String message) {
    capacity.setResultRefusal(message);
  }

  void setIndexLimit(ResultIndexLimit limit) {
    capacity.setIndexLimit(limit);
  }

  void setEndpointError(EndpointRole role, @Nullable String message) {
    if (!Objects.equals(message, getState().findEndpointError(role)) && unappliedErrors.add(role)) {
      submitCommand(
          new LedgerCommand.SetEndpointError(role, message),
          _ -> unappliedErrors.remove(role),
          _ -> unappliedErrors.remove(role));
      if (message != null) {
        LOGGER.warn("job={} {}", jobName, message);
      }
    }
  }

  /** Tells whether this gateway does the work that a job needs from only one. */
  void setOwned(boolean isOwned) {
    maintenance.setEnabled(isOwned);
    revisionSealer.setOwner(isOwned);
  }

  void handleDeletion(Exception cause) {
    maintenance.setEnabled(false);
    reader.closeCursor();
    conditions.failPermanently(cause);
  }

  private void bypassSilentGateways(List<NodeIdentity> gateways) {
    gatewayFailureDetector.probeGateways(
        gateways, getState().getWatermark().isLive(), writer.estimateClockMillis());
    if (gatewayFailureDetector.hasAny()) {
      gatewayFailureDetector.listBlockingWriters(getState()).forEach(this::removeWriter);
      if (gatewayFailureDetector.containsWriter(closingWriterId)) {
        sealer.takeOwnership(getState().getClosedMillis());
      }
    }
  }

  /** A later sequence may be answered first, and must not start the run without this one. */
  private void announceSequence(ProducerHeaders headers) {
    Long sequence = headers.sequence();
    if (sequence == null || headers.watermarkMillis() != null) {
      return;
    }
    ProducerState producer = reader.getPolicy().getProducers().findProducer(headers.id());
    if (producer == null || producer.getRun().isBeforeStart(sequence)) {
      submitCommand(new LedgerCommand.AnnounceSequence(headers.id(), sequence), _ -> {}, _ -> {});
    }
  }

  private <T> Callback<T> renewOnFailure(BatchRequest request, Callback<T> callback) {
    return Callback.of(
        callback::handleSuccess,
        cause -> {
          if (request.producer() != null) {
            renewProducer(request.producer().id());
          }
          callback.handleFailure(cause);
        });
  }

  void submitCommand(
      LedgerCommand command,
      Consumer<Submission> continuation,
      Consumer<Exception> failureHandler) {
    Submission submission = writer.submitCommand(command);
    conditions.awaitCondition(
        "the ledger",
        submission::isApplied,
        () -> continuation.accept(submission),
        cause -> {
          writer.cancelSubmission(submission);
          failureHandler.accept(cause);
        });
  }
}
