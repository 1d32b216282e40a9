package dev.ridethrough.flink;

import static dev.ridethrough.flink.Workload.LONG_WINDOW_MILLIS;
import static dev.ridethrough.flink.Workload.PANE_MILLIS;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.TreeMap;
import org.apache.flink.runtime.state.OperatorStateCheckpointOutputStream;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates one Kafka partition into 10-second panes and rolls them up into 5-minute windows. It
 * is chained to the source and keeps its state on the heap, so it requires input partitioned by
 * meter_id and does not support rescaling.
 */
@SuppressWarnings("NullAway.Init") // initializeState sets the transient fields.
final class PartitionAggregator extends AbstractStreamOperator<WindowSummary>
    implements OneInputStreamOperator<ReadingBatch, WindowSummary> {
  private transient TreeMap<Long, WindowState> panesByEnd;
  private transient ArrayDeque<WindowState> statePool;
  private transient @Nullable WindowState longWindow;

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    panesByEnd = new TreeMap<>();
    statePool = new ArrayDeque<>();
    for (var partition : context.getRawOperatorStateInputs()) {
      DataInputStream input = new DataInputStream(partition.getStream());
      byte[] snapshot = new byte[input.readInt()];
      input.readFully(snapshot);
      WindowState state = WindowState.decodeSnapshot(snapshot);
      if (state.windowSize == PANE_MILLIS) {
        panesByEnd.put(state.windowEnd, state);
      } else {
        longWindow = state;
      }
    }
  }

  /**
   * Uses raw operator state: Flink 2.2.1 restores a ListState with one read() call per byte, 14 s
   * or more here.
   */
  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    for (WindowState pane : panesByEnd.values()) {
      writeSnapshot(pane, context.getRawOperatorStateOutput());
    }
    if (longWindow != null) {
      writeSnapshot(longWindow, context.getRawOperatorStateOutput());
    }
  }

  private static void writeSnapshot(WindowState state, OperatorStateCheckpointOutputStream stream)
      throws IOException {
    byte[] snapshot = state.encodeSnapshot();
    stream.startNewPartition();
    new DataOutputStream(stream).writeInt(snapshot.length);
    stream.write(snapshot);
  }

  @Override
  public void processElement(StreamRecord<ReadingBatch> record) {
    ReadingBatch batch = record.getValue();
    int readingCount = batch.getReadingCount();
    for (int fromIndex = 0, toIndex; fromIndex < readingCount; fromIndex = toIndex) {
      long paneEnd = computeWindowEnd(batch.getTimestamp(fromIndex), PANE_MILLIS);
      toIndex = readingCount;
      while (batch.getTimestamp(toIndex - 1) >= paneEnd) {
        toIndex--;
      }
      panesByEnd
          .computeIfAbsent(paneEnd, end -> acquireState(PANE_MILLIS, end))
          .addReadings(batch, fromIndex, toIndex);
    }
  }

  @Override
  public void processWatermark(Watermark watermark) throws Exception {
    while (!panesByEnd.isEmpty() && panesByEnd.firstKey() - 1 <= watermark.getTimestamp()) {
      WindowState pane = panesByEnd.pollFirstEntry().getValue();
      closeLongWindowIfComplete(pane.windowEnd - PANE_MILLIS - 1);
      if (longWindow == null) {
        longWindow =
            acquireState(
                LONG_WINDOW_MILLIS, computeWindowEnd(pane.windowEnd - 1, LONG_WINDOW_MILLIS));
      }
      longWindow.addPane(pane);
      closeWindow(pane);
    }
    closeLongWindowIfComplete(watermark.getTimestamp());
    super.processWatermark(watermark);
  }

  private void closeLongWindowIfComplete(long watermarkMillis) {
    if (longWindow != null && longWindow.windowEnd - 1 <= watermarkMillis) {
      closeWindow(longWindow);
      longWindow = null;
    }
  }

  private void closeWindow(WindowState state) {
    output.collect(new StreamRecord<>(state.createSummary(), state.windowEnd - 1));
    state.clearSums();
    statePool.push(state);
  }

  private WindowState acquireState(long windowSize, long windowEnd) {
    WindowState state = statePool.isEmpty() ? new WindowState() : statePool.pop();
    state.windowSize = windowSize;
    state.windowEnd = windowEnd;
    return state;
  }

  private static long computeWindowEnd(long timestamp, long windowSize) {
    return (timestamp / windowSize + 1) * windowSize;
  }
}
