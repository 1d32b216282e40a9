package dev.ridethrough.core.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ridethrough.core.block.PaneDigest;
import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.OperatorKey;
import dev.ridethrough.core.checkpoint.StoredObject;
import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A record of the control topic. Any record may be stored twice, out of order, or long after its
 * writer has failed. An {@code observedOffset} is the writer's next offset to apply; the state
 * machine ignores the record if its subject has changed at or after that offset.
 *
 * <p>In a record about partitions or a root, {@code jobId} is the {@link JobState#getLayoutId}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = ControlRecord.JobSubmitted.class, name = "job_submitted"),
  @JsonSubTypes.Type(value = ControlRecord.JobUpdated.class, name = "job_updated"),
  @JsonSubTypes.Type(value = ControlRecord.JobSizeReserved.class, name = "job_size_reserved"),
  @JsonSubTypes.Type(value = ControlRecord.JobDeleted.class, name = "job_deleted"),
  @JsonSubTypes.Type(value = ControlRecord.JobAbandoned.class, name = "job_abandoned"),
  @JsonSubTypes.Type(value = ControlRecord.JobClosed.class, name = "job_closed"),
  @JsonSubTypes.Type(value = ControlRecord.PanesLost.class, name = "panes_lost"),
  @JsonSubTypes.Type(value = ControlRecord.JobProgress.class, name = "job_progress"),
  @JsonSubTypes.Type(value = ControlRecord.LateRecordsSealed.class, name = "late_records_sealed"),
  @JsonSubTypes.Type(value = ControlRecord.RevisionProgress.class, name = "revision_progress"),
  @JsonSubTypes.Type(
      value = ControlRecord.CheckpointsReported.class,
      name = "checkpoints_reported"),
  @JsonSubTypes.Type(value = ControlRecord.PartitionsReady.class, name = "partitions_ready"),
  @JsonSubTypes.Type(value = ControlRecord.NodeJoined.class, name = "node_joined"),
  @JsonSubTypes.Type(value = ControlRecord.NodeDraining.class, name = "node_draining"),
  @JsonSubTypes.Type(value = ControlRecord.NodeLoad.class, name = "node_load"),
  @JsonSubTypes.Type(value = ControlRecord.NodeStalled.class, name = "node_stalled"),
  @JsonSubTypes.Type(value = ControlRecord.NodeLeft.class, name = "node_left"),
  @JsonSubTypes.Type(value = ControlRecord.NodeSuspected.class, name = "node_suspected"),
  @JsonSubTypes.Type(value = ControlRecord.SuspicionRefuted.class, name = "suspicion_refuted"),
  @JsonSubTypes.Type(value = ControlRecord.TokenCreated.class, name = "token_created"),
  @JsonSubTypes.Type(value = ControlRecord.TokenRevoked.class, name = "token_revoked"),
  @JsonSubTypes.Type(value = ControlRecord.TokenConfirmed.class, name = "token_confirmed"),
  @JsonSubTypes.Type(value = ControlRecord.Tick.class, name = "tick"),
  @JsonSubTypes.Type(value = ControlRecord.Barrier.class, name = "barrier"),
  @JsonSubTypes.Type(value = ControlRecord.SnapshotChunk.class, name = "snapshot_chunk")
})
public sealed interface ControlRecord {
  int FORMAT_VERSION = 5;

  default byte[] encodeRecord() {
    return JsonCodec.encodeValue(FORMAT_VERSION, this);
  }

  static ControlRecord decodeRecord(byte[] bytes) {
    return JsonCodec.decodeValue(FORMAT_VERSION, bytes, ControlRecord.class);
  }

  /**
   * Creates a job, unless its name is taken. A refused or deleted ID is never accepted again.
   *
   * @param checksIdPrefix true if it is also refused once an ID with the same upper half has been,
   *     which is another attempt at this submission; null in the records of earlier releases
   */
  record JobSubmitted(
      UUID jobId,
      String sourceText,
      JobPlan plan,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean checksIdPrefix)
      implements ControlRecord {
    public JobSubmitted(UUID jobId, String sourceText, JobPlan plan) {
      this(jobId, sourceText, plan, null);
    }
  }

  /** Publishes a version that the job's ledger has accepted. An older version is ignored. */
  record JobUpdated(UUID jobId, String sourceText, JobPlan plan) implements ControlRecord {}

  /** Precedes a submission or update; see {@link JobSizeReservations}. A size of 0 releases it. */
  record JobSizeReserved(UUID jobId, int planVersion, long byteCount) implements ControlRecord {}

  /** Deletes a job. */
  record JobDeleted(UUID jobId) implements ControlRecord {}

  /** Refuses any later submission with this ID, unless the job exists already. */
  record JobAbandoned(UUID jobId) implements ControlRecord {}

  /**
   * States that every log partition has durable manifests up to {@code closedTimeMillis}.
   *
   * @param startOffsets where the later panes start, as in an {@code OffsetHints.Hint}; null in
   *     version 1
   * @param lastPane null unless the job is live
   */
  record JobClosed(
      UUID jobId,
      long closedTimeMillis,
      boolean live,
      @Nullable List<Long> startOffsets,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PaneDigest lastPane)
      implements ControlRecord {
    public JobClosed(
        UUID jobId, long closedTimeMillis, boolean live, @Nullable List<Long> startOffsets) {
      this(jobId, closedTimeMillis, live, startOffsets, null);
    }
  }

  /** Replaces, for some partitions, the panes whose records the primary found on no replica. */
  record PanesLost(UUID jobId, Map<Integer, TimeRanges> panesByPartition)
      implements ControlRecord {}

  /**
   * Adds, for each query, window ends whose exact result is durable or that are empty, or reports
   * windows that the root cannot build.
   */
  record JobProgress(
      UUID jobId,
      List<TimeRanges> finishedEnds,
      @JsonInclude(JsonInclude.Include.NON_NULL) OversizedWindows.@Nullable Report oversized)
      implements ControlRecord {
    public JobProgress(UUID jobId, List<TimeRanges> finishedEnds) {
      this(jobId, finishedEnds, null);
    }
  }

  /**
   * Reports the late records that the ledger has sealed, from a position that the writer has seen
   * in this state machine on.
   *
   * @param duePosition the position at which the last revision interval ended
   * @param finalMillis no window up to this time has a late record after {@code arrivals}
   */
  record LateRecordsSealed(
      UUID jobId, List<LateArrival> arrivals, LatePosition duePosition, long finalMillis)
      implements ControlRecord {}

  /** Adds, for each query, window ends whose result of a revision round is durable. */
  record RevisionProgress(UUID jobId, long round, List<TimeRanges> finishedEnds)
      implements ControlRecord {}

  /** Carries one worker's reports, because every node reads and applies each record. */
  record CheckpointsReported(
      UUID jobId, List<CheckpointWritten> written, List<CheckpointVerified> verified)
      implements ControlRecord {}

  /** States that all objects of a checkpoint are durable. See {@link CheckpointState}. */
  record CheckpointWritten(OperatorKey operator, int partition, Checkpoint checkpoint) {}

  /** States that a worker has read back and decoded the checkpoint with {@code index}. */
  record CheckpointVerified(OperatorKey operator, int partition, StoredObject index) {}

  /**
   * States that {@code worker} is live and exact. It completes moves and ends recoveries.
   *
   * @param stalled true if the worker cannot catch up before the move, which only completes the
   *     move
   */
  record PartitionsReady(
      UUID jobId,
      List<Integer> partitions,
      NodeIdentity worker,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean stalled)
      implements ControlRecord {
    public PartitionsReady(UUID jobId, List<Integer> partitions, NodeIdentity worker) {
      this(jobId, partitions, worker, null);
    }
  }

  /** A record that may change the node table. */
  sealed interface NodeRecord extends ControlRecord {}

  /** Adds a member. Another incarnation of the same ID fails. */
  record NodeJoined(NodeIdentity node, long observedOffset) implements NodeRecord {}

  /** Requests that all work moves away from a member. */
  record NodeDraining(NodeIdentity node) implements NodeRecord {}

  /**
   * States the mean share of a worker's time, in millionths, that one partition's live input takes,
   * or 0 if the worker is lightly loaded.
   */
  record NodeLoad(NodeIdentity node, int partitionLoadPpm) implements ControlRecord {}

  /** States the share of the time, in millionths, for which a worker's wake-ups were overdue. */
  record NodeStalled(NodeIdentity node, int stallPpm) implements ControlRecord {}

  /** Removes a member at its own request. */
  record NodeLeft(NodeIdentity node) implements NodeRecord {}

  /**
   * A watcher's failure report.
   *
   * @param persistent whether the reporter has seen its first report stand without refutation
   */
  record NodeSuspected(
      String nodeId, NodeIdentity reporter, long observedOffset, boolean persistent)
      implements NodeRecord {}

  /** Discards the reports about a member that has answered a watcher since. */
  record SuspicionRefuted(String nodeId, long observedOffset) implements NodeRecord {}

  /**
   * Advances the state machine's clock and triggers rebalancing. The cluster writes one each
   * second.
   */
  record Tick(long observedOffset) implements ControlRecord {}

  /** Adds a token, unless its name is taken, or the table has another {@code revocationCount}. */
  record TokenCreated(TokenTable.Token token, long revocationCount) implements ControlRecord {}

  /** Makes a token valid until the restore that follows the one with {@code restoreId}. */
  record TokenConfirmed(String secretHash, long restoreId) implements ControlRecord {}

  /** Removes a token, but no later one of the same name. */
  record TokenRevoked(String secretHash) implements ControlRecord {}

  /** Changes nothing. A node that has applied its own barrier has applied all earlier records. */
  record Barrier() implements ControlRecord {}

  /**
   * A part of the state that results from all records before {@code baseOffset}.
   *
   * @param snapshotId a random number that distinguishes the writers of one {@code baseOffset}
   */
  @SuppressWarnings("ArrayRecordComponent")
  record SnapshotChunk(long snapshotId, long baseOffset, int index, int count, byte[] content)
      implements ControlRecord {}
}
