package dev.ridethrough.worker.state.approximation;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.measure.SlotFilters;
import dev.ridethrough.worker.state.partial.PartialBuilder;
import dev.ridethrough.worker.state.partial.ReductionOperator;
import dev.ridethrough.worker.state.segment.BackupTracker;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import dev.ridethrough.worker.state.segment.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the members whose values a backup omits. A member is <em>light</em> if its magnitude is
 * within a limit, which most members keep to. Light members are omitted from the groups whose
 * cut-off is well above every score that a light member has reached in earlier windows. The limit,
 * against which each omitted value was compared, is the certificate.
 */
public final class OmissionPolicy {
  /** The share of the members that should exceed the limit. */
  private static final double HEAVY_SHARE = 0.04;

  private static final int SAMPLE_COUNT = 512;

  /** With fewer keys, an open-pane backup's time matters less than its size. */
  private static final int MIN_LARGE_KEY_COUNT = 16_384;

  /** The highest limit, as a share of the median hinted cut-off for the covered time. */
  private static final double MAX_MEDIAN_SHARE = 1.0 / 3;

  /**
   * A group whose first score is below this share of that median may have fallen below its hint.
   */
  private static final double MIN_FIRST_SHARE = 1.0 / 6;

  /** A group omits nothing if the limit exceeds this share of its own cut-off. */
  private static final double MAX_LIGHT_SHARE = 0.4;

  /** Fewer groups are unlikely to have most of the members, so they omit nothing. */
  private static final double MIN_OMITTING_SHARE = 0.25;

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

  private final boolean canOmit;

  /** Whether light members are omitted although no earlier window has shown that this is safe. */
  private final boolean isOptimistic;

  public OmissionPolicy(Snapshot snapshot, Completeness completeness) {
    this(snapshot, completeness, false);
  }

  private OmissionPolicy(Snapshot snapshot, Completeness completeness, boolean isOptimistic) {
    this.isOptimistic = isOptimistic;
    this.snapshot = snapshot;
    this.completeness = completeness;
    table = snapshot.table();
    canOmit =
        allowsOmission(snapshot.schema(), completeness)
            && table.keyIds() == null
            && (isOptimistic || table.measures().length > 0)
            && hasOnlyPlainValues();
  }

  /** Creates the policy of a backup whose only alternative is none. */
  static OmissionPolicy createOptimistic(Snapshot snapshot, Completeness completeness) {
    return new OmissionPolicy(snapshot, completeness, true);
  }

  /** Returns whether the queries and their budget allow a backup to omit values. */
  public static boolean allowsOmission(AggregationSchema schema, Completeness completeness) {
    return completeness.allowsError()
        && schema.hasMembers()
        && IntStream.range(0, schema.getMeasureCount()).allMatch(schema::isAdditive)
        && completeness.reductions().stream()
            .map(ReductionOperator::createOperator)
            .allMatch(ReductionOperator::allowsOmission);
  }

  Selection selectSlots() {
    return selectSlots(forecastRankings(), null);
  }

  /**
   * Returns whether a large open-pane backup should keep exact values. Those are faster to encode
   * and to restore than rounded ones, and an increment of few keys is faster to encode than a
   * summary.
   */
  public boolean favorsExactOpenPaneBackup(
      @Nullable BitVector changedKeys, @Nullable BitVector omittableKeys) {
    OmittedKeyStatistics gains = completeness.gains();
    int keyCount = table.presentSlots().countBits();
    if (gains == null || keyCount < MIN_LARGE_KEY_COUNT || !snapshot.schema().hasMembers()) {
      return false;
    }
    return !canOmit
        || (changedKeys != null && changedKeys.countBits() <= keyCount / 2)
        || (omittableKeys != null && omittableKeys.countBits() <= keyCount / 2)
        || completeness.reductions().stream()
            .anyMatch(
                reduction ->
                    reduction instanceof Reduction.TopMembers ranking
                        && !shouldSampleOmission(ranking, gains));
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
    BitVector slots = canOmit ? table.presentSlots() : new BitVector();
    if (omittableKeys != null) {
      slots = slots.intersectBits(omittableKeys);
    }
    for (RankingForecast forecast : forecasts) {
      slots = slots.intersectBits(forecast.omittableSlots());
    }
    long[] limits = new long[table.measures().length];
    // A summary that keeps most keys is slower to encode and to restore than all values.
    if (2L * slots.countBits() <= table.presentSlots().countBits()) {
      return new Selection(new BitVector(), limits);
    }
    Arrays.setAll(limits, index -> findLimit(forecasts, index));
    return new Selection(slots, limits);
  }

  /**
   * Where the history rules omission out, a few backups still try it, to keep the history current.
   */
  private boolean shouldSampleOmission(Reduction.TopMembers ranking, OmittedKeyStatistics gains) {
    ScaleHints.Estimate estimate =
        completeness.findEstimate(ranking, ranking.measureIndex(), snapshot).orElse(null);
    if (estimate == null) {
      return false;
    }
    double medianCutOff =
        PartialBuilder.computeScale(estimate.scaleMagnitudes(Double.POSITIVE_INFINITY));
    OmittedKeyStatistics.Key key =
        OmittedKeyStatistics.Key.fromRemainingFraction(
            ranking, completeness.getRemainingFraction());
    return medianCutOff > computeMinCutOff(0, gains.estimateMaxScore(key), estimate)
        || gains.tryAcquireSample();
  }

  private static double computeMinCutOff(
      long limit, double maxScore, ScaleHints.Estimate estimate) {
    return (limit + GAIN_MARGIN * maxScore * estimate.scale()) / estimate.remainingGrowth();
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

  /** A limit can describe only values that are not NULL and fit in a long. */
  private boolean hasOnlyPlainValues() {
    for (int index = 0; index < table.measures().length; index++) {
      MeasureColumn measure = table.measures()[index];
      if (measure.hasCarries()
          || table.presentSlots().subtractBits(measure.getLower().getNonNullSlots()).countBits()
              > 0) {
        return false;
      }
    }
    return true;
  }

  private RankingForecast forecastRanking(Reduction.TopMembers ranking) {
    OmittedKeyStatistics gains = completeness.gains();
    Optional<RankingForecast> forecast =
        gains == null || !canOmit
            ? Optional.empty()
            : completeness
                .findEstimate(ranking, ranking.measureIndex(), snapshot)
                .map(estimate -> forecastOmission(ranking, estimate, gains));
    return forecast.orElseGet(() -> RankingForecast.fromSnapshot(snapshot, ranking, completeness));
  }

  /** Reads every value once; the rest of the forecast reads only the heavy members. */
  private RankingForecast forecastOmission(
      Reduction.TopMembers ranking, ScaleHints.Estimate estimate, OmittedKeyStatistics gains) {
    double[] hinted = estimate.scaleMagnitudes(Double.POSITIVE_INFINITY);
    MeasureColumn measure = table.measures()[ranking.measureIndex()];
    double medianCutOff = PartialBuilder.computeScale(hinted);
    long limit = Math.min(sampleLimit(measure), (long) (MAX_MEDIAN_SHARE * medianCutOff));
    BitVector lightSlots = SlotFilters.selectSmallSlots(table.presentSlots(), measure, limit);
    OmittedKeyStatistics.Key key =
        OmittedKeyStatistics.Key.fromRemainingFraction(
            ranking, completeness.getRemainingFraction());
    snapshot.tracker().addTrial(new BackupTracker.Trial(gains, key, estimate.scale(), lightSlots));
    double[] firstScores = findFirstScores(ranking, table.presentSlots().subtractBits(lightSlots));

    double[] cutOffs = estimate.scaleMagnitudes(PartialBuilder.computeScale(firstScores));
    double maxScore = gains.estimateMaxScore(key);
    double minCutOff =
        computeMinCutOff(
            limit, isOptimistic && Double.isInfinite(maxScore) ? 0 : maxScore, estimate);

    byte[] keptGroups = new byte[cutOffs.length];
    int omittingCount = 0;
    for (int group = 0; group < cutOffs.length; group++) {
      double cutOff =
          firstScores[group] > Math.max(limit, MIN_FIRST_SHARE * medianCutOff) ? cutOffs[group] : 0;
      boolean omits = cutOff > minCutOff && limit < MAX_LIGHT_SHARE * cutOff;
      keptGroups[group] = (byte) (omits ? 0 : 1);
      omittingCount += omits ? 1 : 0;
      cutOffs[group] = RankingForecast.HINT_SHARE * cutOff;
    }
    BitVector omittableSlots =
        omittingCount < MIN_OMITTING_SHARE * cutOffs.length
            ? new BitVector()
            : lightSlots.subtractBits(
                snapshot.dictionary().getGroupMask(key.phase()).findMembers(table, keptGroups));
    return new RankingForecast(ranking, cutOffs, omittableSlots, limit);
  }

  /** Returns a magnitude that about {@link #HEAVY_SHARE} of the present members exceed. */
  private long sampleLimit(MeasureColumn measure) {
    long[] values = measure.getUpper().getLows();
    long[] magnitudes = new long[Math.min(SAMPLE_COUNT, table.slotCount())];
    int count = 0;
    for (int index = 0; index < magnitudes.length; index++) {
      int slot = (int) ((long) index * table.slotCount() / magnitudes.length);
      if (table.presentSlots().isSet(slot)) {
        magnitudes[count++] = values[slot] ^ values[slot] >> 63;
      }
    }
    Arrays.sort(magnitudes, 0, count);
    return count == 0 ? 0 : magnitudes[(int) ((1 - HEAVY_SHARE) * count)];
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
