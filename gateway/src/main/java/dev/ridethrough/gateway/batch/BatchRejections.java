package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The counts of the records that one batch's response rejects.
 *
 * @param recordCounts indexed by {@link #getCounterIndex}; trailing zeros may be absent
 */
public record BatchRejections(List<Long> recordCounts, LatePanes latePanes) {
  public static final int COUNTER_COUNT = 2 * Rejection.Reason.values().length;

  /** The rejections of an unconfirmed batch may have been counted, so they have own counters. */
  public static int getCounterIndex(Rejection.Reason reason, boolean isUnconfirmed) {
    return reason.ordinal() + (isUnconfirmed ? COUNTER_COUNT / 2 : 0);
  }

  /** Returns null if {@code reply} rejects nothing. {@code rows} is required if a row is late. */
  static @Nullable BatchRejections fromReply(
      JobPlan plan, IngestReply reply, @Nullable RowBatch rows) {
    if (reply.rejections().isEmpty()) {
      return null;
    }
    long[] recordCounts = new long[COUNTER_COUNT];
    LatePanes latePanes = new LatePanes();
    PaneLayout panes = plan.createUnsplitPaneLayout();
    Long2LongMap countsByPaneStart = new Long2LongOpenHashMap();
    for (RejectionRuns.Run run : reply.listRuns()) {
      recordCounts[getCounterIndex(run.reason(), reply.isUnconfirmed())] +=
          run.toRow() - run.fromRow();
      // The window of an unconfirmed record may lack nothing.
      if (run.reason() == Rejection.Reason.LATE && !reply.isUnconfirmed()) {
        countByPane(run, Objects.requireNonNull(rows), panes, countsByPaneStart);
      }
    }
    countsByPaneStart.forEach(latePanes::addRecords);
    return new BatchRejections(Arrays.stream(recordCounts).boxed().toList(), latePanes);
  }

  private static void countByPane(
      RejectionRuns.Run run, RowBatch rows, PaneLayout panes, Long2LongMap countsByPaneStart) {
    for (int row = run.fromRow(); row < run.toRow(); ) {
      int fromRow = row++;
      long startMillis = panes.getPaneStart(rows.getEventTimeMillis(fromRow));
      long endMillis = panes.getPaneEnd(startMillis);
      while (row < run.toRow()
          && rows.getEventTimeMillis(row) >= startMillis
          && rows.getEventTimeMillis(row) < endMillis) {
        row++;
      }
      countsByPaneStart.mergeLong(startMillis, row - fromRow, Long::sum);
    }
  }

  public static BatchRejections readFrom(ByteReader reader) {
    return new BatchRejections(reader.readList(reader::readVarLong), LatePanes.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    latePanes.writeTo(writer.writeList(recordCounts, writer::writeVarLong));
  }
}
