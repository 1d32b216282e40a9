package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.DiskQueue;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedClock;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedDisk;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Ordered servers and clients on simulated machines. A name's last digit selects its rack. */
final class OrderedCluster {
  /** One broker's machine. */
  static final class Machine {
    final String id;
    String hostName;
    SimulatedDisk disk;
    SimulatedDisk memory;
    SimulatedProcess<OrderedServer> process;
    boolean trustsDisk;

    /** Replaces the cluster's bootstrap addresses for this machine. */
    Optional<List<String>> bootstrapAddresses = Optional.empty();

    /** The clock of a process since the last reboot. */
    Optional<SimulatedClock> bootClock = Optional.empty();

    Machine(String id) {
      this.id = id;
      hostName = id;
    }

    OrderedServer.ServerStatus getStatus() {
      return process.getAgent().getStatus();
    }
  }

  private record Connection(
      String senderAddress, String receiverAddress, Transport.Channel channel) {}

  private static final long MIN_RETRANSMISSION_MICROS = 200_000;

  final SimulatedCluster simulation;
  final Scheduler scheduler;
  final List<Machine> machines = new ArrayList<>();
  private List<String> bootstrapAddresses;
  private final Map<Connection, Long> stallEndMicros = new HashMap<>();

  /** The option of the processes that start from now on. */
  int faultTolerance;

  private final int rackCount;

  long rackDelayMillis;

  /** The rack that loses 20% of its packets, each of which stalls its connection as in TCP. */
  String lossyRack = "";

  /**
   * The broker whose connections of {@link #blockedChannel} are stalled, as by the loss of large
   * packets.
   */
  String blockedAddress = "";

  Transport.Channel blockedChannel = Transport.Channel.ORDERED;

  OrderedCluster(long seed, int brokerCount) {
    this(seed, brokerCount, 3, 1);
  }

  OrderedCluster(long seed, int brokerCount, int rackCount, int faultTolerance) {
    this.rackCount = rackCount;
    this.faultTolerance = faultTolerance;
    simulation = new SimulatedCluster(seed);
    scheduler = simulation.getScheduler();
    setBootstrapCount(brokerCount);
    for (int index = 0; index < brokerCount; index++) {
      addBroker();
    }
    waitUntilHealthy();
  }

  /** Makes the processes that start from now on list the first {@code brokerCount} brokers. */
  void setBootstrapCount(int brokerCount) {
    setBootstrapRange(0, brokerCount);
  }

  /** Restarts the only broker with {@code brokerCount} bootstrap addresses, which allows growth. */
  void prepareGrowth(int brokerCount) {
    Machine first = machines.getFirst();
    first.process.killProcess();
    first.bootstrapAddresses = Optional.of(listAddresses(0, brokerCount));
    startBroker(first);
    waitUntilHealthy();
  }

  void setBootstrapRange(int startIndex, int endIndex) {
    bootstrapAddresses = listAddresses(startIndex, endIndex);
  }

  static List<String> listAddresses(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> "broker" + index + ".invalid:1")
        .toList();
  }

  /** Gives the machine's next process another address, and lists that as a bootstrap address. */
  void changeAddress(Machine machine) {
    machine.hostName = "moved-" + machine.id;
    bootstrapAddresses = machines.stream().map(other -> other.hostName + ".invalid:1").toList();
  }

  String getRack(String name) {
    int dotIndex = name.indexOf('.');
    return "rack" + (name.charAt((dotIndex < 0 ? name.length() : dotIndex) - 1) - '0') % rackCount;
  }

  Machine addBroker() {
    Machine machine = new Machine("broker" + machines.size());
    machine.disk = new SimulatedDisk(scheduler);
    machine.memory = new SimulatedDisk(scheduler);
    machines.add(machine);
    startBroker(machine);
    return machine;
  }

  void startBroker(Machine machine) {
    if (machine.process != null && machine.process.isAlive()) {
      return;
    }
    List<SimulatedProcess<?>> owner = new ArrayList<>();
    Supplier<DiskQueue> queues =
        () ->
            machine.disk.createQueue(
                task -> owner.getFirst().submitTask(task), () -> owner.getFirst().isAlive());
    machine.process =
        simulation.startProcess(
            machine.hostName,
            NodeIdentity.Role.WORKER,
            getRack(machine.id),
            environment ->
                new OrderedServer(
                    new OrderedServer.Config(
                        machine.id,
                        environment.identity().address(),
                        getRack(machine.id),
                        machine.bootstrapAddresses.orElse(bootstrapAddresses),
                        machine.trustsDisk,
                        faultTolerance),
                    continueClock(machine, (SimulatedClock) environment.clock()),
                    environment.random(),
                    addLinkDelays(environment),
                    new OrderedServer.Storage(
                        queues.get(),
                        queues.get(),
                        machine.memory,
                        () ->
                            new StoreSummary(
                                FaultTolerance.MAX_RACK_COUNT,
                                true,
                                StoreIntegrity.CURRENT,
                                true))));
    owner.add(machine.process);
  }

  private static SimulatedClock continueClock(Machine machine, SimulatedClock clock) {
    machine.bootClock.ifPresent(clock::copyOrigin);
    machine.bootClock = Optional.of(clock);
    return clock;
  }

  void cutPower(Machine machine) {
    machine.bootClock = Optional.empty();
    machine.process.cutPower();
    machine.disk.cutPower();
    machine.memory = new SimulatedDisk(scheduler);
  }

  SimulatedProcess<CheckingClient> startClient(String id, TopicHistory history) {
    return simulation.startProcess(
        id,
        NodeIdentity.Role.GATEWAY,
        getRack(id),
        environment -> {
          OrderedClient client =
              new OrderedClient(
                  bootstrapAddresses,
                  environment.clock(),
                  environment.random(),
                  addLinkDelays(environment));
          client.setRack(getRack(id));
          return new CheckingClient(scheduler, client, history);
        });
  }

  private Transport addLinkDelays(NodeEnvironment environment) {
    return new Transport() {
      @Override
      public void setHandler(Channel channel, Handler handler) {
        environment.transport().setHandler(channel, handler);
      }

      @Override
      public void sendMessage(String address, Channel channel, byte[] message) {
        if (channel == blockedChannel && address.equals(blockedAddress)) {
          return;
        }
        long delayMicros =
            drawDelayMicros(new Connection(environment.identity().address(), address, channel));
        scheduler.scheduleMicros(
            delayMicros, () -> environment.transport().sendMessage(address, channel, message));
      }
    };
  }

  private long drawDelayMicros(Connection connection) {
    String rack = getRack(connection.senderAddress());
    long delayMicros =
        rack.equals(getRack(connection.receiverAddress())) ? 0 : rackDelayMillis * 1_000;
    if (!rack.equals(lossyRack) || !connection.senderAddress().startsWith("broker")) {
      return delayMicros;
    }
    for (long timeoutMicros = MIN_RETRANSMISSION_MICROS;
        scheduler.drawBoolean(0.2);
        timeoutMicros *= 2) {
      delayMicros += timeoutMicros;
    }
    return stallEndMicros.merge(connection, scheduler.getNowMicros() + delayMicros, Math::max)
        - scheduler.getNowMicros();
  }

  Optional<Machine> findLeader() {
    return machines.stream()
        .filter(machine -> machine.process.isAlive() && machine.getStatus().isLeader())
        .max(Comparator.comparing(machine -> machine.getStatus().term()));
  }

  Machine getLeader() {
    waitUntil("a leader", () -> findLeader().isPresent());
    return findLeader().orElseThrow();
  }

  List<Machine> listFollowers() {
    Machine leader = getLeader();
    return machines.stream()
        .filter(machine -> machine != leader && machine.getStatus().isVoter())
        .toList();
  }

  Runnable isolateBroker(Machine machine) {
    return simulation
        .getNetwork()
        .addPartition((from, to) -> from.id().equals(machine.id) || to.id().equals(machine.id));
  }

  void waitUntilHealthy() {
    waitUntil(
        "ready brokers",
        () ->
            machines.stream()
                .allMatch(
                    machine ->
                        machine.getStatus().isReady()
                            && machine.getStatus().missingBlobCount() == 0));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 60_000))
        .as(
            () ->
                "waiting for %s: %s"
                    .formatted(description, machines.stream().map(Machine::getStatus).toList()))
        .isTrue();
  }

  /** Runs a call to completion, and throws its failure. */
  <T> T awaitCall(Consumer<Callback<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    call.accept(Callback.of(result::complete, result::completeExceptionally));
    waitUntil("a callback", result::isDone);
    return result.join();
  }

  LogRecord awaitRecord(LogCursor cursor) {
    List<LogRecord> records = new ArrayList<>();
    waitUntil(
        "a record", () -> Optional.ofNullable(cursor.pollRecord()).map(records::add).isPresent());
    return records.getFirst();
  }

  /** Creates the history's topic, and starts a client in each rack. */
  List<CheckingClient> startClients(TopicHistory history) {
    List<CheckingClient> clients =
        IntStream.range(0, 3)
            .mapToObj(index -> startClient(history.topic + index, history).getAgent())
            .toList();
    this.<Integer>awaitCall(
        callback ->
            clients
                .getFirst()
                .client
                .createTopics(List.of(new TopicSpec(history.topic, 1, true)), callback));
    return clients;
  }

  /** Reads the whole topic with a new client, which checks every record. */
  void readHistory(TopicHistory history) {
    SimulatedProcess<CheckingClient> reader = startClient("reader0", history);
    long endOffset = history.getEndOffset();
    waitUntil(
        "offset=" + endOffset + " of " + history.topic,
        () -> reader.getAgent().nextOffset >= endOffset);
    reader.cutPower();
  }

  /** Gives the reader a position of the latest term, which every voter's journal has committed. */
  private void showLatestTerm(OrderedClient client) {
    OrderedServer.ServerStatus leader;
    do {
      leader = getLeader().getStatus();
      long commitIndex = leader.commitIndex();
      waitUntil("a position", () -> client.getHistoryPosition().index() >= commitIndex);
      Runnable reconnect =
          simulation.getNetwork().addPartition((_, to) -> to.id().equals("reader0"));
      // The journal has a commit index only with the next entry.
      scheduler.runFor(31_000);
      reconnect.run();
    } while (getLeader().getStatus().term() != leader.term());
  }

  /** Checks that each voter holds every record by itself. */
  void readFromEachVoter(TopicHistory history) {
    for (Machine voter :
        machines.stream()
            .filter(machine -> machine.process.isAlive() && machine.getStatus().isVoter())
            .toList()) {
      // Without a leader, a broker serves only a client that has seen its latest term.
      SimulatedProcess<CheckingClient> reader = startClient("reader0", new TopicHistory("unread"));
      OrderedClient client = reader.getAgent().client;
      showLatestTerm(client);
      Set<String> connectedIds = Set.of(voter.id, "reader0");
      Runnable heal =
          simulation
              .getNetwork()
              .addPartition(
                  (from, to) -> connectedIds.contains(from.id()) != connectedIds.contains(to.id()));
      voter.process.killProcess();
      startBroker(voter);
      CheckingClient checker = new CheckingClient(scheduler, client, history);
      long endOffset = history.getEndOffset();
      waitUntil(
          "offset=%d of %s on %s".formatted(endOffset, history.topic, voter.id),
          () -> {
            checker.pollRecords();
            return checker.nextOffset >= endOffset;
          });
      reader.cutPower();
      heal.run();
      waitUntilHealthy();
    }
  }
}
