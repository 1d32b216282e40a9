package dev.ridethrough.simulation.fault;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.simulation.check.RunReport;
import dev.ridethrough.simulation.fault.BrokerMachine.Disks;
import dev.ridethrough.simulation.workload.Draws;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedDisk;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Faults of the production brokers. Any broker may fail, but only one in each seed loses synced
 * data, which is as much as two copies can bear. At a fault tolerance of 2, a second loses its
 * disks.
 */
final class BrokerFaults {
  private enum Kind {
    KILL,
    POWER_LOSS,
    PAUSE,
    ISOLATION,
    BROKEN_LINK,
    SLOW_DISK,
    FULL_DISK,
    CLOCK_JUMP,
    DRAIN,
    RAISED_FAULT_TOLERANCE,
    SECOND_EMPTY_DISK,
    IO_ERRORS,
    BIT_FLIPS,
    LOST_WRITES,
    EMPTY_DISK,
    OLD_DISK,
    EMPTY_BLOCK_DIRECTORY
  }

  private static final Set<Kind> DAMAGING_KINDS =
      EnumSet.range(Kind.IO_ERRORS, Kind.EMPTY_BLOCK_DIRECTORY);

  private final SimulatedCluster cluster;
  private final BrokerFleet brokers;
  private final RandomGenerator random;
  private final RunReport report;
  private final BrokerMachine damagedBroker;
  private final List<Disks> oldDisks = new ArrayList<>();
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));

  BrokerFaults(
      SimulatedCluster cluster, BrokerFleet brokers, RandomGenerator random, RunReport report) {
    this.cluster = cluster;
    this.brokers = brokers;
    this.random = random;
    this.report = report;
    damagedBroker = drawBroker();
    if (!brokers.isReplicated()) {
      kinds.removeAll(DAMAGING_KINDS);
    }
    if (!brokers.spansFiveRacks() || brokers.toleratesTwoRacks()) {
      kinds.remove(Kind.RAISED_FAULT_TOLERANCE);
    } else {
      // A raise needs five active racks, and the request that undoes a drain may be lost.
      kinds.remove(random.nextBoolean() ? Kind.DRAIN : Kind.RAISED_FAULT_TOLERANCE);
    }
    if (!brokers.toleratesTwoRacks()) {
      kinds.remove(Kind.SECOND_EMPTY_DISK);
    }
  }

  /**
   * Starts a random fault, and returns the action that ends it. With {@code sparesOthers}, every
   * fault strikes the same broker.
   */
  Runnable startFault(long durationMillis, boolean sparesOthers) {
    Kind kind = Draws.drawFromList(random, kinds);
    List<BrokerMachine> victims;
    if (kind == Kind.SECOND_EMPTY_DISK && !sparesOthers) {
      List<BrokerMachine> machines = brokers.listMachines();
      victims = List.of(machines.get((machines.indexOf(damagedBroker) + 1) % machines.size()));
    } else if (sparesOthers || DAMAGING_KINDS.contains(kind)) {
      victims = List.of(damagedBroker);
    } else {
      victims = random.nextInt(6) == 0 ? brokers.listMachines() : List.of(drawBroker());
    }
    if (oldDisks.isEmpty() || random.nextInt(4) == 0) {
      oldDisks.add(damagedBroker.getDisks().copyDisks());
    }
    return startFault(kind, victims, durationMillis);
  }

  /** Extends a KILL, POWER_LOSS or PAUSE to the brokers of {@code racks}. */
  Runnable crashRacks(FaultKind kind, Set<String> racks, long durationMillis) {
    return strikeRacks(Kind.valueOf(kind.name()), racks, durationMillis);
  }

  /** Cuts the power of the brokers of {@code racks}, which return on empty disks. */
  Runnable destroyRacks(Set<String> racks, long durationMillis) {
    return strikeRacks(Kind.EMPTY_DISK, racks, durationMillis);
  }

  private Runnable strikeRacks(Kind kind, Set<String> racks, long durationMillis) {
    return startFault(
        kind,
        brokers.listMachines().stream()
            .filter(machine -> racks.contains(machine.getRack()))
            .toList(),
        durationMillis);
  }

  private Runnable startFault(Kind kind, List<BrokerMachine> victims, long durationMillis) {
    report.addCount(RunReport.Counter.BROKER_FAULT, 1);
    report.traceEvent(() -> "%s for %d ms, victims=%s".formatted(kind, durationMillis, victims));
    List<Runnable> repairs =
        victims.stream().map(victim -> strikeBroker(kind, victim, durationMillis)).toList();
    return () -> repairs.forEach(Runnable::run);
  }

  private BrokerMachine drawBroker() {
    BrokerMachine machine = Draws.drawFromList(random, brokers.listMachines());
    return random.nextInt(3) == 0
        ? brokers.listMachines().stream()
            .filter(BrokerMachine::isLeader)
            .findFirst()
            .orElse(machine)
        : machine;
  }

  private Runnable strikeBroker(Kind kind, BrokerMachine victim, long durationMillis) {
    SimulatedProcess<?> process = victim.getProcess();
    Disks disks = victim.getDisks();
    return switch (kind) {
      case KILL -> stopBroker(victim, process::killProcess);
      case POWER_LOSS -> stopBroker(victim, victim::cutPower);
      case PAUSE -> {
        process.pauseProcess(durationMillis);
        yield process::resumeProcess;
      }
      case ISOLATION -> blockLinks(victim, _ -> true);
      case BROKEN_LINK -> {
        String rack = drawBroker().getRack();
        yield blockLinks(victim, peer -> peer.rack().equals(rack));
      }
      case SLOW_DISK ->
          changeDisks(
              disks,
              disk -> disk.setExtraLatencyMillis(Draws.drawLogUniform(random, 1_000)),
              disk -> disk.setExtraLatencyMillis(0));
      case FULL_DISK ->
          changeDisks(
              disks,
              disk -> disk.setCapacityBytes(disk.getUsedBytes() + random.nextLong(10_000)),
              disk -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
      case CLOCK_JUMP -> FaultInjector.skewClock(process.getClock(), 120_000, random);
      case DRAIN -> drainBroker(victim);
      case IO_ERRORS ->
          changeDisks(
              disks, disk -> disk.setErrorProbability(0.2), disk -> disk.setErrorProbability(0));
      case BIT_FLIPS ->
          changeDisks(disks, disk -> IntStream.range(0, 20).forEach(_ -> disk.flipBit()), _ -> {});
      case LOST_WRITES ->
          changeDisks(
              disks,
              disk -> disk.setLostWriteProbability(0.2),
              disk -> disk.setLostWriteProbability(0));
      case RAISED_FAULT_TOLERANCE -> {
        victim.restartWithFaultTolerance(FaultTolerance.MAX_RACK_COUNT);
        yield () -> {};
      }
      case EMPTY_DISK, SECOND_EMPTY_DISK ->
          replaceDisks(victim, Disks.createEmpty(cluster.getScheduler()));
      case OLD_DISK -> replaceDisks(victim, Draws.drawFromList(random, oldDisks).copyDisks());
      case EMPTY_BLOCK_DIRECTORY ->
          replaceDisks(
              victim, new Disks(disks.ordered(), new SimulatedDisk(cluster.getScheduler())));
    };
  }

  private static Runnable stopBroker(BrokerMachine victim, Runnable termination) {
    termination.run();
    return victim::restartIfDead;
  }

  private static Runnable replaceDisks(BrokerMachine victim, Disks disks) {
    return stopBroker(victim, () -> victim.replaceDisks(disks));
  }

  private static Runnable changeDisks(
      Disks disks, Consumer<SimulatedDisk> change, Consumer<SimulatedDisk> reversal) {
    disks.forEachDisk(change);
    return () -> disks.forEachDisk(reversal);
  }

  private Runnable blockLinks(BrokerMachine victim, Predicate<NodeIdentity> isPeer) {
    String id = victim.toString();
    boolean blocksOutbound = random.nextBoolean();
    boolean blocksInbound = !blocksOutbound || random.nextBoolean();
    return cluster
        .getNetwork()
        .addPartition(
            (sender, receiver) ->
                (blocksOutbound && sender.id().equals(id) && isPeer.test(receiver))
                    || (blocksInbound && receiver.id().equals(id) && isPeer.test(sender)));
  }

  /** The request fails unless three other brokers are active. */
  private Runnable drainBroker(BrokerMachine victim) {
    setBrokerState(victim, BrokerState.DRAINING);
    return () -> setBrokerState(victim, BrokerState.ACTIVE);
  }

  private void setBrokerState(BrokerMachine victim, BrokerState state) {
    BrokerMachine sender = drawBroker();
    OrderedClient client = sender.getOrderedClient();
    sender
        .getProcess()
        .submitTask(
            () -> client.setBrokerState(victim.toString(), state, Callback.ignoreOutcome()));
  }
}
