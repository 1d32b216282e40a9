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
    assertThat(judgeDisk(0, NO_FILE, createReport(1, false, 0), createReport(2, true, 0)))
        .isEqualTo(new Current());
  }

  @Test
  void waitsForEveryOtherController() {
    assertThat(judgeDisk(50, NO_FILE, createReport(1, true, 50), createReport(3, true, 50)))
        .isInstanceOf(Pending.class);
    assertThat(judgeDisk(50, NO_FILE, createReport(1, true, 50), createReport(2, false, 49)))
        .isEqualTo(new Current());
  }

  @Test
  void replacesDiskThatOneWitnessKnowsToBeOld() {
    assertThat(judgeDisk(50, NO_FILE, createReport(1, true, 40), createReport(2, true, 51)))
        .isEqualTo(new Outdated(51));
    assertThat(judgeDisk(0, OptionalLong.of(9), createReport(1, true, 8), createReport(2, true, 0)))
        .isEqualTo(new Outdated(9));
  }

  @Test
  void leavesOldDiskUntouchedUntilQuorumCanRefillIt() {
    assertThat(
            judgeDisk(
                50,
                NO_FILE,
                createReport(1, true, 60),
                createReport(2, false, 60),
                createReport(3, true, 60)))
        .isInstanceOf(Pending.class);
  }

  @Test
  void trustsWitnessFileUnlessBrokerContradictsIt() {
    assertThat(judgeDisk(50, OptionalLong.of(50))).isEqualTo(new Current());
    assertThat(judgeDisk(50, OptionalLong.of(50), createReport(1, true, 70)))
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
      int nodeId, boolean verified, long witnessedGeneration) {
    DiskHistory history = new DiskHistory(1, null, Map.of(0, witnessedGeneration));
    return WitnessReport.decodeReport(
        new WitnessReport(TOPOLOGY.getClusterId(), nodeId, verified, history).encodeReport());
  }
}
