package dev.ridethrough.core.result.codec;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A decoded record of a job's results topic. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface ResultRecord {
  /** Part {@code index} of a byte sequence that was split into {@code count} parts. */
  record Fragment(int index, int count, byte[] bytes) {}

  /**
   * One fragment of a candidate. The index needs only the fields before {@code payload}.
   *
   * @param round see {@code Revision}
   * @param isFinal whether the writer knows that no revision follows this one
   * @param groupStatuses this fragment's slice of the groups' status ordinals, in key order; empty
   *     unless {@code status} is APPROXIMATE
   */
  record Candidate(
      long round,
      boolean isFinal,
      int queryIndex,
      long windowEndMillis,
      long candidateId,
      long closedAtMillis,
      ResultStatus status,
      byte[] groupStatuses,
      Fragment payload)
      implements ResultRecord {}

  /**
   * For each query, the window ends that are empty or have an exact candidate earlier.
   *
   * @param isRevisable true if the writer's plan has lateness, which an update may have added
   */
  record Progress(List<TimeRanges> finishedEnds, boolean isRevisable) implements ResultRecord {}

  /** For each query, the window ends that get no further version. Only with allowed lateness. */
  record Finalization(List<TimeRanges> finalEnds) implements ResultRecord {}

  /** Gives an unavailable version to each window of {@code ranges} that has no result. */
  record UnavailableWindows(String reason, List<WindowRange> ranges) implements ResultRecord {}

  /**
   * Equally spaced windows of one query that closed together. It states the spacing, because a
   * reader may not know an added query yet.
   */
  record WindowRange(
      int queryIndex, long firstEndMillis, long stepMillis, int windowCount, long closedAtMillis) {
    static WindowRange readFrom(ByteReader reader) {
      return new WindowRange(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarInt(),
          reader.readSignedVarLong());
    }

    void writeTo(ByteWriter writer) {
      writer.writeVarLong(queryIndex).writeVarLong(firstEndMillis).writeVarLong(stepMillis);
      writer.writeVarLong(windowCount).writeSignedVarLong(closedAtMillis);
    }
  }

  /**
   * Bounds what a sink has written to one Kafka topic. It must stay below 128 bytes, which a full
   * disk still accepts, since only the sink's progress lets results expire.
   *
   * @param topicKey a hash of the topic's name
   * @param topicId Kafka's ID of the topic that has the versions up to {@code committed}
   * @param reserved no later version has been sent to a topic of this name
   */
  record SinkProgress(UUID topicKey, UUID topicId, SinkPosition committed, SinkPosition reserved)
      implements ResultRecord {
    public static SinkProgress readFrom(ByteReader reader) {
      return new SinkProgress(
          reader.readUuid(),
          reader.readUuid(),
          SinkPosition.readFrom(reader),
          SinkPosition.readFrom(reader));
    }

    public ByteWriter writeTo(ByteWriter writer) {
      return reserved.writeTo(committed.writeTo(writer.writeUuid(topicKey).writeUuid(topicId)));
    }

    /**
     * Positions only grow, so a repeated record or one of a fenced session has no effect. A
     * recreated topic restarts the committed position.
     */
    public SinkProgress mergeProgress(SinkProgress later) {
      SinkProgress newest =
          !later.topicId.equals(topicId) || later.committed.isAfter(committed) ? later : this;
      return new SinkProgress(
          topicKey, newest.topicId, newest.committed, reserved.selectLater(later.reserved));
    }
  }

  /**
   * Passes the job's sink to a gateway. The first record with the highest {@code number} applies.
   *
   * @param gatewayKey a hash of the gateway's ID, which bounds the size as in {@link SinkProgress}
   * @param transactionTimeoutMillis the timeout that the previous gateway would have tried next
   */
  record SinkAssignment(long number, UUID gatewayKey, long transactionTimeoutMillis)
      implements ResultRecord {
    /** Names no gateway, and has no stored timeout. */
    public static final SinkAssignment NONE = new SinkAssignment(0, new UUID(0, 0), 0);

    public static SinkAssignment readFrom(ByteReader reader) {
      long number = reader.readVarLong();
      return new SinkAssignment(number, reader.readUuid(), number == 0 ? 0 : reader.readVarLong());
    }

    public ByteWriter writeTo(ByteWriter writer) {
      writer.writeVarLong(number).writeUuid(gatewayKey);
      return number == 0 ? writer : writer.writeVarLong(transactionTimeoutMillis);
    }
  }

  /** One fragment of the index after every record before {@code nextOffset}. */
  record Snapshot(long nextOffset, Fragment state) implements ResultRecord {}

  /**
   * Its offset tells the writer how far it must read to be current. It also expires the results
   * that are past their retention by both the writer's clock and the broker's.
   *
   * @param sinkTimeMillis only versions that were published earlier expire, since the job's sink
   *     has written those; {@code Long.MAX_VALUE} without a sink
   */
  record Barrier(long sinkTimeMillis, long writerTimeMillis, @Nullable Retention retention)
      implements ResultRecord {}

  /**
   * What a job retains. That of the highest version in the topic applies.
   *
   * @param hasRowSink whether superseded versions are retained until the sink has deleted their
   *     rows
   */
  record Retention(
      int planVersion, long millis, List<Integer> discardedQueryIndexes, boolean hasRowSink) {
    /** Reads the optional last field of a record. */
    public static @Nullable Retention readFrom(ByteReader reader) {
      return reader.getRemainingBytes() == 0
          ? null
          : new Retention(
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readList(reader::readVarInt),
              reader.getRemainingBytes() > 0 && reader.readBoolean());
    }

    public static Retention fromPlan(JobPlan plan) {
      return new Retention(
          plan.getVersion(),
          plan.resultRetentionMillis(),
          plan.listDiscardedQueryIndexes(),
          plan.hasRowSink());
    }

    /** Writes nothing for a submitted version without a row sink. */
    public ByteWriter writeTo(ByteWriter writer) {
      if (planVersion > 0 || hasRowSink) {
        writer.writeVarLong(planVersion).writeVarLong(millis);
        writer.writeList(discardedQueryIndexes, index -> writer.writeVarLong(index));
      }
      return hasRowSink ? writer.writeBoolean(true) : writer;
    }
  }
}
