package dev.ridethrough.cli.job;

import dev.ridethrough.client.RidethroughClient;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands that change the set of brokers. A broker is added by starting it. */
@Command(name = "brokers", description = "List, drain and remove the brokers of a running cluster.")
public final class BrokersCommand {

  private static final List<String> FIELDS =
      List.of("id", "rack", "state", "raft_role", "live", "url");

  @Command(name = "list", description = "List the brokers and their health.")
  void listBrokers(@Mixin GatewayOptions gateways) {
    TextTable table =
        new TextTable(
            TextTable.openStandardOutput(),
            FIELDS.stream().map(field -> field.toUpperCase(Locale.ROOT)).toList());
    JsonNode status = gateways.createClient().getBrokerStatus();
    for (JsonNode broker : status.path("brokers")) {
      table.addRow(FIELDS.stream().map(field -> broker.path(field).asString()).toList());
    }
    table.flushRows();
    System.err.printf(
        "The log can lose %d more of its racks; its fault tolerance is %d.%n",
        status.path("tolerated_rack_losses").asInt(0), status.path("fault_tolerance").asInt(1));
  }

  @Command(
      name = "drain",
      description =
          "Move a broker's records and vote to the others, and wait for that. It may be dead.")
  void drainBroker(@Parameters(paramLabel = "ID") String id, @Mixin GatewayOptions gateways)
      throws InterruptedException {
    RidethroughClient client = gateways.createClient();
    client.setBrokerDraining(id, true);
    new DrainWatcher(id, () -> findBroker(client, id), DrainWatcher.OBSTACLE_TIMEOUT, System.err)
        .waitUntilDrained();
    System.out.println("Drained broker " + id + ".");
  }

  @Command(name = "activate", description = "Undo a drain, so that the broker takes records again.")
  void activateBroker(@Parameters(paramLabel = "ID") String id, @Mixin GatewayOptions gateways) {
    gateways.createClient().setBrokerDraining(id, false);
    System.out.println("Activated broker " + id + ".");
  }

  @Command(
      name = "remove",
      description = "Drain a broker, and remove it from the cluster for good.")
  void removeBroker(
      @Parameters(paramLabel = "ID") String id,
      @Option(
              names = "--accept-data-loss",
              fallbackValue = "true",
              description =
                  "Skip the drain of a broker that is down. Records that only it holds are lost.")
          boolean acceptsDataLoss,
      @Mixin GatewayOptions gateways)
      throws InterruptedException {
    if (acceptsDataLoss) {
      gateways.createClient().removeLostBroker(id);
    } else {
      drainBroker(id, gateways);
      gateways.createClient().removeBroker(id);
    }
    System.out.println("Removed broker " + id + ". Stop it, and delete its directory.");
  }

  private static Optional<JsonNode> findBroker(RidethroughClient client, String id) {
    return client.listBrokers().stream()
        .filter(broker -> broker.path("id").asString().equals(id))
        .findFirst();
  }
}
