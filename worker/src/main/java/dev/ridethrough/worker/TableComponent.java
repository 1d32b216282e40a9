package dev.ridethrough.worker;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.worker.memory.MemoryUsage;
import dev.ridethrough.worker.table.WorkerTables;
import java.util.Set;
import java.util.TreeSet;

/** Selects the partitions whose tables this worker holds, and accounts for their memory. */
final class TableComponent implements JobComponent {
  /** How long a standby holds no tables after they were dropped for lack of memory. */
  private static final long STANDBY_REFUSAL_MILLIS = 30_000;

  private final JobContext context;
  private final WorkerTables tables;
  private long refusalEndMillis = Long.MIN_VALUE;

  TableComponent(JobContext context) {
    this.context = context;
    tables = context.tables();
  }

  @Override
  public void handleJobChange() {
    selectPartitions();
  }

  @Override
  public void runMaintenance() {
    if (tables.hasTables()) {
      selectPartitions();
      if (!context.live().isSealing()) {
        tables.compactIfDue(context.memory()::hasRoom);
      }
    }
  }

  @Override
  public void addMemoryUsage(MemoryUsage usage) {
    usage.addPartitions(tables.measurePartitions());
    usage.addState(tables.getBufferBytes());
  }

  @Override
  public boolean dropState(ExpendableState kind) {
    if (kind != ExpendableState.STANDBY_COPIES || !tables.hasTables()) {
      return false;
    }
    long partitionCount = tables.measurePartitions().getCount();
    refusalEndMillis = context.environment().clock().getMonotonicMillis() + STANDBY_REFUSAL_MILLIS;
    selectPartitions();
    return tables.measurePartitions().getCount() < partitionCount;
  }

  @Override
  public void close() {
    tables.close();
  }

  private void selectPartitions() {
    if (!tables.hasTables()) {
      return;
    }
    JobState job = context.applied().getJob();
    NodeIdentity identity = context.environment().identity();
    boolean followsStandbys =
        context.environment().clock().getMonotonicMillis() >= refusalEndMillis;
    Set<Integer> partitions = new TreeSet<>();
    for (int partition = 0; partition < job.getPlan().layout().partitionCount(); partition++) {
      Assignment assignment = job.getAssignment(partition);
      if (context.host().isRunning(partition)
          || identity.equals(assignment.primary())
          || identity.equals(assignment.successor())
          || (followsStandbys && identity.equals(assignment.standby()))) {
        partitions.add(partition);
      }
    }
    tables.setPartitions(partitions);
  }
}
