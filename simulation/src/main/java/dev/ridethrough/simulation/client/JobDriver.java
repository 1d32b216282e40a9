package dev.ridethrough.simulation.client;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.simulation.check.DelayLimit;
import dev.ridethrough.simulation.check.RunReport;
import dev.ridethrough.simulation.fault.Fleet;
import dev.ridethrough.simulation.workload.JobSpec;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Submits a job and runs its clients. It can delete the job and submit it again under its name. */
public final class JobDriver {
  /**
   * The job and its surroundings.
   *
   * @param delayLimit applies if the job is live
   */
  public record Setup(
      SimulatedCluster cluster,
      Fleet fleet,
      RunReport report,
      JobSpec spec,
      int workerCount,
      DelayLimit delayLimit) {}

  private final Setup setup;
  private final JobPlan plan;
  private ClientContext context;
  private @Nullable JobSession session;
  private boolean abandoned;

  public JobDriver(Setup setup) {
    this.setup = setup;
    plan =
        splitPanes(
            JobPlanner.planJob(setup.spec().yaml(), new ClusterSize(3, setup.workerCount())));
    context = createContext();
    submitJob();
    if (setup.cluster().getScheduler().drawBoolean(0.2)) {
      // A second client submits the same file at the same time, and one of them loses the name.
      submitJob();
    }
  }

  /**
   * Deletes the job if it has started, and submits it again. If the outcome of the deletion is
   * unknown, it could still delete the new job, so the name is abandoned.
   */
  public void replaceJob() {
    if (session == null) {
      return;
    }
    setup.report().traceEvent(() -> "delete " + plan.name());
    session = null;
    context.cancelClients();
    context = createContext();
    context
        .openConnection()
        .<UUID>sendRequest(
            (gateway, callback) -> gateway.deleteJob(plan.name(), callback),
            Callback.of(_ -> submitJob(), _ -> abandoned = true));
  }

  /** Ends the input, one step for each call, and returns what is outstanding, or else null. */
  public @Nullable String continueShutdown() {
    if (session == null) {
      return abandoned ? null : plan.name() + " has not been created";
    }
    return session.continueShutdown();
  }

  /** Splits the panes of a quarter of the jobs, which the planner does only with longer ones. */
  private JobPlan splitPanes(JobPlan planned) {
    // The text decides, so that the seed keeps its other choices.
    int choice =
        Math.floorMod(setup.spec().yaml().hashCode(), setup.spec().favorsUpdates() ? 2 : 8);
    if (choice > 1) {
      return planned;
    }
    InputEpoch epoch =
        planned.history().epochs().getFirst().withSplitPaneMillis(choice == 0 ? 250L : 700L);
    return planned.withHistory(planned.history().withEpochs(List.of(epoch)));
  }

  private ClientContext createContext() {
    return new ClientContext(setup.cluster().getScheduler(), setup.fleet(), setup.report());
  }

  private void submitJob() {
    ClientContext owner = context;
    owner
        .openConnection()
        .<UUID>sendRequest(
            (gateway, callback) -> gateway.submitJob(setup.spec().yaml(), plan, callback),
            Callback.of(
                jobId -> startSession(owner, jobId), _ -> owner.scheduleRetry(this::findJob)));
  }

  private void findJob() {
    ClientContext owner = context;
    owner
        .openConnection()
        .<JobState>sendRequest(
            (gateway, callback) -> gateway.findJob(plan.name(), callback),
            Callback.of(
                job -> startSession(owner, job.getId()),
                _ -> owner.scheduleRetry(this::submitJob)));
  }

  /** Ignores a response to a request from before a deletion. */
  private void startSession(ClientContext owner, UUID jobId) {
    if (session == null && owner == context) {
      session = new JobSession(context, setup, jobId, plan);
    }
  }
}
