package dev.ridethrough.worker.state.approximation;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.measure.TopCandidates;
import dev.ridethrough.worker.state.measure.TopSelection;
import dev.ridethrough.worker.state.partial.PartialBuilder;
import dev.ridethrough.worker.state.segment.Snapshot;
import java.util.Arrays;

/**
 * A prediction of how a ranking will end, in scores (see {@link TopSelection}). It decides only
 * what a backup keeps; a wrong prediction makes a group unavailable, not wrong.
 *
 * @param cutOffs by group, a low estimate of the last served score, which assumes no further input;
 *     0 if it may not be positive
 * @param omittableSlots members that are not expected to reach the ranking
 * @param limit both bounds of an omittable member are from {@code ~limit} to {@code limit}
 */
record RankingForecast(
    Reduction.TopMembers ranking, double[] cutOffs, BitVector omittableSlots, long limit) {
  /** The share of a hinted cut-off that the next window is assumed to reach. */
  static final double HINT_SHARE = 0.8;

  /** Returns a forecast that omits nothing. It takes a pass over all members. */
  static RankingForecast fromSnapshot(
      Snapshot snapshot, Reduction.TopMembers ranking, Completeness completeness) {
    TopCandidates.Scores scores =
        TopCandidates.computeScores(snapshot.table(), ranking)
            .orElseGet(
                () -> new TopSelection(snapshot.table(), ranking).computeScores(ranking.limit()));
    double[] cutOffs =
        Arrays.stream(scores.minScores()).mapToDouble(score -> Math.max(0, score)).toArray();
    if (snapshot.schema().isAdditive(ranking.measureIndex())) {
      double scale =
          PartialBuilder.computeScale(
              Arrays.stream(scores.firstScores()).asDoubleStream().toArray());
      completeness
          .findEstimate(ranking, ranking.measureIndex(), snapshot)
          .map(estimate -> estimate.scaleMagnitudes(scale))
          .ifPresent(
              hinted ->
                  Arrays.setAll(
                      cutOffs, group -> Math.max(cutOffs[group], HINT_SHARE * hinted[group])));
    }
    return new RankingForecast(ranking, cutOffs, new BitVector(), 0);
  }
}
