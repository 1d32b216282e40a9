package dev.ridethrough.benchmarks.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class AvailabilityBenchmarkTest {
  private static final int METER_COUNT = 45_000;

  @Test
  void everyDistrictIsAvailableAtEveryPhaseWhenAllPartitionsAreRestored() throws IOException {
    AvailabilityBenchmark benchmark = new AvailabilityBenchmark();
    benchmark.options.jobFile = Path.of("../examples/gridwell.yaml");
    benchmark.options.meterCount = METER_COUNT;
    benchmark.options.readingsPerSecond = 10_000;
    benchmark.options.feederCount = 60;
    benchmark.options.districtCount = 10;
    benchmark.options.partitionCount = 4;

    List<AvailabilityBenchmark.Outcome> outcomes = benchmark.measureOutcomes();

    assertThat(outcomes)
        .allMatch(outcome -> outcome.violationCount() == 0 && outcome.unavailableGroupCount() == 0);
    List<AvailabilityBenchmark.Outcome> hintedRankings =
        outcomes.stream()
            .filter(
                outcome ->
                    outcome.queries().contains("district_top20_5m")
                        && outcome.hints() == AvailabilityBenchmark.HintSource.WINDOW)
            .toList();
    assertThat(hintedRankings)
        .isNotEmpty()
        .allMatch(outcome -> outcome.backupBytes() < 9 * METER_COUNT / 8);
    assertThat(hintedRankings)
        .filteredOn(outcome -> outcome.omitsLightKeys() && outcome.phasePercent() > 90)
        .isNotEmpty()
        .allMatch(outcome -> outcome.backupBytes() < METER_COUNT / 3);
  }
}
