package dev.ridethrough.core.result.codec;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.follower.SnapshotFragment;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.ResultRecord.Fragment;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Encodes and decodes the records of a job's results topic. */
public final class ResultRecordCodec {
  /**
   * Version 2 adds candidates of open windows and sink barriers, and version 3 unavailable windows
   * and a sink's progress and assignment. The layout of a kind is the same in all versions.
   */
  private static final int FORMAT_VERSION = 3;

  private static final int CANDIDATE = 0;
  private static final int PROGRESS = 1;
  private static final int SNAPSHOT = 2;
  private static final int BARRIER = 3;
  private static final int REVISABLE_CANDIDATE = 8;
  private static final int FINALIZATION = 9;
  private static final int SINK_BARRIER = 10;
  private static final int UNAVAILABLE_WINDOWS = 11;
  private static final int SINK_PROGRESS = 12;
  private static final int SINK_ASSIGNMENT = 13;
  private static final int REVISABLE_PROGRESS = 14;
  private static final int MAX_FRAGMENT_BYTES = Log.MAX_RECORD_BYTES / 2;

  /** More than the size limit of a plan allows. A reader may not know an added query yet. */
  private static final int MAX_QUERY_COUNT = 4_096;

  private final int queryCount;
  private final ResultRecord.Retention retention;
  private final boolean allowsLateness;

  public ResultRecordCodec(JobPlan plan) {
    allowsLateness = plan.source().allowsLateness();
    this.queryCount = plan.queries().size();
    this.retention = ResultRecord.Retention.fromPlan(plan);
  }

  /**
   * Returns the fragments of a candidate, which may be appended in any order and more than once.
   * The candidate takes effect at the offset that completes it.
   *
   * @param candidateId distinguishes this content from every other candidate for the same window,
   *     whichever node wrote it; use a random number
   */
  public List<byte[]> encodeCandidate(WindowResult result, long candidateId) {
    return encodeCandidate(result, candidateId, 0, false);
  }

  /** Without allowed lateness, {@code round} is 0, and every exact candidate is final. */
  public List<byte[]> encodeCandidate(
      WindowResult result, long candidateId, long round, boolean isFinal) {
    List<WindowResult.Group> groups = ResultPayloadCodec.sortGroups(result.groups());
    byte[] payload = ResultPayloadCodec.encodePayload(result.reason(), groups);
    byte[] groupStatuses =
        new byte[result.status() == ResultStatus.APPROXIMATE ? groups.size() : 0];
    for (int groupIndex = 0; groupIndex < groupStatuses.length; groupIndex++) {
      groupStatuses[groupIndex] = ResultPayloadCodec.encodeStatus(groups.get(groupIndex).status());
    }
    int fragmentCount = Math.ceilDiv(payload.length + groupStatuses.length, MAX_FRAGMENT_BYTES);
    List<byte[]> records = new ArrayList<>();
    for (int index = 0; index < fragmentCount; index++) {
      ByteWriter writer =
          allowsLateness
              ? startRecord(REVISABLE_CANDIDATE).writeVarLong(round).writeBoolean(isFinal)
              : startRecord(CANDIDATE);
      writer
          .writeVarLong(result.queryIndex())
          .writeVarLong(result.windowEndMillis())
          .writeLong(candidateId)
          .writeSignedVarLong(result.closedAtMillis())
          .writeByte(ResultPayloadCodec.encodeStatus(result.status()))
          .writeBytes(sliceBytes(groupStatuses, index, fragmentCount));
      records.add(
          finishFragment(writer, sliceBytes(payload, index, fragmentCount), index, fragmentCount));
    }
    return records;
  }

  /**
   * Returns a record that finishes windows. Append it only after every fragment of the exact
   * candidates that it covers is durable: a finished window without one is served as empty.
   *
   * @param finishedEnds for each query, the ends of its finished windows
   */
  public byte[] encodeProgress(List<TimeRanges> finishedEnds) {
    if (finishedEnds.size() != queryCount) {
      throw new IllegalArgumentException(
          "finishedEnds has size=%d, expected %d".formatted(finishedEnds.size(), queryCount));
    }
    ByteWriter writer = startRecord(allowsLateness ? REVISABLE_PROGRESS : PROGRESS);
    finishedEnds.forEach(ranges -> ranges.writeTo(writer));
    return writer.toByteArray();
  }

  public static byte[] encodeFinalization(List<TimeRanges> finalEnds) {
    ByteWriter writer = startRecord(FINALIZATION);
    return writer.writeList(finalEnds, ends -> ends.writeTo(writer)).toByteArray();
  }

  public static byte[] encodeUnavailableWindows(ResultRecord.UnavailableWindows windows) {
    ByteWriter writer = startRecord(UNAVAILABLE_WINDOWS).writeString(windows.reason());
    return writer.writeList(windows.ranges(), range -> range.writeTo(writer)).toByteArray();
  }

  public static byte[] encodeSinkProgress(ResultRecord.SinkProgress progress) {
    return progress.writeTo(startRecord(SINK_PROGRESS)).toByteArray();
  }

  public static byte[] encodeSinkAssignment(ResultRecord.SinkAssignment assignment) {
    return assignment.writeTo(startRecord(SINK_ASSIGNMENT)).toByteArray();
  }

  public byte[] encodeSnapshotFragment(SnapshotFragment fragment) {
    ByteWriter writer = startRecord(SNAPSHOT).writeVarLong(fragment.baseOffset());
    return finishFragment(writer, fragment.bytes(), fragment.index(), fragment.count());
  }

  public byte[] encodeBarrier(long writerTimeMillis) {
    return finishBarrier(startRecord(BARRIER), writerTimeMillis);
  }

  public byte[] encodeSinkBarrier(long sinkTimeMillis, long writerTimeMillis) {
    return finishBarrier(startRecord(SINK_BARRIER).writeVarLong(sinkTimeMillis), writerTimeMillis);
  }

  private byte[] finishBarrier(ByteWriter writer, long writerTimeMillis) {
    return retention.writeTo(writer.writeSignedVarLong(writerTimeMillis)).toByteArray();
  }

  private static ResultRecord readBarrier(ByteReader reader, long sinkTimeMillis) {
    return new ResultRecord.Barrier(
        sinkTimeMillis, reader.readSignedVarLong(), ResultRecord.Retention.readFrom(reader));
  }

  public ResultRecord decodeRecord(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readVersion("result record", FORMAT_VERSION);
    int kind = reader.readByte();
    return switch (kind) {
      case CANDIDATE, REVISABLE_CANDIDATE -> readCandidate(reader, kind, ByteReader::readBytes);
      case FINALIZATION ->
          new ResultRecord.Finalization(reader.readList(() -> TimeRanges.readFrom(reader)));
      case PROGRESS, REVISABLE_PROGRESS -> readProgress(reader, kind == REVISABLE_PROGRESS);
      case SNAPSHOT ->
          new ResultRecord.Snapshot(
              reader.readVarLong(), readFragment(reader, ByteReader::readBytes));
      case BARRIER -> readBarrier(reader, Long.MAX_VALUE);
      case SINK_BARRIER -> readBarrier(reader, reader.readVarLong());
      case UNAVAILABLE_WINDOWS ->
          new ResultRecord.UnavailableWindows(
              reader.readString(),
              reader.readList(() -> ResultRecord.WindowRange.readFrom(reader)));
      case SINK_ASSIGNMENT -> ResultRecord.SinkAssignment.readFrom(reader);
      case SINK_PROGRESS -> ResultRecord.SinkProgress.readFrom(reader);
      default -> throw new FormatException("result record has unknown kind=" + kind);
    };
  }

  /** Returns the fragment of a version's payload that the record {@code bytes} holds, uncopied. */
  public ByteReader openPayload(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readVersion("result record", FORMAT_VERSION);
    int kind = reader.readByte();
    if (kind == UNAVAILABLE_WINDOWS) {
      // Each of the record's windows calls this, so its ranges are not decoded.
      return new ByteReader(ResultPayloadCodec.encodePayload(reader.readString(), List.of()));
    }
    if (kind != CANDIDATE && kind != REVISABLE_CANDIDATE) {
      throw new FormatException("result record of kind=%d has no payload".formatted(kind));
    }
    readCandidate(reader, kind, _ -> new byte[0]);
    return reader.readSlice(reader.readVarInt());
  }

  private ResultRecord readCandidate(
      ByteReader reader, int kind, Function<ByteReader, byte[]> payloadReader) {
    long round = kind == CANDIDATE ? 0 : reader.readVarLong();
    boolean isFinal = kind == CANDIDATE || reader.readBoolean();
    int queryIndex = reader.readVarInt();
    if (queryIndex >= MAX_QUERY_COUNT) {
      throw new FormatException(
          "candidate has queryIndex=%d, expected less than %d"
              .formatted(queryIndex, MAX_QUERY_COUNT));
    }
    return new ResultRecord.Candidate(
        round,
        isFinal,
        queryIndex,
        reader.readVarLong(),
        reader.readLong(),
        reader.readSignedVarLong(),
        ResultPayloadCodec.readStatus(reader),
        reader.readBytes(),
        readFragment(reader, payloadReader));
  }

  private ResultRecord readProgress(ByteReader reader, boolean isRevisable) {
    List<TimeRanges> finishedEnds = new ArrayList<>();
    while (reader.getRemainingBytes() > 0) {
      finishedEnds.add(TimeRanges.readFrom(reader));
    }
    return new ResultRecord.Progress(finishedEnds, isRevisable);
  }

  private static Fragment readFragment(
      ByteReader reader, Function<ByteReader, byte[]> payloadReader) {
    int index = reader.readVarInt();
    int count = reader.readVarInt();
    if (index >= count) {
      throw new FormatException("fragment has index=%d, but count=%d".formatted(index, count));
    }
    return new Fragment(index, count, payloadReader.apply(reader));
  }

  private static ByteWriter startRecord(int kind) {
    return new ByteWriter().writeByte(FORMAT_VERSION).writeByte(kind);
  }

  private static byte[] finishFragment(ByteWriter writer, byte[] bytes, int index, int count) {
    return writer.writeVarLong(index).writeVarLong(count).writeBytes(bytes).toByteArray();
  }

  private static byte[] sliceBytes(byte[] bytes, int index, int count) {
    long length = bytes.length;
    return Arrays.copyOfRange(
        bytes, (int) (length * index / count), (int) (length * (index + 1) / count));
  }
}
