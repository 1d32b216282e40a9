package dev.ridethrough.simulation.fault;

import dev.ridethrough.broker.BrokerLog;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The production brokers of one simulation, in up to three racks. There are none on the model of
 * the log.
 */
public final class BrokerFleet {
  private static final int RACK_COUNT = 3;

  private final List<BrokerMachine> machines;

  /** Starts the brokers, and connects all later processes of {@code cluster} to them. */
  public BrokerFleet(SimulatedCluster cluster, int brokerCount) {
    List<String> ids =
        IntStream.range(0, brokerCount).mapToObj(index -> "broker-" + index).toList();
    List<String> addresses = ids.stream().map(SimulatedCluster::formatAddress).toList();
    machines =
        IntStream.range(0, brokerCount)
            .mapToObj(
                index ->
                    new BrokerMachine(
                        cluster, ids.get(index), "rack-" + index % RACK_COUNT, addresses))
            .toList();
    if (!addresses.isEmpty()) {
      connectClients(cluster, addresses);
    }
  }

  /** Returns whether the log survives the loss of a rack. */
  public boolean isReplicated() {
    return machines.size() >= RACK_COUNT;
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
