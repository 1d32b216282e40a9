package dev.ridethrough.runtime.api.view;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.Recovery;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.RecoveryPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.core.status.JobStatusReport;
import dev.ridethrough.core.status.OperatorSummary;
import dev.ridethrough.core.status.SuspectWindows;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.entry.SourceStatus;
import dev.ridethrough.gateway.ingest.IngestProblems;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.gateway.ledger.RejectionTable;
import dev.ridethrough.gateway.serving.ResultService.QuerySummary;
import dev.ridethrough.gateway.table.TableStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/jobs/{job}}. docs/http-api.md describes the fields. Those that come
 * from workers are null or empty while no worker reports.
 */
public record JobView(
    String name,
    UUID id,
    State state,
    List<JobProblem> problems,
    @Nullable String suspensionReason,
    IngestStatus.@Nullable Mode mode,
    @Nullable Instant watermark,
    @Nullable Instant closedUntil,
    @Nullable Instant exactUntil,
    @Nullable Instant lateUntil,
    @Nullable Instant finalUntil,
    @Nullable String holdingProducer,
    @Nullable String sourceError,
    @Nullable String sinkError,
    List<MissingInputView> missingInput,
    @Nullable SourceStatus kafkaSource,
    @Nullable List<RejectionTable.Total> rejections,
    RejectionTable.@Nullable Refusal lastRefusal,
    List<IngestStatus.Producer> producers,
    @Nullable Double inputRowsPerSecond,
    @Nullable Long lagMillis,
    @Nullable Long replayBacklogMillis,
    int partitionCount,
    @Nullable Integer previousPartitionCount,
    int reportingPartitionCount,
    int unassignedPartitionCount,
    int unprotectedPartitionCount,
    RecoveryPlan.BackupMode backupMode,
    List<RecoveryView> recoveries,
    List<OperatorSummary> operators,
    @Nullable Instant inputNeededFrom,
    List<CheckpointView> checkpoints,
    SourceView source,
    List<TableStatus> tables,
    List<QueryView> queries,
    List<QueryView> removedQueries,
    List<PartitionView> partitions,
    @Nullable String rootMerger,
    int version,
    List<UpdateView> updates,
    String definition) {

  /**
   * DEGRADED means that the job has {@code problems}, and WAITING that some partition has no
   * running worker; SUSPENDED, that one lacks memory or has had an exception.
   */
  public enum State {
    RUNNING,
    DEGRADED,
    RECOVERING,
    SUSPENDED,
    WAITING
  }

  /** {@code endedAt} is null while the recovery is in progress. */
  record RecoveryView(
      Instant startedAt,
      @Nullable Instant endedAt,
      List<String> workers,
      int pendingPartitionCount) {
    static RecoveryView fromRecovery(Recovery recovery) {
      Long endMillis = recovery.endMillis();
      return new RecoveryView(
          Instant.ofEpochMilli(recovery.startMillis()),
          endMillis == null ? null : Instant.ofEpochMilli(endMillis),
          recovery.workerIds(),
          recovery.pendingPartitions().size());
    }
  }

  /** The IDs of a partition's workers. {@code ready} means that the primary is live and exact. */
  record PartitionView(
      int partition,
      @Nullable String primary,
      @Nullable String standby,
      @Nullable String successor,
      boolean ready) {
    static PartitionView fromJob(JobState job, int partition) {
      Assignment assignment = job.getAssignment(partition);
      return new PartitionView(
          partition,
          findId(assignment.primary()),
          findId(assignment.standby()),
          findId(assignment.successor()),
          job.isPartitionReady(partition));
    }

    private static @Nullable String findId(@Nullable NodeIdentity worker) {
      return worker == null ? null : worker.id();
    }
  }

  record SourceView(
      String name,
      List<QueryView.ColumnView> columns,
      String partitionKey,
      String eventTime,
      long watermarkDelayMillis,
      long allowedLatenessMillis,
      @Nullable Long revisionIntervalMillis) {
    static SourceView fromPlan(JobPlan plan) {
      List<QueryView.ColumnView> columns = QueryView.describeColumns(plan.source().columns());
      LatenessPlan lateness = plan.source().lateness();
      return new SourceView(
          plan.source().name(),
          columns,
          columns.get(plan.source().partitionKeyIndex()).name(),
          columns.get(plan.source().eventTimeIndex()).name(),
          plan.source().watermarkDelayMillis(),
          lateness == null ? 0 : lateness.allowedMillis(),
          lateness == null ? null : lateness.revisionIntervalMillis());
    }
  }

  /** Call it on the event loop. */
  public static JobView describeJob(GatewayNode gateway, JobState job, JobStatusReport report) {
    boolean hasReports = report.partitionCount() > 0;
    JobPlan plan = job.getPlan();
    IngestStatus ingest = gateway.getIngestService().findStatus(job.getId()).orElse(null);
    RejectionTable rejections = gateway.getIngestService().findRejections(job.getId()).orElse(null);
    int partitionCount = plan.layout().partitionCount();
    List<QuerySummary> summaries = gateway.getResultService().summarizeQueries(job.getId());
    return new JobView(
        plan.name(),
        job.getId(),
        getState(gateway, job, report),
        listProblems(gateway, job),
        report.suspensionReason() == null
            ? job.getOversizedWindows().findReason()
            : report.suspensionReason(),
        ingest == null ? null : ingest.mode(),
        ingest == null ? null : ingest.watermark(),
        ingest == null ? null : ingest.closedUntil(),
        findCompletedUntil(job, job::getFinishedEnds),
        ingest == null ? null : ingest.lateUntil(),
        findCompletedUntil(job, index -> findFinalEnds(gateway, job, index)),
        ingest == null ? null : ingest.holdingProducer(),
        ingest == null ? null : ingest.sourceError(),
        ingest == null ? null : ingest.sinkError(),
        MissingInputView.listRanges(job),
        ingest == null ? null : describeKafkaSource(ingest),
        rejections == null ? null : rejections.listTotals(),
        rejections == null ? null : rejections.findLastRefusal(),
        ingest == null ? List.of() : ingest.producers(),
        hasReports ? report.inputRowsPerSecond() : null,
        gateway
            .getIngestService()
            .findClosedInput(job.getId())
            .filter(_ -> hasReports)
            .map(input -> PartitionReportView.computeLagMillis(input, report.minSealedTimeMillis()))
            .orElse(null),
        hasReports ? report.maxReplayBacklogMillis() : null,
        partitionCount,
        job.isReplacingLayout()
            ? job.listLayouts().getFirst().getPlan().layout().partitionCount()
            : null,
        report.partitionCount(),
        countUnassignedPartitions(job),
        countUnprotectedPartitions(job),
        plan.recovery().backupMode(),
        job.listRecoveriesOfAllLayouts().stream().map(RecoveryView::fromRecovery).toList(),
        report.operators(),
        CheckpointView.findInputFloor(job),
        CheckpointView.listOperators(job),
        SourceView.fromPlan(plan),
        ingest == null ? List.of() : ingest.tables(),
        QueryView.describeQueries(
            job,
            plan.listCurrentQueryIndexes(),
            summaries,
            rejections == null ? null : rejections.getLatePanes()),
        QueryView.describeQueries(job, plan.listRemovedQueryIndexes(), summaries, null),
        streamPartitions(job).mapToObj(index -> PartitionView.fromJob(job, index)).toList(),
        PartitionView.findId(job.getMergerAssignment(job.getMergeTree().getRoot()).primary()),
        plan.getVersion(),
        UpdateView.listUpdates(plan),
        job.getSourceText());
  }

  /** A window is final only once the results topic says so, which follows the control topic. */
  private static TimeRanges findFinalEnds(GatewayNode gateway, JobState job, int queryIndex) {
    TimeRanges ends = job.getRevisions().findFinalEnds(queryIndex);
    if (!job.getPlan().source().allowsLateness()) {
      return ends;
    }
    TimeRanges servedEnds = gateway.getResultService().getFinalEnds(job.getId(), queryIndex);
    return ends.subtractRanges(job.getPlan().getActiveEnds(queryIndex).subtractRanges(servedEnds));
  }

  /** Returns the time up to which every window is in {@code endsByQuery}. */
  private static @Nullable Instant findCompletedUntil(
      JobState job, IntFunction<TimeRanges> endsByQuery) {
    long timeMillis = job.getClosedTimeMillis();
    for (int index = 0; index < job.getPlan().queries().size(); index++) {
      WindowSpec window = job.getPlan().queries().get(index).window();
      long pendingEndMillis = WindowEnds.findFirstAbsentEnd(window, endsByQuery.apply(index));
      timeMillis = Math.min(timeMillis, job.getPlan().getPaneStart(pendingEndMillis - 1));
    }
    // As in closed_until, a close inside a split pane ends no window.
    timeMillis = job.getPlan().findLateLimitMillis(timeMillis);
    return timeMillis > 0 ? Instant.ofEpochMilli(timeMillis) : null;
  }

  public static State getState(GatewayNode gateway, JobState job, JobStatusReport report) {
    if (countUnassignedPartitions(job) > 0 || gateway.getMember().isWorkerOutage()) {
      return State.WAITING;
    }
    if (report.suspensionReason() != null) {
      return State.SUSPENDED;
    }
    if (job.findLostPanes().hasAny() || job.getOversizedWindows().findReason() != null) {
      return State.DEGRADED;
    }
    boolean recovering =
        job.listRecoveriesOfAllLayouts().stream()
            .anyMatch(recovery -> recovery.endMillis() == null);
    List<JobProblem> problems = listProblems(gateway, job);
    if (recovering
        && problems.stream().noneMatch(problem -> problem.code() == JobProblem.Code.BROKERS_DOWN)) {
      return State.RECOVERING;
    }
    return problems.isEmpty() ? State.RUNNING : State.DEGRADED;
  }

  private static List<JobProblem> listProblems(GatewayNode gateway, JobState job) {
    List<JobProblem> problems = new ArrayList<>();
    if (job.findLostPanes().hasAny()) {
      problems.add(
          new JobProblem(
              JobProblem.Code.MISSING_INPUT,
              "acknowledged records of the time ranges in missing_input are on no replica of the"
                  + " log",
              "start the brokers that stored them, or send the records to a new job"));
    }
    SuspectWindows.findProblem(
            job,
            (index, ends) ->
                !job.getFinishedEnds(index).containsAll(ends)
                    || gateway.getResultService().hasResults(job.getId(), index, ends))
        .ifPresent(problems::add);
    if (job.getOversizedWindows().findReason() instanceof String reason) {
      problems.add(
          new JobProblem(
              JobProblem.Code.OVERSIZED_WINDOW,
              reason,
              "restart the workers with a larger heap, or discard the query"));
    }
    gateway
        .getIngestService()
        .findStatus(job.getId())
        .ifPresent(ingest -> problems.addAll(IngestProblems.listProblems(ingest)));
    return problems;
  }

  /** A failing source's lag is unknown, because it dates from the last successful read. */
  private static @Nullable SourceStatus describeKafkaSource(IngestStatus ingest) {
    SourceStatus source = ingest.kafkaSource();
    return source == null || ingest.sourceError() == null ? source : source.withoutLag();
  }

  private static int countUnprotectedPartitions(JobState job) {
    return (int) streamPartitions(job).filter(p -> job.getAssignment(p).standby() == null).count();
  }

  private static int countUnassignedPartitions(JobState job) {
    return (int) streamPartitions(job).filter(p -> job.getAssignment(p).primary() == null).count();
  }

  private static IntStream streamPartitions(JobState job) {
    return IntStream.range(0, job.getPlan().layout().partitionCount());
  }
}
