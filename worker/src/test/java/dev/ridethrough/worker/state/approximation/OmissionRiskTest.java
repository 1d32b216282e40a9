package dev.ridethrough.worker.state.approximation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import org.junit.jupiter.api.Test;

class OmissionRiskTest {
  private static final double[] CUT_OFFS = {0.6, 0.8, 1.0, 1.2};
  private static final int[] GROUP_SIZES = {10, 100, 1_000, 10_000};

  @Test
  void requiresOnlyMarginAboveConstantScores() {
    assertThat(computeMinCutOff(0.5, 0.5, 240)).isBetween(0.5, 0.6);
  }

  @Test
  void keepsMoreGroupsWhenScoresVaryBelowSameMaximum() {
    assertThat(computeMinCutOff(0.2, 0.5, 240)).isGreaterThanOrEqualTo(1.0);
  }

  @Test
  void keepsMoreGroupsWhenJobHasMorePartitions() {
    assertThat(computeMinCutOff(0.2, 0.5, 4)).isLessThan(computeMinCutOff(0.2, 0.5, 240));
  }

  private static double computeMinCutOff(double lowScore, double highScore, int partitionCount) {
    OmittedKeyStatistics statistics = new OmittedKeyStatistics();
    OmittedKeyStatistics.Key key =
        new OmittedKeyStatistics.Key(new Reduction.TopMembers(0, 0, true, 20), 1);
    for (int index = 0; index < 100; index++) {
      statistics.addSample(key, index % 2 == 0 ? lowScore : highScore);
    }
    return OmissionRisk.computeMinCutOff(
        statistics.findSamples(key), 1, CUT_OFFS, GROUP_SIZES, partitionCount);
  }
}
