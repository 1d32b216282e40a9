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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the members whose values a backup omits. A member is <em>light</em> if its magnitude is
 * within a limit, which most members keep to. Light members are omitted from the groups whose
 * cut-off is well above the scores that light members have reached in earlier windows. The limit,
 * against which each omitted value was compared, is the certificate.
 */
public final class OmissionPolicy {
  /**
   * The share of the members that should exceed the limit at a window's end. It rises with the
   * square of the remaining fraction, by the second share for a whole window.
   */
  private static final double FINAL_HEAVY_SHARE = 0.02;

  private static final double EARLY_HEAVY_SHARE = 0.5;

  /** The share if omission is forced. */
  private static final double FORCED_HEAVY_SHARE = 0.3;

  /** The limit is sampled from this many runs of slots, each about as long as a cache line. */
  private static final int SAMPLE_RUN_COUNT = 128;

  private static final int SAMPLE_RUN_LENGTH = 8;

  /** With fewer keys, an open-pane backup's time matters less than its size. */
  private static final int MIN_LARGE_KEY_COUNT = 16_384;

  /** An exact increment is smaller than a summary if at most one key in this many has changed. */
  private static final int INCREMENT_KEY_RATIO = 32;

  /** The highest limit, as a share of the median hinted cut-off for the covered time. */
  private static final double MAX_MEDIAN_SHARE = 1.0 / 4;

  /**
   * A group whose first score is below this share of that median may have fallen below its hint.
   */
  private static final double MIN_FIRST_SHARE = 1.0 / 6;

  /** A group omits nothing if the limit exceeds this share of its own cut-off. */
  private static final double MAX_LIGHT_SHARE = 0.4;

  /** Fewer groups are unlikely to have most of the members, so they omit nothing. */
  private static final double MIN_OMITTING_SHARE = 0.25;

  /**
   * Without a history, an optimistic backup omits from this share of the median cut-off on, plus
   * the second share of it for a whole window that remains.
   */
  private static final double OPTIMISTIC_CUT_OFF_SHARE = 0.5;

  private static final double OPTIMISTIC_GAIN_SHARE = 0.7;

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
  private final Map<Reduction, Optional<ScaleHints.Estimate>> estimates = new HashMap<>();

  /** Whether light members are omitted although no earlier window has shown that this is safe. */
  private final boolean isOptimistic;

  OmissionPolicy(Snapshot snapshot, Completeness completeness) {
    this(snapshot, completeness, false);
  }

  private OmissionPolicy(Snapshot snapshot, Completeness completeness, boolean isOptimistic) {
    this.isOptimistic = isOptimistic;
    this.snapshot = snapshot;
    this.completeness = completeness;
    table = snapshot.table();
    canOmit =
        completeness.allowsError()
            && allowsOmission(snapshot.schema(), completeness.reductions())
            && table.keyIds() == null
            && (isOptimistic || isForced() || table.measures().length > 0)
            && hasOnlyPlainValues();
  }

  /** Creates the policy of a backup whose only alternative is none. */
  static OmissionPolicy createOptimistic(Snapshot snapshot, Completeness completeness) {
    return new OmissionPolicy(snapshot, completeness, true);
  }

  /** Returns whether {@code reductions} allow a backup to omit values. */
  public static boolean allowsOmission(AggregationSchema schema, List<Reduction> reductions) {
    boolean allowsOmission = schema.hasMembers() && !reductions.isEmpty();
    for (int index = 0; allowsOmission && index < schema.getMeasureCount(); index++) {
      allowsOmission = schema.isAdditive(index);
    }
    for (int index = 0; allowsOmission && index < reductions.size(); index++) {
      allowsOmission = ReductionOperator.createOperator(reductions.get(index)).allowsOmission();
    }
    return allowsOmission;
  }

  Selection selectSlots() {
    return selectSlots(forecastRankings(), null);
  }

  /**
   * Returns whether an open-pane backup that omits nothing should keep exact values, which are
   * faster to encode and to restore than rounded ones.
   */
  boolean isLargeRanking() {
    return completeness.gains() != null
        && snapshot.schema().hasMembers()
        && table.slotCount() >= MIN_LARGE_KEY_COUNT
        && table.presentSlots().countBits() >= MIN_LARGE_KEY_COUNT;
  }

  /** Returns false if a summary is impossible, unlikely, or larger than an exact increment. */
  boolean expectsOmission(@Nullable BitVector changedKeys, @Nullable BitVector omittableKeys) {
    OmittedKeyStatistics gains = completeness.gains();
    int keyCount = table.presentSlots().countBits();
    if (gains == null
        || !canOmit
        || (changedKeys != null && changedKeys.countBits() <= keyCount / INCREMENT_KEY_RATIO)
        || (omittableKeys != null && omittableKeys.countBits() <= keyCount / 2)) {
      return false;
    }
    for (Reduction reduction : completeness.reductions()) {
      if (reduction instanceof Reduction.TopMembers ranking
          && !shouldSampleOmission(ranking, gains)) {
        return false;
      }
    }
    return true;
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
    if (!isForced() && 2L * slots.countBits() <= table.presentSlots().countBits()) {
      return new Selection(new BitVector(), limits);
    }
    Arrays.setAll(limits, index -> findLimit(forecasts, index));
    return new Selection(slots, limits);
  }

  /**
   * Where the history rules omission out, a few backups still try it, to keep the history current.
   */
  private boolean shouldSampleOmission(Reduction.TopMembers ranking, OmittedKeyStatistics gains) {
    OmittedKeyStatistics.Key key =
        OmittedKeyStatistics.Key.fromRemainingFraction(
            ranking, completeness.getRemainingFraction());
    return findEstimate(ranking) instanceof ScaleHints.Estimate estimate
        && (!(gains.findSamples(key) instanceof OmittedKeyStatistics.Samples samples)
            || estimate.computeMedianMagnitude()
                > computeMinCutOff(
                    samples, estimate, estimate.scaleMagnitudes(Double.POSITIVE_INFINITY))
            || gains.tryAcquireSample());
  }

  private ScaleHints.@Nullable Estimate findEstimate(Reduction.TopMembers ranking) {
    return estimates
        .computeIfAbsent(
            ranking, _ -> completeness.findEstimate(ranking, ranking.measureIndex(), snapshot))
        .orElse(null);
  }

  private boolean isForced() {
    return completeness.gains() instanceof OmittedKeyStatistics gains && gains.forcesOmission();
  }

  private double computeMinCutOff(
      OmittedKeyStatistics.Samples samples, ScaleHints.Estimate estimate, double[] cutOffs) {
    return OmissionRisk.computeMinCutOff(
        samples,
        estimate.scale() / estimate.remainingGrowth(),
        cutOffs,
        snapshot.dictionary().countMembersByGroup(),
        completeness.fanIn());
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
    if (canOmit && isForced()) {
      MeasureColumn measure = table.measures()[ranking.measureIndex()];
      long limit = sampleLimit(measure, FORCED_HEAVY_SHARE);
      return new RankingForecast(
          ranking,
          new double[table.groupCount()],
          SlotFilters.selectSmallSlots(table.presentSlots(), measure, limit),
          limit);
    }
    return gains != null && canOmit && findEstimate(ranking) instanceof ScaleHints.Estimate estimate
        ? forecastOmission(ranking, estimate, gains)
        : RankingForecast.fromSnapshot(snapshot, ranking, completeness);
  }

  /** Reads every value once; the rest of the forecast reads only the heavy members. */
  private RankingForecast forecastOmission(
      Reduction.TopMembers ranking, ScaleHints.Estimate estimate, OmittedKeyStatistics gains) {

    MeasureColumn measure = table.measures()[ranking.measureIndex()];
    double medianCutOff = estimate.computeMedianMagnitude();
    double remainingFraction = completeness.getRemainingFraction();
    double heavyShare =
        FINAL_HEAVY_SHARE + EARLY_HEAVY_SHARE * remainingFraction * remainingFraction;
    long limit =
        Math.min(sampleLimit(measure, heavyShare), (long) (MAX_MEDIAN_SHARE * medianCutOff));
    BitVector lightSlots = SlotFilters.selectSmallSlots(table.presentSlots(), measure, limit);
    OmittedKeyStatistics.Key key =
        OmittedKeyStatistics.Key.fromRemainingFraction(
            ranking, completeness.getRemainingFraction());
    snapshot.tracker().addTrial(new BackupTracker.Trial(gains, key, estimate.scale(), lightSlots));
    double[] firstScores = findFirstScores(ranking, table.presentSlots().subtractBits(lightSlots));

    double[] cutOffs = estimate.scaleMagnitudes(PartialBuilder.computeScale(firstScores));
    double minCutOff = Double.POSITIVE_INFINITY;
    if (gains.findSamples(key) instanceof OmittedKeyStatistics.Samples samples) {
      minCutOff = computeMinCutOff(samples, estimate, cutOffs);
    } else if (isOptimistic) {
      minCutOff =
          (OPTIMISTIC_CUT_OFF_SHARE + OPTIMISTIC_GAIN_SHARE * remainingFraction)
              * PartialBuilder.computeScale(cutOffs);
    }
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
            : lightSlots.subtractBits(snapshot.dictionary().findGroupMembers(table, keptGroups));
    return new RankingForecast(ranking, cutOffs, omittableSlots, limit);
  }

  /** Returns a magnitude that about {@code heavyShare} of the present members exceed. */
  private long sampleLimit(MeasureColumn measure, double heavyShare) {
    long[] values = measure.getUpper().getLows();
    long[] magnitudes = new long[SAMPLE_RUN_COUNT * SAMPLE_RUN_LENGTH];
    int stride = Math.max(SAMPLE_RUN_LENGTH, Math.ceilDiv(table.slotCount(), SAMPLE_RUN_COUNT));
    int count = 0;
    for (int firstSlot = 0; firstSlot < table.slotCount(); firstSlot += stride) {
      count = appendMagnitudes(values, firstSlot, magnitudes, count);
    }
    Arrays.sort(magnitudes, 0, count);
    return count == 0 ? 0 : magnitudes[(int) ((1 - heavyShare) * count)];
  }

  /** Appends the present members of one run at {@code startIndex}, and returns the end index. */
  private int appendMagnitudes(long[] values, int firstSlot, long[] magnitudes, int startIndex) {
    int index = startIndex;
    int endSlot = Math.min(table.slotCount(), firstSlot + SAMPLE_RUN_LENGTH);
    for (int slot = firstSlot; slot < endSlot; slot++) {
      magnitudes[index] = values[slot] ^ values[slot] >> 63;
      index -= (int) table.presentSlots().getMask(slot);
    }
    return index;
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
