package dev.ridethrough.simulation.workload;

import dev.ridethrough.simulator.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The input of one job: skewed keys, keys that change group, NULLs, and rows that are rejected. */
public final class RowGenerator {
  private static final long FUTURE_LIMIT_MILLIS = 60_000;
  private static final long BULK_AGE_MILLIS = 30 * 86_400_000L;
  public static final List<String> TAGS =
      List.of("", "a", "ab", "b", "\u00e9", "\uffee", "\ud83d\udd0c");

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final JobSpec job;
  private final int itemCount;
  private final boolean itemsDrift;
  private final int areaCount;
  private final int maxBatchRowCount;
  private final long maxAmount;
  private final double negativeProbability;
  private final double nullProbability;
  private final double strayProbability;
  private final double lateProbability;
  private final boolean hasFutureRows;
  private final long maxJitterMillis;
  private final long originMillis;
  private final int speedFactor;
  private long nextRowId;

  public RowGenerator(Scheduler scheduler, JobSpec job, int workerCount) {
    this.scheduler = scheduler;
    this.random = scheduler.getRandom().split();
    this.job = job;
    boolean large =
        job.bulk() || random.nextInt(job.favorsApproximation() ? 3 : 12) == 0 || workerCount > 100;
    itemCount = large ? random.nextInt(200, 3_000) : random.nextInt(1, 60);
    itemsDrift = random.nextInt(5) == 0;
    areaCount = large ? Draws.drawElement(random, 1, 3, 300) : random.nextInt(1, 6);
    // Bulk input that is not sorted by time opens more panes than a worker keeps in memory.
    boolean unsorted = job.bulk() && random.nextInt(3) == 0;
    int largeBatchRowCount = unsorted ? 2_000 : 200;
    maxBatchRowCount = large ? largeBatchRowCount : Draws.drawElement(random, 2, 10, 30);
    maxAmount =
        Draws.drawElement(
            random,
            job.favorsApproximation() ? 100_000L : 3L,
            1_000L,
            1_000_000L,
            1_000_000_000L,
            (long) 9e17);
    negativeProbability = Draws.drawElement(random, 0.0, 0.0, 0.1, 0.5);
    nullProbability =
        job.favorsOmission()
            ? Draws.drawElement(random, 0.0, 0.0, 0.0, 0.01)
            : Draws.drawElement(random, 0.0, 0.0, 0.02, 0.3);
    strayProbability = Draws.drawElement(random, 0.0, 0.01, 0.05);
    lateProbability =
        job.latenessMillis() == 0 && !job.favorsUpdates()
            ? 0
            : Draws.drawElement(random, 0.003, 0.03, 0.03, 0.4);
    hasFutureRows = !job.bulk() && random.nextInt(30) == 0;
    maxJitterMillis = unsorted ? 30_000_000 : Draws.drawElement(random, 1, 200, 2_000);
    // Live, a backfill that turns live, a backfill, and a backfill from the epoch.
    long ageMillis =
        job.favorsOmission()
            ? 0
            : Draws.drawElement(
                random, 0L, 0L, 0L, 0L, 0L, 70_000L, 3_600_000L, Scheduler.START_EPOCH_MILLIS);
    ZoneId zone = job.calendarZone();
    if (zone == null) {
      originMillis = Scheduler.START_EPOCH_MILLIS - (job.bulk() ? BULK_AGE_MILLIS : ageMillis);
      int maxSpeedFactor = job.bulk() ? 1_000 : 3;
      speedFactor = isLive() ? 1 : 1 + random.nextInt(maxSpeedFactor);
    } else {
      Instant searchStart = WindowShape.CALENDAR_START.plus(Duration.ofDays(random.nextInt(365)));
      speedFactor = random.nextInt(2_000, 20_000);
      originMillis =
          zone.getRules().nextTransition(searchStart).getInstant().toEpochMilli()
              - speedFactor * random.nextLong(2_000, 15_000);
    }
  }

  /** Returns whether event time is the true time from the start. */
  public boolean isLive() {
    return originMillis == Scheduler.START_EPOCH_MILLIS;
  }

  /** Returns a time before which no later row lies, except for deliberately late ones. */
  public long getWatermarkMillis() {
    return Math.max(0, getEventTimeMillis() - maxJitterMillis);
  }

  public List<Row> drawBatch() {
    List<Row> rows = new ArrayList<>();
    for (int index = random.nextInt(maxBatchRowCount); index >= 0; index--) {
      rows.add(drawRow());
    }
    return rows;
  }

  public Object drawItem() {
    return getItem(drawItemIndex());
  }

  /** Drifting items leave dead keys in the dictionaries. */
  private long drawItemIndex() {
    return Draws.drawLogUniform(random, itemCount) + (itemsDrift ? nextRowId / 2 : 0);
  }

  private Object getItem(long itemIndex) {
    long itemId = itemIndex * 0x9E3779B97F4A7C15L;
    return job.hasTextItems() ? TAGS.get((int) (itemIndex % TAGS.size())) + itemIndex : itemId;
  }

  private Row drawRow() {
    long itemIndex = drawItemIndex();
    Object item = getItem(itemIndex);
    long area = random.nextInt(20) == 0 ? random.nextInt(areaCount) : itemIndex % areaCount;
    long magnitude = Draws.drawLogUniform(random, maxAmount) - random.nextInt(2);
    return new Row(
        nextRowId++,
        random.nextDouble() < strayProbability ? null : item,
        drawNullable(area - 1),
        drawNullable(Draws.drawFromList(random, TAGS)),
        Math.max(0, drawTimeMillis()),
        drawNullable(random.nextDouble() < negativeProbability ? -magnitude : magnitude));
  }

  private long drawTimeMillis() {
    if (lateProbability > 0 && random.nextDouble() < lateProbability) {
      return getEventTimeMillis()
          - random.nextLong(job.latenessMillis() * 3 / 2 + (job.favorsUpdates() ? 6_000 : 2_000));
    }
    if (random.nextDouble() >= strayProbability) {
      return getEventTimeMillis() - random.nextLong(maxJitterMillis);
    }
    return hasFutureRows && random.nextBoolean()
        ? scheduler.getEpochMillis() + FUTURE_LIMIT_MILLIS + random.nextLong(-1_000, 3_000)
        : getEventTimeMillis() - random.nextLong(15_000);
  }

  private long getEventTimeMillis() {
    return Math.min(
        scheduler.getEpochMillis(), originMillis + speedFactor * scheduler.getElapsedMillis());
  }

  private <T> @Nullable T drawNullable(T value) {
    return random.nextDouble() < nullProbability ? null : value;
  }
}
