package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.simulator.RecordDefect;
import dev.ridethrough.simulator.StoredPartition;
import java.lang.management.ManagementFactory;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The work for a backlog of revisions. Simulated time does not include computation, so these tests
 * limit the allocated bytes, which do not depend on the load of the machine.
 */
class RevisionBacklogTest {
  private static final long MAX_ALLOCATED_BYTES = 12L << 30;
  private static final int ROWS_PER_REQUEST = 16;
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  @Test
  void revisesAllRoundsOfWorkerOutage() {
    RevisionFixture fixture = new RevisionFixture(6, 24, 1);
    long startSeconds = startLiveMode(fixture);
    fixture.worker.killProcess();
    for (int index = 1; index <= 300; index++) {
      fixture.postRows(LongStream.of(startSeconds - 2L * index));
      fixture.scheduler.runFor(1_000);
    }

    fixture.startWorker();

    assertResultCountWithinLimits(fixture, 6 * 300);
  }

  @Test
  void admitsNoFurtherRoundWhileEightAreSlow() {
    RevisionFixture fixture = new RevisionFixture(1, 1, 1);
    long startSeconds = startLiveMode(fixture);
    fixture.worker.killProcess();
    startRounds(fixture, LongStream.range(startSeconds - 40, startSeconds));
    fixture.startWorker();
    assertThat(fixture.scheduler.runUntil(() -> fixture.countResults() > 0, 60_000)).isTrue();

    // A round finishes only with its progress record in the control topic.
    fixture.worker.getLog().setBlockedRequestPartitions(Topics.CONTROL::equals);
    fixture.scheduler.runFor(20_000);

    assertThat(fixture.countResults()).isEqualTo(8);
    fixture.worker.getLog().setBlockedRequestPartitions(_ -> false);
    assertResultCountWithinLimits(fixture, 40);
  }

  @Test
  void admitsRoundBehindRoundsWithLostInput() {
    RevisionFixture fixture = new RevisionFixture(1, 1, 1);
    long startSeconds = fixture.scheduler.getEpochMillis() / 1_000 - 600;
    fixture.postRows(LongStream.range(startSeconds, startSeconds + 20));
    long liveSeconds = startLiveMode(fixture);
    fixture.worker.killProcess();
    StoredPartition input =
        fixture.cluster.getBroker().findPartition(Topics.getInput(fixture.job.getId(), 0));
    for (long offset = 0; offset < input.getOffsetRange().endOffset(); offset++) {
      for (int replicaIndex = 0; replicaIndex < StoredPartition.REPLICA_COUNT; replicaIndex++) {
        input.setDefect(replicaIndex, offset, RecordDefect.SKIPPED);
      }
    }
    startRounds(fixture, LongStream.range(startSeconds, startSeconds + 20));
    startRounds(fixture, LongStream.of(liveSeconds + 20));

    fixture.startWorker();
    fixture.scheduler.runFor(120_000);

    assertThat(fixture.readExactRowCount(0, liveSeconds + 21)).isOne();
    assertThat(fixture.job.getRevisions().listRounds()).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revisesThousandsOfNonAdjacentWindows(boolean restartsWorker) {
    RevisionFixture fixture = new RevisionFixture(1, 24, 30);
    postNonAdjacentRows(fixture, 2_400);
    if (restartsWorker) {
      fixture.worker.killProcess();
      fixture.startWorker();
    }

    assertResultCountWithinLimits(fixture, 2_400);
  }

  /** The ranges of all queries would take 1.3 MB in one control record. */
  @Test
  void reportsProgressOfRoundThatExceedsOneRecord() {
    RevisionFixture fixture = new RevisionFixture(48, 1, 30);
    postNonAdjacentRows(fixture, 640);

    assertResultCountWithinLimits(fixture, 48 * 640);
  }

  @Test
  void revisesPromptlyBeforeFirstWindowOfAddedQuery() {
    RevisionFixture fixture = new RevisionFixture(1, 1, 1, "'1' HOUR", "");
    fixture.scheduler.runFor(30_000);
    long startSeconds = startLiveMode(fixture);
    fixture.postRows(LongStream.of(startSeconds));
    fixture.addQuery("'1' MINUTE");
    fixture.scheduler.runFor(Math.floorMod(2_000 - fixture.scheduler.getEpochMillis(), 60_000));

    fixture.postRows(LongStream.of(startSeconds - 3_600));

    assertThat(fixture.scheduler.runUntil(() -> fixture.countResults() == 1, 3_000)).isTrue();
  }

  private static long startLiveMode(RevisionFixture fixture) {
    long nowSeconds = fixture.scheduler.getEpochMillis() / 1_000;
    fixture.closeWindows(nowSeconds);
    assertThat(fixture.job.isLive()).isTrue();
    return nowSeconds;
  }

  /** Starts one round for each of {@code timesSeconds}, with one late row. */
  private static void startRounds(RevisionFixture fixture, LongStream timesSeconds) {
    timesSeconds.forEach(
        timeSeconds -> {
          fixture.postRows(LongStream.of(timeSeconds));
          fixture.scheduler.runFor(3_000);
        });
  }

  /** All requests but the first fall into one revision interval. */
  private static void postNonAdjacentRows(RevisionFixture fixture, int rowCount) {
    long startSeconds = startLiveMode(fixture);
    for (int first = 0; first < rowCount; first += ROWS_PER_REQUEST) {
      fixture.postRows(
          LongStream.range(first, first + ROWS_PER_REQUEST).map(row -> startSeconds - 2 * row));
      fixture.scheduler.runFor(first == 0 ? 3_000 : 100);
    }
  }

  private static void assertResultCountWithinLimits(RevisionFixture fixture, long expectedCount) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    fixture.scheduler.runUntil(
        () -> {
          assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
              .as("allocated bytes")
              .isLessThan(MAX_ALLOCATED_BYTES);
          return fixture.countResults() == expectedCount
              && fixture.job.getRevisions().listRounds().isEmpty();
        },
        120_000);
    assertThat(fixture.countResults()).isEqualTo(expectedCount);
    assertThat(fixture.job.getRevisions().listRounds()).isEmpty();
  }
}
