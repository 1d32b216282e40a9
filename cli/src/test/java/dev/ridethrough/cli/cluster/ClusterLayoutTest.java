package dev.ridethrough.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLayoutTest {
  @Test
  void dealsEachRoleToRacksAndAssignsDistinctPorts() {
    ClusterDescriptor cluster = createCluster(5, 200);

    assertThat(cluster.listNodes(NodeRole.BROKER))
        .extracting(NodeEntry::rack)
        .containsExactly("rack-0", "rack-1", "rack-2", "rack-0", "rack-1");
    assertThat(cluster.requireNode("worker-4").rack()).isEqualTo("rack-1");
    assertThat(cluster.nodes().stream().flatMap(node -> node.listEndpoints().stream()))
        .hasSize(5 * 3 + 202 * 2)
        .doesNotHaveDuplicates();
  }

  @Test
  void reservesATransportPortForEachWorkerThread() {
    ClusterDescriptor first =
        new ClusterLayout(createCluster(3, 1)).growWorkers(2, 4).buildDescriptor();
    ClusterDescriptor second = new ClusterLayout(first).growWorkers(3, null).buildDescriptor();

    assertThat(second.listNodes(NodeRole.WORKER))
        .extracting(NodeEntry::countThreads)
        .containsExactly(1, 4, 4);
    assertThat(second.nodes().stream().flatMap(node -> node.listEndpoints().stream()))
        .hasSize(3 * 3 + 3 * 2 + 2 * 5)
        .doesNotHaveDuplicates();
    assertThatThrownBy(() -> new ClusterLayout(second).growWorkers(4, 0))
        .hasMessage("worker-threads=0 must be from 1 to 256");
  }

  @Test
  void keepsExistingNodesWhenGrowing() {
    ClusterDescriptor small = createCluster(3, 2);
    ClusterDescriptor grown =
        new ClusterLayout(small).growRole(NodeRole.WORKER, 4).buildDescriptor();

    assertThat(grown.nodes()).containsAll(small.nodes()).hasSize(small.nodes().size() + 2);
  }

  @Test
  void readsDescriptorOfMovedDirectoryAndRefusesOtherVersion(@TempDir Path parent)
      throws Exception {
    ClusterDirectory.createDirectory(parent.resolve("old"))
        .updateDescriptor(_ -> createCluster(3, 3));
    Path moved = Files.move(parent.resolve("old"), parent.resolve("new")).toRealPath();

    assertThat(
            ClusterDirectory.openDirectory(moved)
                .readDescriptor()
                .requireNode("broker-1")
                .dataDir())
        .isEqualTo(moved.resolve("broker-1").toString());

    Files.writeString(moved.resolve("cluster.json"), "{\"format_version\": 99}");
    assertThatThrownBy(ClusterDirectory.openDirectory(moved)::readDescriptor)
        .hasMessageContaining("format_version=99");
  }

  @Test
  void refusesANewBrokerOnTheDirectoryOfARemovedOne(@TempDir Path path) throws Exception {
    ClusterDirectory directory = ClusterDirectory.createDirectory(path);
    directory.updateDescriptor(
        _ ->
            createCluster(3, 1)
                .mapNodes(
                    node ->
                        new NodeEntry(
                            node.id(),
                            node.role(),
                            node.rack(),
                            Long.MAX_VALUE,
                            node.url(),
                            node.dataDir())));
    Files.createDirectories(path.resolve("broker-0", "ordered"));
    Files.createDirectories(path.resolve("broker-3", "ordered"));

    assertThatThrownBy(
            () ->
                directory.prepareDescriptor(
                    stored ->
                        new ClusterLayout(stored).growRole(NodeRole.BROKER, 4).buildDescriptor(),
                    () -> createCluster(3, 1)))
        .hasMessageContaining("delete it to add broker-3");
    assertThat(directory.readDescriptor().listNodes(NodeRole.BROKER)).hasSize(3);
  }

  @Test
  void sizesHeapsToMachineAndNodeCount() {
    ClusterDescriptor crowded = createCluster(3, 200);
    List<String> options =
        new MachineSize(32, 128 << 10).chooseJavaOptions(NodeRole.WORKER, crowded);
    assertThat(options).contains("-Xmx327m", "-XX:-UseTransparentHugePages");

    assertThat(new MachineSize(32, 128 << 10).chooseJavaOptions(NodeRole.BROKER, crowded))
        .doesNotContain("-XX:TieredStopAtLevel=1");
    assertThat(new MachineSize(2, 4 << 10).chooseJavaOptions(NodeRole.BROKER, createCluster(3, 3)))
        .contains("-Xmx384m", "-XX:TieredStopAtLevel=1");
  }

  @Test
  void compilesEarlyOnlyWithACoreForEachNode() {
    ClusterDescriptor cluster = createCluster(3, 6);

    assertThat(new MachineSize(12, 128 << 10).chooseJavaOptions(NodeRole.GATEWAY, cluster))
        .noneMatch(option -> option.contains("Tier4"));
    assertThat(new MachineSize(8, 32 << 10).chooseJavaOptions(NodeRole.GATEWAY, cluster))
        .contains("-XX:Tier4InvocationThreshold=50000");
  }

  @Test
  void usesEarlyC1OnlyOnAtMostFourCoresWithAtLeastTwoNodesPerCore() {
    String threshold = "-XX:Tier3InvocationThreshold=6";
    MachineSize fourCores = new MachineSize(4, 16 << 10);

    for (NodeRole role : NodeRole.values()) {
      assertThat(fourCores.chooseJavaOptions(role, createCluster(3, 3)))
          .contains("-XX:TieredStopAtLevel=1", threshold);
      assertThat(fourCores.chooseJavaOptions(role, createCluster(3, 2)))
          .doesNotContain("-XX:TieredStopAtLevel=1", threshold);
      assertThat(new MachineSize(5, 16 << 10).chooseJavaOptions(role, createCluster(3, 6)))
          .doesNotContain("-XX:TieredStopAtLevel=1", threshold);
    }
  }

  @Test
  void keepsOptimizingCompilerForTlsOnCrowdedMachine() {
    LaunchSettings tls =
        new LaunchSettings("host", "host", "credentials", null, null, Map.of(), null);
    ClusterDescriptor crowded = createCluster(3, 200).withSettings(tls);

    assertThat(new MachineSize(32, 128 << 10).chooseJavaOptions(NodeRole.WORKER, crowded))
        .doesNotContain("-XX:TieredStopAtLevel=1");
    assertThat(new MachineSize(4, 16 << 10).chooseJavaOptions(NodeRole.GATEWAY, crowded))
        .doesNotContain("-XX:TieredStopAtLevel=1");
  }

  private static ClusterDescriptor createCluster(int brokerCount, int workerCount) {
    return new ClusterLayout(
            ClusterLayout.createLocalCluster(3, brokerCount, 8100, LaunchSettings.LOOPBACK))
        .growRole(NodeRole.GATEWAY, 2)
        .growRole(NodeRole.WORKER, workerCount)
        .buildDescriptor();
  }
}
