package dev.ridethrough.simulation.fault;

import dev.ridethrough.broker.StoreServer;
import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.broker.ordered.OrderedServer;
import dev.ridethrough.broker.store.BlockStore;
import dev.ridethrough.broker.store.StoreStatus;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedDisk;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One broker's disks, and the latest process that runs the production servers on them. */
final class BrokerMachine {
  /** Small, so that a seed fills, reuses and compacts segments. */
  private static final int SEGMENT_BYTES = 16 << 10;

  private static final long RESERVED_DISK_BYTES = 4 << 10;

  /** The two directories of a broker. */
  record Disks(SimulatedDisk ordered, SimulatedDisk blocks) {
    static Disks createEmpty(Scheduler scheduler) {
      return new Disks(new SimulatedDisk(scheduler), new SimulatedDisk(scheduler));
    }

    Disks copyDisks() {
      return new Disks(ordered.copyDisk(), blocks.copyDisk());
    }

    void forEachDisk(Consumer<SimulatedDisk> action) {
      action.accept(ordered);
      action.accept(blocks);
    }
  }

  private record Servers(OrderedServer ordered, StoreServer store) implements Agent {
    @Override
    public int doWork() {
      return ordered.doWork() + store.doWork();
    }

    @Override
    public long getIdleIntervalMillis() {
      return Math.min(ordered.getIdleIntervalMillis(), store.getIdleIntervalMillis());
    }
  }

  private final SimulatedCluster cluster;
  private final String id;
  private final String brokerId;
  private final String rack;
  private List<String> bootstrapAddresses;
  private int faultTolerance;
  private Disks disks;
  private SimulatedDisk volatileMemory;
  private SimulatedProcess<Servers> process;

  BrokerMachine(SimulatedCluster cluster, String id, String rack, List<String> bootstrapAddresses) {
    this(cluster, id, id, rack, bootstrapAddresses, FaultTolerance.DEFAULT_RACK_COUNT);
  }

  /** {@code id} determines the address, and {@code brokerId} is the ID that the broker reports. */
  BrokerMachine(
      SimulatedCluster cluster,
      String id,
      String brokerId,
      String rack,
      List<String> bootstrapAddresses,
      int faultTolerance) {
    this.faultTolerance = faultTolerance;
    this.cluster = cluster;
    this.brokerId = brokerId;
    this.id = id;
    this.rack = rack;
    this.bootstrapAddresses = bootstrapAddresses;
    disks = Disks.createEmpty(cluster.getScheduler());
    volatileMemory = new SimulatedDisk(cluster.getScheduler());
    process = cluster.startBrokerProcess(id, rack, this::createServers);
  }

  SimulatedProcess<?> getProcess() {
    return process;
  }

  String getRack() {
    return rack;
  }

  Disks getDisks() {
    return disks;
  }

  OrderedClient getOrderedClient() {
    return process.getAgent().store().getOrderedClient();
  }

  boolean isLeader() {
    return process.isAlive() && process.getAgent().ordered().getStatus().isLeader();
  }

  boolean isVoter() {
    return process.getAgent().ordered().getStatus().isVoter();
  }

  /** Returns null if the broker is ready and lacks no copy, and otherwise its state. */
  @Nullable String describeIncompleteState() {
    OrderedServer.ServerStatus ordered = process.getAgent().ordered().getStatus();
    StoreStatus store = process.getAgent().store().getStatus();
    return ordered.isReady()
            && ordered.missingBlobCount() == 0
            && store.isCaughtUp()
            && store.missingEntryCount() == 0
        ? null
        : "%s has not caught up: %s, %s".formatted(id, ordered, store);
  }

  void cutPower() {
    process.cutPower();
    disks.forEachDisk(SimulatedDisk::cutPower);
    volatileMemory = new SimulatedDisk(cluster.getScheduler());
  }

  /** Cuts the power, and makes the next process use {@code newDisks}. */
  void replaceDisks(Disks newDisks) {
    cutPower();
    setDisks(newDisks);
  }

  /** Call it while no process runs. The volatile memory remains. */
  void setDisks(Disks newDisks) {
    disks = newDisks;
  }

  void restartWithBootstrapAddresses(List<String> addresses) {
    process.killProcess();
    bootstrapAddresses = addresses;
    restartIfDead();
  }

  void restartWithFaultTolerance(int rackCount) {
    process.killProcess();
    faultTolerance = rackCount;
    restartIfDead();
  }

  void restartIfDead() {
    if (!process.isAlive()) {
      process = cluster.startBrokerProcess(id, rack, this::createServers);
    }
  }

  @Override
  public String toString() {
    return id;
  }

  private Servers createServers(NodeEnvironment node) {
    SimulatedProcess<?> owner = (SimulatedProcess<?>) node.transport();
    OrderedServer ordered =
        new OrderedServer(
            new OrderedServer.Config(
                brokerId,
                node.identity().address(),
                rack,
                bootstrapAddresses,
                false,
                faultTolerance),
            node.clock(),
            node.random(),
            owner,
            new OrderedServer.Storage(
                disks.ordered().createQueue(owner),
                disks.ordered().createQueue(owner),
                volatileMemory,
                () -> process.getAgent().store().getSummary()));
    return new Servers(
        ordered,
        new StoreServer(
            new BlockStore.Config(brokerId, SEGMENT_BYTES, RESERVED_DISK_BYTES),
            bootstrapAddresses,
            ordered::getConfirmedClusterId,
            node.clock(),
            node.random(),
            owner,
            node.memory(),
            new BlockStore.Storage(
                _ -> disks.blocks().createQueue(owner),
                volatileMemory,
                disks.ordered().listFiles().isEmpty())));
  }
}
