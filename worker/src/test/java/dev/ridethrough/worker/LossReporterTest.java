package dev.ridethrough.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.block.SequenceRanges;
import dev.ridethrough.core.block.Series;
import dev.ridethrough.core.control.ClusterMember;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LossReporterTest {
  private static final JobPlan PLAN = CountingPlan.PLAN;
  private static final UUID JOB_ID = new UUID(1, 2);
  private static final long END_MILLIS = 8_400_000;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final PartitionState state =
      new PartitionState(PLAN, OperatorPlan.listOperators(PLAN), 0, 0, _ -> {});
  private ControlClient control;

  @Test
  void reportsSupersetOfMoreLostRangesThanOneRecordHolds() {
    BlockSet lostBlocks = new BlockSet();
    SequenceRanges sequences = new SequenceRanges();
    sequences.addRange(0, 1);
    for (long startMillis = 0; startMillis < END_MILLIS; startMillis += 2_000) {
      lostBlocks.addSequences(new Series(startMillis, startMillis + 1_000, 1), sequences);
    }
    state.getLiveAssembler().applyManifest(new Manifest(0, new Seal(END_MILLIS, 0), lostBlocks, 0));
    assertThat(state.getBacklog().findLostPanes().ranges()).hasSize(4_200);
    cluster.startProcess("worker", Role.WORKER, "rack-0", this::createReportingAgent);
    scheduler.runFor(500);

    cluster
        .getBroker()
        .appendRecord(
            Topics.CONTROL, 0, new ControlRecord.JobSubmitted(JOB_ID, "", PLAN).encodeRecord());
    scheduler.runFor(3_000);

    TimeRanges reportedPanes = control.getState().findJob(JOB_ID).findLostPanes();
    assertThat(reportedPanes.ranges()).hasSize(4_096);
    assertThat(state.getBacklog().findLostPanes().subtractRanges(reportedPanes).ranges()).isEmpty();
  }

  private Agent createReportingAgent(NodeEnvironment environment) {
    ClusterMember member = new ClusterMember(environment);
    control = member.getControlClient();
    LossReporter reporter = new LossReporter(environment, control);
    return () -> {
      control.getState().listJobs().forEach(job -> reporter.reportChanges(job, List.of(state)));
      return member.doWork();
    };
  }
}
