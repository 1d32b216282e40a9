package dev.ridethrough.verification.faults;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.Directories;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.faults.FaultKind.Target;
import dev.ridethrough.verification.faults.NetworkFaults.Impairment;
import dev.ridethrough.verification.history.FaultPeriod;
import dev.ridethrough.verification.history.Promise;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Injects a fault, or two that overlap, repairs them, and waits for the cluster to recover. */
final class FaultInjector {
  private static final List<Long> CLOCK_OFFSETS_SECONDS =
      List.of(-3_600L, -120L, -5L, 5L, 120L, 3_600L);
  private static final int PACKET_LOSS_PERCENT = 20;
  private static final Duration SYNC_DELAY = Duration.ofSeconds(1);

  private final Testbed testbed;
  private final LocalCluster cluster;
  private final CheckedRun run;
  private final ProcessFaults processFaults;
  private final Random random;
  private final int faultTolerance;
  private int overlapCount;
  private boolean prefersSameRack = true;

  FaultInjector(
      Testbed testbed,
      CheckedRun run,
      ProcessFaults processFaults,
      Random random,
      int faultTolerance) {
    this.faultTolerance = faultTolerance;
    this.testbed = testbed;
    this.run = run;
    this.processFaults = processFaults;
    this.random = random;
    cluster = testbed.getCluster();
  }

  int getOverlapCount() {
    return overlapCount;
  }

  /** With {@code overlaps}, another node is killed or paused meanwhile, if the fault permits it. */
  void injectFault(Fault fault, Duration duration, boolean overlaps) {
    List<Node> victims = selectVictims(fault.target());
    Optional<Node> secondVictim =
        overlaps && fault.kind().permitsOverlap() ? selectSecondVictim(victims) : Optional.empty();
    boolean exceedsTolerance =
        secondVictim.isPresent()
            && (fault.kind() == FaultKind.BROKEN_LINK
                || Stream.concat(victims.stream(), secondVictim.stream())
                        .map(Node::rack)
                        .distinct()
                        .count()
                    > faultTolerance);
    Progress.printLine(
        "fault=%s nodes=%s duration=%s"
            .formatted(fault.getName(), victims.stream().map(Node::id).toList(), duration));
    long startMillis = System.currentTimeMillis();
    long repairedAtMillis = startMillis;
    try {
      Optional<CompletableFuture<Void>> secondFault =
          secondVictim.map(victim -> startSecondFault(victim, duration));
      applyFault(fault, victims, duration);
      secondFault.ifPresent(CompletableFuture::join);
      repairedAtMillis = System.currentTimeMillis();
      Progress.printLine("repaired");
      restartCrashedNodes();
      testbed.waitForRecovery(run);
      Progress.printLine("recovered");
    } finally {
      run.getIngestHistory().setClockFaultInjected(false);
      if (!fault.kind().isClientFault()) {
        run.addFault(
            new FaultPeriod(
                fault.getName(),
                startMillis,
                repairedAtMillis,
                System.currentTimeMillis(),
                fault.stopsIngest() || exceedsTolerance));
      }
    }
  }

  /** Reports and restarts every node that has exited without being told to. */
  void restartCrashedNodes() {
    for (Node node : listDeadNodes(cluster.listNodes())) {
      run.getViolations()
          .addViolation(Promise.SERVICE_RECOVERS, "node=" + node.id() + " exited by itself");
      cluster.startNode(node.id());
    }
  }

  /** Reports every exception in a job's computation, which ends no worker. */
  void reportJobFailures() {
    cluster
        .findLogLines("the job's computation failed")
        .forEach(line -> run.getViolations().addViolation(Promise.SERVICE_RECOVERS, line));
  }

  /**
   * Alternates between the rack of {@code victims}, where the timing promises still hold, and the
   * other racks.
   */
  private Optional<Node> selectSecondVictim(List<Node> victims) {
    List<Node> others =
        selectVictims(Target.CLUSTER).stream().filter(node -> !victims.contains(node)).toList();
    String rack = victims.getFirst().rack();
    List<Node> preferred =
        others.stream().filter(node -> node.rack().equals(rack) == prefersSameRack).toList();
    if (others.isEmpty()) {
      return Optional.empty();
    }
    Node victim = pickElement(preferred.isEmpty() ? others : preferred);
    prefersSameRack = !victim.rack().equals(rack);
    return Optional.of(victim);
  }

  /** Begins in the first half of the first fault, and lasts as long as that one. */
  private CompletableFuture<Void> startSecondFault(Node victim, Duration duration) {
    overlapCount++;
    Fault fault =
        new Fault(
            pickElement(List.of(FaultKind.KILL, FaultKind.PAUSE)),
            Target.valueOf(victim.role().name()));
    Duration delay = duration.multipliedBy(random.nextInt(10, 50)).dividedBy(100);
    return CompletableFuture.runAsync(
        () -> {
          Waits.sleepFor(delay);
          Progress.printLine(
              "overlapping fault=%s node=%s".formatted(fault.getName(), victim.id()));
          applyFault(fault, List.of(victim), duration);
        },
        Thread::startVirtualThread);
  }

  private void applyFault(Fault fault, List<Node> victims, Duration duration) {
    switch (fault.kind()) {
      case KILL ->
          holdFault(() -> cluster.killNodes(victims), duration, () -> startVictims(fault, victims));
      case PAUSE ->
          holdFault(
              () -> cluster.pauseNodes(victims), duration, () -> cluster.resumeNodes(victims));
      case PARTITION -> impairNetwork(victims, Impairment.DROP_BOTH, duration);
      case ONE_WAY_PARTITION ->
          impairNetwork(
              victims,
              pickElement(List.of(Impairment.DROP_INBOUND, Impairment.DROP_OUTBOUND)),
              duration);
      case SLOW_LINK -> impairNetwork(victims, Impairment.THROTTLE, duration);
      case BROKEN_LINK -> breakLink(victims, duration);
      case PACKET_LOSS ->
          holdFault(
              () -> NetworkFaults.dropPackets(victims, PACKET_LOSS_PERCENT),
              duration,
              NetworkFaults::healNetwork);
      case SLOW_DISK ->
          holdFault(
              () -> processFaults.delaySyncs(victims.getFirst(), SYNC_DELAY),
              duration,
              () -> processFaults.clearFaults(true));
      case FULL_DISK -> fillDisk(victims, duration);
      case WRONG_CLOCK -> shiftClock(victims.getFirst(), duration);
      case EMPTY_DISK ->
          holdFault(
              () -> cluster.destroyNodes(victims), duration, () -> cluster.startNodes(victims));
      case OLD_DISK -> restoreOldDisk(victims.getFirst(), duration);
      case PARTIAL_REBOOT -> rebootWithOldDisk(victims, duration);
      case BIT_FLIP -> corruptFiles(victims.getFirst(), duration);
      case CRASH_DURING_RECOVERY -> crashDuringRecovery(victims, duration);
      case ROLLING_RESTART -> victims.forEach(this::restartGracefully);
      case STALLED_SUBSCRIBERS ->
          StalledSubscribers.runWhileStalled(
              cluster.getClient(victims.getFirst()), () -> Waits.sleepFor(duration));
      case OVERSIZED_JOB -> holdOversizedJob(victims.getFirst(), duration);
    }
  }

  private static void holdFault(Runnable injection, Duration duration, Runnable repair) {
    injection.run();
    Waits.sleepFor(duration);
    repair.run();
  }

  private void holdOversizedJob(Node gateway, Duration duration) {
    try (NeighborJob _ = NeighborJob.submitOversizedJob(cluster.getClient(gateway))) {
      Progress.printLine("the oversized job is suspended");
      Waits.sleepFor(duration);
    }
  }

  private void startVictims(Fault fault, List<Node> victims) {
    if (fault.target() == Target.CLUSTER) {
      cluster.startAllNodes();
    } else {
      cluster.startNodes(victims);
    }
  }

  private static void impairNetwork(List<Node> victims, Impairment impairment, Duration duration) {
    Progress.printLine("impairment=" + impairment);
    holdFault(
        () -> NetworkFaults.impairNodes(victims, impairment), duration, NetworkFaults::healNetwork);
  }

  /** Separates {@code rackNodes} from one other rack. Both still reach the third. */
  private void breakLink(List<Node> rackNodes, Duration duration) {
    List<Node> otherBrokers =
        cluster.listNodes(Role.BROKER).stream().filter(node -> !rackNodes.contains(node)).toList();
    String otherRack = pickElement(otherBrokers).rack();
    Progress.printLine("other_rack=" + otherRack);
    holdFault(
        () -> NetworkFaults.breakLink(rackNodes, cluster.listRackNodes(otherRack)),
        duration,
        NetworkFaults::healNetwork);
  }

  /** A node may exit on a full disk, but must start again once there is space. */
  private void fillDisk(List<Node> victims, Duration duration) {
    Node victim = victims.getFirst();
    // Workers and gateways write only their logs, and may have nothing to log.
    holdFault(
        () -> processFaults.fillDisk(victim),
        duration,
        () -> processFaults.clearFaults(victim.role() == Role.BROKER));
    cluster.killNodes(victims);
    cluster.startNodes(victims);
  }

  private void shiftClock(Node victim, Duration duration) {
    long offsetSeconds = pickElement(CLOCK_OFFSETS_SECONDS);
    Progress.printLine("clock_offset_seconds=" + offsetSeconds);
    run.getIngestHistory().setClockFaultInjected(true);
    holdFault(
        () -> processFaults.shiftClock(victim, offsetSeconds),
        duration,
        () -> processFaults.clearFaults(true));
  }

  /** The stopped broker returns only after the others have resumed ingest. */
  private void rebootWithOldDisk(List<Node> nodes, Duration age) {
    List<Node> brokers = new ArrayList<>(cluster.listNodes(Role.BROKER));
    Collections.shuffle(brokers, random);
    Progress.printLine(
        "old_disk=%s stopped=%s".formatted(brokers.getFirst().id(), brokers.getLast().id()));
    revertDisk(brokers.getFirst(), age, cluster::cutPower);
    cluster.startNodes(
        nodes.stream().filter(node -> !node.id().equals(brokers.getLast().id())).toList());
    Waits.waitUntil("ingest without one broker", Testbed.RECOVERY_TIMEOUT, run::isIngestCurrent);
    cluster.startNode(brokers.getLast().id());
  }

  private void restoreOldDisk(Node victim, Duration age) {
    revertDisk(victim, age, () -> cluster.killNode(victim.id()));
    cluster.startNode(victim.id());
  }

  /** The copy is as a snapshot of the running node's disk would be. */
  private void revertDisk(Node victim, Duration age, Runnable termination) {
    Path snapshot = cluster.getDataDirectory().resolve("old-disk");
    cluster.pauseNode(victim.id());
    Commands.runChecked("cp", "-a", victim.dataDirectory().toString(), snapshot.toString());
    holdFault(() -> cluster.resumeNode(victim.id()), age, termination);
    Directories.deleteTree(victim.dataDirectory());
    Commands.runChecked("mv", snapshot.toString(), victim.dataDirectory().toString());
  }

  /**
   * A rack of workers dies, so that the corrupt batches are read. The broker must repair its files,
   * and then restart on them.
   */
  private void corruptFiles(Node broker, Duration duration) {
    List<Node> workers = selectVictims(Target.RACK_WORKERS);
    BitFlips.flipRandomBits(broker, new Random(random.nextLong()));
    holdFault(() -> cluster.killNodes(workers), duration, () -> cluster.startNodes(workers));
    testbed.waitForRecovery(run);

    restartCrashedNodes();
    cluster.killNode(broker.id());
    cluster.startNode(broker.id());
  }

  /** Kills one of the workers that have just taken over. */
  private void crashDuringRecovery(List<Node> victims, Duration duration) {
    cluster.killNodes(victims);
    Waits.sleepFor(Duration.ofMillis(300 + random.nextInt(2_000)));
    Node survivor =
        pickElement(cluster.listNodes(Role.WORKER).stream().filter(Node::isAlive).toList());
    Progress.printLine("second victim=" + survivor.id());
    holdFault(
        () -> cluster.killNode(survivor.id()),
        duration,
        () -> cluster.startNodes(listDeadNodes(cluster.listNodes(Role.WORKER))));
  }

  private void restartGracefully(Node node) {
    ProcessHandle.of(node.pid()).ifPresent(ProcessHandle::destroy);
    Waits.waitUntil(
        "exit of node=" + node.id() + " after SIGTERM",
        Testbed.RECOVERY_TIMEOUT,
        () -> !node.isAlive());
    cluster.startNode(node.id());
    testbed.waitForRecovery(run);
  }

  private List<Node> selectVictims(Target target) {
    return switch (target) {
      case WORKER -> List.of(pickElement(cluster.listNodes(Role.WORKER)));
      case GATEWAY -> List.of(pickElement(cluster.listNodes(Role.GATEWAY)));
      case BROKER -> List.of(pickElement(cluster.listNodes(Role.BROKER)));
      case CONTROLLER -> List.of(new BrokerProbe(cluster).listBrokersLeaderFirst().getFirst());
      case RACK_WORKERS ->
          cluster.listRackWorkers(pickElement(cluster.listNodes(Role.WORKER)).rack());
      case RACK -> cluster.listRackNodes(pickElement(cluster.listNodes(Role.GATEWAY)).rack());
      case TWO_RACKS -> {
        List<Node> brokers = new ArrayList<>(new BrokerProbe(cluster).listBrokersLeaderFirst());
        // Half of the losses include the leader.
        Node first = brokers.remove(random.nextBoolean() ? 0 : random.nextInt(brokers.size()));
        brokers.removeIf(broker -> broker.rack().equals(first.rack()));
        yield Stream.of(first, pickElement(brokers))
            .flatMap(broker -> cluster.listRackNodes(broker.rack()).stream())
            .toList();
      }
      case CLUSTER ->
          cluster.listNodes().stream().filter(node -> node.role() != Role.KAFKA).toList();
    };
  }

  private static List<Node> listDeadNodes(List<Node> nodes) {
    return nodes.stream().filter(node -> !node.isAlive()).toList();
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
