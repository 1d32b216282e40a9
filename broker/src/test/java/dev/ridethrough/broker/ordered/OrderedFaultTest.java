package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.raft.PeerReport.DiskState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.simulator.LinkConditions;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random faults under load. Any broker may crash, lose power, fill its disk or be cut off at any
 * time. In each round as many disks as the fault tolerance are also damaged, and must be repaired
 * before the next.
 */
class OrderedFaultTest {
  private static final int ROUND_COUNT = 3;
  private static final int FAULTS_PER_ROUND = 14;
  private static final long REPAIR_MILLIS = 40_000;

  private final TopicHistory ledger = new TopicHistory("ledger");
  private final TopicHistory results = new TopicHistory("results");
  private final Map<OrderedCluster.Machine, List<SimulatedDisk>> oldDisksByMachine =
      new HashMap<>();
  private final List<OrderedCluster.Machine> victims = new ArrayList<>();
  private OrderedCluster cluster;
  private SplittableRandom random;
  private OrderedClient administrator;
  private OrderedCluster.Machine victim;
  private OrderedCluster.Machine stoppedMachine;

  /** {@code -Dordered.seeds=N} runs more seeds, from {@code -Dordered.firstSeed} on. */
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("ordered.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("ordered.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryAcknowledgedRecordInOrder(long seed) {
    boolean changesMembers = seed % 2 == 1;
    cluster = new OrderedCluster(seed, changesMembers ? 5 : 3);
    runRounds(0, changesMembers);
    if (!changesMembers) {
      cluster.readFromEachVoter(ledger);
      cluster.readFromEachVoter(results);
    }
  }

  /**
   * In a round with one damaged disk, another broker stays down until the log has resumed, unless
   * the voters must wait for it.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryAcknowledgedRecordInOrderOnFiveVoters(long seed) {
    boolean changesMembers = seed % 2 == 1;
    int brokerCount = changesMembers ? 7 : 5;
    cluster = new OrderedCluster(seed, brokerCount, brokerCount, 2);
    runRounds(seed / 2 % 2 == 0 ? 0 : 20, changesMembers);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryAcknowledgedRecordInOrderAcrossDistantRacks(long seed) {
    boolean changesMembers = seed % 2 == 1;
    cluster = new OrderedCluster(seed, changesMembers ? 5 : 3);
    runRounds(20, changesMembers);
  }

  private void runRounds(long rackDelayMillis, boolean changesMembers) {
    random = cluster.scheduler.getRandom();
    // Distant racks get pipelined appends, and their followers commit by themselves.
    cluster.rackDelayMillis = rackDelayMillis;
    List<CheckingClient> ledgerClients = cluster.startClients(ledger);
    List<CheckingClient> resultClients = cluster.startClients(results);
    List<CheckingClient> clients =
        Stream.concat(ledgerClients.stream(), resultClients.stream()).toList();
    administrator = clients.getFirst().client;
    for (int round = 0; round < ROUND_COUNT; round++) {
      victim = drawMachine();
      victims.clear();
      victims.add(victim);
      oldDisksByMachine.clear();
      boolean stopsBroker = cluster.faultTolerance == 2 && random.nextBoolean();
      if (cluster.faultTolerance == 2 && !stopsBroker) {
        victims.add(drawMachine());
      }
      ledgerClients.forEach(client -> client.startAppends(10, 600));
      resultClients.forEach(client -> client.startAppends(400, 80_000));
      for (int faultIndex = 0; faultIndex < FAULTS_PER_ROUND; faultIndex++) {
        if (stopsBroker && faultIndex == FAULTS_PER_ROUND / 2) {
          stoppedMachine = drawMachine();
          cluster.cutPower(stoppedMachine);
        }
        injectFault(changesMembers);
        cluster.scheduler.runFor(random.nextInt(random.nextBoolean() ? 30 : 2_500));
      }
      cluster.scheduler.runFor(4_000);
      if (stoppedMachine != null) {
        long endOffset = ledger.getEndOffset();
        if (cluster.scheduler.runUntil(() -> ledger.getEndOffset() > endOffset, 10_000)
            || !mustAwaitStoppedVoter()) {
          waitForAppends();
        }
        OrderedCluster.Machine machine = stoppedMachine;
        stoppedMachine = null;
        cluster.startBroker(machine);
      }
      cluster.waitUntilHealthy();
      waitForAppends();
      clients.forEach(CheckingClient::stopAppends);
      cluster.scheduler.runFor(REPAIR_MILLIS);
      assertThat(clients).allMatch(CheckingClient::isIdle);
      cluster.readHistory(ledger);
      cluster.readHistory(results);
    }
  }

  /** Returns whether one running voter's disk is known to be bad, and another's may be old. */
  private boolean mustAwaitStoppedVoter() {
    return victim != stoppedMachine
        && List.of(DiskState.EMPTY, DiskState.DAMAGED)
            .contains(victim.process.getAgent().getDiskState())
        && cluster.machines.stream()
            .anyMatch(
                machine ->
                    machine != victim
                        && machine != stoppedMachine
                        && machine.getStatus().isVoter()
                        && machine.process.getAgent().getDiskState() == DiskState.UNVERIFIED);
  }

  private void waitForAppends() {
    long endOffset = ledger.getEndOffset();
    cluster.waitUntil("new appends", () -> ledger.getEndOffset() > endOffset + 100);
  }

  private void scheduleRestart(OrderedCluster.Machine machine) {
    scheduleUndo(
        () -> {
          if (machine != stoppedMachine) {
            cluster.startBroker(machine);
          }
        });
  }

  private OrderedCluster.Machine drawMachine() {
    return cluster
        .findLeader()
        .filter(_ -> random.nextInt(3) == 0)
        .orElse(cluster.machines.get(random.nextInt(cluster.machines.size())));
  }

  private void scheduleUndo(Runnable undo) {
    cluster.scheduler.scheduleMillis(random.nextInt(random.nextBoolean() ? 200 : 4_000), undo);
  }

  private void injectFault(boolean changesMembers) {
    OrderedCluster.Machine machine = drawMachine();
    switch (random.nextInt(changesMembers ? 18 : 14)) {
      case 0 -> {
        machine.process.killProcess();
        scheduleRestart(machine);
      }
      case 1 -> cyclePower(machine);
      case 2 -> cluster.machines.forEach(this::cyclePower);
      case 3 -> machine.process.pauseProcess(random.nextInt(2_000));
      case 4 -> scheduleUndo(cluster.isolateBroker(machine));
      case 5 -> {
        String otherId = drawMachine().id;
        scheduleUndo(
            cluster
                .simulation
                .getNetwork()
                .addPartition(
                    (from, to) -> from.id().equals(machine.id) && to.id().equals(otherId)));
      }
      case 6 -> {
        cluster.simulation.getNetwork().setConditions(new LinkConditions(0.1, 0.1, 0.1, 1_000));
        scheduleUndo(() -> cluster.simulation.getNetwork().setConditions(LinkConditions.HEALTHY));
      }
      case 7, 8 -> degradeDisk(machine.disk);
      case 9 -> trimTopic(random.nextBoolean() ? ledger : results);
      case 10, 11, 12, 13 -> damageDisk();
      default ->
          administrator.setBrokerState(
              machine.id,
              random.nextBoolean() ? BrokerState.DRAINING : BrokerState.ACTIVE,
              Callback.ignoreOutcome());
    }
  }

  private void cyclePower(OrderedCluster.Machine machine) {
    cluster.cutPower(machine);
    scheduleRestart(machine);
  }

  private void trimTopic(TopicHistory history) {
    history.requestedTrimOffset = history.getEndOffset() / 2;
    administrator.trimBefore(history.topic, history.requestedTrimOffset, Callback.ignoreOutcome());
  }

  private void degradeDisk(SimulatedDisk disk) {
    switch (random.nextInt(3)) {
      case 0 -> disk.setCapacityBytes(0);
      case 1 -> disk.setExtraLatencyMillis(random.nextInt(500));
      default -> victim.disk.setErrorProbability(0.3);
    }
    SimulatedDisk victimDisk = victim.disk;
    scheduleUndo(
        () -> {
          disk.setCapacityBytes(Long.MAX_VALUE / 2);
          disk.setExtraLatencyMillis(0);
          victimDisk.setErrorProbability(0);
        });
  }

  private void damageDisk() {
    victim = victims.size() == 1 ? victim : victims.get(random.nextInt(victims.size()));
    List<SimulatedDisk> oldDisks =
        oldDisksByMachine.computeIfAbsent(victim, _ -> new ArrayList<>());
    SimulatedDisk disk = victim.disk;
    oldDisks.add(disk.copyDisk());
    switch (random.nextInt(6)) {
      case 0 -> IntStream.range(0, 20).forEach(_ -> disk.flipBit());
      case 1 -> {
        disk.setLostWriteProbability(0.2);
        scheduleUndo(() -> disk.setLostWriteProbability(0));
      }
      case 2 -> replaceDisk(new SimulatedDisk(cluster.scheduler));
      case 3 -> replaceDisk(oldDisks.remove(random.nextInt(oldDisks.size())));
      case 4 -> {
        List<SimulatedDisk> slowDisks =
            cluster.machines.stream()
                .filter(machine -> machine != victim)
                .map(machine -> machine.disk)
                .toList();
        slowDisks.forEach(slowDisk -> slowDisk.setExtraLatencyMillis(100));
        cluster.scheduler.runFor(random.nextInt(1, 500));
        replaceDisk(oldDisks.removeLast());
        slowDisks.forEach(slowDisk -> slowDisk.setExtraLatencyMillis(0));
      }
      default -> {
        cluster.scheduler.runFor(random.nextInt(1, 20));
        replaceDisk(oldDisks.removeLast());
      }
    }
  }

  private void replaceDisk(SimulatedDisk disk) {
    (random.nextBoolean() ? cluster.machines : List.of(victim)).forEach(this::cyclePower);
    victim.disk = disk;
  }
}
