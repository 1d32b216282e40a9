package dev.ridethrough.verification.run;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class CheckCommandTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "4, 0", "4, 4"})
  void refusesDurationAtWhichOtherShardsStopInsideWindow(int shardCount, int shardIndex) {
    CheckCommand command =
        CommandLine.populateCommand(
            new CheckCommand(),
            "--url=http://127.0.0.1:1",
            "--start-time=2027-01-01T00:00:00Z",
            "--duration=235s",
            "--shard-count=" + shardCount,
            "--shard-index=" + shardIndex);

    assertThatIllegalArgumentException()
        .isThrownBy(command::call)
        .withMessageContaining("give every shard --duration=240000ms");
  }
}
