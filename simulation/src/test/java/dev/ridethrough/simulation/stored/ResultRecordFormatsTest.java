package dev.ridethrough.simulation.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The kinds of result record that the samples of whole logs lack. Never change an existing line.
 */
class ResultRecordFormatsTest {
  private static final UUID KEY = new UUID(1, 2);

  private final ResultRecordCodec codec =
      new ResultRecordCodec(JobPlanner.planJob(SampleCluster.JOB_FILE, new ClusterSize(1, 1)));

  static Stream<Arguments> listSamples() {
    return Stream.of(
        Arguments.of(
            "030b096e6f20776f726b65720101904e88270390c802",
            new ResultRecord.UnavailableWindows(
                "no worker", List.of(new ResultRecord.WindowRange(1, 10_000, 5_000, 3, 21_000)))),
        Arguments.of(
            "030c01000000000000000200000000000000030000000000000004000000000000000501904e0700a09c01",
            new ResultRecord.SinkProgress(
                KEY,
                new UUID(3, 4),
                new SinkPosition(5, 1, 10_000),
                new SinkPosition(7, 0, 20_000))),
        Arguments.of(
            "030d0201000000000000000200000000000000e0d403",
            new ResultRecord.SinkAssignment(2, KEY, 60_000)),
        Arguments.of(
            "030e0101914e00",
            new ResultRecord.Progress(List.of(TimeRanges.of(1, 10_001), TimeRanges.EMPTY), true)));
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void readsSampleOfVersion3(String hexText, ResultRecord expected) {
    assertThat(codec.decodeRecord(HexFormat.of().parseHex(hexText))).isEqualTo(expected);
  }
}
