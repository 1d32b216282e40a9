package dev.ridethrough.worker.state.approximation;

import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;

/**
 * Estimates from which cut-off on a group may omit its light members. If one of those enters the
 * ranking after a restore, the group is unavailable until replay. The highest score of a
 * partition's light members is a maximum of many, so it is modelled by a Gumbel distribution. See
 * {@code journal/backup-cost.md}.
 */
final class OmissionRisk {
  /** The expected number of unavailable groups if all partitions are restored. */
  private static final double MAX_EXPECTED_FAILURE_COUNT = 0.03;

  /** Whatever the model says, a cut-off must exceed this multiple of the highest score so far. */
  private static final double MAX_SCORE_MARGIN = 1.1;

  /** The deviation of n samples is raised by this share divided by the square root of n. */
  private static final double DEVIATION_MARGIN = 1.2;

  private static final double GUMBEL_SCALE_PER_DEVIATION = Math.sqrt(6) / Math.PI;
  private static final double EULER_CONSTANT = 0.5772;

  private OmissionRisk() {}

  /**
   * Returns the cut-off that a group must exceed.
   *
   * @param scoreUnit converts the scores of {@code samples} to the unit of {@code cutOffs}
   * @param groupSizes the members of each group
   */
  static double computeMinCutOff(
      OmittedKeyStatistics.Samples samples,
      double scoreUnit,
      double[] cutOffs,
      int[] groupSizes,
      int partitionCount) {
    double minCutOff = MAX_SCORE_MARGIN * samples.maxScore() * scoreUnit;
    double deviation = samples.computeDeviation() * scoreUnit;
    double scale =
        GUMBEL_SCALE_PER_DEVIATION
            * deviation
            * (1 + DEVIATION_MARGIN / Math.sqrt(samples.weight()));
    double mode =
        samples.computeMean() * scoreUnit - EULER_CONSTANT * GUMBEL_SCALE_PER_DEVIATION * deviation;
    long memberCount = 0;
    for (int size : groupSizes) {
      memberCount += size;
    }
    int[] groups = IntMapping.createIdentity(cutOffs.length);
    DoubleArrays.quickSortIndirect(groups, cutOffs);
    double failureCount = 0;
    for (int rank = groups.length - 1; rank >= 0 && cutOffs[groups[rank]] > minCutOff; rank--) {
      int group = groups[rank];
      double memberShare = (double) groupSizes[group] / memberCount;
      failureCount +=
          partitionCount * memberShare * StrictMath.exp((mode - cutOffs[group]) / scale);
      if (failureCount > MAX_EXPECTED_FAILURE_COUNT) {
        return cutOffs[group];
      }
    }
    return minCutOff;
  }
}
