package dev.ridethrough.worker;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.worker.backup.policy.BackupThresholds;
import dev.ridethrough.worker.checkpoint.CheckpointContext;
import java.util.function.IntSupplier;

/**
 * What the jobs of one worker share.
 *
 * @param backupSessionNumbers increases for the life of the process, so that a standby never adds a
 *     resumed job's backups to a copy from before its suspension
 */
record WorkerContext(
    NodeEnvironment environment,
    ControlClient controlClient,
    PeerMonitor peerMonitor,
    WorkScheduler scheduler,
    IntSupplier backupSessionNumbers,
    BackupThresholds backupThresholds,
    CheckpointContext checkpoints) {}
