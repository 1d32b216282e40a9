package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.plan.Reduction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the members whose values a backup omits. A member is <em>light</em> if its magnitude is
 * within a limit, a fraction of the median expected cut-off. Light members are omitted from the
 * groups whose cut-off is well above every score that a light member has reached in earlier
 * windows. The limit, against which each omitted value was compared, is the certificate.
 */
final class OmissionPolicy {
  /** The limit, as a share of the median hinted cut-off for the covered time. */
  private static final double LIGHT_SHARE = 1.0 / 6;

  /** A group omits nothing if the limit exceeds this share of its own cut-off. */
  private static final double MAX_LIGHT_SHARE = 0.5;

  /** The limit is doubled if more than this share of the members exceed it. */
  private static final double MAX_HEAVY_SHARE = 0.1;

  /** A final cut-off must exceed the limit by this multiple of the highest score in the history. */
  private static final double GAIN_MARGIN = 1.3;

  /**
   * The outcome.
   *
   * @param limitsByMeasure both bounds of each of {@code slots} are from {@code ~limit} to {@code
   *     limit}
   */
  record Selection(BitVector slots, long[] limitsByMeasure) {}

  private final Snapshot snapshot;
  private final MemberTable table;
  private final Completeness completeness;
  private final BitVector listedSlots;
  private final boolean canOmit;

  OmissionPolicy(Snapshot snapshot, Completeness completeness, BitVector listedSlots) {
    this.snapshot = snapshot;
    this.completeness = completeness;
    this.listedSlots = listedSlots;
    table = snapshot.table();
    canOmit = completeness.allowsError() && snapshot.schema().hasMembers() && hasOnlyPlainSums();
  }

  List<RankingForecast> forecastRankings() {
    List<RankingForecast> forecasts = new ArrayList<>();
    for (Reduction reduction : completeness.reductions()) {
      if (completeness.allowsError() && reduction instanceof Reduction.TopMembers ranking) {
        forecasts.add(forecastRanking(ranking));
      }
    }
    return forecasts;
  }

  /** Without a ranking, no reduction reads the values, so all are omitted. */
  Selection selectSlots(List<RankingForecast> forecasts, @Nullable BitVector omittableKeys) {
    BitVector slots = canOmit ? listedSlots : new BitVector();
    if (omittableKeys != null) {
      slots = table.keyIds() == null ? slots.intersectBits(omittableKeys) : new BitVector();
    }
    for (RankingForecast forecast : forecasts) {
      slots = slots.intersectBits(forecast.omittableSlots());
    }
    long[] limits = new long[table.measures().length];
    if (slots.countBits() > 0) {
      Arrays.setAll(limits, index -> findLimit(forecasts, index));
    }
    return new Selection(slots, limits);
  }

  private long findLimit(List<RankingForecast> forecasts, int measureIndex) {
    for (RankingForecast forecast : forecasts) {
      if (forecast.ranking().measureIndex() == measureIndex) {
        return forecast.limit();
      }
    }
    MeasureColumn measure = table.measures()[measureIndex];
    return measure.getLower().mergeMagnitudeBits() | measure.getUpper().mergeMagnitudeBits();
  }

  /** A limit can describe only additive values that are not NULL and fit in a long. */
  private boolean hasOnlyPlainSums() {
    for (int index = 0; index < table.measures().length; index++) {
      MeasureColumn measure = table.measures()[index];
      if (!snapshot.schema().isAdditive(index)
          || measure.hasCarries()
          || listedSlots.subtractBits(measure.getLower().getNonNullSlots()).countBits() > 0) {
        return false;
      }
    }
    return table.measures().length > 0;
  }

  private RankingForecast forecastRanking(Reduction.TopMembers ranking) {
    GainHistory gains = completeness.gains();
    Optional<RankingForecast> forecast =
        gains == null || !canOmit
            ? Optional.empty()
            : completeness
                .findEstimate(ranking, ranking.measureIndex(), snapshot)
                .map(estimate -> forecastOmission(ranking, estimate, gains));
    return forecast.orElseGet(() -> RankingForecast.fromSnapshot(snapshot, ranking, completeness));
  }

  /** Reads every listed value once; the rest of the forecast reads only the heavy members. */
  private RankingForecast forecastOmission(
      Reduction.TopMembers ranking, ScaleHints.Estimate estimate, GainHistory gains) {
    double[] hinted = estimate.scaleMagnitudes(Double.POSITIVE_INFINITY);
    long limit = (long) (LIGHT_SHARE * RankingForecast.computeScale(hinted));
    BitVector lightSlots = findLightSlots(table.measures()[ranking.measureIndex()], limit);
    if (lightSlots.countBits() < (1 - MAX_HEAVY_SHARE) * listedSlots.countBits()
        && limit < Long.MAX_VALUE / 2) {
      limit *= 2;
      lightSlots = findLightSlots(table.measures()[ranking.measureIndex()], limit);
    }
    GainHistory.Key key =
        GainHistory.Key.fromRemainingFraction(ranking, completeness.getRemainingFraction());
    BitVector allLightSlots = lightSlots;
    if (table.keyIds() == null) {
      // The keys that an increment does not list are as light as they were.
      allLightSlots = snapshot.tracker().findLightKeys(ranking).subtractBits(listedSlots);
      allLightSlots.addAll(lightSlots);
      snapshot
          .tracker()
          .addTrial(new BackupTracker.Trial(gains, key, estimate.scale(), allLightSlots));
    }
    double[] firstScores =
        findFirstScores(ranking, table.presentSlots().subtractBits(allLightSlots));
    double[] cutOffs = estimate.scaleMagnitudes(RankingForecast.computeScale(firstScores));
    double minCutOff =
        (limit + GAIN_MARGIN * gains.estimateMaxScore(key) * estimate.scale())
            / estimate.remainingGrowth();
    byte[] omittingGroups = new byte[cutOffs.length];
    for (int group = 0; group < cutOffs.length; group++) {
      // A group without a heavy member may have fallen far below its hint.
      double cutOff = firstScores[group] > limit ? cutOffs[group] : 0;
      boolean omits = cutOff > minCutOff && limit < MAX_LIGHT_SHARE * cutOff;
      omittingGroups[group] = (byte) (omits ? 1 : 0);
      cutOffs[group] = RankingForecast.HINT_SHARE * cutOff;
    }
    return new RankingForecast(
        ranking, cutOffs, SlotFilters.selectGroups(lightSlots, table, omittingGroups), limit);
  }

  private BitVector findLightSlots(MeasureColumn measure, long limit) {
    BitVector slots =
        listedSlots.subtractBits(SlotFilters.findLargeValues(measure.getLower().getLows(), limit));
    return measure.isExact()
        ? slots
        : slots.subtractBits(SlotFilters.findLargeValues(measure.getUpper().getLows(), limit));
  }

  /** A group without a heavy member gets the lowest positive score, which lowers the scale. */
  private double[] findFirstScores(Reduction.TopMembers ranking, BitVector heavySlots) {
    long[] values = table.getRankedValues(ranking).getLows();
    long complement = ranking.descending() ? 0 : -1;
    long[] maxScores = new long[table.groupCount()];
    for (int slot : heavySlots.listIndexes()) {
      int group = table.groupOfSlot()[slot];
      maxScores[group] = Math.max(maxScores[group], values[slot] ^ complement);
    }
    double[] scores = new double[maxScores.length];
    Arrays.setAll(scores, group -> Math.max(Double.MIN_NORMAL, (double) maxScores[group]));
    return scores;
  }
}
