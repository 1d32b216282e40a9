package dev.ridethrough.cli.job;

import dev.ridethrough.client.RidethroughClient;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands that change the set of brokers. A broker is added by starting it. */
@Command(name = "brokers", description = "List, drain and remove the brokers of a running cluster.")
public final class BrokersCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final List<String> FIELDS =
      List.of("id", "rack", "state", "raft_role", "live", "url");

  @Command(name = "list", description = "List the brokers and their health.")
  void listBrokers(@Mixin GatewayOptions gateways) {
    TextTable table =
        new TextTable(
            TextTable.openStandardOutput(),
            FIELDS.stream().map(field -> field.toUpperCase(Locale.ROOT)).toList());
    for (JsonNode broker : gateways.createClient().listBrokers()) {
      table.addRow(FIELDS.stream().map(field -> broker.path(field).asString()).toList());
    }
    table.flushRows();
  }

  @Command(
      name = "drain",
      description =
          "Move a broker's records and vote to the others, and wait for that. It may be dead.")
  void drainBroker(@Parameters(paramLabel = "ID") String id, @Mixin GatewayOptions gateways)
      throws InterruptedException {
    RidethroughClient client = gateways.createClient();
    client.setBrokerDraining(id, true);
    while (!isDrained(client, id)) {
      Thread.sleep(POLL_INTERVAL);
    }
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
  void removeBroker(@Parameters(paramLabel = "ID") String id, @Mixin GatewayOptions gateways)
      throws InterruptedException {
    drainBroker(id, gateways);
    gateways.createClient().removeBroker(id);
    System.out.println("Removed broker " + id + ". Stop it, and delete its directory.");
  }

  private static boolean isDrained(RidethroughClient client, String id) {
    return client.listBrokers().stream()
        .filter(broker -> broker.path("id").asString().equals(id))
        .allMatch(broker -> broker.path("state").asString().equals("drained"));
  }
}
