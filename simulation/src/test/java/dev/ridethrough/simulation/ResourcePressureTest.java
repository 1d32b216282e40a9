package dev.ridethrough.simulation;

import static dev.ridethrough.simulation.PressureFixture.formatWindow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.simulation.PressureFixture.Producer;
import dev.ridethrough.simulation.workload.Draws;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Random jobs run on heaps or disks that their steady state nearly fills, and then get a backlog.
 * Once that ends, every window must become exact and ingest resume. {@code -Dpressure.seeds} runs
 * more seeds.
 */
final class ResourcePressureTest {
  private static final int SEED_COUNT = Integer.getInteger("pressure.seeds", 4);
  private static final long DEADLINE_MILLIS = 300_000;

  /** Two compactions of the keys, which run once a minute. */
  private static final long STEADY_MILLIS = 130_000;

  private static final double POOL_SHARE = 0.9;
  private static final int UNREPEATED_ITEM_COUNT = 10_000_000;

  /** Gateways refuse even the producer that holds the watermark below this. */
  private static final long MIN_USABLE_BYTES = 64 << 20;

  enum Pressure {
    WORKER_OUTAGE,
    LAGGING_PRODUCER,
    LATE_RECORDS,
    FULL_DISK
  }

  @ParameterizedTest
  @EnumSource
  void recoversOncePressureEnds(Pressure pressure) {
    assertThat(
            LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> findFailure(pressure, seed))
                .filter(Objects::nonNull))
        .isEmpty();
  }

  @Test
  void revisesCumulativeStepsInAnyOrderWithMemoryForTheirKeys() {
    PressureFixture fixture =
        new PressureFixture(
            1,
            1,
            List.of("partitions: 2", "allowed_lateness: 10m", "revision_interval: 1s"),
            List.of(formatWindow("CUMULATE", 1, 3_600)));
    fixture.setHeapBytes(2 << 20);
    fixture.new Producer("large", 4_000, 4_000);
    fixture.scheduler.runFor(200_000);

    int item = UNREPEATED_ITEM_COUNT;
    for (long second : List.of(190, 100, 195, 3, 150)) {
      fixture.postRow(fixture.startMillis + second * 1_000, item++);
      fixture.assertWindowsBecomeExact(20_000);
    }
  }

  /** A checkpoint takes 240 KB. Without an outage too, the job lags on a disk of 1,280 KiB. */
  @ParameterizedTest
  @ValueSource(ints = {1_400, 4_096})
  void keepsDiskSpaceForFirstCheckpoints(int diskKibibytes) {
    PressureFixture fixture =
        new PressureFixture(
            1, 1, List.of("partitions: 2"), List.of(formatWindow("CUMULATE", 10, 86_400)));
    fixture.killWorkers();
    Producer producer = fixture.new Producer("large", 1_000, 30_000);
    limitDisk(fixture, diskKibibytes << 10);
    assertThat(fixture.scheduler.runUntil(() -> producer.getLagMillis() > 20_000, 900_000))
        .as("the disks are full")
        .isTrue();

    fixture.restartWorkers();

    assertThat(fixture.scheduler.runUntil(() -> producer.getLagMillis() < 0, DEADLINE_MILLIS))
        .isTrue();
    fixture.assertWindowsBecomeExact(DEADLINE_MILLIS);
  }

  /** The disk holds four checkpoints, and less input than the size of one. */
  @ParameterizedTest
  @ValueSource(ints = {1_024, 1_150})
  void releasesInputThatIsSmallerThanItsCheckpointOnAFullDisk(int diskKibibytes) {
    PressureFixture fixture =
        new PressureFixture(
            1, 1, List.of("partitions: 2"), List.of(formatWindow("CUMULATE", 10, 86_400)));
    Producer producer = fixture.new Producer("large", 1_000, 30_000);
    limitDisk(fixture, diskKibibytes << 10);
    fixture.scheduler.runFor(200_000);

    for (int count = 0; count < 3; count++) {
      long lagMillis = producer.getLagMillis();
      fixture.scheduler.runFor(100_000);
      assertThat(producer.getLagMillis() - lagMillis).as("added lag in 100 s").isLessThan(80_000);
    }
    fixture.assertWindowsAreExactBefore(
        fixture.scheduler.getEpochMillis() - producer.getLagMillis() - 30_000);
  }

  @Test
  void reservesLittleInAnOutageIfEarlierCheckpointsWereSmall() {
    PressureFixture fixture =
        new PressureFixture(
            1, 1, List.of("partitions: 2"), List.of(formatWindow("CUMULATE", 10, 86_400)));
    Producer producer = fixture.new Producer("large", 1_000, 1_000);
    fixture.scheduler.runFor(400_000);
    fixture.killWorkers();
    long diskBytes = 5 << 20;
    limitDisk(fixture, diskBytes);
    fixture.scheduler.runUntil(() -> producer.getLagMillis() > 20_000, 900_000);

    assertThat(fixture.measureStoredBytes()).isGreaterThan(diskBytes * 95 / 100);
    fixture.restartWorkers();
    assertThat(fixture.scheduler.runUntil(() -> producer.getLagMillis() < 0, DEADLINE_MILLIS))
        .isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "the input of an outage leaves no room for two checkpoints of a quarter of the disk",
      withExceptions = AssertionError.class)
  void runsOnADiskOfFourCheckpoints() {
    keepsDiskSpaceForFirstCheckpoints(1_024);
  }

  private static @Nullable String findFailure(Pressure pressure, long seed) {
    SplittableRandom random =
        new SplittableRandom(seed * Pressure.values().length + pressure.ordinal());
    List<String> settings = new ArrayList<>(List.of("partitions: " + random.nextInt(2, 9)));
    if (pressure == Pressure.LATE_RECORDS) {
      settings.addAll(List.of("allowed_lateness: 30m", "revision_interval: 1s"));
    }
    List<String> windows =
        List.of(
            formatWindow("TUMBLE", Draws.drawElement(random, 1, 2)),
            pressure == Pressure.FULL_DISK
                ? formatWindow("CUMULATE", 10, 86_400)
                : Draws.drawElement(
                    random,
                    formatWindow("TUMBLE", 20),
                    formatWindow("HOP", 10, 20),
                    formatWindow("CUMULATE", 2, 60)));
    int workerCount = random.nextInt(1, 4);
    int rowCount = 1_000 * random.nextInt(1, 4);
    int itemCount =
        pressure == Pressure.FULL_DISK || random.nextInt(3) > 0
            ? rowCount * Draws.drawElement(random, 1, 10)
            : UNREPEATED_ITEM_COUNT;
    try {
      PressureFixture fixture = new PressureFixture(seed, workerCount, settings, windows);
      Producer producer = fixture.new Producer("large", rowCount, itemCount);
      switch (pressure) {
        case WORKER_OUTAGE -> runWorkerOutage(fixture, random);
        case LAGGING_PRODUCER -> runLaggingProducer(fixture, random);
        case LATE_RECORDS -> runLateRecords(fixture, random);
        case FULL_DISK -> runFullDisk(fixture, producer);
      }
      assertThat(fixture.scheduler.runUntil(() -> producer.getLagMillis() < 0, DEADLINE_MILLIS))
          .as("ingest has resumed")
          .isTrue();
      fixture.assertWindowsBecomeExact(DEADLINE_MILLIS);
      return null;
    } catch (AssertionError | RuntimeException cause) {
      return "seed=%d workerCount=%d rowCount=%d itemCount=%d %s %s: %s"
          .formatted(seed, workerCount, rowCount, itemCount, settings, windows, cause);
    }
  }

  private static void runWorkerOutage(PressureFixture fixture, SplittableRandom random) {
    fixture.fitHeapsToSteadyState(STEADY_MILLIS, POOL_SHARE);
    fixture.killWorkers();
    fixture.scheduler.runFor(random.nextLong(30_000, 120_000));
    fixture.restartWorkers();
  }

  private static void runLaggingProducer(PressureFixture fixture, SplittableRandom random) {
    Producer small = fixture.new Producer("small", 1, 1);
    fixture.fitHeapsToSteadyState(STEADY_MILLIS, POOL_SHARE);
    small.isSlow = true;
    fixture.scheduler.runFor(random.nextLong(60_000, 120_000));
    small.isSlow = false;
    assertThat(fixture.scheduler.runUntil(() -> small.getLagMillis() < 0, DEADLINE_MILLIS))
        .isTrue();
  }

  /** The heaps have room for at most half of the closed windows. */
  private static void runLateRecords(PressureFixture fixture, SplittableRandom random) {
    fixture.fitHeapsToSteadyState(STEADY_MILLIS, POOL_SHARE);
    fixture.scheduler.runFor(STEADY_MILLIS);
    if (random.nextBoolean()) {
      fixture.killWorkers();
      fixture.restartWorkers();
    }
    for (int index = 0; index < 20; index++) {
      fixture.postRow(
          fixture.startMillis + random.nextLong(2 * STEADY_MILLIS), UNREPEATED_ITEM_COUNT + index);
      fixture.scheduler.runFor(random.nextLong(2_000));
    }
  }

  /**
   * The disk holds 2 minutes of input above the space at which brokers would refuse a checkpoint.
   */
  private static void runFullDisk(PressureFixture fixture, Producer producer) {
    fixture.scheduler.runFor(20_000);
    long diskBytes = 6 * fixture.measureStoredBytes();
    limitDisk(fixture, diskBytes);
    fixture.scheduler.runFor(60_000);
    fixture.killWorkers();
    assertThat(fixture.scheduler.runUntil(() -> producer.getLagMillis() > 20_000, DEADLINE_MILLIS))
        .isTrue();
    fixture.restartWorkers();
  }

  /** Gateways learn the free space every 2 s, which the tolerance covers. */
  private static void limitDisk(PressureFixture fixture, long diskBytes) {
    long freeBytes = diskBytes - fixture.measureStoredBytes();
    assertThat(freeBytes).as("free disk space").isGreaterThan(-diskBytes / 20);
    fixture.cluster.getBroker().setUsableBytes(MIN_USABLE_BYTES + freeBytes);
    fixture.scheduler.scheduleMillis(100, () -> limitDisk(fixture, diskBytes));
  }
}
