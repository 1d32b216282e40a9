package dev.ridethrough.core.control;

import dev.ridethrough.core.node.NodeIdentity;
import org.jspecify.annotations.Nullable;

/**
 * Gives each merger a primary, and a standby in another rack that merges the same input. The
 * standby replaces a primary that has failed or is slow, because its connections are open and its
 * code is compiled. See {@code journal/slow-workers.md}.
 */
final class MergerPlacer {
  private final WorkerLoadTable table;
  private final JobState job;
  private final MergerCandidates candidates;
  private final long offset;
  private final boolean balances;

  /** Unless {@code balances}, only the workers that have departed or are draining are replaced. */
  MergerPlacer(WorkerLoadTable table, long offset, boolean balances) {
    this.table = table;
    this.offset = offset;
    this.balances = balances;
    job = table.getJob();
    candidates = new MergerCandidates(table);
  }

  /** Places the root first, so that it gets the least loaded worker. */
  void placeMergers() {
    job.getMergeTree().listMergers().reversed().forEach(this::placePrimary);
    job.getMergeTree().listMergers().reversed().forEach(this::placeStandby);
  }

  private void placePrimary(MergerId merger) {
    Assignment assignment = job.getMergerAssignment(merger);
    WorkerLoad current = table.findWorker(assignment.primary());
    WorkerLoad standby = table.findWorker(assignment.standby());
    if (current != null && !mayMove(current)) {
      return;
    }
    boolean hasUsableStandby =
        standby != null && !standby.draining && !standby.atRisk && !standby.isSlow();
    if (hasUsableStandby && (current == null || current.draining || current.isSlow())) {
      setWorkers(merger, standby, null);
      return;
    }
    WorkerLoad best = candidates.findBestWorker(null);
    if (current == null || (best != null && isImprovement(current, best))) {
      setWorkers(merger, best, best == standby ? null : standby);
    }
  }

  private void placeStandby(MergerId merger) {
    Assignment assignment = job.getMergerAssignment(merger);
    WorkerLoad primary = table.findWorker(assignment.primary());
    WorkerLoad current = table.findWorker(assignment.standby());
    if (primary == null) {
      return;
    }
    boolean isValid =
        current != null && !current.draining && current.rackIndex != primary.rackIndex;
    if (current != null && isValid && !mayMove(current)) {
      return;
    }
    WorkerLoad best = candidates.findBestWorker(primary);
    if (current == null || !isValid || (best != null && isImprovement(current, best))) {
      setWorkers(merger, primary, best);
    }
  }

  private boolean mayMove(WorkerLoad worker) {
    return worker.draining || (balances && (worker.mergerCount > 1 || worker.isSlow()));
  }

  private static boolean isImprovement(WorkerLoad current, WorkerLoad best) {
    return current.draining
        || (!best.isSlow() && (current.isSlow() || best.mergerCount + 1 < current.mergerCount));
  }

  private void setWorkers(
      MergerId merger, @Nullable WorkerLoad primary, @Nullable WorkerLoad standby) {
    Assignment previous = job.getMergerAssignment(merger);
    boolean keepsPrimary =
        primary == null ? previous.primary() == null : primary.identity.equals(previous.primary());
    Assignment next =
        new Assignment(
            primary == null ? null : primary.identity,
            standby == null ? null : standby.identity,
            null,
            keepsPrimary ? previous.epoch() : offset);
    addMergerCount(previous.primary(), -1);
    addMergerCount(previous.standby(), -1);
    addMergerCount(next.primary(), 1);
    addMergerCount(next.standby(), 1);
    job.getPlacement().setMergerAssignment(merger, next);
  }

  private void addMergerCount(@Nullable NodeIdentity identity, int change) {
    if (table.findWorker(identity) instanceof WorkerLoad worker) {
      candidates.addMergerCount(worker, change);
    }
  }
}
