package dev.ridethrough.worker.state.approximation;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.array.IntegerCodec;
import dev.ridethrough.worker.state.measure.Accumulator;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.partial.Partial;
import dev.ridethrough.worker.state.partial.PartialBuilder;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.segment.Snapshot;
import dev.ridethrough.worker.state.vector.KeyTable;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the root merger learned from one exact window of an aggregation, so that a partition can
 * round to the scale of the merged result. Hints may come from a window of another size or at
 * another input rate: each one carries the mean of a statistic that every partition also computes
 * on its own rows, and the ratio of the two converts the hint.
 */
public final class ScaleHints {
  private static final int VERSION = 2;

  /** The number of significant bits of an encoded magnitude, which is rounded down. */
  private static final int MAGNITUDE_BITS = 5;

  /** A group's usable magnitude is its total less this multiple of what cancels within it. */
  private static final double CANCELLATION_WEIGHT = 2;

  /** Halfway between a magnitude made of noise (0.5) and one made of steady rates (1). */
  private static final double TIME_EXPONENT = 0.75;

  /**
   * The hint for one measure of one reduction.
   *
   * @param scale the partitions' mean of {@link Partial#scales}
   * @param magnitudes by group: a ranking's cut-off, or the magnitude of a sum; 0 if unusable
   */
  record Hint(
      Reduction reduction, int measureIndex, double scale, KeyTable groups, double[] magnitudes) {}

  /**
   * A hint for the groups of a snapshot.
   *
   * @param magnitudes as in the hint; 0 for an unknown group
   * @param timeFactor the most by which they grow from the hint's window to the covered time
   * @param remainingGrowth the factor by which they are expected to grow from then to the window's
   *     end
   */
  record Estimate(double[] magnitudes, double scale, double timeFactor, double remainingGrowth) {
    /**
     * Returns low estimates of the magnitudes for the covered time.
     *
     * @param localScale the snapshot's own value of the statistic in {@link Partial#scales}
     */
    double[] scaleMagnitudes(double localScale) {
      double ratio = Math.min(localScale / scale, timeFactor);
      double[] scaled = new double[magnitudes.length];
      for (int group = 0; group < scaled.length; group++) {
        scaled[group] = ratio * magnitudes[group];
      }
      return scaled;
    }

    /** Returns the median of the positive magnitudes, for the covered time. */
    double computeMedianMagnitude() {
      return timeFactor * PartialBuilder.computeScale(magnitudes);
    }
  }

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
        KeyTable groups = copyGroups(partial);
        for (int index = 0; index < partial.scales().length; index++) {
          hints.add(createSumHint(reduction, index, partial, groups, partitionCount));
        }
      }
    }
    return new ScaleHints(windowMillis, hints);
  }

  /** Returns a limit on the encoded size of the hints of {@code merger}, which repeat its keys. */
  public static long estimateBytes(PartialMerger merger) {
    int hintCount =
        switch (merger.getReduction()) {
          case Reduction.TopMembers _ -> 1;
          case Reduction.AllKeys _ -> merger.getMeasureCount();
          default -> 0;
        };
    RowSet groups = merger.getMergedPartial().groups();
    return hintCount * (groups.getRetainedBytes() + (long) Double.BYTES * groups.getRowCount());
  }

  /** Includes the hash indexes, which the first lookup builds. */
  public long getRetainedBytes() {
    return hints.stream().map(Hint::groups).distinct().mapToLong(KeyTable::getRetainedBytes).sum()
        + Double.BYTES * hints.stream().mapToLong(hint -> hint.magnitudes().length).sum();
  }

  public static ScaleHints decodeHints(JobPlan plan, int aggregationIndex, byte[] bytes) {
    AggregationSchema schema = AggregationSchema.fromPlan(plan, aggregationIndex);
    ByteReader reader = new ByteReader(bytes);
    reader.checkVersion("scale hints", VERSION);
    Map<Reduction, KeyTable> groupsByReduction = new HashMap<>();
    return new ScaleHints(
        reader.readVarLong(), reader.readList(() -> readHint(reader, schema, groupsByReduction)));
  }

  public byte[] encodeHints() {
    ByteWriter writer = new ByteWriter().writeByte(VERSION).writeVarLong(windowMillis);
    return writer.writeList(hints, hint -> writeHint(writer, hint)).toByteArray();
  }

  Optional<Estimate> findEstimate(
      Reduction reduction,
      int measureIndex,
      Snapshot snapshot,
      long coveredMillis,
      long servedWindowMillis) {
    return hints.stream()
        .filter(
            hint ->
                hint.reduction().equals(reduction)
                    && hint.measureIndex() == measureIndex
                    && hint.scale() > 0)
        .findFirst()
        .map(
            hint -> {
              double timeFactor = computeTimeFactor(Math.max(1, coveredMillis));
              int[] rows =
                  hint.groups()
                      .findKeys(
                          snapshot
                              .dictionary()
                              .getGroupKeys()
                              .selectRows(snapshot.groups().groupIds()));
              return new Estimate(
                  selectRows(hint.magnitudes(), rows),
                  hint.scale(),
                  timeFactor,
                  computeTimeFactor(servedWindowMillis) / timeFactor);
            });
  }

  /** Noise inflates a short window's magnitudes, so they grow more slowly than the time. */
  private double computeTimeFactor(long coveredMillis) {
    double ratio = (double) coveredMillis / windowMillis;
    return Math.min(ratio, Math.pow(ratio, TIME_EXPONENT));
  }

  private static double[] selectRows(double[] values, int[] rows) {
    double[] selection = new double[rows.length];
    for (int index = 0; index < rows.length; index++) {
      selection[index] = rows[index] == KeyTable.ABSENT ? 0 : values[rows[index]];
    }
    return selection;
  }

  private static Hint createRankingHint(
      Reduction.TopMembers ranking, Partial partial, int partitionCount) {
    Accumulator values =
        partial.memberValues()[ranking.measureIndex()].getPessimistic(ranking.descending());
    double[] cutOffs = new double[partial.groups().getRowCount()];
    int[] memberCounts = new int[cutOffs.length];

    for (int row = 0; row < partial.members().getRowCount(); row++) {
      int group = partial.members().getGroupIds()[row];
      double score = ranking.descending() ? values.estimateValue(row) : -values.estimateValue(row);

      if (++memberCounts[group] == ranking.limit()) {
        cutOffs[group] = Math.max(0, score);
      }
    }
    double scale = partial.scales()[ranking.measureIndex()] / partitionCount;
    return new Hint(ranking, ranking.measureIndex(), scale, copyGroups(partial), cutOffs);
  }

  private static Hint createSumHint(
      Reduction reduction, int measureIndex, Partial partial, KeyTable groups, int partitionCount) {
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
    return new Hint(reduction, measureIndex, scale, groups, magnitudes);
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
    writer.writeLong(Double.doubleToLongBits(hint.scale()));
    hint.groups().getKeys().writeRows(writer);
    long[] codes =
        Arrays.stream(hint.magnitudes()).mapToLong(ScaleHints::encodeMagnitude).toArray();
    IntegerCodec.writeLongs(writer, codes, codes.length);
  }

  /** The hints of one reduction have the same groups, and share the first copy. */
  private static Hint readHint(
      ByteReader reader, AggregationSchema schema, Map<Reduction, KeyTable> groupsByReduction) {
    int measureIndex = reader.readVarInt();
    Reduction reduction =
        reader.readBoolean()
            ? new Reduction.TopMembers(
                schema.aggregationIndex(), measureIndex, reader.readBoolean(), reader.readVarInt())
            : new Reduction.AllKeys(schema.aggregationIndex());
    double scale = Double.longBitsToDouble(reader.readLong());
    RowSet groups = schema.createGroupRows().readRows(reader, 0);

    KeyTable table = groupsByReduction.computeIfAbsent(reduction, _ -> new KeyTable(groups));
    double[] magnitudes = readMagnitudes(reader, table.getKeys().getRowCount());
    return new Hint(reduction, measureIndex, scale, table, magnitudes);
  }

  private static double[] readMagnitudes(ByteReader reader, int count) {
    return Arrays.stream(IntegerCodec.readLongs(reader, count))
        .mapToDouble(ScaleHints::decodeMagnitude)
        .toArray();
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
