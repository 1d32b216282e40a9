package dev.ridethrough.simulation.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.plan.PaneSplitting;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.gateway.ingest.IngestProblems;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The ledger and the control topic must have the same plan for each version. */
class PlanConflictTest {
  private static final String JOB_FILE = SampleCluster.JOB_FILE.replace("'10' SECOND", "'1' HOUR");
  private static final JobPlan PLAN = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
  private static final JobUpdate.Position POSITION = new JobUpdate.Position(3_600_000, 0, 0, 0);

  @Test
  void refusesInputOfAJobWhosePlansDiffer() {
    SampleCluster sample = new SampleCluster(new SimulatedCluster(1));
    sample.startWorker();
    UUID jobId = sample.callGateway((node, callback) -> node.submitJob(JOB_FILE, PLAN, callback));
    sample.postWindow(0);
    String text = JOB_FILE.replace("top_item:", "best_item:");
    JobUpdate update = UpdatePlanner.planUpdate(JOB_FILE, PLAN, text, Set.of());
    ControlRecord record =
        new ControlRecord.JobUpdated(jobId, text, update.createPlan(PLAN, POSITION));
    sample.cluster.getBroker().appendRecord(Topics.CONTROL, 0, record.encodeRecord());

    assertThatThrownBy(
            () ->
                sample.<JobState>callGateway(
                    (node, callback) -> node.updateJob(jobId, update, callback)))
        .hasMessageContaining("different plans of version=1");
    assertThatThrownBy(() -> sample.postWindow(1))
        .hasMessageContaining("different plans of version=1");
    IngestStatus status =
        sample.gateway.getAgent().getIngestService().findStatus(jobId).orElseThrow();
    assertThat(IngestProblems.listProblems(status))
        .extracting(JobProblem::code)
        .containsExactly(JobProblem.Code.PLAN_CONFLICT);
  }

  /** A replay under other rules can end before the closes that were published. */
  @Test
  void rejectsRowsOfWindowsThatOnlyTheControlTopicHasClosed() {
    SampleCluster sample = new SampleCluster(new SimulatedCluster(1));
    sample.cluster.getScheduler().runFor(2_000);
    JobPlan plan = JobPlanner.planJob(SampleCluster.JOB_FILE, new ClusterSize(1, 1));
    UUID jobId =
        sample.callGateway(
            (node, callback) -> node.submitJob(SampleCluster.JOB_FILE, plan, callback));
    sample.postWindow(0);
    sample.gateway.killProcess();
    long closedMillis = SampleCluster.START_MILLIS + 3 * SampleCluster.WINDOW_MILLIS;
    ControlRecord record = new ControlRecord.JobClosed(jobId, closedMillis, false, null);
    sample.cluster.getBroker().appendRecord(Topics.CONTROL, 0, record.encodeRecord());

    SampleCluster restarted = new SampleCluster(sample.cluster);

    assertThat(restarted.postWindow(2, 1).acceptedCount()).isZero();
    assertThat(restarted.postWindow(3, 2).acceptedCount()).isEqualTo(4);
  }

  @Test
  void splitsPanesByTheRuleThatTheUpdateStores() {
    JobUpdate update =
        new JobUpdate(
            JOB_FILE,
            PLAN,
            List.of(),
            List.of(),
            List.of(),
            2,
            new PaneSplitting.Rule(1_000, 5_000),
            true);

    JobPlan plan = JobUpdate.decodeUpdate(update.encodeUpdate()).createPlan(PLAN, POSITION);

    assertThat(plan.history().epochs().getLast().splitPaneMillis()).isEqualTo(5_000);
  }
}
