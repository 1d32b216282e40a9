package dev.ridethrough.verification.faults;

import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Drops or throttles the packets between some nodes and the others, with tc on the loopback device
 * of the sandbox's namespace. A node's packets are known by its listening ports and by the source
 * address that fault_shim.c gives it. The checker's own clients still reach every node, so an
 * isolated gateway gets the chance to serve stale results.
 */
public final class NetworkFaults {
  /** What happens to the packets that cross the boundary. */
  enum Impairment {
    DROP_BOTH,
    DROP_INBOUND,
    DROP_OUTBOUND,
    THROTTLE
  }

  private NetworkFaults() {}

  static void impairNodes(List<Node> nodes, Impairment impairment) {
    List<String> sources = listSourceMatches(nodes);
    List<String> targets = listTargetMatches(nodes);
    String clientAddress = formatAddress(ProcessHandle.current().pid());
    List<String> commands = listQueueCommands(impairment == Impairment.THROTTLE ? 100 : 0);
    // The flow ID 1:0 bypasses all classes.
    commands.add(formatFilter(1, "match ip src " + clientAddress, "1:0"));
    commands.add(formatFilter(1, "match ip dst " + clientAddress, "1:0"));
    commands.addAll(listPairFilters(sources, targets, "1:0"));
    if (impairment != Impairment.DROP_INBOUND) {
      sources.forEach(source -> commands.add(formatFilter(2, source, "1:2")));
    }
    if (impairment != Impairment.DROP_OUTBOUND) {
      targets.forEach(target -> commands.add(formatFilter(2, target, "1:2")));
    }
    runTrafficControl(commands);
  }

  /**
   * Drops {@code lossPercent} of the packets from and to {@code nodes}. Not every kernel has netem,
   * so this drops a pseudorandom subset of the values of the IP identification's low byte, which
   * each connection increments for every packet, retransmissions included.
   */
  public static void dropPackets(List<Node> nodes, int lossPercent) {
    List<String> identifications =
        new Random(lossPercent)
            .ints(1, 256) // Every SYN-ACK has the identification 0.
            .distinct()
            .limit(Math.min(255, Math.round(2.56 * lossPercent)))
            .mapToObj(value -> "match u8 " + value + " 0xff at 5")
            .toList();
    List<String> commands = listQueueCommands(0);
    commands.addAll(listPairFilters(listSourceMatches(nodes), identifications, "1:2"));
    commands.addAll(listPairFilters(listTargetMatches(nodes), identifications, "1:2"));
    runTrafficControl(commands);
  }

  /** Drops the packets between {@code nodes} and {@code otherNodes}, and no others. */
  public static void breakLink(List<Node> nodes, List<Node> otherNodes) {
    List<String> commands = listQueueCommands(0);
    commands.addAll(
        listPairFilters(listSourceMatches(nodes), listTargetMatches(otherNodes), "1:2"));
    commands.addAll(
        listPairFilters(listSourceMatches(otherNodes), listTargetMatches(nodes), "1:2"));
    runTrafficControl(commands);
  }

  /** Restores the network; throws AssertionError if the impairment never applied to a packet. */
  public static void healNetwork() {
    String statistics =
        Commands.runChecked("tc", "-s", "qdisc", "show", "dev", "lo", "parent", "1:2").stdout();
    runTrafficControl(List.of("qdisc del dev lo root"));
    if (statistics.contains("Sent 0 bytes 0 pkt (dropped 0,")) {
      throw new AssertionError("the network fault matched no packet: " + statistics);
    }
  }

  private static void runTrafficControl(List<String> commands) {
    if (!Sandbox.hasNetworkNamespace()) {
      throw new IllegalStateException("network faults require the sandbox's network namespace");
    }
    Commands.runChecked(
        "sh", "-c", "printf '%s\\n' \"$1\" | tc -batch -", "sh", String.join("\n", commands));
  }

  /** The flow ID 1:2 gets a throttled queue, which drops everything if {@code packetLimit} is 0. */
  private static List<String> listQueueCommands(int packetLimit) {
    return new ArrayList<>(
        List.of(
            "qdisc add dev lo root handle 1: htb",
            "class add dev lo parent 1: classid 1:2 htb rate 20mbit quantum 65536",
            "qdisc add dev lo parent 1:2 pfifo limit " + packetLimit));
  }

  private static List<String> listPairFilters(
      List<String> sources, List<String> targets, String flowId) {
    return sources.stream()
        .flatMap(
            source ->
                targets.stream().map(target -> formatFilter(1, source + " " + target, flowId)))
        .toList();
  }

  private static List<String> listSourceMatches(List<Node> nodes) {
    return listMatches(nodes, "src", "sport");
  }

  private static List<String> listTargetMatches(List<Node> nodes) {
    return listMatches(nodes, "dst", "dport");
  }

  private static List<String> listMatches(List<Node> nodes, String addressField, String portField) {
    return Stream.concat(
            nodes.stream()
                .map(node -> "match ip " + addressField + " " + formatAddress(node.pid())),
            listListeningPorts(nodes).stream()
                .map(port -> "match ip " + portField + " " + port + " 0xffff"))
        .toList();
  }

  private static String formatFilter(int priority, String matches, String flowId) {
    return "filter add dev lo parent 1: protocol ip prio %d u32 %s flowid %s"
        .formatted(priority, matches, flowId);
  }

  private static String formatAddress(long pid) {
    return "127.%d.%d.%d/32".formatted(64 + (pid >> 16), pid >> 8 & 255, pid & 255);
  }

  private static List<String> listListeningPorts(List<Node> nodes) {
    return Commands.runChecked("ss", "-ltnpH")
        .stdout()
        .lines()
        .filter(line -> nodes.stream().anyMatch(node -> line.contains("pid=" + node.pid() + ",")))
        .map(line -> line.split("\\s+")[3])
        .map(endpoint -> endpoint.substring(endpoint.lastIndexOf(':') + 1))
        .toList();
  }
}
