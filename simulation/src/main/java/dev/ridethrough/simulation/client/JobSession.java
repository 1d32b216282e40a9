package dev.ridethrough.simulation.client;

import dev.ridethrough.core.plan.JobChange;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.simulation.check.CountedRows;
import dev.ridethrough.simulation.check.DelayLimit;
import dev.ridethrough.simulation.check.QueryHistory;
import dev.ridethrough.simulation.check.QueryScope;
import dev.ridethrough.simulation.workload.JobSpec;
import dev.ridethrough.simulation.workload.JobVersion;
import dev.ridethrough.simulation.workload.RowGenerator;
import dev.ridethrough.simulator.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The producers, pollers and subscribers of one submission of a job. */
final class JobSession {
  private final ClientContext context;
  private final UUID jobId;
  private final JobSpec spec;
  private final CountedRows countedRows;
  private final boolean closesByClock;
  private final List<SimulatedProducer> producers = new ArrayList<>();
  private final List<SimulatedSubscriber> subscribers = new ArrayList<>();
  private final Map<String, QueryScope> scopesByName = new HashMap<>();
  private final SimulatedUpdater updater;
  private final @Nullable SimulatedTableWriter tableWriter;
  private final DelayLimit delayLimit;

  /**
   * Later windows need no final version: a window of hours that holds a current row ends after the
   * simulation, and no window closes before its end.
   */
  private final long maxEndMillis;

  private long requestedCloseMillis;
  private boolean hasCheckedRevisions;

  /** For each query, the windows whose final version its subscriber still lacks. */
  private final List<SortedSet<Long>> missingEnds = new ArrayList<>();

  JobSession(ClientContext context, JobDriver.Setup setup, UUID jobId, JobPlan plan) {
    this.context = context;
    this.jobId = jobId;
    this.spec = setup.spec();
    countedRows = new CountedRows(setup.cluster().getBroker(), jobId, plan);
    setup.cluster().getNetwork().addGatewayMergeListener(countedRows::observeMergeMessage);
    RowGenerator generator = new RowGenerator(context.scheduler, spec, setup.workerCount());
    for (int index = context.scheduler.getRandom().nextInt(3); index >= 0; index--) {
      producers.add(new SimulatedProducer(context, jobId, plan, generator, countedRows));
    }
    tableWriter =
        spec.hasTables()
            ? new SimulatedTableWriter(context, setup, jobId, plan, generator, countedRows)
            : null;
    closesByClock = generator.isLive() && context.scheduler.drawBoolean(0.3);
    delayLimit = generator.isLive() ? setup.delayLimit() : DelayLimit.NONE;
    maxEndMillis =
        spec.calendarZone() == null
            ? Long.MAX_VALUE
            : Scheduler.START_EPOCH_MILLIS - spec.latenessMillis();
    JobVersion submitted = JobVersion.fromSubmission(spec);
    submitted.queries().keySet().forEach(name -> addQuery(submitted, plan, name, 0));
    updater = new SimulatedUpdater(context, setup, jobId, this::applyUpdate);
  }

  /**
   * Ends the input and closes its windows, one step for each call. Returns what is still
   * outstanding, or null once every subscriber has the final version of every window.
   */
  @Nullable String continueShutdown() {
    producers.forEach(SimulatedProducer::stopProducing);
    updater.stopUpdating();
    if (tableWriter != null) {
      tableWriter.stopWriting();
      if (tableWriter.hasPendingRequest()) {
        return "a table change has no definite reply";
      }
    }
    if (producers.stream().anyMatch(SimulatedProducer::hasPendingBatches)) {
      return "a batch has no definite reply";
    }
    // The revisions must not depend on a further close. An expired result may never be seen.
    if (!hasCheckedRevisions && spec.latenessMillis() > 0 && !spec.expiresResults()) {
      if (scopesByName.values().stream().anyMatch(countedRows::hasUnlistedLateRows)
          || !subscribers.stream().allMatch(each -> each.getHistory().countsAllLateRows())) {
        return "an acknowledged late row is in no revision";
      }
      hasCheckedRevisions = true;
    }
    if (missingEnds.isEmpty()) {
      long lastEndMillis = findLastEnd();
      if (countedRows.getSealedMillis() < lastEndMillis) {
        requestClose(lastEndMillis);
        return "the input is not sealed up to " + lastEndMillis;
      }
      subscribers.forEach(each -> missingEnds.add(each.getHistory().listRequiredEnds()));
    }
    if (spec.latenessMillis() > 0) {
      requestClose(findLastEnd() + spec.latenessMillis());
    }
    for (int index = 0; index < subscribers.size(); index++) {
      missingEnds.get(index).removeIf(endMillis -> endMillis > maxEndMillis);
      missingEnds.get(index).removeIf(subscribers.get(index)::hasFinalVersion);
      if (subscribers.get(index).getHistory().getScope().isDiscarded()) {
        missingEnds.get(index).clear();
      }
      if (spec.expiresResults()) {
        // A result can expire before the subscriber reaches it.
        missingEnds.get(index).removeIf(context.getFinalEnds(jobId, index)::containsTime);
      }
    }
    subscribers.forEach(each -> each.getHistory().checkFinalVersions());
    return missingEnds.stream().allMatch(SortedSet::isEmpty)
        ? null
        : "these window ends of each query are not final: " + missingEnds;
  }

  private void addQuery(JobVersion version, JobPlan plan, String name, long firstStartMillis) {
    int index = subscribers.size();
    QueryScope scope =
        new QueryScope(
            Objects.requireNonNull(version.queries().get(name)),
            firstStartMillis,
            version.budget());
    scopesByName.put(name, scope);
    QueryHandle query = new QueryHandle(jobId, plan, index);
    QueryHistory history =
        new QueryHistory(
            context.scheduler, context.report, spec, index, scope, countedRows, delayLimit);
    subscribers.add(new SimulatedSubscriber(context, query, history));
    subscribers.getLast().openStream();
    new SimulatedPoller(context, query, history).schedulePoll();
  }

  /** From now on, the checks hold the job to what the update's reply says. */
  private void applyUpdate(JobVersion version, JobPlan plan) {
    countedRows.applyPlan(plan);
    missingEnds.clear();
    for (JobChange change : plan.history().updates().getLast().changes()) {
      String name = String.valueOf(change.subject());
      long timeMillis = change.effectiveMillis();
      switch (change.kind()) {
        case QUERY_ADDED -> addQuery(version, plan, name, timeMillis);
        case QUERY_REMOVED -> getScope(name).removeQuery(timeMillis);
        case QUERY_DISCARDED -> getScope(name).discardQuery();
        case ERROR_BUDGET -> getScope(name).changeBudget(timeMillis, version.budget());
        case QUERY_CHANGED ->
            throw new IllegalStateException("the workload changes no query in place: " + name);
        case COLUMN_ADDED, DELAY_TARGET, RETENTION, SETTING, INPUT_SETTING -> {}
      }
    }
  }

  private QueryScope getScope(String name) {
    return Objects.requireNonNull(scopesByName.get(name));
  }

  private long findLastEnd() {
    long lastTimeMillis = countedRows.getLastTimeMillis();
    return subscribers.stream()
        .mapToLong(each -> each.getHistory().getScope().findLastEnd(lastTimeMillis, maxEndMillis))
        .max()
        .orElseThrow();
  }

  /** No window closes before its end by the clock, so an earlier request would have no effect. */
  private void requestClose(long timeMillis) {
    if (context.scheduler.getEpochMillis() <= timeMillis || requestedCloseMillis >= timeMillis) {
      return;
    }
    requestedCloseMillis = timeMillis;
    if (!closesByClock || !isLive()) {
      context.<IngestStatus>repeatRequest(
          (gateway, callback) ->
              gateway.getIngestService().closeWindows(jobId, timeMillis, callback),
          _ -> {});
    }
  }

  /** A job whose input has been too sparse to move its watermark is still a backfill. */
  private boolean isLive() {
    return countedRows.getSealedMillis() > Scheduler.START_EPOCH_MILLIS;
  }
}
