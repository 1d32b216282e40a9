package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.simulation.FleetOutageFixture.Scale;
import dev.ridethrough.worker.WorkerMetrics;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** After an outage of the log, producers catch up faster than the workers can read. */
class IngestCatchUpTest {
  private static final int WORKER_COUNT = 10;

  /** The uplinks carry nine times the steady reads, and one of three stores is stalled. */
  @Test
  void deliversResultsThroughCongestedStores() {
    FleetOutageFixture fleet =
        new FleetOutageFixture(WORKER_COUNT, 25, 600, new Scale(3, 1, 20_000, 96 << 20, 4, 1_000));
    fleet.runUntil(9_000);
    fleet.brokers.listProcesses().forEach(broker -> broker.cutPower());
    fleet.runUntil(49_000);
    fleet.brokers.rebootAllMachines();
    fleet.brokers.listProcesses().forEach(broker -> broker.limitUplink(3_000));
    fleet.runUntil(51_000);
    fleet.brokers.listProcesses().getLast().pauseProcess(60_000);

    fleet.runUntil(79_000);

    assertThat(fleet.measureMaxDelayMillis()).isLessThan(15_000);
  }

  @Test
  void keepsOpenPanesWhileClosesAreOverdue() {
    FleetOutageFixture fleet = new FleetOutageFixture(WORKER_COUNT, 25, 600);
    fleet.runUntil(13_000);
    Runnable repair = fleet.cluster.getBroker().addOutage(_ -> true);
    fleet.runUntil(173_000);
    repair.run();
    fleet.workers.forEach(worker -> worker.setInputRecordNanos(120_000_000L));
    fleet.runUntil(197_000);
    fleet.workers.forEach(worker -> worker.setInputRecordNanos(10_000_000L));

    fleet.runUntil(239_000);

    assertThat(sumMetric(fleet, WorkerMetrics::replayRows)).isZero();
    assertThat(fleet.measureMaxDelayMillis()).isLessThan(15_000);
  }

  /** The readers of one log partition are late. A reserve has no backup, so it would replay. */
  @Test
  void startsNoHedgeWithoutBackupWhileClosesAreOverdue() {
    FleetOutageFixture fleet =
        new FleetOutageFixture(20, 25, 600, new Scale(0, 4, 500, 96 << 20, 2, 1_000));
    fleet.runUntil(13_000);
    Runnable repair = fleet.cluster.getBroker().addOutage(_ -> true);
    fleet.runUntil(73_000);
    repair.run();
    fleet.workers.stream()
        .filter(
            worker ->
                IntStream.range(0, 5)
                    .anyMatch(
                        partition ->
                            worker
                                .getIdentity()
                                .equals(fleet.job.getAssignment(partition).primary())))
        .forEach(worker -> worker.setInputRecordNanos(80_000_000L));

    fleet.runUntil(85_000);

    assertThat(sumMetric(fleet, WorkerMetrics::replayRows)).isZero();
  }

  private static long sumMetric(FleetOutageFixture fleet, ToLongFunction<WorkerMetrics> metric) {
    return fleet.workers.stream()
        .map(worker -> worker.getAgent().getMetrics())
        .mapToLong(metric)
        .sum();
  }
}
