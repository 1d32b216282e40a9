package dev.ridethrough.core.operator;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What the root merger learned from one exact window of an aggregation, so that a partition can
 * round to the scale of the merged result. Hints may come from a window of another size or at
 * another input rate: each one carries the mean of a statistic that every partition also computes
 * on its own rows, and the ratio of the two converts the hint.
 */
public final class ScaleHints {
  private static final int VERSION = 1;

  /** The number of significant bits of an encoded magnitude, which is rounded down. */
  private static final int MAGNITUDE_BITS = 5;

  /** A group's usable magnitude is its total less this multiple of what cancels within it. */
  private static final double CANCELLATION_WEIGHT = 2;

  /**
   * The hint for one measure of one reduction.
   *
   * @param scale the partitions' mean of {@link Partial#scales}
   * @param topScore the highest score in a ranking
   * @param magnitudes by group: a ranking's cut-off, or the magnitude of a sum; 0 if unusable
   */
  record Hint(
      Reduction reduction,
      int measureIndex,
      double scale,
      double topScore,
      KeyTable groups,
      double[] magnitudes) {}

  private final long windowMillis;
  private final List<Hint> hints;

  private ScaleHints(long windowMillis, List<Hint> hints) {
    this.windowMillis = windowMillis;
    this.hints = hints;
  }

  /** Each merger must hold all partitions. Mergers of other aggregations are ignored. */
  public static ScaleHints fromMergers(
      JobPlan plan, int aggregationIndex, long windowMillis, List<PartialMerger> mergers) {
    int partitionCount = plan.layout().partitionCount();
    List<Hint> hints = new ArrayList<>();
    for (PartialMerger merger : mergers) {
      Reduction reduction = merger.getReduction();
      if (reduction.aggregationIndex() != aggregationIndex) {
        continue;
      }
      Partial partial = merger.getMergedPartial();
      if (reduction instanceof Reduction.TopMembers ranking) {
        hints.add(createRankingHint(ranking, partial, partitionCount));
      } else if (reduction instanceof Reduction.AllKeys) {
        for (int index = 0; index < partial.scales().length; index++) {
          hints.add(createSumHint(reduction, index, partial, partitionCount));
        }
      }
    }
    return new ScaleHints(windowMillis, hints);
  }

  public static ScaleHints decodeHints(JobPlan plan, int aggregationIndex, byte[] bytes) {
    AggregationSchema schema = AggregationSchema.fromPlan(plan, aggregationIndex);
    ByteReader reader = new ByteReader(bytes);
    reader.checkVersion("scale hints", VERSION);
    return new ScaleHints(reader.readVarLong(), reader.readList(() -> readHint(reader, schema)));
  }

  public byte[] encodeHints() {
    ByteWriter writer = new ByteWriter().writeByte(VERSION).writeVarLong(windowMillis);
    return writer.writeList(hints, hint -> writeHint(writer, hint)).toByteArray();
  }

  Optional<Hint> findHint(Reduction reduction, int measureIndex) {
    return hints.stream()
        .filter(
            hint ->
                hint.reduction().equals(reduction)
                    && hint.measureIndex() == measureIndex
                    && hint.scale() > 0)
        .findFirst();
  }

  /**
   * Returns, for each group of the snapshot, a low estimate of the hinted magnitude over the
   * covered time; 0 if the hint lacks the group. {@code localScale} is the snapshot's own
   * statistic.
   */
  double[] estimateMagnitudes(Hint hint, Snapshot snapshot, double localScale, long coveredMillis) {
    double ratio = Math.min(localScale / hint.scale(), (double) coveredMillis / windowMillis);
    int[] rows =
        hint.groups()
            .findKeys(snapshot.dictionary().getGroupKeys().selectRows(snapshot.groupIds()));
    double[] magnitudes = new double[rows.length];
    Arrays.setAll(
        magnitudes,
        group -> rows[group] == KeyTable.ABSENT ? 0 : ratio * hint.magnitudes()[rows[group]]);
    return magnitudes;
  }

  private static Hint createRankingHint(
      Reduction.TopMembers ranking, Partial partial, int partitionCount) {
    Accumulator values =
        partial.memberValues()[ranking.measureIndex()].getPessimistic(ranking.descending());
    double[] cutOffs = new double[partial.groups().getRowCount()];
    int[] memberCounts = new int[cutOffs.length];
    double topScore = 0;
    for (int row = 0; row < partial.members().getRowCount(); row++) {
      int group = partial.members().getGroupIds()[row];
      double score = ranking.descending() ? values.estimateValue(row) : -values.estimateValue(row);
      topScore = Math.max(topScore, score);
      if (++memberCounts[group] == ranking.limit()) {
        cutOffs[group] = Math.max(0, score);
      }
    }
    double scale = partial.scales()[ranking.measureIndex()] / partitionCount;
    return new Hint(ranking, ranking.measureIndex(), scale, topScore, copyGroups(partial), cutOffs);
  }

  private static Hint createSumHint(
      Reduction reduction, int measureIndex, Partial partial, int partitionCount) {
    Accumulator totals = partial.groupValues()[measureIndex].getLower();
    Accumulator negativeTotals =
        partial.groupValues()[partial.scales().length + measureIndex].getLower();
    double[] magnitudes = new double[partial.groups().getRowCount()];
    for (int group = 0; group < magnitudes.length; group++) {
      double total = totals.estimateValue(group);
      double negativeTotal = negativeTotals.estimateValue(group);
      double cancelled = Math.min(total - negativeTotal, -negativeTotal);
      magnitudes[group] = Math.max(0, Math.abs(total) - CANCELLATION_WEIGHT * cancelled);
    }
    double scale = partial.scales()[measureIndex] / partitionCount;
    return new Hint(reduction, measureIndex, scale, 0, copyGroups(partial), magnitudes);
  }

  private static KeyTable copyGroups(Partial partial) {
    return new KeyTable(
        partial.groups().selectRows(IntMapping.createIdentity(partial.groups().getRowCount())));
  }

  private static void writeHint(ByteWriter writer, Hint hint) {
    writer
        .writeVarLong(hint.measureIndex())
        .writeBoolean(hint.reduction() instanceof Reduction.TopMembers);
    if (hint.reduction() instanceof Reduction.TopMembers ranking) {
      writer.writeBoolean(ranking.descending()).writeVarLong(ranking.limit());
    }
    writer
        .writeLong(Double.doubleToLongBits(hint.scale()))
        .writeLong(Double.doubleToLongBits(hint.topScore()));
    hint.groups().getKeys().writeRows(writer);
    long[] codes =
        Arrays.stream(hint.magnitudes()).mapToLong(ScaleHints::encodeMagnitude).toArray();
    IntegerCodec.writeLongs(writer, codes, codes.length);
  }

  private static Hint readHint(ByteReader reader, AggregationSchema schema) {
    int measureIndex = reader.readVarInt();
    Reduction reduction =
        reader.readBoolean()
            ? new Reduction.TopMembers(
                schema.aggregationIndex(), measureIndex, reader.readBoolean(), reader.readVarInt())
            : new Reduction.AllKeys(schema.aggregationIndex());
    double scale = Double.longBitsToDouble(reader.readLong());
    double topScore = Double.longBitsToDouble(reader.readLong());
    RowSet groups = schema.createGroupRows().readRows(reader, 0);
    double[] magnitudes =
        Arrays.stream(IntegerCodec.readLongs(reader, groups.getRowCount()))
            .mapToDouble(ScaleHints::decodeMagnitude)
            .toArray();
    return new Hint(reduction, measureIndex, scale, topScore, new KeyTable(groups), magnitudes);
  }

  /** Returns the exponent and leading bits of {@code magnitude + 1}, which is 0 for 0. */
  private static long encodeMagnitude(double magnitude) {
    return Double.doubleToLongBits(magnitude + 1) - Double.doubleToLongBits(1)
        >> Double.PRECISION - MAGNITUDE_BITS;
  }

  private static double decodeMagnitude(long code) {
    return Double.longBitsToDouble(
            (code << Double.PRECISION - MAGNITUDE_BITS) + Double.doubleToLongBits(1))
        - 1;
  }
}
