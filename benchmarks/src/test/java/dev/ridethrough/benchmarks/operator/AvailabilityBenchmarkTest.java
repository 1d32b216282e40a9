package dev.ridethrough.benchmarks.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AvailabilityBenchmarkTest {
  private static final int METER_COUNT = 45_000;

  private static List<AvailabilityBenchmark.Outcome> outcomes;

  @BeforeAll
  static void measureOutcomes() throws IOException {
    AvailabilityBenchmark benchmark = new AvailabilityBenchmark();
    benchmark.options.jobFile = Path.of("../examples/gridwell.yaml");
    benchmark.options.meterCount = METER_COUNT;
    benchmark.options.readingsPerSecond = 10_000;
    benchmark.options.feederCount = 60;
    benchmark.options.districtCount = 10;
    benchmark.options.partitionCount = 4;

    outcomes = benchmark.measureOutcomes();
  }

  @Test
  void everyDistrictIsAvailableAtEveryPhaseWhenAllPartitionsAreRestored() {
    assertThat(outcomes)
        .allMatch(outcome -> outcome.violationCount() == 0 && outcome.unavailableGroupCount() == 0);
    assertBackupSizes(9 * METER_COUNT / 8, METER_COUNT / 3);
  }

  @Test
  @ExpectedToFail(
      value = "a backup lists every present key, also those whose values it omits",
      withExceptions = AssertionError.class)
  void keepsRankingBackupBelowOneBytePerMeter() {
    assertBackupSizes(METER_COUNT, METER_COUNT / 4);
  }

  private static void assertBackupSizes(int limitBytes, int limitBytesWithOmission) {
    List<AvailabilityBenchmark.Outcome> hintedRankings =
        outcomes.stream()
            .filter(
                outcome ->
                    outcome.queries().contains("district_top20_5m")
                        && outcome.hints() == AvailabilityBenchmark.HintSource.WINDOW)
            .toList();
    assertThat(hintedRankings).isNotEmpty().allMatch(outcome -> outcome.backupBytes() < limitBytes);
    assertThat(hintedRankings)
        .filteredOn(outcome -> outcome.omitsLightKeys() && outcome.phasePercent() > 90)
        .isNotEmpty()
        .allMatch(outcome -> outcome.backupBytes() < limitBytesWithOmission);
  }
}
