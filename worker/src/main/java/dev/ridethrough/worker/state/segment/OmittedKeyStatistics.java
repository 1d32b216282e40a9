package dev.ridethrough.worker.state.segment;

import dev.ridethrough.core.plan.Reduction;
import java.util.HashMap;
import java.util.Map;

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

  /** The weight that the highest score keeps after each further sample. */
  private static final double DECAY = 0.995;

  /** A higher {@code phase} has more of the window ahead of it. */
  public record Key(Reduction.TopMembers ranking, int phase) {
    public static Key fromRemainingFraction(
        Reduction.TopMembers ranking, double remainingFraction) {
      return new Key(
          ranking, Math.max(1, (int) Math.ceil(MAX_PHASE * Math.sqrt(remainingFraction))));
    }
  }

  private record Samples(long count, double maxScore) {}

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
        new Samples(1, score),
        (old, _) -> new Samples(old.count() + 1, Math.max(score, DECAY * old.maxScore())));
  }

  /** Returns infinity until enough backups at this phase or an earlier one have been observed. */
  public double estimateMaxScore(Key key) {
    double maxScore = 0;
    long sampleCount = 0;
    for (int phase = key.phase(); phase <= MAX_PHASE && sampleCount < MIN_SAMPLE_COUNT; phase++) {
      Samples samples = samplesByKey.get(new Key(key.ranking(), phase));
      if (samples != null) {
        sampleCount += samples.count();
        maxScore = Math.max(maxScore, samples.maxScore());
      }
    }
    return sampleCount < MIN_SAMPLE_COUNT ? Double.POSITIVE_INFINITY : maxScore;
  }
}
