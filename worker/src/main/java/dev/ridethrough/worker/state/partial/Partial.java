package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * One reduction over some partitions: groups, whose values are merged by their aggregate, and
 * members. By reduction:
 *
 * <ul>
 *   <li>AllKeys: the group values are the measures, then for each measure the total of the
 *       partitions in which it is negative. There are no members.
 *   <li>DistinctCount: the group value is {@link #UNLISTED_COUNT}. The members are listed unless
 *       the count is partition-local.
 *   <li>TopMembers: the group value is {@link #UNLISTED_BOUND}. The members are each group's first,
 *       with their measures.
 *   <li>MergedTopMembers: as TopMembers, with every member.
 * </ul>
 *
 * @param scales by measure, the sum of the partitions' statistics of scale; see {@code ScaleHints}
 */
public record Partial(
    double[] scales,
    RowSet groups,
    MeasureColumn[] groupValues,
    RowSet members,
    MeasureColumn[] memberValues) {
  /** The number of members to add to the listed ones. */
  static final int UNLISTED_COUNT = 0;

  /** The best optimistic bound of the unlisted members; NULL if exact values exclude them all. */
  static final int UNLISTED_BOUND = 0;

  private static final int VERSION = 2;

  static List<Measure.Kind> listGroupKinds(AggregationSchema schema, Reduction reduction) {
    return switch (reduction) {
      case Reduction.AllKeys _ ->
          Stream.concat(
                  schema.measureKinds().stream(),
                  schema.measureKinds().stream().map(_ -> Measure.Kind.SUM))
              .toList();
      case Reduction.DistinctCount _ -> List.of(Measure.Kind.SUM);
      case Reduction.TopMembers ranking ->
          List.of(ranking.descending() ? Measure.Kind.MAX : Measure.Kind.MIN);
      case Reduction.MergedTopMembers merged -> listGroupKinds(schema, merged.createRanking());
    };
  }

  static List<Measure.Kind> listMemberKinds(AggregationSchema schema, Reduction reduction) {
    return isRanking(reduction) ? schema.measureKinds() : List.of();
  }

  static boolean isRanking(Reduction reduction) {
    return reduction instanceof Reduction.TopMembers
        || reduction instanceof Reduction.MergedTopMembers;
  }

  static Partial decodePartial(AggregationSchema schema, Reduction reduction, byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.checkVersion("partial", VERSION);
    double[] scales = new double[schema.getMeasureCount()];
    Arrays.setAll(scales, _ -> Double.longBitsToDouble(reader.readLong()));
    RowSet groups = schema.createGroupRows().readRows(reader, 0);
    MeasureColumn[] groupValues =
        MeasureColumn.readColumns(reader, listGroupKinds(schema, reduction), groups.getRowCount());
    RowSet members = schema.createMemberRows().readRows(reader, groups.getRowCount());
    MeasureColumn[] memberValues =
        MeasureColumn.readColumns(
            reader, listMemberKinds(schema, reduction), members.getRowCount());
    return new Partial(scales, groups, groupValues, members, memberValues);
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
