package dev.ridethrough.runtime.api;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.status.JobStatusReport;
import dev.ridethrough.core.status.PartitionStatus;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.LatePanes;
import dev.ridethrough.gateway.ledger.ClosedInput;
import dev.ridethrough.gateway.ledger.RejectionTable;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.api.view.JobView;
import dev.ridethrough.runtime.api.view.PartitionReportView;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.security.AccessRight;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Describes jobs. See {@link GatewayApi}. */
public final class StatusApi {
  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(5);

  /** An entry of the list of jobs. */
  public record JobSummary(String name, UUID id, JobView.State state, List<String> queries) {
    static JobSummary fromJob(GatewayNode gateway, JobState job, JobStatusReport report) {
      return new JobSummary(
          job.getPlan().name(),
          job.getId(),
          JobView.getState(gateway, job, report),
          job.getPlan().listCurrentQueryNames());
    }
  }

  /** {@code nextFrom} and {@code nextEndFrom} are null in the last page. */
  public record LateRecordPage(
      List<LatePanes.Window> windows,
      @Nullable Instant nextFrom,
      @Nullable Instant nextEndFrom,
      @Nullable Instant retainedFrom) {}

  private final AgentCaller caller;
  private final GatewayNode gateway;

  StatusApi(AgentCaller caller, GatewayNode gateway) {
    this.caller = caller;
    this.gateway = gateway;
  }

  public List<JobSummary> listJobs(Principal principal) {
    principal.checkRight(AccessRight.READ);
    List<JobState> jobs =
        caller.callAndRead(
            gateway::readClusterState,
            state ->
                state.listUserJobs().stream()
                    .filter(job -> principal.mayUseJob(job.getPlan().name()))
                    .toList());
    return jobs.isEmpty()
        ? List.of()
        : readReports(jobs, (job, report) -> JobSummary.fromJob(gateway, job, report));
  }

  public JobView describeJob(Principal principal, String jobName) {
    JobState state = findJob(principal, jobName);
    caller.<Long>callAgent(
        callback -> gateway.getResultService().awaitBarrier(state.getId(), callback));
    caller.<RejectionTable>callAgent(
        callback -> gateway.getIngestService().readRejections(state.getId(), callback));
    if (!caller.waitUntil(
        LEDGER_TIMEOUT,
        () -> gateway.getIngestService().findRejections(state.getId()).isPresent())) {
      throw new ServingException(
          ErrorCode.UNAVAILABLE,
          "the gateway has not read the job's ledger yet; retry on any gateway");
    }

    return readReports(List.of(state), (job, report) -> JobView.describeJob(gateway, job, report))
        .getFirst();
  }

  public List<PartitionReportView> listPartitions(Principal principal, String jobName) {
    JobState job = findJob(principal, jobName);
    return caller.<List<PartitionStatus>, List<PartitionReportView>>callAndRead(
        callback -> gateway.getStatusClient().fetchPartitions(job, callback),
        reports -> {
          ClosedInput input = gateway.getIngestService().findClosedInput(job.getId()).orElse(null);
          return reports.stream()
              .map(report -> PartitionReportView.fromStatus(report, input))
              .toList();
        });
  }

  /** The count of late records is no field of a result, because it grows after the last version. */
  public LateRecordPage listLateRecords(
      Principal principal, String jobName, String queryName, WindowSelection selection) {
    principal.checkJobRight(AccessRight.READ, jobName);
    QueryHandle query =
        caller.callAgent(callback -> gateway.findQuery(jobName, queryName, callback));
    return caller.<RejectionTable, LateRecordPage>callAndRead(
        callback -> gateway.getIngestService().readRejections(query.jobId(), callback),
        rejections -> selectLateRecords(rejections.getLatePanes(), query, selection));
  }

  static LateRecordPage selectLateRecords(
      LatePanes panes, QueryHandle query, WindowSelection selection) {
    int limit = selection.limit();
    List<LatePanes.Window> windows = new ArrayList<>();
    List<Integer> indexes = query.listDefinitionIndexes();
    long fromEndMillis =
        Math.max(
            selection.findFromEnd(query),
            query.plan().history().lifetimes().get(indexes.getFirst()).afterEndMillis() + 1);
    for (int index : indexes) {
      long toEndMillis =
          index == indexes.getLast()
              ? selection.findToEnd(query)
              : Math.min(
                  selection.findToEnd(query),
                  query.plan().history().lifetimes().get(index).lastEndMillis() + 1);
      windows.addAll(
          panes.listWindows(
              query.plan().queries().get(index).window(),
              fromEndMillis,
              toEndMillis,
              limit + 1 - windows.size()));
      fromEndMillis = Math.max(fromEndMillis, toEndMillis);
    }
    return new LateRecordPage(
        windows.stream().limit(limit).toList(),
        windows.size() > limit ? windows.getLast().windowStart() : null,
        windows.size() > limit ? windows.getLast().windowEnd() : null,
        panes.findRetentionStart());
  }

  private JobState findJob(Principal principal, String jobName) {
    principal.checkJobRight(AccessRight.READ, jobName);
    return caller.callAgent(callback -> gateway.findJob(jobName, callback));
  }

  /** Applies {@code reader} on the event loop; to an empty report, if no worker answers. */
  private <T> List<T> readReports(
      List<JobState> jobs, BiFunction<JobState, JobStatusReport, T> reader) {
    return caller.callAgent(
        callback -> {
          Map<JobState, T> values = new HashMap<>();
          for (JobState job : jobs) {
            Consumer<JobStatusReport> reportHandler =
                report -> {
                  values.put(job, reader.apply(job, report));
                  if (values.size() == jobs.size()) {
                    callback.handleSuccess(jobs.stream().map(values::get).toList());
                  }
                };
            gateway
                .getStatusClient()
                .fetchStatus(
                    job.getId(),
                    Callback.of(reportHandler, _ -> reportHandler.accept(JobStatusReport.EMPTY)));
          }
        });
  }
}
