package dev.ridethrough.worker.state.segment;

import dev.ridethrough.core.plan.Reduction;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The highest scores with which the members of one operator ended their windows after a backup had
 * found them light, by how much of the window remained. One worker's partitions share it. Scores
 * are relative to the scale of the {@code ScaleHints}.
 */
public final class OmittedKeyStatistics {
  /** Phases are equal steps of the square root of the remaining time, with which noise grows. */
  public static final int MAX_PHASE = 10;

  public static final int MIN_SAMPLE_COUNT = 4;

  private static final int TRIAL_INTERVAL = 5;

  /** The weight that the earlier samples keep after each further one. */
  private static final double DECAY = 0.995;

  /** A higher {@code phase} has more of the window ahead of it. */
  public record Key(Reduction.TopMembers ranking, int phase) {
    public static Key fromRemainingFraction(
        Reduction.TopMembers ranking, double remainingFraction) {
      return new Key(
          ranking, Math.max(1, (int) Math.ceil(MAX_PHASE * Math.sqrt(remainingFraction))));
    }
  }

  /**
   * The scores of one phase, each the highest of one partition in one window.
   *
   * @param weight the decayed count, which the sums match
   */
  public record Samples(long count, double maxScore, double weight, double sum, double squareSum) {
    private static final Samples EMPTY = new Samples(0, 0, 0, 0, 0);

    public double computeMean() {
      return sum / weight;
    }

    public double computeDeviation() {
      return Math.sqrt(Math.max(0, squareSum / weight - computeMean() * computeMean()));
    }

    private Samples addSamples(Samples later, double decay) {
      return new Samples(
          count + later.count,
          Math.max(decay * maxScore, later.maxScore),
          decay * weight + later.weight,
          decay * sum + later.sum,
          decay * squareSum + later.squareSum);
    }
  }

  private final Map<Key, Samples> samplesByKey = new HashMap<>();
  private final boolean forcesOmission;
  private long turnCount;

  public OmittedKeyStatistics() {
    this(false);
  }

  /** {@code forcesOmission} makes backups omit light members whatever the hints and the history. */
  public OmittedKeyStatistics(boolean forcesOmission) {
    this.forcesOmission = forcesOmission;
  }

  public boolean forcesOmission() {
    return forcesOmission;
  }

  /** Returns true for one call in {@link #TRIAL_INTERVAL}. */
  public boolean tryAcquireSample() {
    return turnCount++ % TRIAL_INTERVAL == 0;
  }

  public void addSample(Key key, double score) {
    samplesByKey.merge(
        key,
        new Samples(1, score, 1, score, score * score),
        (earlier, later) -> earlier.addSamples(later, DECAY));
  }

  /** Returns null until enough backups at this phase or an earlier one have been observed. */
  public @Nullable Samples findSamples(Key key) {
    Samples all = Samples.EMPTY;
    for (int phase = key.phase(); phase <= MAX_PHASE && all.count < MIN_SAMPLE_COUNT; phase++) {
      all =
          all.addSamples(
              samplesByKey.getOrDefault(new Key(key.ranking(), phase), Samples.EMPTY), 1);
    }
    return all.count < MIN_SAMPLE_COUNT ? null : all;
  }
}
