package dev.ridethrough.core.state.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.Reduction;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CertificatePropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 1000);

  @Test
  void tablesAreExactAfterExactBackups() {
    for (long seed = 0; seed < SEED_COUNT / 4; seed++) {
      assertThat(runJob(-seed, false)).as("exactness with seed=%d", -seed).isTrue();
    }
  }

  @Test
  void boundsContainTrueValuesAfterRepeatedTakeovers() {
    long approximateCount =
        LongStream.range(0, SEED_COUNT).filter(seed -> !runJob(seed, true)).count();
    assertThat(approximateCount).isGreaterThan(SEED_COUNT / 4);
  }

  /** Checks every reduction after random steps, and returns whether the job stayed exact. */
  private static boolean runJob(long seed, boolean allowsError) {
    try {
      SplittableRandom random = new SplittableRandom(~seed);
      RandomJob job = new RandomJob(seed);
      job.addRows();
      ScaleHints hints = job.createHints();
      for (int step = 1; step <= 12; step++) {
        switch (random.nextInt(8)) {
          case 0, 1, 2 -> job.addRows();
          case 3 -> job.addUnrelatedKeys();
          case 4 -> job.mergeSegments();
          default -> job.restorePartition(hints, allowsError);
        }
        if (step % 4 == 0) {
          for (Reduction reduction : job.reductions) {
            job.model.checkTable(
                reduction, job.mergePartitions(reduction).buildTable(), job.isExact());
          }
        }
      }
      return job.isExact();
    } catch (AssertionError | RuntimeException cause) {
      throw new AssertionError("seed=%d failed".formatted(seed), cause);
    }
  }
}
