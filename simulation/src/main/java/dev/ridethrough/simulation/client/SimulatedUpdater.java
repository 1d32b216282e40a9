package dev.ridethrough.simulation.client;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.simulation.check.RunReport;
import dev.ridethrough.simulation.workload.Draws;
import dev.ridethrough.simulation.workload.JobVersion;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** Sends random updates of one job, some of them at the same time, and follows those that apply. */
final class SimulatedUpdater {
  private static final int MAX_REQUEST_COUNT = 10;

  private final ClientContext context;
  private final RandomGenerator random;
  private final UUID jobId;
  private final BiConsumer<JobVersion, JobPlan> versionHandler;
  private final Map<String, JobVersion> versionsByText = new HashMap<>();
  private final Set<String> appliedTexts = new HashSet<>();
  private final Set<String> refusedTexts = new HashSet<>();
  private int appliedVersion;
  private int requestCount;

  /** {@code versionHandler} gets each version as soon as the control topic has it. */
  SimulatedUpdater(
      ClientContext context,
      JobDriver.Setup setup,
      UUID jobId,
      BiConsumer<JobVersion, JobPlan> versionHandler) {
    this.context = context;
    this.random = context.scheduler.getRandom().split();
    this.jobId = jobId;
    this.versionHandler = versionHandler;
    versionsByText.put(setup.spec().yaml(), JobVersion.fromSubmission(setup.spec()));
    if (setup.spec().favorsUpdates() || random.nextInt(3) == 0) {
      setup.cluster().getBroker().addAppendListener(this::handleAppend);
      long maxIntervalMillis = Draws.drawElement(random, 300, 3_000, 3_000, 10_000);
      scheduleUpdate(setup.spec().name(), maxIntervalMillis);
    }
  }

  void stopUpdating() {
    requestCount = MAX_REQUEST_COUNT;
  }

  private void scheduleUpdate(String jobName, long maxIntervalMillis) {
    context.scheduleWithin(
        maxIntervalMillis,
        () -> {
          for (int count = random.nextInt(4) == 0 ? 2 : 1;
              count > 0 && requestCount < MAX_REQUEST_COUNT;
              count--) {
            requestCount++;
            sendUpdate(jobName);
          }
          if (requestCount < MAX_REQUEST_COUNT) {
            scheduleUpdate(jobName, maxIntervalMillis);
          }
        });
  }

  private void sendUpdate(String jobName) {
    context
        .openConnection()
        .<JobState>sendRequest(
            (gateway, callback) ->
                gateway.findJob(
                    jobName, Callback.of(job -> updateJob(gateway, job), callback::handleFailure)),
            Callback.ignoreOutcome());
  }

  private void updateJob(GatewayNode gateway, JobState job) {
    if (!job.getId().equals(jobId)) {
      return;
    }
    JobVersion next =
        Objects.requireNonNull(versionsByText.get(job.getSourceText())).drawUpdate(random);
    String text = next.yaml();
    versionsByText.put(text, next);
    JobUpdate update =
        UpdatePlanner.planUpdate(job.getSourceText(), job.getPlan(), text, next.discardedNames());
    gateway.updateJob(
        jobId,
        update,
        Long.MAX_VALUE,
        Callback.of(
            _ ->
                checkPromise(
                    appliedTexts.contains(text), "update: confirmed but not applied: %s", text),
            cause -> {
              if (cause instanceof ServingException refusal
                  && refusal.getCode() == ErrorCode.CONFLICT) {
                refusedTexts.add(text);
                checkPromise(!appliedTexts.contains(text), "update: applied but refused: %s", text);
              }
            }));
  }

  private void handleAppend(LogPartition partition, LogRecord record) {
    if (!partition.equals(Topics.CONTROL)
        || !(ControlRecord.decodeRecord(record.value()) instanceof ControlRecord.JobUpdated update)
        || !update.jobId().equals(jobId)) {
      return;
    }
    String text = update.sourceText();
    if (update.plan().getVersion() <= appliedVersion) {
      checkPromise(appliedTexts.contains(text), "update: a version has two files: %s", text);
      return;
    }
    checkPromise(
        update.plan().getVersion() == ++appliedVersion
            && appliedTexts.add(text)
            && !refusedTexts.contains(text),
        "update: version=%d is out of order, repeated or refused: %s",
        update.plan().getVersion(),
        text);
    context.report.addCount(RunReport.Counter.JOB_UPDATE, 1);
    context.report.traceEvent(() -> text + update.plan().history());
    versionHandler.accept(Objects.requireNonNull(versionsByText.get(text)), update.plan());
  }
}
