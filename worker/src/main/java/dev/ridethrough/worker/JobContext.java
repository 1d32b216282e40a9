package dev.ridethrough.worker;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.worker.backup.BackupScheduler;
import dev.ridethrough.worker.backup.StandbyStore;
import dev.ridethrough.worker.backup.WorkerSpeed;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.merge.MergeService;
import dev.ridethrough.worker.table.WorkerTables;
import java.util.function.IntSupplier;

/** What the components of one job on one worker share. */
record JobContext(
    NodeEnvironment environment,
    PeerMonitor peerMonitor,
    AppliedJob applied,
    JobMemory memory,
    WorkerSpeed speed,
    WorkCounters counters,
    InputRecordCodec codec,
    WorkerTables tables,
    MergeService mergeService,
    StandbyStore standbyStore,
    BackupScheduler backups,
    LiveReader live,
    ReplayScheduler replay,
    PartitionHost host,
    TakeoverTimeline timeline,
    PollingRate pollingRate) {
  static JobContext createContext(
      WorkerContext worker, WorkerSpeed speed, WorkCounters counters, JobState job) {
    NodeEnvironment environment = worker.environment();
    ControlClient controlClient = worker.controlClient();
    AppliedJob applied = new AppliedJob(environment.clock(), job);
    JobMemory memory = new JobMemory(environment.memory(), job.getPlan().name());
    InputRecordCodec codec = new InputRecordCodec(job.getPlan());
    WorkerTables tables = new WorkerTables(environment, job);
    MergeService mergeService =
        new MergeService(
            environment,
            controlClient,
            worker.peerMonitor(),
            memory,
            tables,
            job,
            applied.listOperators());
    StandbyStore standbyStore = new StandbyStore(environment);
    BackupScheduler backups =
        new BackupScheduler(
            environment,
            job,
            mergeService,
            speed,
            worker.backupSessionNumbers(),
            worker.backupThresholds());
    LiveReader live = new LiveReader(environment, job, codec, tables);
    ReplayScheduler replay =
        new ReplayScheduler(
            environment,
            recovery -> controlClient.getState().computeRecoveryAgeMillis(recovery),
            job,
            codec,
            tables,
            speed);
    PartitionHost host =
        new PartitionHost(environment, memory, mergeService, standbyStore, backups, live, replay);
    return new JobContext(
        environment,
        worker.peerMonitor(),
        applied,
        memory,
        speed,
        counters,
        codec,
        tables,
        mergeService,
        standbyStore,
        backups,
        live,
        replay,
        host,
        new TakeoverTimeline(environment.clock()),
        new PollingRate(environment.clock(), worker.scheduler()::hasManyTasks));
  }

  /** Returns whether no result is due, and no recovery is in progress. */
  boolean isIdle() {
    return applied.getJob().isLive()
        && !applied.isNearClose()
        && !replay.isActive()
        && !host.hasHedges();
  }

  /** Runs {@code reader}, which returns a work count, and records its rows and its speed. */
  int measureAggregation(boolean isLive, IntSupplier reader) {
    ReadCounters read = isLive ? live.getCounters() : replay.getCounters();
    long startRowCount = read.getRowCount();
    long startNanos = environment.clock().getNanos();
    int workCount = reader.getAsInt();
    long rowCount = read.getRowCount() - startRowCount;
    speed.recordAggregation(
        rowCount, workCount == 0 ? 0 : environment.clock().getNanos() - startNanos, isLive);
    counters.addRows(rowCount, isLive);
    if (isLive && workCount > 0) {
      timeline.recordRead(rowCount, environment.clock().getNanos() - startNanos);
    }
    return workCount;
  }
}
