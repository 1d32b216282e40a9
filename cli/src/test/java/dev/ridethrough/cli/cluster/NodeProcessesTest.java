package dev.ridethrough.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The node is a shell that has a node's arguments and output file, and waits for its input. */
@EnabledOnOs(OS.LINUX)
class NodeProcessesTest {
  private Path original;
  private Process process;

  @BeforeEach
  void startProcess(@TempDir Path directory) throws IOException {
    original = directory.resolve("original");
    Files.createDirectories(original.resolve("logs"));
    Files.createFile(original.resolve("cluster.json"));
    process =
        new ProcessBuilder(
                "sh",
                "-c",
                // A subshell, because a redirection briefly replaces the standard output.
                "(echo >&2); read line",
                "sh",
                "--data-dir=" + original.resolve("worker-0"),
                "--id=worker-0",
                "--bootstrap-servers=" + "127.0.0.1:1,".repeat(400),
                "--advertise=127.0.0.1:8113")
            .redirectOutput(original.resolve("logs", "worker-0.out").toFile())
            .start();
    assertThat(process.getErrorStream().read()).isEqualTo('\n');
  }

  @AfterEach
  void stopProcess() {
    process.destroy();
  }

  @Test
  void findsProcessOfRenamedDirectory() throws IOException {
    assertThat(findProcess(Files.move(original, original.resolveSibling("renamed"))))
        .contains(process.toHandle());
  }

  @Test
  void findsANodeWhoseProcessIdWasNotStored() {
    String dataDirectory = original.resolve("worker-0").toString();
    var node =
        new NodeEntry(
            "worker-0", NodeRole.WORKER, "rack-0", null, "http://127.0.0.1:8113", dataDirectory);

    // Commands call findProcess for each node, so it must not scan all processes.
    assertThat(NodeProcesses.findProcess(node)).isEmpty();
    assertThat(NodeProcesses.findProcess(NodeProcesses.resolveProcessIds(List.of(node)).getFirst()))
        .contains(process.toHandle());
  }

  @Test
  void findsNoProcessOfCopiedDirectory() throws IOException {
    Path copy = original.resolveSibling("copy");
    Files.createLink(
        Files.createDirectories(copy.resolve("logs")).resolve("worker-0.out"),
        original.resolve("logs", "worker-0.out"));

    assertThat(findProcess(copy)).isEmpty();
  }

  @Test
  void namesProcessWhoseDirectoryWasMovedByCopying() throws IOException {
    Files.delete(original.resolve("cluster.json"));

    assertThatThrownBy(() -> findProcess(original.resolveSibling("copy")))
        .hasMessageContaining("pid=" + process.pid());
  }

  @Test
  void upgradesDescriptorOfVersion2OnlyOnceItsNodesHaveStopped() throws Exception {
    String sample = Files.readString(Path.of("src/test/resources/stored-formats/v2/cluster.json"));
    Path file =
        Files.writeString(
            original.resolve("cluster.json"),
            sample.replace("12903", Long.toString(process.pid())));
    ClusterDirectory directory = ClusterDirectory.openDirectory(original);

    assertThatThrownBy(() -> directory.updateDescriptor(Optional::orElseThrow))
        .hasMessageContaining("worker-0 still runs an earlier release");
    process.destroyForcibly().waitFor();

    assertThat(directory.updateDescriptor(Optional::orElseThrow).nodes())
        .map(NodeEntry::id)
        .containsExactly("broker-0", "gateway-0", "worker-0");
    assertThat(file).content().contains("\"format_version\" : 6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"v3", "v4", "v5"})
  void refusesARollingRestartOfTheNodesOfAnEarlierVersion(String version) throws IOException {
    String sample =
        Files.readString(Path.of("src/test/resources/stored-formats", version, "cluster.json"));
    Files.writeString(
        original.resolve("cluster.json"), sample.replace("13829", Long.toString(process.pid())));
    var option = CommandLine.populateCommand(new DirectoryOption(), "--data-dir=" + original);

    assertThatThrownBy(() -> new ClusterCommand().restartNodes(option))
        .hasMessageContaining("worker-0 still runs an earlier release");
  }

  @Test
  void refusesTheUpgradeBesideAnEarlierNodeWhoseProcessIdWasNotStored() throws IOException {
    String sample = Files.readString(Path.of("src/test/resources/stored-formats/v2/cluster.json"));
    Files.writeString(original.resolve("cluster.json"), sample.replace("12903", "null"));

    assertThatThrownBy(ClusterDirectory.openDirectory(original)::requireOldReleaseStopped)
        .hasMessageContaining("worker-0 still runs an earlier release");
  }

  @Test
  void refusesARollingRestartOnlyForTheDeadNodeIfAProcessIdWasNotStored() throws IOException {
    Files.writeString(
        original.resolve("cluster.json"),
        Files.readString(Path.of("src/test/resources/stored-formats/v6/cluster.json")));
    ClusterDirectory.openDirectory(original)
        .updateDescriptor(
            stored -> stored.orElseThrow().withNodes(stored.orElseThrow().nodes().reversed()));
    var option = CommandLine.populateCommand(new DirectoryOption(), "--data-dir=" + original);

    assertThatThrownBy(() -> new ClusterCommand().restartNodes(option))
        .hasMessageContaining("gateway-0 is not running");
  }

  private Optional<ProcessHandle> findProcess(Path directory) {
    return NodeProcesses.findProcess(
        new NodeEntry(
            "worker-0",
            NodeRole.WORKER,
            "rack-0",
            process.pid(),
            "http://127.0.0.1:8113",
            directory.resolve("worker-0").toString()));
  }
}
