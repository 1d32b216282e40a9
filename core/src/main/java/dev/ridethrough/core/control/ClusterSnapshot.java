package dev.ridethrough.core.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ridethrough.core.checkpoint.OperatorCheckpoints;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.log.OffsetHints;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.time.TimeRanges;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** The stored form of {@link ClusterState}. */
record ClusterSnapshot(
    long version,
    long lastTickOffset,
    long falseSuspicionCount,
    List<NodeState> nodes,
    List<JobSnapshot> jobs,
    List<UUID> retiredJobIds,
    RebalanceSchedule.Snapshot schedule,
    @Nullable DepartureExpiry departureExpiry,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TokenTable tokens) {
  private static final int FORMAT_VERSION = 5;

  /** The first byte of a zlib stream. Version 1 is not compressed. */
  private static final byte ZLIB_HEADER = 0x78;

  /** The stored form of {@link JobState}. Earlier versions may lack the nullable fields. */
  record JobSnapshot(
      ControlRecord.JobSubmitted submission,
      ControlRecord.@Nullable JobUpdated update,
      long submittedOffset,
      List<AssignmentSnapshot> partitions,
      List<AssignmentSnapshot> mergers,
      List<JobPlacement.Phase> phases,
      List<TimeRanges> finishedEnds,
      List<Recovery> recoveries,
      long closedTimeMillis,
      boolean live,
      @Nullable List<OffsetHints.Hint> startOffsets,
      @Nullable Map<Integer, TimeRanges> lostPanes,
      @Nullable Long timeToLiveMillis,
      RevisionState.@Nullable Snapshot revisions,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<OversizedWindows.Report> oversized,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<OperatorCheckpoints> checkpoints,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PreviousLayout previous) {}

  /** The layout that runs until the partitions of a job's latest one are ready. */
  record PreviousLayout(PartitionLayout layout, JobSnapshot state) {}

  /** An {@link Assignment} by node IDs, which suffice because only members are assigned. */
  record AssignmentSnapshot(
      @Nullable String primary,
      @Nullable String standby,
      @Nullable String successor,
      long epoch,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String reserve,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String nextStandby) {
    static AssignmentSnapshot fromAssignment(Assignment assignment) {
      return new AssignmentSnapshot(
          findId(assignment.primary()),
          findId(assignment.standby()),
          findId(assignment.successor()),
          assignment.epoch(),
          findId(assignment.reserve()),
          findId(assignment.nextStandby()));
    }

    Assignment toAssignment(Membership membership) {
      return new Assignment(
          findIdentity(primary, membership),
          findIdentity(standby, membership),
          findIdentity(successor, membership),
          epoch,
          findIdentity(reserve, membership),
          findIdentity(nextStandby, membership));
    }

    private static @Nullable String findId(@Nullable NodeIdentity node) {
      return node == null ? null : node.id();
    }

    private static @Nullable NodeIdentity findIdentity(@Nullable String id, Membership membership) {
      return id == null ? null : Objects.requireNonNull(membership.findNode(id)).identity();
    }
  }

  /** Compresses to about a tenth, because every node reads every snapshot. */
  byte[] encodeSnapshot() {
    byte[] json = JsonCodec.encodeValue(FORMAT_VERSION, this);
    return readStream(new DeflaterInputStream(new ByteArrayInputStream(json)));
  }

  private static byte[] readStream(InputStream stream) {
    try (stream) {
      return stream.readAllBytes();
    } catch (IOException cause) {
      throw new FormatException("ClusterSnapshot is malformed: " + cause.getMessage());
    }
  }

  static ClusterSnapshot decodeSnapshot(byte[] storedBytes) {
    byte[] bytes =
        storedBytes.length > 0 && storedBytes[0] == ZLIB_HEADER
            ? readStream(new InflaterInputStream(new ByteArrayInputStream(storedBytes)))
            : storedBytes;
    return JsonCodec.decodeValue(FORMAT_VERSION, bytes, ClusterSnapshot.class);
  }
}
