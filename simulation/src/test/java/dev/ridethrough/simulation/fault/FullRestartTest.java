package dev.ridethrough.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulation.CountingJob;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.worker.backup.policy.BackupThresholds;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * All machines lose power under load, and restart in any order while the stores load slowly. {@code
 * -Drestart.seeds} runs more seeds.
 */
class FullRestartTest {
  private static final long MAX_RESTART_DELAY_MILLIS = 10_000;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("restart.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void finishesAllWindowsSoonAfterDisksAreFastAgain(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed);
    Scheduler scheduler = cluster.getScheduler();
    RandomGenerator random = scheduler.getRandom().split();
    BrokerFleet brokers = new BrokerFleet(cluster, 3 * random.nextInt(1, 3));
    Fleet fleet = new Fleet(cluster, 3, 2, 9, BackupThresholds.DEFAULT, false);
    scheduler.runUntil(() -> brokers.findIncompleteBroker() == null, 10_000);
    CountingJob.submitJobFile(
        scheduler,
        getGateway(fleet),
        CountingJob.formatJobFile(18)
            .replace("  partitions:", "  log_partitions: 6\n  partitions:"));
    postRowsRepeatedly(scheduler, fleet);
    scheduler.runFor(random.nextLong(15_000, 25_000));

    for (BrokerMachine broker : brokers.listMachines()) {
      broker.cutPower();
      long latencyMillis = random.nextLong(300);
      broker.getDisks().blocks().setExtraLatencyMillis(latencyMillis);
      scheduler.scheduleMillis(random.nextLong(MAX_RESTART_DELAY_MILLIS), broker::restartIfDead);
      scheduler.scheduleMillis(
          2 * MAX_RESTART_DELAY_MILLIS, () -> broker.getDisks().blocks().setExtraLatencyMillis(0));
    }
    for (Machine<?> machine : fleet.listMachines()) {
      machine.getProcess().cutPower();
      scheduler.scheduleMillis(random.nextLong(MAX_RESTART_DELAY_MILLIS), machine::restartIfDead);
    }
    scheduler.runFor(MAX_RESTART_DELAY_MILLIS);
    long restartMillis = scheduler.getEpochMillis();
    assertThat(
            scheduler.runUntil(
                () ->
                    findJob(fleet) instanceof JobState job
                        && job.getClosedTimeMillis() > restartMillis,
                MAX_RESTART_DELAY_MILLIS))
        .isTrue();
    scheduler.runFor(restartMillis + MAX_RESTART_DELAY_MILLIS - scheduler.getEpochMillis());

    JobState job = Objects.requireNonNull(findJob(fleet));
    long endMillis = job.getClosedTimeMillis();
    assertThat(
            scheduler.runUntil(() -> job.getFinishedEnds(0).findFirstAbsent(1) > endMillis, 5_000))
        .isTrue();
  }

  private static void postRowsRepeatedly(Scheduler scheduler, Fleet fleet) {
    if (fleet.listGateways().getFirst().getProcess().isAlive()
        && findJob(fleet) instanceof JobState job) {
      CountingJob.postRows(getGateway(fleet), job, scheduler.getEpochMillis(), 600);
    }
    scheduler.scheduleMillis(200, () -> postRowsRepeatedly(scheduler, fleet));
  }

  private static @Nullable JobState findJob(Fleet fleet) {
    return fleet.getClusterState().findJob("job");
  }

  private static GatewayNode getGateway(Fleet fleet) {
    return fleet.listGateways().getFirst().getProcess().getAgent();
  }
}
