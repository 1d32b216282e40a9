package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Mergers get more partials at once than in a steady close. */
class MergeBurstTest {
  private static final int WORKER_COUNT = 50;
  private static final int SLOW_WORKER_COUNT = 20;

  /** The times are those of 20 busy workers that share 7 slow cores, with ten times the data. */
  @Test
  void keepsUpWithClosesThatFollowLogOutage() {
    FleetOutageFixture fleet = new FleetOutageFixture(WORKER_COUNT, 25, 600);
    for (int index = 0; index < WORKER_COUNT; index++) {
      int factor = index < SLOW_WORKER_COUNT ? 2 : 1;
      fleet.workers.get(index).setInputRecordNanos(factor * 40_000_000L);
      fleet.workers.get(index).setMessageByteNanos(factor * 600L);
    }
    fleet.runUntil(13_000);
    Runnable repair = fleet.cluster.getBroker().addOutage(_ -> true);
    fleet.runUntil(53_000);
    repair.run();

    fleet.runUntil(79_000);

    assertThat(fleet.measureMaxDelayMillis()).isLessThan(7_000);
  }

  /** The partials of a close exceed the root's queue. */
  @Test
  void repeatsDroppedPartialsWithoutTimeout() {
    FleetOutageFixture fleet = new FleetOutageFixture(100, 100, 6_000);
    fleet.workers.forEach(worker -> worker.setMessageByteNanos(200));

    fleet.runUntil(19_000);

    assertThat(fleet.measureMaxDelayMillis()).isLessThan(1_600);
  }
}
