package dev.ridethrough.simulation.fault;

import dev.ridethrough.broker.BrokerLog;
import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedDisk;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The production brokers of one simulation. There are none on the model of the log. */
public final class BrokerFleet {
  private static final int RACK_COUNT = 3;

  /** The racks of a fleet whose fault tolerance is 2, or can be raised to it. */
  public static final int TWO_FAULT_RACK_COUNT =
      FaultTolerance.countReplicas(FaultTolerance.MAX_RACK_COUNT);

  private final List<BrokerMachine> machines;
  private final int rackCount;
  private final int faultTolerance;

  public BrokerFleet(SimulatedCluster cluster, int brokerCount) {
    this(cluster, brokerCount, RACK_COUNT, FaultTolerance.DEFAULT_RACK_COUNT);
  }

  /** Starts the brokers, and connects all later processes of {@code cluster} to them. */
  public BrokerFleet(SimulatedCluster cluster, int brokerCount, int rackCount, int faultTolerance) {
    this.rackCount = rackCount;
    this.faultTolerance = faultTolerance;
    List<String> ids =
        IntStream.range(0, brokerCount).mapToObj(index -> "broker-" + index).toList();
    List<String> addresses = ids.stream().map(SimulatedCluster::formatAddress).toList();
    machines =
        IntStream.range(0, brokerCount)
            .mapToObj(
                index ->
                    new BrokerMachine(
                        cluster,
                        ids.get(index),
                        ids.get(index),
                        "rack-" + index % rackCount,
                        addresses,
                        faultTolerance))
            .toList();
    if (!addresses.isEmpty()) {
      connectClients(cluster, addresses);
    }
  }

  /** Returns whether the log survives the loss of a rack. */
  public boolean isReplicated() {
    return machines.size() >= RACK_COUNT;
  }

  /** Returns whether the brokers were started with a fault tolerance of 2. */
  public boolean toleratesTwoRacks() {
    return faultTolerance == FaultTolerance.MAX_RACK_COUNT;
  }

  /** Returns whether the fault tolerance is 2, or can be raised to it. */
  public boolean spansFiveRacks() {
    return rackCount >= TWO_FAULT_RACK_COUNT;
  }

  /** Describes a broker that is not ready or lacks a copy, or returns null. */
  public @Nullable String findIncompleteBroker() {
    return machines.stream()
        .map(BrokerMachine::describeIncompleteState)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  public void rebootAllMachines() {
    listMachines().forEach(BrokerMachine::cutPower);
    listMachines().forEach(BrokerMachine::restartIfDead);
  }

  /** Restarts every broker on an empty block store, with its ordered topics intact. */
  public void eraseAllBlockStores() {
    for (BrokerMachine machine : machines) {
      machine.getProcess().killProcess();
      SimulatedDisk disk = machine.getDisks().blocks();
      disk.listFiles().forEach(disk::deleteFile);
    }
    machines.forEach(BrokerMachine::restartIfDead);
  }

  /** Returns each broker's latest process. */
  public List<SimulatedProcess<?>> listProcesses() {
    return machines.stream().<SimulatedProcess<?>>map(BrokerMachine::getProcess).toList();
  }

  List<BrokerMachine> listMachines() {
    return machines;
  }

  @Override
  public String toString() {
    return machines.toString();
  }

  /** Makes later processes use the brokers at {@code addresses} instead of the model of the log. */
  static void connectClients(SimulatedCluster cluster, List<String> addresses) {
    cluster.setLogClientFactory(
        environment -> {
          BrokerLog log =
              new BrokerLog(
                  addresses,
                  environment.identity().rack(),
                  environment.clock(),
                  environment.random(),
                  environment.transport(),
                  environment.memory());
          return new SimulatedCluster.LogClient(log, log::doWork);
        });
  }
}
