package dev.ridethrough.worker.backup;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.time.TokenBucket;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Limits one worker's backup traffic and CPU time for one job. The traffic cap follows the usual
 * input, which is the lower quartile of the last ten minutes. Input above that lowers the cap, down
 * to its base.
 */
final class BackupCap {
  private static final double INPUT_FRACTION = 0.075;
  private static final double MIN_JOB_BYTES_PER_SECOND = 2e6;

  /** Lets a new standby receive a dictionary of 64-bit keys in 45 s, however low the input is. */
  private static final double MIN_BYTES_PER_KEY_SECOND = 0.2;

  /**
   * A backup is sent whole, and the next one waits until the cap has paid for it. With a smaller
   * share, as of 600 workers, one open-pane backup delays a window's only backup beyond its end.
   */
  private static final double MIN_WORKER_BYTES_PER_SECOND = 32e3;

  private static final double BYTE_BURST_SECONDS = 2;

  /** The share of its time that a saturated worker may spend. */
  private static final double CPU_FRACTION = 0.01;

  /** The further share of an idle worker, which falls steeply with its load. */
  private static final double IDLE_CPU_FRACTION = 0.4;

  private static final double CPU_BURST_SECONDS = 10;

  /** The cap without a surge, as a multiple of its base. */
  private static final double STEADY_FACTOR = 4;

  /** The rate of optional bytes, as a share of the base, and in a surge. */
  private static final double OPTIONAL_SHARE = 0.25;

  private static final double SURGE_OPTIONAL_SHARE = 0.125;

  /** The share of the burst that a task must leave unless it is due. */
  private static final double RESERVED_FRACTION = 0.9;

  /** The input rate keeps this share at each sample, so that a stall does not end a surge. */
  private static final double PEAK_DECAY = 0.9;

  private static final long SAMPLE_MILLIS = 5_000;

  /** A worker that joins a running job assumes a surge until its first sample. */
  private static final long FIRST_LATE_SAMPLE_MILLIS = 2_000;

  private static final int MAX_SAMPLE_COUNT = 120;
  private static final int MIN_LATE_SAMPLE_COUNT = 24;

  private final Clock clock;
  private final boolean replayLimited;
  private final boolean joinedLate;
  private final TokenBucket bytes;
  private final TokenBucket optionalBytes;
  private final TokenBucket cpuSeconds;
  private final Deque<Double> samples = new ArrayDeque<>();

  /** With fewer samples of its own, a worker keeps to the lowest cap. */
  private int minSampleCount;

  private double baselineBytesPerSecond;
  private double latestBytesPerSecond;
  private double jobKeyCount;
  private long sampleStartMillis;
  private long sampleStartBytes;
  private long updatedAtMillis;
  private double inputShare;

  /** The integral of {@link #inputShare} since {@link #sampleStartMillis}. */
  private double sampleShareMillis;

  /**
   * Creates a cap without a history.
   *
   * @param replayLimited whether the job cannot trade replay for backups, so that a surge must not
   *     lower the cap
   * @param joinedLate whether the job was running before this worker, perhaps in a surge
   */
  BackupCap(Clock clock, boolean replayLimited, boolean joinedLate) {
    minSampleCount = joinedLate ? MIN_LATE_SAMPLE_COUNT : 0;
    this.clock = clock;
    this.replayLimited = replayLimited;
    this.joinedLate = joinedLate;
    bytes = new TokenBucket(clock, getJobBytesPerSecond(), BYTE_BURST_SECONDS);
    optionalBytes = new TokenBucket(clock, MIN_WORKER_BYTES_PER_SECOND, BYTE_BURST_SECONDS);
    cpuSeconds = new TokenBucket(clock, getMinCpuFraction(), CPU_BURST_SECONDS);
  }

  private double getMinCpuFraction() {
    return replayLimited ? STEADY_FACTOR * CPU_FRACTION : CPU_FRACTION;
  }

  private double getBaseBytesPerSecond() {
    double minBytesPerSecond =
        Math.max(MIN_JOB_BYTES_PER_SECOND, MIN_BYTES_PER_KEY_SECOND * jobKeyCount);
    return Math.max(minBytesPerSecond, INPUT_FRACTION * baselineBytesPerSecond);
  }

  private double getJobBytesPerSecond() {
    double base = getBaseBytesPerSecond();
    if (latestBytesPerSecond == 0 && joinedLate && !replayLimited) {
      return base;
    }
    double surge = replayLimited ? 0 : latestBytesPerSecond - baselineBytesPerSecond;
    return Math.clamp(STEADY_FACTOR * base - surge, base, STEADY_FACTOR * base);
  }

  BackupEntry.InputBaseline getBaseline() {
    return new BackupEntry.InputBaseline((long) baselineBytesPerSecond, countTrustedSamples());
  }

  private int countTrustedSamples() {
    return samples.size() < minSampleCount ? 0 : samples.size();
  }

  /**
   * Adopts a far longer history, so that a worker that starts in a surge does not think it usual.
   */
  void adoptBaseline(BackupEntry.InputBaseline other) {
    if (other.sampleCount() > 2 * countTrustedSamples() + 1) {
      minSampleCount = 0;
      baselineBytesPerSecond = other.bytesPerSecond();
      samples.clear();
      samples.addAll(Collections.nCopies(other.sampleCount(), baselineBytesPerSecond));
    }
  }

  /**
   * Takes new measurements.
   *
   * @param keyCount the keys in this worker's partitions
   * @param jobShare this worker's fraction of the job's partitions
   * @param utilization the fraction of time in which the worker is busy
   */
  void updateCap(long keyCount, double jobShare, double utilization) {
    jobKeyCount = jobShare > 0 ? keyCount / jobShare : 0;
    cpuSeconds.setRate(
        getMinCpuFraction() + IDLE_CPU_FRACTION * StrictMath.pow(1 - utilization, 3));
    bytes.setRate(Math.max(MIN_WORKER_BYTES_PER_SECOND, getJobBytesPerSecond() * jobShare));
    optionalBytes.setRate(
        (isSurge() ? SURGE_OPTIONAL_SHARE : OPTIONAL_SHARE)
            * Math.max(MIN_WORKER_BYTES_PER_SECOND, getBaseBytesPerSecond() * jobShare));
  }

  /**
   * Measures the job's input rate. A catch-up must not count, since it would look like a surge.
   *
   * @param inputBytes the log bytes that partitions have read so far after they had caught up
   * @param currentShare the fraction of the job's partitions that have caught up on this worker
   */
  void recordInput(long inputBytes, double currentShare) {
    long nowMillis = clock.getMonotonicMillis();
    // The share changed at an unknown time, and the larger one cannot overstate the rate.
    sampleShareMillis += Math.max(inputShare, currentShare) * (nowMillis - updatedAtMillis);
    boolean isFirstLateSample = joinedLate && latestBytesPerSecond == 0;
    boolean isComplete =
        nowMillis - sampleStartMillis
            >= (isFirstLateSample ? FIRST_LATE_SAMPLE_MILLIS : SAMPLE_MILLIS);
    if (inputShare > 0 && isComplete && inputBytes > sampleStartBytes) {
      addSample(1e3 * (inputBytes - sampleStartBytes) / sampleShareMillis);
    }
    if (inputShare == 0 || isComplete) {
      sampleStartMillis = nowMillis;
      sampleStartBytes = inputBytes;
      sampleShareMillis = 0;
    }
    inputShare = currentShare;
    updatedAtMillis = nowMillis;
  }

  /** Returns whether the bytes of {@code task} are not limited or counted. None are in a surge. */
  boolean exemptsBytes(BackupTask task) {
    return task.isUncapped() && !isSurge();
  }

  /** Returns whether the input has lowered the cap to its base. */
  boolean isSurge() {
    return getJobBytesPerSecond() <= getBaseBytesPerSecond();
  }

  boolean admitsTask(BackupTask task) {
    double reservedFraction = task.isDue() ? 0 : RESERVED_FRACTION;
    return (exemptsBytes(task) || bytes.exceedsFraction(reservedFraction))
        && (!task.isOptional() || optionalBytes.exceedsFraction(0))
        && cpuSeconds.exceedsFraction(reservedFraction);
  }

  void recordOptionalBytes(long byteCount) {
    optionalBytes.takeTokens(byteCount);
  }

  /** Bytes that were not {@code due} are held to the base of the cap. */
  void recordCost(long byteCount, long nanos, boolean due) {
    bytes.takeTokens(due ? byteCount : STEADY_FACTOR * byteCount);
    cpuSeconds.takeTokens(nanos / 1e9);
  }

  private void addSample(double jobInputBytesPerSecond) {
    latestBytesPerSecond = Math.max(jobInputBytesPerSecond, PEAK_DECAY * latestBytesPerSecond);
    samples.addLast(jobInputBytesPerSecond);
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    if (countTrustedSamples() > 0) {
      baselineBytesPerSecond =
          samples.stream().sorted().skip(samples.size() / 4).findFirst().orElseThrow();
    }
  }
}
