package dev.ridethrough.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.simulator.SuppliedClock;
import dev.ridethrough.worker.WorkScheduler.Priority;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkSchedulerTest {
  private long nowMillis;
  private final WorkScheduler scheduler = new WorkScheduler(new SuppliedClock(() -> nowMillis));

  private final class TimedTask {
    final WorkScheduler.Task task;
    boolean hasWork = true;
    long busyMillis;

    TimedTask(Priority priority, long stepMillis) {
      task =
          scheduler.addTask(
              () -> priority, () -> hasWork ? runStep(stepMillis) : 0, () -> Long.MIN_VALUE);
    }

    private int runStep(long stepMillis) {
      nowMillis += stepMillis;
      busyMillis += stepMillis;
      return 1;
    }
  }

  @Test
  void dividesTimeByWeightWhateverTheStepDuration() {
    TimedTask shortSteps = new TimedTask(Priority.LIVE, 1);
    TimedTask longSteps = new TimedTask(Priority.LIVE, 20);
    TimedTask replay = new TimedTask(Priority.BACKGROUND, 4);
    runFor(19_000);
    assertThat(shortSteps.busyMillis).isBetween(8_950L, 9_050L);
    assertThat(longSteps.busyMillis).isBetween(8_950L, 9_050L);
    assertThat(replay.busyMillis).isBetween(990L, 1_010L);
  }

  @Test
  void dividesTimeByWeightBesideManySleepingTasks() {
    for (int index = 0; index < 200; index++) {
      scheduler.addTask(() -> Priority.LIVE, () -> 0, () -> Long.MAX_VALUE);
    }
    TimedTask live = new TimedTask(Priority.LIVE, 1);
    TimedTask replay = new TimedTask(Priority.BACKGROUND, 1);

    runFor(10_000);

    assertThat(live.busyMillis).isBetween(8_950L, 9_050L);
    assertThat(replay.busyMillis).isBetween(950L, 1_050L);
  }

  @Test
  void runsLiveWorkFirstAfterIdleTimeWithoutStarvingReplay() {
    TimedTask replay = new TimedTask(Priority.BACKGROUND, 4);
    TimedTask live = new TimedTask(Priority.LIVE, 4);
    live.hasWork = false;
    runFor(10_000);
    live.hasWork = true;
    runFor(36);
    assertThat(live.busyMillis).isEqualTo(36);
    runFor(8);
    assertThat(replay.busyMillis).isEqualTo(10_004);
  }

  @Test
  void leavesTimeToLiveTaskBesideManyIdleTasks() {
    TimedTask live = new TimedTask(Priority.LIVE, 1);
    for (int index = 0; index < 100; index++) {
      scheduler.addTask(
          () -> Priority.BACKGROUND,
          () -> {
            nowMillis++;
            return 0;
          },
          () -> Long.MIN_VALUE);
    }

    runFor(10_000);

    assertThat(live.busyMillis).isGreaterThan(4_500);
  }

  @Test
  void leavesMostTimeToStepsThatAreShorterThanTheTimersOfAllJobs() {
    TimedTask live = new TimedTask(Priority.LIVE, 1);

    while (nowMillis < 10_000) {
      nowMillis += 4;
      scheduler.runSteps(4_000_000, () -> true);
    }

    assertThat(live.busyMillis).isGreaterThan(7_500);
  }

  @Test
  void pollsATaskWithoutWorkOnlyAtItsDeadlineOrWhenItIsWoken() {
    List<Long> pollTimes = new ArrayList<>();
    WorkScheduler.Task task =
        scheduler.addTask(
            () -> Priority.LIVE,
            () -> {
              pollTimes.add(nowMillis);
              return 0;
            },
            () -> nowMillis + 100);
    new TimedTask(Priority.LIVE, 1);

    runFor(150);
    task.wakeUp();
    runFor(150);

    assertThat(pollTimes).containsExactly(0L, 100L, 150L, 250L);
  }

  @Test
  void doesNotRunClosedTask() {
    new TimedTask(Priority.LIVE, 1).task.close();
    assertThat(scheduler.runNextStep()).isZero();
  }

  private void runFor(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    while (nowMillis < endMillis) {
      scheduler.runNextStep();
    }
  }
}
