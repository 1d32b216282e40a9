package dev.ridethrough.simulation.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.StoredPartition;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RemovedTableTest {
  /** A table that is too large suspends its job, so no window can finish before it is freed. */
  @Test
  void freesRemovedTableBeforeAnyWindowFinishes() {
    SampleCluster sample = new SampleCluster(new SimulatedCluster(1));
    sample.startWorker();
    sample.cluster.getScheduler().runFor(2_000);
    JobPlan plan = JobPlanner.planJob(TableFormatsTest.JOB_FILE, new ClusterSize(1, 1));
    UUID jobId =
        sample.callGateway(
            (node, callback) -> node.submitJob(TableFormatsTest.JOB_FILE, plan, callback));
    sample.changeRows(
        0, 0, LongStream.range(0, 6_000).mapToObj(item -> List.<Object>of(item, 1L, 0L)).toList());
    sample.cluster.getScheduler().runFor(5_000);
    StoredPartition shard =
        sample.cluster.getBroker().findPartition(Topics.getTableShard(jobId, 0));
    assertThat(shard.getOffsetRange().startOffset()).isZero();

    JobUpdate update =
        UpdatePlanner.planUpdate(
            TableFormatsTest.JOB_FILE, plan, SampleCluster.JOB_FILE, Set.of("totals"));
    sample.<JobState>callGateway(
        (node, callback) -> node.updateJob(jobId, update, Long.MAX_VALUE, callback));
    sample.cluster.getScheduler().runFor(10_000);

    assertThat(shard.getOffsetRange().startOffset()).isPositive();
  }
}
