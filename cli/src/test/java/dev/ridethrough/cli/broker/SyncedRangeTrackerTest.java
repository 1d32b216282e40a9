package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SyncedRangeTrackerTest {
  private static final int SEED_COUNT = Integer.getInteger("ranges.seeds", 10);
  private static final int STEP_COUNT = 200;

  @TempDir private Path logDirectory;
  private int leaderEpoch;

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reportsNoCorruptionAfterRandomOperationsAndPowerLosses(int seed) throws Exception {
    KafkaPatches.applyPatches();
    SplittableRandom random = new SplittableRandom(seed);
    TrackedLog log = new TrackedLog(logDirectory, "topic-0");
    for (int step = 0; step < STEP_COUNT; step++) {
      applyOperation(log, random);
      assertThat(log.findCorruption()).as("crash at step=%d", step).isEmpty();
      if (random.nextInt(20) == 0) {
        log.discardUnsyncedRanges();
        assertThat(log.findCorruption()).as("power loss at step=%d", step).isEmpty();
        log.recoverAndReopenLog();
      }
    }
  }

  private void applyOperation(TrackedLog log, SplittableRandom random) throws IOException {
    long endOffset = log.getLog().logEndOffset();
    long earlierOffset = Math.max(0, endOffset - random.nextInt(6));
    switch (random.nextInt(20)) {
      case 0, 1 -> log.getLog().roll();
      case 2 -> log.trimLog(random.nextLong(endOffset + 1));
      case 3 -> log.getLog().deleteOldSegments();
      case 4, 5 -> log.getLog().truncateTo(earlierOffset);
      case 6 -> log.getLog().assignEpochStartOffset(++leaderEpoch, endOffset);
      case 7 -> log.checkpointRecoveryPoint();
      case 8 -> log.getLog().flush(true);
      case 9 -> log.appendBatch(endOffset + random.nextInt(3), ++leaderEpoch, 1);
      case 10 -> {
        if (random.nextInt(4) == 0) {
          log.getLog().truncateFullyAndStartAt(earlierOffset + 3, Optional.empty());
        }
      }
      default -> {
        log.appendBatch(endOffset, leaderEpoch, random.nextInt(1, 4));
        assertThat(SyncedRangeFile.readRanges(logDirectory).values())
            .extracting(SyncedRange::endOffset)
            .containsExactly(log.getLog().logEndOffset());
      }
    }
  }
}
