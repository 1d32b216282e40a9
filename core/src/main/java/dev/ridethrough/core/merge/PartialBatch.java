package dev.ridethrough.core.merge;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;

/**
 * What some inputs of a merger together say about some windows of one operator.
 *
 * @param inputIndexes partitions, or a merger one level down; only an exact batch has several
 * @param ends the windows that this batch answers; one without a partial has no rows
 * @param exact whether every partial is exact
 * @param round the revision round, or 0 for the windows' results at their close
 */
public record PartialBatch(
    int operatorIndex,
    List<Integer> inputIndexes,
    TimeRanges ends,
    boolean exact,
    List<WindowPartial> partials,
    long round) {
  public PartialBatch(
      int operatorIndex,
      int inputIndex,
      TimeRanges ends,
      boolean exact,
      List<WindowPartial> partials) {
    this(operatorIndex, List.of(inputIndex), ends, exact, partials, 0);
  }

  static PartialBatch readFrom(ByteReader reader) {
    return new PartialBatch(
        reader.readVarInt(),
        reader.readList(reader::readVarInt),
        TimeRanges.readFrom(reader),
        reader.readBoolean(),
        reader.readList(
            () ->
                new WindowPartial(
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readList(reader::readBytes))),
        reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    ends.writeTo(
        writer
            .writeVarLong(operatorIndex)
            .writeList(inputIndexes, index -> writer.writeVarLong(index)));
    writer.writeBoolean(exact);
    writer.writeList(
        partials,
        partial ->
            writer
                .writeVarLong(partial.endMillis())
                .writeVarLong(partial.closedAtMillis())
                .writeList(partial.reductions(), writer::writeBytes));
    writer.writeVarLong(round);
  }

  public int getFirstInput() {
    return inputIndexes.getFirst();
  }

  public long getLastEndMillis() {
    return ends.ranges().getLast().endMillis() - 1;
  }

  public int countBytes() {
    return partials.stream().mapToInt(WindowPartial::countBytes).sum();
  }
}
