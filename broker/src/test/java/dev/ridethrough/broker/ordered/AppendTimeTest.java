package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.simulator.SimulatedClock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One wrong clock changes no append time while the third voter is down. */
class AppendTimeTest extends OrderedScenario {
  private void restartTwoVoters() {
    startCluster(1, 3);
    cluster.machines.forEach(machine -> machine.process.killProcess());
    cluster.machines.subList(0, 2).forEach(cluster::startBroker);
  }

  /** Two voters resume after a reboot only once the third has lost its vote. */
  private void rebootTwoVoters() {
    startCluster(1, 3);
    cluster.cutPower(getMachine(2));
    cluster.scheduler.runFor(130_000);
    cluster.machines.subList(0, 2).forEach(cluster::cutPower);
    cluster.machines.subList(0, 2).forEach(cluster::startBroker);
  }

  private void checkAppendTime() {
    appendRecord();
    assertThat(cluster.scheduler.getEpochMillis() - writer.getAgent().lastTimestampMillis)
        .isBetween(0L, 100L);
  }

  @ParameterizedTest
  @CsvSource({
    "true,3600000",
    "true,-3600000",
    "false,3600000",
    "false,-3600000",
    "true,5000",
    "true,-15000",
    "false,-15000"
  })
  void ignoresTheClockThatJumps(boolean isLeader, long skewMillis) {
    restartTwoVoters();
    int leaderIndex = cluster.machines.indexOf(cluster.getLeader());
    getMachine(isLeader ? leaderIndex : 1 - leaderIndex)
        .process
        .getClock()
        .setSkewMillis(skewMillis);
    cluster.scheduler.runFor(1_000);
    checkAppendTime();
    cluster.scheduler.runFor(130_000);
    checkAppendTime();
  }

  @ParameterizedTest
  @CsvSource({"0,-30000", "0,30000", "1,-30000", "1,30000", "1,-15000"})
  void restartedVoterLearnsWhichClockIsWrong(int wrongIndex, long skewMillis) {
    startCluster(1, 3);
    getMachine(wrongIndex).process.getClock().setSkewMillis(skewMillis);
    cluster.scheduler.runFor(1_000);
    getMachine(2).process.killProcess();
    for (int index = 0; index < 2; index++) {
      getMachine(index).process.killProcess();
      cluster.startBroker(getMachine(index));
      getMachine(wrongIndex).process.getClock().setSkewMillis(skewMillis);
      cluster.scheduler.runFor(1_000);
      checkAppendTime();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void waitsForAThirdClockIfTwoHaveNeverAgreed(long skewMillis) {
    restartTwoVotersWithoutAgreedTime(skewMillis);
    // The writer shares that machine.
    writer.getClock().setSkewMillis(skewMillis);
    assertThat(tryAppend()).isFalse();
    assertThat(getMachine(1).getStatus().isReady()).isFalse();
    cluster.startBroker(getMachine(2));
    cluster.scheduler.runFor(1_000);
    checkAppendTime();
  }

  @ParameterizedTest
  @CsvSource({"0,3600000", "0,-3600000", "1,30000", "1,-30000"})
  void appendsAfterBothLiveVotersRestartBesideAWrongClock(int wrongIndex, long skewMillis) {
    restartTwoVoters();
    getMachine(wrongIndex).process.getClock().setSkewMillis(skewMillis);
    cluster.scheduler.runFor(15_000);
    checkAppendTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void restoresAgreedTimeThatWasLearnedFromAPeer(long skewMillis) {
    startCluster(1, 3);
    cluster.cutPower(getMachine(2));
    cluster.scheduler.runFor(130_000);
    cluster.cutPower(getMachine(0));
    cluster.startBroker(getMachine(0));
    getMachine(0).process.getClock().setSkewMillis(skewMillis);
    cluster.scheduler.runFor(15_000);
    checkAppendTime();

    cluster.machines.subList(0, 2).forEach(machine -> machine.process.killProcess());
    cluster.machines.subList(0, 2).forEach(cluster::startBroker);
    getMachine(0).process.getClock().setSkewMillis(skewMillis);
    cluster.scheduler.runFor(15_000);
    checkAppendTime();
  }

  @ParameterizedTest
  @CsvSource({"2,172800000", "2,-172800000", "1,-120000", "1,120000"})
  void ignoresTwoWrongClocksOfFiveAfterRestarts(int downCount, long skewMillis) {
    startCluster(new OrderedCluster(1, 5, 5, 2));
    List<OrderedCluster.Machine> wrong = cluster.machines.subList(1, 3);
    wrong.forEach(machine -> machine.process.getClock().setSkewMillis(skewMillis));
    cluster.scheduler.runFor(1_000);
    cluster.machines.subList(5 - downCount, 5).forEach(cluster::cutPower);
    for (OrderedCluster.Machine machine : cluster.machines.subList(0, 5 - downCount)) {
      machine.process.killProcess();
      cluster.startBroker(machine);
      wrong.forEach(each -> each.process.getClock().setSkewMillis(skewMillis));
      cluster.scheduler.runFor(2_000);
      checkAppendTime();
    }
  }

  @ParameterizedTest
  @CsvSource({"0,15000", "1,15000", "0,-15000"})
  void ignoresTwoWrongClocksOfFiveAfterASimultaneousRestart(int firstWrongIndex, long skewMillis) {
    startCluster(new OrderedCluster(1, 5, 5, 2));
    cluster.machines.subList(3, 5).forEach(cluster::cutPower);
    List<OrderedCluster.Machine> running = cluster.machines.subList(0, 3);
    running.forEach(machine -> machine.process.killProcess());
    running.forEach(cluster::startBroker);
    running
        .subList(firstWrongIndex, firstWrongIndex + 2)
        .forEach(machine -> machine.process.getClock().setSkewMillis(skewMillis));
    cluster.scheduler.runFor(2_000);
    checkAppendTime();
  }

  /** A suspension stops both clocks of a machine, so its record confirms its wrong time. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void waitsIfTheRestoredTimesDisagree(int wrongIndex) throws IOException {
    restartTwoVotersWithDifferentRestoredTimes(wrongIndex);
    // The writer shares the first machine.
    writer.getClock().setSkewMillis(wrongIndex == 0 ? -3_600_000 : 0);
    assertThat(tryAppend()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void takesTheWritersClockAsTheThirdIfTwoHaveNeverAgreed(long skewMillis) {
    restartTwoVotersWithoutAgreedTime(skewMillis);
    checkFirstAppendTime();
  }

  @Test
  void takesTheWritersClockAsTheThirdIfTheRestoredTimesDisagree() throws IOException {
    restartTwoVotersWithDifferentRestoredTimes(0);
    checkFirstAppendTime();
  }

  /** The append waits until the writer's clock counts. */
  private void checkFirstAppendTime() {
    long startMillis = cluster.scheduler.getEpochMillis();
    appendRecord();
    cluster.scheduler.runFor(100);
    assertThat(writer.getAgent().lastTimestampMillis)
        .isBetween(startMillis, cluster.scheduler.getEpochMillis());
  }

  private void restartTwoVotersWithoutAgreedTime(long skewMillis) {
    startCluster(1, 3);
    for (OrderedCluster.Machine machine : cluster.machines) {
      machine.process.killProcess();
      machine.memory.deleteFile("clock-1");
    }
    cluster.machines.subList(0, 2).forEach(cluster::startBroker);
    getMachine(0).process.getClock().setSkewMillis(skewMillis);
  }

  private void restartTwoVotersWithDifferentRestoredTimes(int wrongIndex) throws IOException {
    startCluster(1, 3);
    cluster.machines.forEach(machine -> machine.process.killProcess());
    ByteBuffer record = ByteBuffer.allocate(Long.BYTES);
    getMachine(wrongIndex).memory.readBytes("clock-1", 0, record);
    record.putLong(0, record.getLong(0) - 3_600_000);
    getMachine(wrongIndex).memory.writeBytes("clock-1", 0, record.flip());
    cluster.machines.subList(0, 2).forEach(cluster::startBroker);
    getMachine(wrongIndex).process.getClock().setSkewMillis(-3_600_000);
  }

  /** The writer is in the rack of the first voter, so only the second learns anything from it. */
  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, -30_000, 30_000, 3_600_000})
  void appendsAfterBothLiveVotersRebootBesideAWrongClock(long skewMillis) {
    rebootTwoVoters();
    getMachine(0).process.getClock().setSkewMillis(skewMillis);
    cluster.scheduler.runFor(15_000);
    checkAppendTime();
  }

  @Test
  @ExpectedToFail(
      value = "the writer may share the first machine, so each time has one independent clock",
      withExceptions = AssertionError.class)
  void appendsAfterARebootIfEachClockIsConfirmedOnlyInItsOwnRack() {
    rebootTwoVoters();
    getMachine(1).process.getClock().setSkewMillis(3_600_000);
    cluster.scheduler.runFor(15_000);
    checkAppendTime();
  }

  /** A foreground client without {@code --rack} need not be in the rack of its machine's broker. */
  @Test
  void waitsIfOnlyAClientOnTheSameMachineConfirmsAClock() {
    rebootTwoVoters();
    SimulatedClock machineClock = getMachine(1).process.getClock();
    machineClock.setSkewMillis(3_600_000);
    writer.cutPower();
    startWriter();
    writer.getClock().copyOrigin(machineClock);
    writer.getClock().setSkewMillis(3_600_000);
    cluster.scheduler.runFor(15_000);
    assertThat(tryAppend()).isFalse();
  }

  @Test
  void waitsIfClientsConfirmBothClocks() {
    rebootTwoVoters();
    getMachine(0).process.getClock().setSkewMillis(3_600_000);
    cluster.startClient("wrong1", history).getClock().setSkewMillis(3_600_000);
    cluster.scheduler.runFor(15_000);
    assertThat(tryAppend()).isFalse();
  }
}
