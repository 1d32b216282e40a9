package dev.ridethrough.cli.broker;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Whether a starting broker's disk holds everything that the broker ever confirmed. */
sealed interface DiskVerdict {
  /** No witness has seen a later generation. The broker may vote at once. */
  record Current() implements DiskVerdict {}

  /** The disk is empty or old, and the other brokers have formed a quorum to refill it. */
  record Outdated(long witnessedGeneration) implements DiskVerdict {}

  /** The broker must not start until more of the other brokers are running. */
  record Pending(String reason) implements DiskVerdict {}

  /**
   * Decides from the reports received so far.
   *
   * <p>Whatever the broker confirmed, it confirmed while in contact with a controller, but that may
   * have been any one of them. So only all other controllers together can vouch for the disk.
   *
   * @param localWitness the generation in a witness file on another disk, which suffices alone
   */
  static DiskVerdict judgeDisk(
      BrokerTopology topology,
      int nodeId,
      long diskGeneration,
      OptionalLong localWitness,
      Map<Integer, WitnessReport> reports) {
    long witnessedGeneration = localWitness.orElse(0);
    for (WitnessReport report : reports.values()) {
      witnessedGeneration =
          Math.max(witnessedGeneration, report.history().getWitnessedGeneration(nodeId));
    }
    if (witnessedGeneration > diskGeneration) {
      // Kafka halts on a new disk if a peer still names that broker as the quorum's leader.
      long quorumMemberCount =
          reports.values().stream()
              .filter(report -> topology.isController(report.nodeId()))
              .map(WitnessReport::quorumLeaderId)
              .filter(leaderId -> leaderId != null && leaderId != nodeId)
              .count();
      return quorumMemberCount >= topology.getQuorumSize()
          ? new Outdated(witnessedGeneration)
          : new Pending(
              ("the disk is empty, old or corrupt (generation=%d, witnessed=%d), and the other"
                      + " controllers have yet to form a quorum that can refill it")
                  .formatted(diskGeneration, witnessedGeneration));
    }
    List<String> silentControllers =
        IntStream.range(0, topology.listControllers().size())
            .filter(otherId -> otherId != nodeId && !reports.containsKey(otherId))
            .mapToObj(otherId -> topology.brokers().get(otherId).toString())
            .toList();
    return localWitness.isPresent() || silentControllers.isEmpty()
        ? new Current()
        : new Pending("the brokers %s have yet to vouch for the disk".formatted(silentControllers));
  }
}
