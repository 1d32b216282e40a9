package dev.ridethrough.cli.job;

import dev.ridethrough.client.RidethroughClient;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands that manage named tokens. They need the token in admin.token. */
@Command(name = "token", description = "Create, list, confirm and revoke the tokens of teams.")
public final class TokenCommand {
  @Command(name = "create", description = "Create a token, and print its secret once.")
  void createToken(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--rights",
              required = true,
              paramLabel = "RIGHT",
              split = ",",
              description = "ingest, read or admin, which includes both.")
          List<String> rights,
      @Option(
              names = "--job-prefix",
              required = true,
              paramLabel = "PREFIX",
              description = "Start of the names of the jobs that it may use; empty for all.")
          String jobPrefix,
      @Mixin GatewayOptions gateways) {
    System.out.println(gateways.createClient().createToken(name, rights, jobPrefix));
  }

  @Command(name = "list", description = "List the tokens, without their secrets.")
  void listTokens(@Mixin GatewayOptions gateways) {
    TextTable table =
        new TextTable(
            TextTable.openStandardOutput(),
            List.of("NAME", "RIGHTS", "JOB_PREFIX", "CREATED_AT", "STATE"));
    for (JsonNode token : gateways.createClient().listTokens()) {
      table.addRow(
          List.of(
              token.path("name").asString(),
              token
                  .path("rights")
                  .valueStream()
                  .map(JsonNode::asString)
                  .collect(Collectors.joining(",")),
              token.path("job_prefix").asString(),
              token.path("created_at").asString(),
              token.path("suspended").asBoolean(false) ? "suspended" : "valid"));
    }
    table.flushRows();
  }

  @Command(name = "confirm", description = "Accept tokens again that a restore has suspended.")
  void confirmTokens(
      @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names,
      @Mixin GatewayOptions gateways) {
    RidethroughClient client = gateways.createClient();
    for (String name : names) {
      client.confirmToken(name);
      System.out.println("Confirmed token " + name + ".");
    }
  }

  @Command(name = "revoke", description = "Revoke a token, and end its streams.")
  void revokeToken(@Parameters(paramLabel = "NAME") String name, @Mixin GatewayOptions gateways) {
    gateways.createClient().revokeToken(name);
    System.out.println("Revoked token " + name + ".");
  }
}
