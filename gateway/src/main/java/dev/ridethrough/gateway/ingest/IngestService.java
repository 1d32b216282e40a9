package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.JobPoller;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.commit.RecoveryReserve;
import dev.ridethrough.gateway.commit.ResultIndexLimit;
import dev.ridethrough.gateway.commit.UnreleasedInput;
import dev.ridethrough.gateway.deduplication.RegisteredLoads;
import dev.ridethrough.gateway.deduplication.StoredLoad;
import dev.ridethrough.gateway.entry.BoundaryLimit;
import dev.ridethrough.gateway.entry.EndpointRole;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.ledger.ClosedInput;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.ledger.RejectionTable;
import dev.ridethrough.gateway.rejection.RejectedPage;
import dev.ridethrough.gateway.sealing.SealLimit;
import dev.ridethrough.gateway.table.TableIngest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ingest for all jobs of a gateway.
 *
 * <p>A batch takes three steps: {@link #admitBatch}, {@link PreparedBatch#encodeBatch} on any
 * thread, and {@link #commitBatch}. A failure with {@link IngestRefusedException} means that
 * nothing was stored; after any other failure each row is counted at most once. A refusal may be
 * reported before the call returns.
 */
public final class IngestService implements Agent {
  /** Readiness stops waiting for jobs that read nothing for this long, as with a deleted topic. */
  private static final long CATCH_UP_STALL_TIMEOUT_MILLIS = 30_000;

  private final JobPoller poller;
  private final RecoveryReserve recoveryReserve;
  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final PeerMonitor peers;
  private final Function<JobState, ResultIndexLimit> indexLimitFactory;
  private final LedgerMemory ledgerMemory;
  private final Map<UUID, JobIngest> jobs = new LinkedHashMap<>();
  private final GatewayMembership membership;
  private long clusterVersion;

  private long catchUpDeadlineMillis = Long.MAX_VALUE;
  private long idleIntervalMillis = IDLE_INTERVAL_MILLIS;
  private boolean ready;
  private Function<UUID, SealLimit> sealLimitFactory = _ -> SealLimit.NONE;
  private BooleanSupplier isWarm = () -> true;

  public IngestService(
      NodeEnvironment environment,
      ControlClient controlClient,
      PeerMonitor peers,
      Function<JobState, ResultIndexLimit> indexLimitFactory) {
    this.indexLimitFactory = indexLimitFactory;
    this.peers = peers;
    poller = new JobPoller(environment);
    this.environment = poller.getEnvironment();
    this.controlClient = controlClient;
    membership = new GatewayMembership(environment.clock());
    ledgerMemory = new LedgerMemory(environment);
    recoveryReserve = new RecoveryReserve(environment.clock());
  }

  /** Must precede the first duty cycle. */
  public void setSealLimitFactory(Function<UUID, SealLimit> factory) {
    sealLimitFactory = factory;
  }

  @Override
  public int doWork() {
    updateJobs();
    membership.confirmDepartures(id -> jobs.values().forEach(job -> job.handleDeparture(id)));
    List<NodeIdentity> gateways = membership.listWriters();
    boolean isReachable = isWarm.getAsBoolean() && isReady();
    idleIntervalMillis = IDLE_INTERVAL_MILLIS;
    int workCount = poller.pollJobs(jobs, job -> runStep(job, gateways, isReachable));
    ledgerMemory.measureIfDue(jobs.values());
    return workCount;
  }

  @Override
  public long getIdleIntervalMillis() {
    return idleIntervalMillis;
  }

  private int runStep(JobIngest job, List<NodeIdentity> gateways, boolean isReachable) {
    boolean wasCatchingUp = !job.isCaughtUp();
    int workCount = job.doWork(gateways, isReachable);
    idleIntervalMillis = job.getIdleIntervalMillis(idleIntervalMillis);
    if (wasCatchingUp && workCount > 0) {
      catchUpDeadlineMillis =
          environment.clock().getMonotonicMillis() + CATCH_UP_STALL_TIMEOUT_MILLIS;
    }
    return workCount;
  }

  /**
   * Returns whether this gateway has applied every job's ledger up to its own start, or some
   * ledgers while the others have stalled. The result stays true, because a submitted job would
   * otherwise make all gateways unready at once.
   */
  public boolean isReady() {
    if (!ready) {
      updateJobs();
      boolean isStalled = environment.clock().getMonotonicMillis() >= catchUpDeadlineMillis;
      long caughtUpCount = jobs.values().stream().filter(JobIngest::isCaughtUp).count();
      ready =
          controlClient.isReady()
              && (caughtUpCount == jobs.size() || (caughtUpCount > 0 && isStalled));
    }
    return ready;
  }

  /** Sets the other condition of readiness, before which a load balancer sends no requests. */
  public void setWarmUpCheck(BooleanSupplier isWarm) {
    this.isWarm = isWarm;
  }

  /** Finds a job by name. It is reported as missing only after a control barrier. */
  public void resolveJob(String name, Callback<JobState> callback) {
    JobState knownJob = controlClient.isReady() ? controlClient.getState().findJob(name) : null;
    if (knownJob != null) {
      callback.handleSuccess(knownJob);
      return;
    }
    controlClient.awaitBarrier(
        Callback.of(
            _ -> {
              JobState job = controlClient.getState().findJob(name);
              if (job == null) {
                callback.handleFailure(createNotFound(name));
              } else {
                callback.handleSuccess(job);
              }
            },
            callback::handleFailure));
  }

  /**
   * Registers a request whose headers have arrived, and returns why it must receive 429, if it
   * must. The producer keeps its hold while it is refused.
   */
  public Optional<String> registerRequest(
      UUID jobId, @Nullable ProducerHeaders producer, boolean hasRecords) {
    return findJob(jobId).map(job -> job.getPipeline().registerRequest(producer, hasRecords));
  }

  public Optional<RetryHolds> findRetryHolds(UUID jobId) {
    return findJob(jobId).map(job -> job.getPipeline().getRetryHolds());
  }

  public boolean requiresRetryHold(UUID jobId) {
    return findRetryHolds(jobId).filter(RetryHolds::isRequired).isPresent();
  }

  /**
   * Repeats the capacity check for a parsed anonymous batch, and returns whether it is refused.
   * Only then {@code callback} fails, once the batch's windows are held for its retry.
   */
  public boolean refuseIfFull(
      UUID jobId, BatchRequest request, BatchExtent extent, Callback<?> callback) {
    return findJob(jobId)
        .filter(job -> job.getPipeline().refuseIfFull(request, extent, callback))
        .isPresent();
  }

  /** Holds a backfill's open windows for the retry of an anonymous request with unknown times. */
  public void holdOpenWindows(UUID jobId) {
    findJob(jobId).ifPresent(job -> job.getPipeline().holdOpenWindows());
  }

  /** Restarts the timeout of a producer whose request the caller refused for lack of capacity. */
  public void renewProducer(UUID jobId, ProducerKey producer) {
    findJob(jobId).ifPresent(job -> job.getLeases().renewProducer(producer));
  }

  /** Restarts the running timeouts in all jobs, because requests may be waiting unread. */
  public void renewAllProducers() {
    jobs.values().forEach(job -> job.getLeases().renewAllProducers());
  }

  /** Counts a sequence as completed, because its body was malformed. Best effort. */
  public void skipSequence(UUID jobId, ProducerKey producer, long sequence) {
    LedgerCommand command = ProducerLeases.createEmptyCommit(producer, sequence);
    findJob(jobId).ifPresent(job -> job.applyCommand(command, Callback.ignoreOutcome()));
  }

  /** Fixes which rows of this attempt, which was parsed with {@code plan}, are late or future. */
  public void admitBatch(
      UUID jobId,
      JobPlan plan,
      BatchRequest request,
      BatchExtent extent,
      Callback<Admission> callback) {
    callJob(jobId, callback, job -> job.getPipeline().admitBatch(plan, request, extent, callback));
  }

  /** Reports the plan with which the batch was committed before this call, if it was. */
  public void readFirstPlan(
      UUID jobId, BatchRequest request, Callback<Optional<JobPlan>> callback) {
    Long batchId = request.batchId() != null ? request.batchId() : request.partialBatchId();
    readLedger(
        jobId,
        state ->
            Optional.ofNullable(state.getResponses().findResponse(batchId))
                .map(response -> state.getPlanState().selectParserPlan(response.planVersion())),
        callback);
  }

  /**
   * Stores the batch. Once its commit is in the ledger, reports a function that builds the reply on
   * any thread.
   */
  public void commitBatch(PreparedBatch batch, Callback<Supplier<IngestReply>> callback) {
    callJob(
        batch.admission().jobId(), callback, job -> job.getPipeline().commitBatch(batch, callback));
  }

  /**
   * Checks the capacity and runs all steps on this thread. {@code rows} has the current plan's
   * columns.
   */
  public void ingestBatch(
      UUID jobId, BatchRequest request, RowBatch rows, Callback<IngestReply> callback) {
    ingestRows(
        jobId,
        request,
        rows,
        admission -> PreparedBatch.encodeBatch(admission, rows, null),
        callback);
  }

  /** The same for a body that {@code parser} can parse again, with the plan of its first commit. */
  public void ingestBatch(
      UUID jobId,
      BatchRequest request,
      RowBatch rows,
      Function<JobPlan, RowBatch> parser,
      Callback<IngestReply> callback) {
    ingestRows(
        jobId,
        request,
        rows,
        admission -> PreparedBatch.encodeRequest(admission, rows, parser),
        callback);
  }

  private void ingestRows(
      UUID jobId,
      BatchRequest request,
      RowBatch rows,
      Function<Admission, PreparedBatch> encoder,
      Callback<IngestReply> callback) {
    Optional<String> refusal = registerRequest(jobId, request.producer(), rows.getRowCount() > 0);
    BatchExtent extent = BatchExtent.fromRows(rows);
    if (refusal.isPresent() && (request.producer() != null || !requiresRetryHold(jobId))) {
      callback.handleFailure(
          new IngestRefusedException(IngestRefusedException.Reason.OVERLOADED, refusal.get()));
      return;
    }
    if (refusal.isPresent() && refuseIfFull(jobId, request, extent, callback)) {
      return;
    }
    Consumer<Admission> admissionHandler =
        admission -> {
          PreparedBatch batch = encoder.apply(admission);
          commitBatch(
              batch,
              Callback.of(reply -> callback.handleSuccess(reply.get()), callback::handleFailure));
        };
    Callback<Admission> admissionCallback = Callback.of(admissionHandler, callback::handleFailure);
    callJob(
        jobId,
        callback,
        job -> job.getPipeline().admitBatch(getPlan(jobId), request, extent, admissionCallback));
  }

  /** Reports the ledger's decision. The two boundaries are as in {@link BoundaryLimit}. */
  public void updatePlan(
      UUID jobId,
      JobUpdate update,
      long acceptedBoundaryMillis,
      long minBoundaryMillis,
      Callback<UpdateOutcome> callback) {
    var command =
        new LedgerCommand.UpdatePlan(
            jobId,
            update,
            BoundaryLimit.fromUpdate(update, acceptedBoundaryMillis, minBoundaryMillis));
    callJob(jobId, callback, job -> job.updatePlan(command, callback));
  }

  /** Closes the windows that end by {@code timeMillis} and by the clock, whoever holds them. */
  public void closeWindows(UUID jobId, long timeMillis, Callback<IngestStatus> callback) {
    LedgerCommand command = new LedgerCommand.ForceClose(timeMillis);
    callJob(jobId, callback, job -> job.applyCommand(command, callback));
  }

  /** Ends a producer's hold. An unknown ID is not an error. */
  public void deleteProducer(UUID jobId, ProducerKey producer, Callback<IngestStatus> callback) {
    LedgerCommand command = new LedgerCommand.DeleteProducer(producer);
    callJob(jobId, callback, job -> job.applyCommand(command, callback));
  }

  /** Logs a changed error and shows it in every gateway's status; null clears it. Best effort. */
  public void setEndpointError(UUID jobId, EndpointRole role, @Nullable String message) {
    findJob(jobId).ifPresent(job -> job.setEndpointError(role, message));
  }

  public Optional<String> findEndpointError(UUID jobId, EndpointRole role) {
    return findJob(jobId).map(job -> job.getState().findEndpointError(role));
  }

  /** Refuses a backfill's records with {@code message} until it is set to null. */
  public void setResultRefusal(UUID jobId, @Nullable String message) {
    findJob(jobId).ifPresent(job -> job.getPipeline().getCapacity().setResultRefusal(message));
  }

  /** Must be repeated a few times a second, since the limit's result is cached until then. */
  public void invalidateIndexLimit(UUID jobId) {
    findJob(jobId).ifPresent(job -> job.getPipeline().getCapacity().invalidateIndexLimit());
  }

  public void readRejectedPage(UUID jobId, long startOffset, Callback<RejectedPage> callback) {
    callJob(jobId, callback, job -> job.getPipeline().readRejectedPage(startOffset, callback));
  }

  /** Reports counts that include every batch that any gateway has completed before this call. */
  public void readRejections(UUID jobId, Callback<RejectionTable> callback) {
    readLedger(jobId, LedgerState::getRejections, callback);
  }

  /** Reports every batch of the load that any gateway has completed before this call. */
  public void readLoad(UUID jobId, String producerId, Callback<StoredLoad> callback) {
    readLedger(jobId, state -> state.getLoads().getLoad(producerId), callback);
  }

  /** Reports every load whose registration any gateway has confirmed before this call. */
  public void readRegisteredLoads(UUID jobId, Callback<RegisteredLoads> callback) {
    readLedger(
        jobId, state -> state.getLoads().getRegisteredLoads(state.getFinalMillis()), callback);
  }

  public void registerLoad(
      UUID jobId, LedgerCommand.RegisterLoad command, Callback<IngestStatus> callback) {
    callJob(jobId, callback, job -> job.applyCommand(command, callback));
  }

  /** Passes a job's tables to {@code call}, or fails {@code callback}. */
  public void callTables(UUID jobId, Callback<?> callback, Consumer<TableIngest> call) {
    callJob(jobId, callback, job -> call.accept(job.getTables()));
  }

  /** Returns the jobs for which this gateway does the work that needs only one. */
  public List<JobState> listOwnedJobs() {
    return controlClient.isReady()
        ? controlClient.getState().listOwnedJobs(environment.identity())
        : List.of();
  }

  /** Returns the jobs that have a Kafka source. */
  public List<JobState> listSourceJobs() {
    updateJobs();
    return controlClient.getState().listJobs().stream()
        .filter(job -> controlClient.isReady() && job.getPlan().source().kafka() != null)
        .toList();
  }

  /** Returns nothing until this gateway has caught up with the job's ledger. */
  public Optional<SourceIngest> findSource(UUID jobId) {
    return findJob(jobId).filter(JobIngest::isCaughtUp).map(JobIngest::getSource);
  }

  /** Returns nothing until this gateway has caught up with the job's ledger. */
  public Optional<RejectionTable> findRejections(UUID jobId) {
    return findJob(jobId).filter(JobIngest::isCaughtUp).map(job -> job.getState().getRejections());
  }

  public Optional<IngestStatus> findStatus(UUID jobId) {
    return findJob(jobId).map(JobIngest::getStatus);
  }

  public Optional<UnreleasedInput> findUnreleasedInput(UUID jobId) {
    return findJob(jobId).map(job -> UnreleasedInput.fromState(job.getState()));
  }

  public Optional<ClosedInput> findClosedInput(UUID jobId) {
    return findJob(jobId).map(job -> job.getState().getClosedInput());
  }

  /** Must be called a few times a second while the job is live. */
  public OpenInput observeOpenInput(UUID jobId) {
    return findJob(jobId).map(JobIngest::observeOpenInput).orElse(OpenInput.NONE);
  }

  /** Returns whether the control topic has every update that this gateway's ledger state has. */
  public boolean isPlanCurrent(UUID jobId) {
    return findJob(jobId)
        .filter(job -> job.getState().getPlan().getVersion() <= getPlan(jobId).getVersion())
        .isPresent();
  }

  private JobPlan getPlan(UUID jobId) {
    return Objects.requireNonNull(controlClient.getState().findJob(jobId)).getPlan();
  }

  private Optional<JobIngest> findJob(UUID jobId) {
    updateJobs();
    poller.wakeJob(jobId);
    return Optional.ofNullable(jobs.get(jobId));
  }

  private <T> void readLedger(UUID jobId, Function<LedgerState, T> reader, Callback<T> callback) {
    Callback<LedgerState> stateCallback =
        Callback.of(state -> callback.handleSuccess(reader.apply(state)), callback::handleFailure);
    callJob(jobId, callback, job -> job.getLedger().readCurrentState(stateCallback));
  }

  private void callJob(UUID jobId, Callback<?> callback, Consumer<JobIngest> call) {
    findJob(jobId)
        .ifPresentOrElse(
            call,
            () ->
                callback.handleFailure(
                    controlClient.isReady()
                        ? createDeletedException(jobId)
                        : new IllegalStateException("the gateway is starting")));
  }

  private JobIngest openJob(JobState job) {
    poller.wakeJob(job.getId());
    JobIngest ingest = new JobIngest(environment, controlClient, peers, job, recoveryReserve);
    ingest.getPipeline().getCapacity().setIndexLimit(indexLimitFactory.apply(job));
    ingest.getCloses().getSealer().setLimit(sealLimitFactory.apply(job.getId()));
    return ingest;
  }

  private void updateJobs() {
    ClusterState state = controlClient.getState();
    if (!controlClient.isReady() || state.getVersion() == clusterVersion) {
      return;
    }
    clusterVersion = state.getVersion();
    membership.updateMembers(state);
    Set<JobState> ownedJobs = Set.copyOf(state.listOwnedJobs(environment.identity()));
    for (JobState job : state.listJobs()) {
      jobs.computeIfAbsent(job.getId(), _ -> openJob(job)).setOwned(ownedJobs.contains(job));
    }
    for (UUID jobId : List.copyOf(jobs.keySet())) {
      if (state.findJob(jobId) == null) {
        Objects.requireNonNull(jobs.remove(jobId)).handleDeletion(createDeletedException(jobId));
      }
    }
  }

  /**
   * Is not JOB_NOT_FOUND: a gateway that was behind may have resolved a name that has been reused.
   */
  private static IllegalStateException createDeletedException(UUID jobId) {
    return new IllegalStateException("jobId=%s was deleted during the request".formatted(jobId));
  }

  private static IngestRefusedException createNotFound(String job) {
    return new IngestRefusedException(
        IngestRefusedException.Reason.JOB_NOT_FOUND, "job=%s does not exist".formatted(job));
  }
}
