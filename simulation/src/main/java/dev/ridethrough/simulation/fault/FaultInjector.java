package dev.ridethrough.simulation.fault;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.simulation.check.RunReport;
import dev.ridethrough.simulation.fault.FaultProfile.Scope;
import dev.ridethrough.simulation.workload.Draws;
import dev.ridethrough.simulator.LinkConditions;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedBroker;
import dev.ridethrough.simulator.SimulatedClock;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.simulator.StoredPartition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Starts random faults, which may overlap, and ends each after a random time. */
public final class FaultInjector {

  /** A new process has a longer failure detection timeout for this long. */
  private static final long WARMUP_MILLIS = 16_000;

  private static final int BURST_RECORD_COUNT = 2_100;

  /**
   * The faults of the log's model. On the production brokers, each stands for a random fault of
   * theirs.
   */
  private static final Set<FaultKind> MODEL_KINDS =
      EnumSet.of(
          FaultKind.UNRELIABLE_LOG,
          FaultKind.PARTIAL_APPENDS,
          FaultKind.DAMAGED_REPLICA,
          FaultKind.LOG_OUTAGE,
          FaultKind.FULL_DISK,
          FaultKind.STALE_LEADER,
          FaultKind.BROKER_CLOCK_JUMP,
          FaultKind.LATE_DUPLICATES);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SimulatedBroker broker;
  private final RandomGenerator random;
  private final Fleet fleet;
  private final FaultProfile profile;
  private final RunReport report;
  private final BrokerFleet brokers;
  private final @Nullable BrokerFaults brokerFaults;
  private final List<Runnable> repairs = new ArrayList<>();
  private boolean stopped;
  private boolean draining;

  public FaultInjector(
      SimulatedCluster cluster,
      Fleet fleet,
      BrokerFleet brokers,
      FaultProfile profile,
      RunReport report) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.broker = cluster.getBroker();
    this.random = scheduler.getRandom().split();
    this.fleet = fleet;
    this.profile = profile;
    this.report = report;
    this.brokers = brokers;
    brokerFaults =
        brokers.listMachines().isEmpty()
            ? null
            : new BrokerFaults(cluster, brokers, random, report);
  }

  public void startFaults() {
    broker.setReplayBlocked(profile.holdsReplay());
    if (profile.scope() == Scope.TWO_RACKS) {
      scheduler.scheduleMillis(
          WARMUP_MILLIS + random.nextLong(2 * profile.meanGapMillis()), this::loseTwoRacks);
    } else if (profile.scope() == Scope.ONE_RACK || profile.scope() == Scope.ONE_LINK) {
      long delayMillis = WARMUP_MILLIS + random.nextLong(2 * profile.meanGapMillis());
      scheduler.scheduleMillis(delayMillis, this::injectFault);
    } else {
      scheduleNextFault();
    }
  }

  /** Takes two thirds of the time from the workers of one rack, until the faults end. */
  public void startSlowRack() {
    stealTime(Draws.drawFromList(random, fleet.listWorkers()).getProcess().getIdentity().rack());
  }

  private void stealTime(String rack) {
    if (!stopped) {
      fleet.listWorkers().stream()
          .map(Machine::getProcess)
          .filter(process -> process.getIdentity().rack().equals(rack))
          .forEach(process -> process.pauseProcess(60));
      scheduler.scheduleMillis(90, () -> stealTime(rack));
    }
  }

  private void scheduleNextFault() {
    scheduler.scheduleMillis(
        random.nextLong(2 * profile.meanGapMillis()),
        () -> {
          if (!stopped) {
            injectFault();
            scheduleNextFault();
          }
        });
  }

  /** Repairs every fault. Messages and appends that are already delayed still arrive. */
  public void stopFaults() {
    report.traceEvent(() -> "faults end");
    stopped = true;
    broker.setReplayBlocked(false);
    repairs.forEach(Runnable::run);
    repairs.clear();
  }

  private void injectFault() {
    FaultKind kind = Draws.drawFromList(random, profile.kinds());
    long durationMillis = profile.drawFaultMillis(random);
    report.addCount(RunReport.Counter.FAULT, 1);
    if (brokerFaults != null && MODEL_KINDS.contains(kind)) {
      scheduleRepair(
          brokerFaults.startFault(durationMillis, profile.scope() == Scope.ONE_BROKER),
          durationMillis);
      return;
    }
    List<Machine<?>> victims = drawVictims();
    report.traceEvent(() -> "%s for %d ms, victims=%s".formatted(kind, durationMillis, victims));
    scheduleRepair(startFault(kind, victims, durationMillis), durationMillis);
    if (brokerFaults != null && FaultProfile.CRASH_KINDS.contains(kind) && drawRackFault()) {
      Set<String> racks =
          victims.stream()
              .map(machine -> machine.getProcess().getIdentity().rack())
              .collect(Collectors.toSet());
      scheduleRepair(brokerFaults.crashRacks(kind, racks, durationMillis), durationMillis);
    }
  }

  private void loseTwoRacks() {
    List<BrokerMachine> candidates = new ArrayList<>(brokers.listMachines());
    BrokerMachine first =
        random.nextBoolean()
            ? candidates.stream().filter(BrokerMachine::isLeader).findFirst().orElseThrow()
            : Draws.drawFromList(random, candidates);
    candidates.removeIf(
        other ->
            other.getRack().equals(first.getRack())
                || (!brokers.toleratesTwoRacks()
                    && hasVoter(first.getRack())
                    && hasVoter(other.getRack())));
    String secondRack = Draws.drawFromList(random, candidates).getRack();
    loseRack(first.getRack());
    scheduler.scheduleMillis(
        random.nextBoolean() ? 0 : random.nextLong(5_000), () -> loseRack(secondRack));
  }

  private boolean hasVoter(String rack) {
    return brokers.listMachines().stream()
        .anyMatch(machine -> machine.getRack().equals(rack) && machine.isVoter());
  }

  private void loseRack(String rack) {
    FaultKind kind = Draws.drawFromList(random, profile.kinds());
    long durationMillis = profile.drawFaultMillis(random);
    List<Machine<?>> victims =
        fleet.listWorkers().stream()
            .filter(machine -> machine.getProcess().getIdentity().rack().equals(rack))
            .toList();
    report.addCount(RunReport.Counter.FAULT, 1);
    report.traceEvent(() -> "%s for %d ms, victims=%s".formatted(kind, durationMillis, victims));
    scheduleRepair(startFault(kind, victims, durationMillis), durationMillis);
    BrokerFaults faults = Objects.requireNonNull(brokerFaults);
    scheduleRepair(
        kind == FaultKind.POWER_LOSS && brokers.toleratesTwoRacks()
            ? faults.destroyRacks(Set.of(rack), durationMillis)
            : faults.crashRacks(kind, Set.of(rack), durationMillis),
        durationMillis);
  }

  /** Returns whether a crash also strikes the brokers in its victims' racks. */
  private boolean drawRackFault() {
    return profile.scope() == Scope.ONE_RACK
        ? brokers.isReplicated()
        : profile.scope() == Scope.EVERYTHING && random.nextBoolean();
  }

  private void scheduleRepair(Runnable repair, long durationMillis) {
    repairs.add(repair);
    scheduler.scheduleMillis(
        durationMillis,
        () -> {
          if (repairs.remove(repair)) {
            repair.run();
          }
        });
  }

  /** Returns the action that ends the fault. */
  private Runnable startFault(FaultKind kind, List<Machine<?>> victims, long durationMillis) {
    return switch (kind) {
      case KILL -> endProcesses(victims, SimulatedProcess::killProcess);
      case POWER_LOSS -> endProcesses(victims, SimulatedProcess::cutPower);
      case PAUSE ->
          changeProcesses(
              victims, each -> each.pauseProcess(durationMillis), SimulatedProcess::resumeProcess);
      case ZOMBIE -> createZombie(victims.getFirst(), durationMillis);
      case DRAIN -> drainWorker(Draws.drawFromList(random, fleet.listWorkers()));
      case NEW_WORKER -> runWithoutRepair(fleet::addWorker);
      case PARTITION -> partitionNetwork(victims);
      case BROKEN_LINK -> breakLink();
      case UNRELIABLE_NETWORK -> degradeLink(cluster.getNetwork()::setConditions);
      case UNRELIABLE_LOG -> degradeLink(broker::setConditions);
      case PARTIAL_APPENDS -> startPartialAppends();
      case DAMAGED_REPLICA -> new ReplicaDamage(broker, random).startDamage();
      case LOG_OUTAGE -> startOutage();
      case LOG_DISCONNECTION -> disconnectFromLog(victims);
      case INPUT_DISCONNECTION -> disconnectFromInput();
      case RESULTS_DISCONNECTION -> disconnectFromResults();
      case FULL_DISK -> fillDisk();
      case STALE_LEADER -> serveStaleReads();
      case MEMORY_SHORTAGE ->
          changeProcesses(
              victims.stream().filter(fleet.listWorkers()::contains).toList(),
              each -> each.getMemoryPool().setCapacityBytes(Draws.drawLogUniform(random, 1 << 20)),
              each -> each.setHeapBytes(each.getHeapBytes()));
      case REPLAY_STALL -> blockLog(fleet.listWorkers(), false, Set.of(ReadClass.REPLAY));
      case CLOCK_JUMP ->
          changeProcesses(
              victims,
              each -> skewClock(each.getClock(), 86_400_000, random),
              each -> each.getClock().setSkewMillis(0));
      case BROKER_CLOCK_JUMP -> skewClock(broker.getClock(), 120_000, random);
      case LATE_DUPLICATES -> runWithoutRepair(this::appendDuplicates);
    };
  }

  /** Returns one node, two nodes, a rack, or all. */
  private List<Machine<?>> drawVictims() {
    List<Machine<?>> candidates =
        profile.scope() != Scope.EVERYTHING || random.nextInt(3) == 0
            ? fleet.listWorkers()
            : fleet.listMachines();
    Machine<?> first = Draws.drawFromList(random, candidates);
    String rack = first.getProcess().getIdentity().rack();
    List<Machine<?>> rackMachines =
        candidates.stream()
            .filter(machine -> machine.getProcess().getIdentity().rack().equals(rack))
            .toList();
    if (profile.scope() == Scope.ONE_RACK) {
      return rackMachines.size() < candidates.size() ? rackMachines : List.of();
    }
    return switch (random.nextInt(12)) {
      case 0 -> List.copyOf(candidates);
      case 1, 2, 3 -> rackMachines;
      case 4, 5 -> List.of(first, Draws.drawFromList(random, candidates));
      default -> List.of(first);
    };
  }

  private static Runnable endProcesses(
      List<Machine<?>> victims, Consumer<SimulatedProcess<?>> termination) {
    victims.forEach(machine -> termination.accept(machine.getProcess()));
    return () -> victims.forEach(Machine::restartIfDead);
  }

  private static Runnable changeProcesses(
      List<Machine<?>> victims,
      Consumer<SimulatedProcess<?>> change,
      Consumer<SimulatedProcess<?>> reversal) {
    List<SimulatedProcess<?>> processes = new ArrayList<>();
    victims.forEach(machine -> processes.add(machine.getProcess()));
    processes.forEach(change);
    return () -> processes.forEach(reversal);
  }

  private Runnable createZombie(Machine<?> machine, long durationMillis) {
    SimulatedProcess<?> zombie = machine.getProcess();
    zombie.pauseProcess(random.nextLong(durationMillis + 1));
    machine.startProcess();
    return zombie::cutPower;
  }

  /** Drains one worker at a time, and never the only one, as a rolling restart does. */
  private Runnable drainWorker(Machine<?> machine) {
    if (!draining && fleet.listWorkers().size() > 1) {
      draining = true;
      machine.getMember().startDrain();
      restartWhenDrained(machine, machine.getProcess());
    }
    return () -> {};
  }

  private void restartWhenDrained(Machine<?> machine, SimulatedProcess<?> process) {
    if (machine.getProcess() != process || !process.isAlive()) {
      draining = false;
    } else if (machine.getMember().isDrained()) {
      draining = false;
      process.killProcess();
      machine.startProcess();
    } else {
      scheduler.scheduleMillis(50, () -> restartWhenDrained(machine, process));
    }
  }

  private Runnable partitionNetwork(List<Machine<?>> victims) {
    Set<String> side = victims.stream().map(Machine::toString).collect(Collectors.toSet());
    boolean blocksOutbound = random.nextBoolean();
    boolean blocksInbound = !blocksOutbound || random.nextBoolean();
    return cluster
        .getNetwork()
        .addPartition(
            (sender, receiver) ->
                side.contains(sender.id())
                    ? blocksOutbound && !side.contains(receiver.id())
                    : blocksInbound && side.contains(receiver.id()));
  }

  private Runnable breakLink() {
    String first = Draws.drawFromList(random, fleet.listWorkers()).toString();
    String second = Draws.drawFromList(random, fleet.listWorkers()).toString();
    boolean blocksBoth = random.nextBoolean();
    return cluster
        .getNetwork()
        .addPartition(
            (sender, receiver) ->
                (sender.id().equals(first) && receiver.id().equals(second))
                    || (blocksBoth && sender.id().equals(second) && receiver.id().equals(first)));
  }

  /** Spares the only worker, because no other could take over. */
  private Runnable disconnectFromInput() {
    List<Machine<?>> workers = fleet.listWorkers();
    List<Machine<?>> victims =
        workers.size() > 1 ? List.of(Draws.drawFromList(random, workers)) : List.of();
    return blockLog(victims, false, Set.of(ReadClass.LIVE, ReadClass.REPLAY));
  }

  private Runnable disconnectFromResults() {
    return changeProcesses(
        fleet.listWorkers().stream().filter(FaultInjector::hasRootMerger).toList(),
        process -> process.getLog().setBlockedRequestPartitions(FaultInjector::isResultsPartition),
        process -> process.getLog().setBlockedRequestPartitions(_ -> false));
  }

  private static boolean hasRootMerger(Machine<?> worker) {
    return worker.getMember().getControlClient().getState().listJobs().stream()
        .map(job -> job.getMergerAssignment(job.getMergeTree().getRoot()))
        .anyMatch(root -> worker.getProcess().getIdentity().equals(root.primary()));
  }

  private static boolean isResultsPartition(LogPartition partition) {
    return partition.topic().endsWith(".results");
  }

  private Runnable degradeLink(Consumer<LinkConditions> link) {
    link.accept(
        new LinkConditions(
            Draws.drawElement(random, 0.0, 0.02, 0.3),
            Draws.drawElement(random, 0.0, 0.05, 0.4),
            Draws.drawElement(random, 0.01, 0.1, 0.6),
            Draws.drawElement(random, 50, 1_000, 12_000)));
    return () -> link.accept(LinkConditions.HEALTHY);
  }

  private Runnable startPartialAppends() {
    broker.setPartialAppendProbability(Draws.drawElement(random, 0.02, 0.3));
    return () -> broker.setPartialAppendProbability(0);
  }

  private Runnable startOutage() {
    int salt = random.nextInt();
    int modulus = random.nextInt(1, 4);
    return broker.addOutage(
        partition ->
            Math.floorMod(partition.topic().hashCode() + partition.index() + salt, modulus) == 0);
  }

  private Runnable disconnectFromLog(List<Machine<?>> victims) {
    Set<ReadClass> readClasses = EnumSet.allOf(ReadClass.class);
    if (random.nextBoolean()) {
      readClasses.removeIf(_ -> random.nextBoolean());
    }
    return blockLog(victims, random.nextBoolean(), readClasses);
  }

  private static Runnable blockLog(
      List<Machine<?>> victims, boolean blocksRequests, Set<ReadClass> readClasses) {
    return changeProcesses(
        victims,
        process -> {
          process.getLog().setRequestsBlocked(blocksRequests);
          process.getLog().setBlockedReads(readClasses);
        },
        process -> {
          process.getLog().setRequestsBlocked(false);
          process.getLog().setBlockedReads(Set.of());
        });
  }

  private Runnable fillDisk() {
    broker.setUsableBytes(0);
    return () -> broker.setUsableBytes(Long.MAX_VALUE);
  }

  private Runnable serveStaleReads() {
    broker.setStaleReadProbability(Draws.drawElement(random, 0.05, 0.5));
    return () -> broker.setStaleReadProbability(0);
  }

  static Runnable skewClock(SimulatedClock clock, long maxSkewMillis, RandomGenerator random) {
    long skewMillis = Draws.drawLogUniform(random, maxSkewMillis / 1_000) * 1_000;
    clock.setSkewMillis(random.nextBoolean() ? skewMillis : -skewMillis);
    return () -> clock.setSkewMillis(0);
  }

  /** A burst repeats the smallest record, so that it takes little time to read. */
  private void appendDuplicates() {
    for (LogPartition partition : broker.listPartitions()) {
      StoredPartition stored = Objects.requireNonNull(broker.findPartition(partition));
      List<LogRecord> copies = new ArrayList<>();
      long endOffset = stored.getOffsetRange().endOffset();
      while (endOffset > 0 && random.nextInt(4) > 0) {
        copies.add(stored.getRecord(random.nextLong(endOffset)));
      }
      if (!copies.isEmpty() && random.nextInt(20) == 0) {
        LogRecord smallest =
            Collections.min(copies, Comparator.comparingInt(record -> record.value().length));
        copies.addAll(Collections.nCopies(BURST_RECORD_COUNT, smallest));
      }
      copies.forEach(
          record -> broker.appendRecord(partition, record.timestampMillis(), record.value()));
    }
  }

  private static Runnable runWithoutRepair(Runnable action) {
    action.run();
    return () -> {};
  }
}
