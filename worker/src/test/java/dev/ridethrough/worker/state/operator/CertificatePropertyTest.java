package dev.ridethrough.worker.state.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.approximation.BackupHeader;
import dev.ridethrough.worker.state.approximation.ScaleHints;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CertificatePropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 1000);

  @Test
  void tablesAreExactAfterExactBackups() {
    for (long seed = 0; seed < SEED_COUNT / 4; seed++) {
      assertThat(runJob(-seed, false).isExact()).as("exactness with seed=%d", -seed).isTrue();
    }
  }

  @Test
  void boundsContainTrueValuesAfterRepeatedTakeovers() {
    long approximateCount = 0;
    List<BackupHeader> headers = new ArrayList<>();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      RandomJob job = runJob(seed, true);
      approximateCount += job.isExact() ? 0 : 1;
      headers.addAll(job.headers);
    }
    assertThat(approximateCount).isGreaterThan(SEED_COUNT / 4);
    assertThat(headers).filteredOn(BackupHeader::omitsValues).hasSizeGreaterThan(SEED_COUNT / 4);
    assertThat(headers)
        .filteredOn(header -> header.incremental() && !header.exact())
        .hasSizeGreaterThan(SEED_COUNT / 50);
  }

  @Test
  void boundsContainTrueValuesAfterSelfContainedBackups() {
    int backupCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      RandomJob job = new RandomJob(seed);
      job.addRows();
      ScaleHints hints = job.createHints();
      // The second backup is one of restored state.
      for (int round = 0; round < 2; round++) {
        job.restoreSelfContainedBackup(hints);
        for (Reduction reduction : job.reductions) {
          ReducedTable table = ReducedTable.fromMerger(job.mergePartitions(reduction));
          assertThatCode(() -> job.model.checkTable(reduction, table, job.isExact()))
              .as("seed=%d", seed)
              .doesNotThrowAnyException();
        }
      }
      backupCount += job.selfContainedCount;
    }
    assertThat(backupCount).isGreaterThan(SEED_COUNT / 4);
  }

  /** Checks every reduction after random steps. */
  private static RandomJob runJob(long seed, boolean allowsError) {
    try {
      SplittableRandom random = new SplittableRandom(~seed);
      RandomJob job = new RandomJob(seed);
      job.addRows();
      ScaleHints hints = job.createHints();
      for (int step = 1; step <= 12; step++) {
        switch (random.nextInt(9)) {
          case 0, 1, 2 -> job.addRows();
          case 3 -> job.addUnrelatedKeys();
          case 4 -> job.mergeSegments();
          case 5 -> job.restoreOpenPaneBackups(hints, allowsError);
          default -> job.restorePartition(hints, allowsError);
        }
        if (step % 4 == 0) {
          for (Reduction reduction : job.reductions) {
            job.model.checkTable(
                reduction, ReducedTable.fromMerger(job.mergePartitions(reduction)), job.isExact());
          }
        }
      }
      return job;
    } catch (AssertionError | RuntimeException cause) {
      throw new AssertionError("seed=%d failed".formatted(seed), cause);
    }
  }
}
