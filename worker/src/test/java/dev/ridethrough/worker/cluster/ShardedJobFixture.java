package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job with six shards on six workers, whose one window ends at 6 s. */
abstract class ShardedJobFixture extends WorkerFixture {
  static final long AMOUNT_STEP = 1_000_003;

  JobState job;

  abstract void assertExactResults();

  @ParameterizedTest
  @ValueSource(longs = {0, 10, 15, 20, 40})
  void becomesExactAfterAShardFailsDuringTheClose(long delayMillis) {
    SimulatedProcess<WorkerNode> victim =
        getWorker(job.getMergerAssignment(MergerId.createShard(1)).primary());

    closeWindows(job, 6_000);
    scheduler.runFor(delayMillis);
    victim.killProcess();
    scheduler.runFor(10_000);

    assertExactResults();
  }

  void startJob(int rowCount, LongFunction<List<?>> rowFactory, String... queries) {
    addWorkers(6, 1 << 30);
    job = submitJob(formatJob("job", 48, "", queries));
    ingestRows(job, rowCount, rowFactory);
    scheduler.runFor(3_000);
  }

  /** Closes the window, and requires that no worker has {@code maxShare} of the merge traffic. */
  void assertCloseDividesTraffic(double maxShare) {
    workers.forEach(SimulatedProcess::takeByteCounts);

    closeWindows(job, 6_000);
    scheduler.runFor(3_000);

    assertExactResults();
    LongSummaryStatistics bytes =
        workers.stream()
            .mapToLong(worker -> worker.takeByteCounts().get("MERGE"))
            .summaryStatistics();
    assertThat(bytes.getMax()).isLessThan((long) (maxShare * bytes.getSum()));
  }
}
