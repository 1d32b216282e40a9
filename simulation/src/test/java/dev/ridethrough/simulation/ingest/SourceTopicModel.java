package dev.ridethrough.simulation.ingest;

import static dev.ridethrough.simulation.environment.Scheduler.START_EPOCH_MILLIS;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.gateway.ingest.SourceCheckpoint;
import dev.ridethrough.core.gateway.ingest.SourceProgress;
import dev.ridethrough.core.gateway.ingest.SourceRead;
import dev.ridethrough.core.gateway.ingest.SourceSnapshot;
import dev.ridethrough.core.gateway.ingest.SourceWatermark;
import dev.ridethrough.core.plan.JobPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A topic in memory, and a reader that passes it to a {@link SourceWatermark} every 100 ms. */
final class SourceTopicModel {
  private static final long READ_INTERVAL_MILLIS = 100;

  private static final class Partition {
    final List<Long> eventTimes = new ArrayList<>();
    int nextOffset;
    boolean isTransactionOpen;
  }

  private final JobPlan plan;
  private final List<Partition> partitions;
  private SourceWatermark watermark;
  private @Nullable SourceSnapshot snapshot;
  private long clockMillis = START_EPOCH_MILLIS;
  private long watermarkMillis;
  private long maxWatermarkMillis;
  private long lateCount;
  private boolean isLive = true;

  SourceTopicModel(int partitionCount, String kafkaSetting) {
    plan = IngestFixture.planJob("kafka: {topic: input, %s}".formatted(kafkaSetting), 10);
    partitions = Stream.generate(Partition::new).limit(partitionCount).toList();
    watermark = new SourceWatermark(plan.source(), null, clockMillis);
  }

  void startBackfill() {
    isLive = false;
  }

  void setTransactionOpen(int partitionIndex, boolean isOpen) {
    partitions.get(partitionIndex).isTransactionOpen = isOpen;
  }

  void writeMessages(int partitionIndex, long fromMillis, long toMillis, long intervalMillis) {
    for (long timeMillis = fromMillis; timeMillis < toMillis; timeMillis += intervalMillis) {
      partitions.get(partitionIndex).eventTimes.add(timeMillis);
    }
  }

  /** Reads while partition {@code i} gets a message every {@code intervalsMillis[i]}, unless 0. */
  void runProducers(long durationMillis, long... intervalsMillis) {
    for (long step = 0; step < durationMillis / READ_INTERVAL_MILLIS; step++) {
      readTopic();
      for (int index = 0; index < intervalsMillis.length; index++) {
        if (intervalsMillis[index] > 0
            && (clockMillis - START_EPOCH_MILLIS) % intervalsMillis[index] == 0) {
          partitions.get(index).eventTimes.add(clockMillis);
        }
      }
    }
  }

  void readTopic() {
    advanceClock(READ_INTERVAL_MILLIS);
    List<List<Long>> rows = new ArrayList<>();
    List<SourceRead> reads = new ArrayList<>();
    for (Partition partition : partitions) {
      int fromRow = rows.size();
      int endOffset = partition.eventTimes.size();
      while (!partition.isTransactionOpen && partition.nextOffset < endOffset) {
        long timeMillis = partition.eventTimes.get(partition.nextOffset++);
        rows.add(List.of(0L, timeMillis));
      }
      reads.add(
          new SourceRead(
              fromRow, rows.size(), partition.nextOffset, endOffset, partition.isTransactionOpen));
    }
    SourceProgress progress =
        new SourceProgress(SourceCheckpoint.INITIAL, isLive, false, clockMillis);
    watermark.addReads(RowBatch.fromRows(plan, rows), reads, progress);
    watermarkMillis = watermark.computeWatermark();
    maxWatermarkMillis = Math.max(maxWatermarkMillis, watermarkMillis);
    lateCount += rows.stream().filter(row -> row.getLast() < maxWatermarkMillis).count();
    snapshot = watermark.completeReads();
  }

  void advanceClock(long durationMillis) {
    clockMillis += durationMillis;
  }

  void restartReader(long downtimeMillis) {
    advanceClock(downtimeMillis);
    watermark = new SourceWatermark(plan.source(), snapshot, clockMillis);
  }

  long getClockMillis() {
    return clockMillis;
  }

  long getWatermarkMillis() {
    return watermarkMillis;
  }

  /** Returns the clock less the highest watermark so far. */
  long getLagMillis() {
    return clockMillis - maxWatermarkMillis;
  }

  /** Returns the number of messages that a watermark had passed before they were stored. */
  long getLateCount() {
    return lateCount;
  }

  SourceSnapshot.@Nullable Hold findHold() {
    return Objects.requireNonNull(snapshot).hold();
  }

  List<Integer> listLeadingPartitions() {
    return watermark.listLeadingPartitions();
  }
}
