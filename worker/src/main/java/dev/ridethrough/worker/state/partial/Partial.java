package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.Arrays;

/**
 * One reduction over some partitions: groups, whose values are merged by their aggregate, and
 * members. Each {@link ReductionOperator} defines their values.
 *
 * @param scales by measure, the sum of the partitions' statistics of scale; see {@code ScaleHints}
 */
public record Partial(
    double[] scales,
    RowSet groups,
    MeasureColumn[] groupValues,
    RowSet members,
    MeasureColumn[] memberValues) {

  private static final int VERSION = 2;

  static Partial decodePartial(
      AggregationSchema schema, ReductionOperator reduction, byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.checkVersion("partial", VERSION);
    double[] scales = new double[schema.getMeasureCount()];
    Arrays.setAll(scales, _ -> Double.longBitsToDouble(reader.readLong()));
    RowSet groups = schema.createGroupRows().readRows(reader, 0);
    MeasureColumn[] groupValues =
        MeasureColumn.readColumns(reader, reduction.listGroupKinds(schema), groups.getRowCount());
    RowSet members = schema.createMemberRows().readRows(reader, groups.getRowCount());
    MeasureColumn[] memberValues =
        MeasureColumn.readColumns(reader, reduction.listMemberKinds(schema), members.getRowCount());
    return new Partial(scales, groups, groupValues, members, memberValues);
  }

  MemberTable createMemberTable() {
    int memberCount = members.getRowCount();
    return new MemberTable(
        BitVector.createFull(memberCount),
        memberCount,
        members.getGroupIds(),
        groups.getRowCount(),
        memberValues,
        members,
        null);
  }

  public byte[] encodePartial() {
    ByteWriter writer = new ByteWriter().writeByte(VERSION);
    for (double scale : scales) {
      writer.writeLong(Double.doubleToLongBits(scale));
    }
    groups.writeRows(writer);
    MeasureColumn.writeColumns(writer, groupValues, groups.getRowCount());
    members.writeRows(writer);
    MeasureColumn.writeColumns(writer, memberValues, members.getRowCount());
    return writer.toByteArray();
  }
}
