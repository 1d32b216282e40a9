package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.simulator.RecordDefect;
import dev.ridethrough.simulator.SimulatedBroker;
import dev.ridethrough.simulator.StoredPartition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Stores that restart together drop their newest manifests, but keep every block. */
class MissingInputReportTest extends WorkerFixture {
  @Test
  void reportsNoMissingInputForDroppedManifest() {
    addWorkers(1, 1 << 30);
    JobState job =
        submitJob(
            formatJob(
                "job",
                1,
                "",
                formatQuery("", "COUNT(*) AS n", "'1' SECOND"),
                formatQuery("", "COUNT(*) AS n", "'1' HOUR")));

    restartWorkerWithoutLastManifest(job);

    assertThat(ingestAndDetectLoss(job, 30_000)).as("the job reported missing input").isFalse();
  }

  /** The replay of the open hour takes over 30 s, and precedes the retries of lost panes. */
  @Test
  void reportsNoMissingInputForDroppedManifestDuringLongReplay() {
    addWorkers(1, 1 << 30);
    JobState job =
        submitJob(
            formatJob(
                "job",
                1,
                "replay: {max_records_per_second: 100}",
                formatQuery("", "COUNT(*) AS n", "'1' SECOND"),
                formatQuery("", "COUNT(*) AS n", "'1' HOUR")));
    ingestAndDetectLoss(job, 30_000);

    restartWorkerWithoutLastManifest(job);

    assertThat(ingestAndDetectLoss(job, 90_000)).as("the job reported missing input").isFalse();
    assertThat(job.findUnfinishedPanes(job.getClosedTimeMillis() - 5_000).ranges()).isEmpty();
  }

  private void restartWorkerWithoutLastManifest(JobState job) {
    List<Long> manifestOffsets = new ArrayList<>();
    SimulatedBroker broker = cluster.getBroker();
    broker.addAppendListener(
        (partition, record) -> {
          if (SimulatedBroker.isInputPartition(partition)
              && InputRecordCodec.isManifest(record.value())) {
            manifestOffsets.add(record.offset());
          }
        });
    ingestAndDetectLoss(job, 3_000);
    workers.getFirst().killProcess();
    ingestAndDetectLoss(job, 2_000);

    StoredPartition input = broker.findPartition(Topics.getInput(job.getId(), 0));
    for (int index = 0; index < StoredPartition.REPLICA_COUNT; index++) {
      input.setDefect(index, manifestOffsets.getLast(), RecordDefect.SKIPPED);
    }
    addWorkers(1, 1 << 30);
  }

  /** Returns whether the job had lost panes at any time within {@code durationMillis}. */
  private boolean ingestAndDetectLoss(JobState job, long durationMillis) {
    long endMillis = scheduler.getEpochMillis() + durationMillis;
    boolean hasLostPanes = false;
    while (scheduler.getEpochMillis() < endMillis) {
      ingestRows(job, 20, id -> List.of(id, 1L, scheduler.getEpochMillis()));
      scheduler.runFor(100);
      hasLostPanes |= job.findLostPanes().hasAny();
    }
    return hasLostPanes;
  }
}
