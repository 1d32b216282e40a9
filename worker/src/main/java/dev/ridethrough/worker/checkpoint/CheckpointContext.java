package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.node.NodeEnvironment;

/** What all checkpoints of one worker share. */
public record CheckpointContext(
    NodeEnvironment environment, ControlClient controlClient, CheckpointPolicy policy) {}
