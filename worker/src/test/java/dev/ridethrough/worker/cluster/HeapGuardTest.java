package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.worker.WorkerNode;
import dev.ridethrough.worker.memory.BuildMemory;
import dev.ridethrough.worker.memory.HeapMonitor;
import dev.ridethrough.worker.memory.JobMemory;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker whose heap holds more than its memory pool accounts for. */
class HeapGuardTest extends WorkerFixture {
  private static final long HEAP_BYTES = 100 << 20;
  private static final String QUERY = formatQuery("", "COUNT(DISTINCT id) AS n", "'1' MINUTE");

  private static final class FakeHeap implements HeapMonitor {
    long liveBytes;
    long garbageBytes;
    long collectionCount;
    int fullCollectionCount;
    double promotedShare;
    final MemoryPool otherPool = new MemoryPool(HEAP_BYTES);

    @Override
    public List<MemoryPool> listOtherPools() {
      return List.of(otherPool);
    }

    @Override
    public long getCollectionCount() {
      return collectionCount;
    }

    @Override
    public long getUsedBytes() {
      return liveBytes + garbageBytes;
    }

    @Override
    public long getMaxBytes() {
      return HEAP_BYTES;
    }

    @Override
    public double getPromotedShare() {
      return promotedShare;
    }

    @Override
    public void runFullCollection() {
      promotedShare = 0;
      garbageBytes = 0;
      collectionCount++;
      fullCollectionCount++;
    }
  }

  private final FakeHeap heap = new FakeHeap();
  private JobState largeJob;
  private JobState smallJob;

  @BeforeEach
  void startJobs() {
    workers.add(
        cluster.startProcess(
            "worker",
            NodeIdentity.Role.WORKER,
            "rack-0",
            environment -> new WorkerNode(environment, heap)));
    workers.getFirst().setHeapBytes(HEAP_BYTES);
    largeJob = submitJob(formatJob("large", 2, "", QUERY));
    smallJob = submitJob(formatJob("small", 2, "", QUERY));
    ingestRows(largeJob, 50_000, id -> List.of(id * 1_000_003, 1L, 0L));
    ingestRows(smallJob, 10, id -> List.of(id, 1L, 0L));
    scheduler.runFor(2_000);
  }

  @Test
  void suspendsOnlyLargestJobUntilItsRetry() {
    finishCollection(95 << 20, 0);

    assertThat(fetchStatus(largeJob).suspensionReason()).contains("larger -Xmx");
    assertThat(fetchStatus(smallJob).suspensionReason()).isNull();
    closeWindows(smallJob, 60_000);
    closeWindows(largeJob, 60_000);
    finishCollection(10 << 20, 0);
    assertThat(getFirstValue(getResult(smallJob, 0))).isEqualTo(10);
    assertThat(listResults(largeJob, 0)).isEmpty();

    scheduler.runFor(30_000);
    assertThat(getFirstValue(getResult(largeJob, 0))).isEqualTo(50_000);
  }

  @Test
  void suspendsJobWithRunningBuildInsteadOfLargestJob() {
    ingestRows(largeJob, 200_000, id -> List.of(id * 1_000_033, 1L, 0L));
    JobState buildingJob = startBackgroundBuild();

    heap.liveBytes = 95 << 20;
    heap.collectionCount++;
    scheduler.runFor(1_500);

    assertThat(fetchStatus(buildingJob).suspensionReason()).contains("larger -Xmx");
    assertThat(fetchStatus(largeJob).suspensionReason()).isNull();
  }

  @Test
  void suspendsNoJobWhileAnotherWorkerOfTheProcessBuildsAResult() {
    new JobMemory(heap.otherPool, "other").createBuildMemory(0).startBackgroundBuild(1, 0);

    finishCollection(95 << 20, 0);

    assertThat(fetchStatus(largeJob).suspensionReason()).isNull();
  }

  @Test
  void suspendsNoJobForGarbage() {
    finishCollection(60 << 20, 35 << 20);

    assertThat(heap.fullCollectionCount).isOne();
    assertThat(fetchStatus(largeJob).suspensionReason()).isNull();
  }

  @Test
  void runsNoFullCollectionWhileHeapHasRoom() {
    finishCollection(60 << 20, 25 << 20);

    assertThat(heap.fullCollectionCount).isZero();
    assertThat(fetchStatus(largeJob).suspensionReason()).isNull();
  }

  @Test
  void runsFullCollectionOnlyAfterNearClose() {
    JobState liveJob =
        submitJob(formatJob("live", 2, "", formatQuery("", "COUNT(*) AS n", "'10' SECOND")));
    long endMillis = (scheduler.getEpochMillis() / 10_000 + 3) * 10_000;
    ingestCurrentRows(liveJob, endMillis - 1_200);

    heap.promotedShare = 0.6;
    heap.collectionCount++;
    ingestCurrentRows(liveJob, endMillis + 400);
    assertThat(heap.fullCollectionCount).isZero();

    ingestCurrentRows(liveJob, endMillis + 8_000);
    assertThat(heap.fullCollectionCount).isOne();
  }

  @Test
  void waitsForTheBuildWhoseReservationExceedsThePool() {
    JobState buildingJob = startBackgroundBuild();
    MemoryPool pool = workers.getFirst().getMemoryPool();

    pool.setCapacityBytes(pool.getReservedBytes() - BuildMemory.sumReservedBytes(pool) / 2);
    scheduler.runFor(1_500);

    for (JobState job : List.of(buildingJob, largeJob, smallJob)) {
      assertThat(fetchStatus(job).suspensionReason()).isNull();
    }
    assertThat(getResult(buildingJob, 0).groups()).hasSize(21_000);
  }

  private JobState startBackgroundBuild() {
    JobState job =
        submitJob(formatJob("building", 2, "", formatQuery(", id", "COUNT(*) AS n", "'1' MINUTE")));
    ingestRows(job, 21_000, id -> List.of(id, 1L, 0L));
    closeWindows(job, 60_000);
    assertThat(scheduler.runUntil(() -> workers.getFirst().getBackgroundTaskCount() > 0, 5_000))
        .isTrue();
    return job;
  }

  private void finishCollection(long liveBytes, long garbageBytes) {
    heap.liveBytes = liveBytes;
    heap.garbageBytes = garbageBytes;
    heap.collectionCount++;
    scheduler.runFor(5_000);
  }
}
