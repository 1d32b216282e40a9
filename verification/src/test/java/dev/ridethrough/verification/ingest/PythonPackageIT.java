package dev.ridethrough.verification.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.cluster.Commands;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Runs the tests of {@code python/} against a cluster, in the environment that .ci/run creates. */
class PythonPackageIT {
  @Test
  void passesItsTests() {
    Path python = Path.of(System.getProperty("user.home"), ".cache/ridethrough/python/bin/python");
    Path project = Commands.findRepositoryRoot().resolve("python");

    Commands.Result result =
        Commands.runChecked(
            "env",
            "RIDETHROUGH_URL=" + SharedCluster.getCluster().getGateway(0).getBaseUrl(),
            "PYTHONPATH=" + project.resolve("src"),
            python.toString(),
            "-B",
            "-m",
            "unittest",
            "discover",
            "-s",
            project.resolve("tests").toString());

    assertThat(result.stderr()).containsPattern("Ran [1-9]").endsWith("OK\n");
  }
}
