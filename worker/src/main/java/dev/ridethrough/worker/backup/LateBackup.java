package dev.ridethrough.worker.backup;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.partition.LateSegment;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.ArrayList;
import java.util.List;

/**
 * The exact backup of a {@link LateSegment} of an open pane or a slice, whose backup has all of
 * them.
 */
@SuppressWarnings("ArrayRecordComponent")
record LateBackup(
    LatePosition position, long paneStartMillis, int aggregationIndex, byte[] segment) {
  static List<LateBackup> encodeSegments(PartitionState state, List<LateSegment> segments) {
    List<LateBackup> backups = new ArrayList<>();
    for (LateSegment late : segments) {
      byte[] segment =
          state
              .listAggregations()
              .get(late.aggregationIndex())
              .encodeBackup(List.of(late.segment()), Completeness.EXACT);
      backups.add(
          new LateBackup(
              late.position(), late.paneStartMillis(), late.aggregationIndex(), segment));
    }
    return backups;
  }

  static LateBackup readFrom(ByteReader reader) {
    return new LateBackup(
        LatePosition.readFrom(reader),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readBytes());
  }

  void writeTo(ByteWriter writer) {
    position
        .writeTo(writer)
        .writeVarLong(paneStartMillis)
        .writeVarLong(aggregationIndex)
        .writeBytes(segment);
  }

  LateSegment decodeSegment(PartitionState state) {
    return new LateSegment(
        position,
        paneStartMillis,
        aggregationIndex,
        state.listAggregations().get(aggregationIndex).decodeBackup(segment));
  }
}
