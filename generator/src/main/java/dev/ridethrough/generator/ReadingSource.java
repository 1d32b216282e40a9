package dev.ridethrough.generator;

import static dev.ridethrough.generator.Population.mixBits;

import java.util.Arrays;
import java.util.Random;

/**
 * Computes any batch from (seed, producer, sequence) alone. Thread-safe.
 *
 * <p>A meter's attributes are bit fields of a hash of its ID, so there is no per-meter table and no
 * cache miss per reading. Meters report in random order: a fixed order would let an engine that
 * numbers keys on first sight access its state sequentially.
 */
public final class ReadingSource {
  /** Exports as much as it draws, so its sum stays near zero. */
  public static final int BALANCED_FEEDER_ID = 0;

  private static final long RANDOM_INCREMENT = 0x9E3779B97F4A7C15L;
  private static final int FEEDER_SLOT_COUNT = 1 << 17;
  private static final int LOAD_CLASS_COUNT = 1 << 12;
  private static final int BUSY_METER_COUNT = 16;
  private static final int MOVE_PERIOD_MILLIS = 1 << 15;

  private final Workload workload;
  private final char[] feederBySlot;
  private final char[] districtByFeeder;
  private final int[] baseLoadsWh = new int[LOAD_CLASS_COUNT];
  private final int solarThreshold;

  public ReadingSource(Workload workload) {
    this.workload = workload;
    Population population = workload.population();
    // java.util.Random and StrictMath are specified exactly, so every machine builds equal tables.
    Random random = new Random(population.seed());
    feederBySlot = assignUnevenly(FEEDER_SLOT_COUNT, population.feederCount(), random);
    districtByFeeder = assignUnevenly(population.feederCount(), population.districtCount(), random);
    Arrays.setAll(baseLoadsWh, _ -> 1 + (int) (120 * StrictMath.exp(0.9 * random.nextGaussian())));
    solarThreshold = population.solarPercent() * 256 / 100;
  }

  public Workload getWorkload() {
    return workload;
  }

  /** Overwrites {@code batch} with the readings of one batch. */
  public void fillBatch(int producerIndex, long sequence, ReadingBatch batch) {
    fillRows(producerIndex, sequence, false, batch);
  }

  /** Like {@link #fillBatch}, but leaves the rows before {@code firstLateRow} undefined. */
  public void fillLateRows(int producerIndex, long sequence, ReadingBatch batch) {
    fillRows(producerIndex, sequence, true, batch);
  }

  private void fillRows(int producerIndex, long sequence, boolean lateOnly, ReadingBatch batch) {
    Population population = workload.population();
    long state = mixBits(mixBits(mixBits(population.seed()) + producerIndex) + sequence);
    long startMillis = workload.getIntervalStartMillis(sequence);
    int intervalMillis = workload.batchIntervalMillis();
    double meanRowCount =
        workload.rateProfile().getRate(startMillis)
            * intervalMillis
            / 1000
            / workload.producerCount();
    batch.resizeColumns((int) (meanRowCount + (state >>> 11) * 0x1p-53));
    double meanLateCount = batch.rowCount * workload.lateReadings().percent() / 100;
    batch.firstLateRow -= (int) (meanLateCount + (mixBits(state) >>> 11) * 0x1p-53);
    long maxDelayMillis =
        Math.min(workload.lateReadings().maxDelayMillis(), startMillis - workload.startMillis());
    int firstRow = lateOnly ? batch.firstLateRow : 0;
    state += firstRow * RANDOM_INCREMENT;
    int busyMeterCount = Math.min(BUSY_METER_COUNT, population.meterCount());
    for (int row = firstRow; row < batch.rowCount; row++) {
      state += RANDOM_INCREMENT;
      long draw = mixBits(state);
      // One reading in 128 comes from a busy meter, and another one in 128 is delayed.
      int lane = (int) draw & 127;
      long candidateCount = lane == 0 ? busyMeterCount : population.meterCount();
      int meterIndex = (int) (((draw >>> 32) * candidateCount) >>> 32);
      long timeMillis = startMillis + (((draw >>> 16 & 0xFFFF) * intervalMillis) >>> 16);
      if (row >= batch.firstLateRow) {
        timeMillis -= Math.floorMod(mixBits(draw), maxDelayMillis + 1);
      } else if (lane == 1) {
        timeMillis = Math.max(workload.startMillis(), timeMillis - Workload.JITTER_MILLIS);
      }
      long meterId = population.getMeterId(meterIndex);
      long attributes = mixBits(meterId);
      int feederId = selectFeeder(attributes, timeMillis);
      batch.meterIndexes[row] = meterIndex;
      batch.meterIds[row] = meterId;
      batch.feederIds[row] = feederId;
      batch.districtIds[row] = districtByFeeder[feederId];
      batch.timesMillis[row] = timeMillis;
      batch.energiesWh[row] =
          computeEnergyWh(attributes, feederId, timeMillis, (int) draw >>> 7 & 511);
    }
  }

  /**
   * Sets a row's meter, feeder and district to those of {@code meterIndex} at {@code timeMillis}.
   */
  void fillTopologyRow(int meterIndex, long timeMillis, ReadingBatch batch, int row) {
    long meterId = workload.population().getMeterId(meterIndex);
    batch.meterIds[row] = meterId;
    batch.feederIds[row] = selectFeeder(mixBits(meterId), timeMillis);
    batch.districtIds[row] = districtByFeeder[batch.feederIds[row]];
    batch.timesMillis[row] = timeMillis;
  }

  /** Returns the meter's first change of feeder after {@code timeMillis}, or Long.MAX_VALUE. */
  long findNextMoveMillis(int meterIndex, long timeMillis) {
    long attributes = mixBits(workload.population().getMeterId(meterIndex));
    return isMoving(attributes)
        ? timeMillis
            + MOVE_PERIOD_MILLIS
            - (timeMillis + (attributes >>> 44) & MOVE_PERIOD_MILLIS - 1)
        : Long.MAX_VALUE;
  }

  private static boolean isMoving(long attributes) {
    return (attributes >>> 17 & 1023) == 0;
  }

  /** One meter in 1,024 alternates between two feeders, every 33 seconds. */
  private int selectFeeder(long attributes, long timeMillis) {
    int slot = (int) attributes;
    if (isMoving(attributes) && (timeMillis + (attributes >>> 44) & MOVE_PERIOD_MILLIS) != 0) {
      slot = (int) mixBits(attributes);
    }
    return feederBySlot[slot & FEEDER_SLOT_COUNT - 1];
  }

  /** {@code noise} is uniform from 0 to 511. */
  private long computeEnergyWh(long attributes, int feederId, long timeMillis, int noise) {
    long energyWh =
        baseLoadsWh[(int) (attributes >>> 27) & LOAD_CLASS_COUNT - 1] * (256 + noise) >> 9;
    if (feederId == BALANCED_FEEDER_ID) {
      return (noise & 1) == 0 ? energyWh : -energyWh;
    }
    if ((attributes >>> 39 & 255) < solarThreshold) {
      energyWh -= 100 + (attributes >>> 55);
    }
    // One meter in 16 has an EV charger, which is on in a quarter of its periods of 131 seconds.
    if ((attributes >>> 47 & 15) == 0) {
      long period = timeMillis + (attributes >>> 44) >>> 17;
      if ((mixBits(attributes + period) & 3) == 0) {
        energyWh += 1500 + (attributes >>> 53);
      }
    }
    return energyWh;
  }

  /** Gives each group one element, and the other elements by log-normal weights. */
  private static char[] assignUnevenly(int elementCount, int groupCount, Random random) {
    double[] cumulativeWeights = new double[groupCount];
    double totalWeight = 0;
    for (int group = 0; group < groupCount; group++) {
      totalWeight += StrictMath.exp(random.nextGaussian());
      cumulativeWeights[group] = totalWeight;
    }
    char[] groups = new char[elementCount];
    for (int element = 0; element < elementCount; element++) {
      int position = Arrays.binarySearch(cumulativeWeights, random.nextDouble() * totalWeight);
      groups[element] =
          (char) (element < groupCount ? element : position < 0 ? ~position : position);
    }
    return groups;
  }
}
