package dev.ridethrough.verification.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.generator.Credentials;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.Directories;
import dev.ridethrough.verification.cluster.PortRange;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup is restored, and no gateway has recorded the revocation that followed it. */
class RestoredTokenIT {
  @TempDir private Path directory;
  private Path credentials;
  private Machine machine;

  @Test
  void suspendsNamedTokensUntilTheyAreConfirmed() throws IOException {
    credentials = directory.resolve("credentials");
    Commands.runCli("credentials", "create", credentials.toString()).requireSuccess();
    Path backup = directory.resolve("backup");
    machine = new Machine(directory.resolve("data"), List.of());
    try (PortRange ports = PortRange.reserveRange();
        Machine _ = machine) {
      machine.startCluster(
          "--base-port=" + ports.getBasePort(),
          "--brokers=3",
          "--gateways=1",
          "--workers=1",
          "--credentials=" + credentials);
      String leakedSecret = createToken("leaked");
      String keptSecret = createToken("kept");
      machine.stopNodes();
      Commands.runChecked("cp", "-a", machine.directory().toString(), backup.toString());
      machine.startCluster();
      listJobs(leakedSecret).requireStatus(200);
      runTokenCommand("revoke", "leaked");
      machine.stopNodes();

      restoreBackup(backup);
      Directories.deleteTree(credentials.resolve("revoked"));
      machine.startCluster();

      listJobs(leakedSecret).requireStatus(401);
      assertThat(listJobs(keptSecret).requireStatus(401).body()).contains("token confirm kept");
      listJobs(createToken("later")).requireStatus(200);
      runTokenCommand("confirm", "kept");
      listJobs(keptSecret).requireStatus(200);
      machine.stopNodes();
      machine.startCluster();
      listJobs(keptSecret).requireStatus(200);
      listJobs(leakedSecret).requireStatus(401);
      assertThat(runTokenCommand("list").lines().filter(line -> line.contains("suspended")))
          .singleElement()
          .asString()
          .contains("leaked");
    }
  }

  private void restoreBackup(Path backup) throws IOException {
    for (int index = 0; index < 3; index++) {
      Files.createFile(backup.resolve("broker-" + index, "ordered", "backup-marker"));
    }
    Directories.deleteTree(backup.resolve("witness"));
    Directories.deleteTree(machine.directory());
    Files.move(backup, machine.directory());
  }

  private String createToken(String name) {
    return runTokenCommand("create", name, "--rights=read", "--job-prefix=").strip();
  }

  private ApiResponse listJobs(String secret) {
    return new ApiClient(
            machine.getUrl("gateway"), new Credentials(secret, credentials.resolve("ca.pem")))
        .sendGet("/v1/jobs");
  }

  private String runTokenCommand(String... arguments) {
    return machine.runTokenCommand(credentials, arguments);
  }
}
