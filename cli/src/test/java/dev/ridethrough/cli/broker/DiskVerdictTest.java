package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.cli.broker.DiskVerdict.Current;
import dev.ridethrough.cli.broker.DiskVerdict.Outdated;
import dev.ridethrough.cli.broker.DiskVerdict.Pending;
import dev.ridethrough.runtime.config.Endpoint;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Judges the disk of broker 0 among four brokers, of which the last is no controller. */
class DiskVerdictTest {
  private static final OptionalLong NO_FILE = OptionalLong.empty();
  private static final BrokerTopology TOPOLOGY =
      new BrokerTopology(
          IntStream.range(0, 4).mapToObj(index -> new Endpoint("host-" + index, 9092)).toList());

  @Test
  void foundsClusterWhenNoControllerHasSeenTheBroker() {
    assertThat(judgeDisk(0, NO_FILE, createReport(1, null, 0), createReport(2, 2, 0)))
        .isEqualTo(new Current());
  }

  @Test
  void waitsForEveryOtherController() {
    assertThat(judgeDisk(50, NO_FILE, createReport(1, 2, 50), createReport(3, 2, 50)))
        .isInstanceOf(Pending.class);
    assertThat(judgeDisk(50, NO_FILE, createReport(1, 2, 50), createReport(2, null, 49)))
        .isEqualTo(new Current());
  }

  @Test
  void replacesDiskThatOneWitnessKnowsToBeOld() {
    assertThat(judgeDisk(50, NO_FILE, createReport(1, 2, 40), createReport(2, 2, 51)))
        .isEqualTo(new Outdated(51));
    assertThat(judgeDisk(0, OptionalLong.of(9), createReport(1, 2, 8), createReport(2, 2, 0)))
        .isEqualTo(new Outdated(9));
  }

  @Test
  void leavesOldDiskUntouchedUntilQuorumCanRefillIt() {
    assertThat(
            judgeDisk(
                50,
                NO_FILE,
                createReport(1, 2, 60),
                createReport(2, null, 60),
                createReport(3, 2, 60)))
        .isInstanceOf(Pending.class);
  }

  @Test
  void waitsWhileAnotherControllerStillNamesItAsLeader() {
    assertThat(judgeDisk(0, NO_FILE, createReport(1, 0, 60), createReport(2, 2, 60)))
        .isInstanceOf(Pending.class);
  }

  @Test
  void trustsWitnessFileUnlessBrokerContradictsIt() {
    assertThat(judgeDisk(50, OptionalLong.of(50))).isEqualTo(new Current());
    assertThat(judgeDisk(50, OptionalLong.of(50), createReport(1, 2, 70)))
        .isInstanceOf(Pending.class);
  }

  private static DiskVerdict judgeDisk(
      long generation, OptionalLong file, WitnessReport... reports) {
    return DiskVerdict.judgeDisk(
        TOPOLOGY,
        0,
        generation,
        file,
        Stream.of(reports).collect(Collectors.toMap(WitnessReport::nodeId, Function.identity())));
  }

  private static WitnessReport createReport(
      int nodeId, Integer quorumLeaderId, long witnessedGeneration) {
    DiskHistory history = new DiskHistory(1, null, Map.of(0, witnessedGeneration));
    return WitnessReport.decodeReport(
        new WitnessReport(TOPOLOGY.getClusterId(), nodeId, quorumLeaderId, history).encodeReport());
  }
}
