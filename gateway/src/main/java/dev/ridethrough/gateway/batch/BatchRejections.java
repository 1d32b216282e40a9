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
    PaneLayout panes = plan.createPaneLayout();
    Long2LongMap countsByPaneStart = new Long2LongOpenHashMap();
    for (Rejection rejection : reply.rejections()) {
      recordCounts[getCounterIndex(rejection.reason(), reply.isUnconfirmed())]++;
      if (rejection.reason() == Rejection.Reason.LATE) {
        long timeMillis = Objects.requireNonNull(rows).getEventTimeMillis(rejection.index());
        countsByPaneStart.mergeLong(panes.getPaneStart(timeMillis), 1, Long::sum);
      }
    }
    countsByPaneStart.forEach(latePanes::addRecords);
    return new BatchRejections(Arrays.stream(recordCounts).boxed().toList(), latePanes);
  }

  public static BatchRejections readFrom(ByteReader reader) {
    return new BatchRejections(reader.readList(reader::readVarLong), LatePanes.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    latePanes.writeTo(writer.writeList(recordCounts, writer::writeVarLong));
  }
}
