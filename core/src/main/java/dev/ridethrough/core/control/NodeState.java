package dev.ridethrough.core.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The latest incarnation of one node ID.
 *
 * @param sinceOffset the control offset of the last join or departure
 * @param sinceMillis the append time of that record
 * @param reporters the watchers whose failure reports stand
 * @param refutedOffset the control offset of the last refutation or join
 * @param partitionLoadPpm the worker's last {@link ControlRecord.NodeLoad}, or null
 * @param stallPpm the worker's last {@link ControlRecord.NodeStalled}, or null
 */
public record NodeState(
    NodeIdentity identity,
    Status status,
    long sinceOffset,
    long sinceMillis,
    List<NodeIdentity> reporters,
    long refutedOffset,
    @Nullable Integer partitionLoadPpm,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer stallPpm) {
  /** ACTIVE and DRAINING nodes are members. A FAILED node may join again. */
  public enum Status {
    ACTIVE,
    DRAINING,
    FAILED,
    LEFT
  }

  public boolean hasMembership() {
    return status == Status.ACTIVE || status == Status.DRAINING;
  }

  NodeState withStatus(Status newStatus) {
    return new NodeState(
        identity,
        newStatus,
        sinceOffset,
        sinceMillis,
        reporters,
        refutedOffset,
        partitionLoadPpm,
        stallPpm);
  }

  NodeState withReporters(List<NodeIdentity> newReporters, long newRefutedOffset) {
    return new NodeState(
        identity,
        status,
        sinceOffset,
        sinceMillis,
        newReporters,
        newRefutedOffset,
        partitionLoadPpm,
        stallPpm);
  }

  NodeState withPartitionLoad(int loadPpm) {
    return new NodeState(
        identity, status, sinceOffset, sinceMillis, reporters, refutedOffset, loadPpm, stallPpm);
  }

  NodeState withStall(int newStallPpm) {
    return new NodeState(
        identity,
        status,
        sinceOffset,
        sinceMillis,
        reporters,
        refutedOffset,
        partitionLoadPpm,
        newStallPpm);
  }

  int readStallPpm() {
    return Objects.requireNonNullElse(stallPpm, 0);
  }
}
