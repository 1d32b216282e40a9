package dev.ridethrough.benchmarks.flink;

import static dev.ridethrough.generator.Population.mixBits;

import dev.ridethrough.generator.ReadingBatch;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The readings that both engines get. They are the hand-written job's best case: dense 4-byte IDs,
 * positive energy, one district for each meter, and partitions by meter in timestamp order.
 * Districts are Zipf-sized, and feeder sizes and energy are log-normal. Thread-safe.
 */
final class BaselineReadings {
  /** The order in which meters report. */
  enum MeterOrder {
    /** At random, with one reading in 128 from 16 busy meters. */
    RANDOM,
    /** In one fixed shuffled cycle, which lets a key dictionary be accessed sequentially. */
    CYCLIC
  }

  static final int PARTITION_COUNT = 8;
  static final int FEEDER_COUNT = 6_000;
  static final int DISTRICT_COUNT = 200;

  /** The readings repeat with this period, so that Flink can loop over a topic of this length. */
  static final long PERIOD_MILLIS = 100_000;

  private static final int BUSY_METERS_PER_PARTITION = 2;
  private static final int FIELDS_PER_METER = 3;

  private final int rowsPerPartitionMilli;
  private final MeterOrder order;
  private final int[] districtByFeeder = new int[FEEDER_COUNT];

  /** For each partition: the ID, the feeder and the mean energy of each of its meters. */
  private final int[][] meterTables = new int[PARTITION_COUNT][];

  BaselineReadings(int meterCount, long readingsPerSecond, MeterOrder order) {
    if (readingsPerSecond <= 0 || readingsPerSecond % (1_000 * PARTITION_COUNT) != 0) {
      throw new IllegalArgumentException(
          "readingsPerSecond=%d must be a positive multiple of %d"
              .formatted(readingsPerSecond, 1_000 * PARTITION_COUNT));
    }
    this.rowsPerPartitionMilli = (int) (readingsPerSecond / 1_000 / PARTITION_COUNT);
    this.order = order;
    Random random = new Random(1);
    double[] districtWeights =
        IntStream.rangeClosed(1, DISTRICT_COUNT)
            .mapToDouble(rank -> Math.pow(rank, -0.8))
            .toArray();
    double[] feederWeights = new double[FEEDER_COUNT];
    Arrays.setAll(feederWeights, _ -> Math.exp(0.5 * random.nextGaussian()));
    Arrays.parallelPrefix(districtWeights, Double::sum);
    Arrays.parallelPrefix(feederWeights, Double::sum);
    Arrays.setAll(
        districtByFeeder,
        feeder -> findQuantileIndex(districtWeights, (feeder + 0.5) / FEEDER_COUNT));
    Arrays.parallelSetAll(
        meterTables, partition -> createMeterTable(partition, meterCount, feederWeights));
  }

  long countReadings(long durationMillis) {
    return durationMillis * rowsPerPartitionMilli * PARTITION_COUNT;
  }

  int countMeters(int partition) {
    return meterTables[partition].length / FIELDS_PER_METER;
  }

  int getMeterId(int partition, int meterIndex) {
    return meterTables[partition][FIELDS_PER_METER * meterIndex];
  }

  int getFeederId(int partition, int meterIndex) {
    return meterTables[partition][FIELDS_PER_METER * meterIndex + 1];
  }

  int getDistrictId(int feederId) {
    return districtByFeeder[feederId];
  }

  /** Overwrites {@code batch} with one partition's readings in a span of event time. */
  void fillBatch(int partition, long startMillis, int durationMillis, ReadingBatch batch) {
    int[] meters = meterTables[partition];
    long meterCount = countMeters(partition);
    batch.resizeColumns(durationMillis * rowsPerPartitionMilli);
    int row = 0;
    for (long timeMillis = startMillis; row < batch.rowCount; timeMillis++) {
      long position = timeMillis % PERIOD_MILLIS * rowsPerPartitionMilli;
      for (int endRow = row + rowsPerPartitionMilli; row < endRow; row++, position++) {
        long draw = mixBits((position * PARTITION_COUNT + partition) * 0x9E3779B97F4A7C15L);
        long candidateCount = (draw & 127) == 0 ? BUSY_METERS_PER_PARTITION : meterCount;
        batch.meterIndexes[row] =
            (int)
                (order == MeterOrder.CYCLIC
                    ? position % meterCount
                    : (draw >>> 32) * candidateCount >>> 32);
        batch.timesMillis[row] = timeMillis;
        // A factor from 0.5 to 1.5, with 16 fractional bits.
        batch.energiesWh[row] = 0x8000 + (draw >>> 8 & 0xFFFF);
      }
    }
    // A separate loop, in which the cache misses overlap.
    for (row = 0; row < batch.rowCount; row++) {
      int offset = FIELDS_PER_METER * batch.meterIndexes[row];
      batch.meterIds[row] = meters[offset];
      batch.feederIds[row] = meters[offset + 1];
      batch.energiesWh[row] = 1 + (meters[offset + 2] * batch.energiesWh[row] >>> 16);
    }
    for (row = 0; row < batch.rowCount; row++) {
      batch.districtIds[row] = districtByFeeder[batch.feederIds[row]];
    }
  }

  private static int[] createMeterTable(int partition, int meterCount, double[] feederWeights) {
    SplittableRandom random = new SplittableRandom(partition);
    int[] meterIds =
        IntStream.range(0, meterCount)
            .filter(meterId -> Math.floorMod(mixBits(meterId), PARTITION_COUNT) == partition)
            .toArray();
    int[] table = new int[FIELDS_PER_METER * meterIds.length];
    for (int index = 0; index < meterIds.length; index++) {
      int swapIndex = random.nextInt(index, meterIds.length);
      table[FIELDS_PER_METER * index] = meterIds[swapIndex];
      meterIds[swapIndex] = meterIds[index];
      table[FIELDS_PER_METER * index + 1] = findQuantileIndex(feederWeights, random.nextDouble());
      table[FIELDS_PER_METER * index + 2] = (int) (500 * Math.exp(random.nextGaussian()));
    }
    return table;
  }

  private static int findQuantileIndex(double[] cumulativeWeights, double quantile) {
    int index =
        Arrays.binarySearch(
            cumulativeWeights, quantile * cumulativeWeights[cumulativeWeights.length - 1]);
    return index >= 0 ? index : ~index;
  }
}
