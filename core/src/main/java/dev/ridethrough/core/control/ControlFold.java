package dev.ridethrough.core.control;

import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.control.ControlRecord.SnapshotChunk;
import dev.ridethrough.core.log.LogRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Feeds the control topic to a {@link ClusterState}. After a gap in the offsets it buffers records
 * until it has all chunks of a snapshot whose base is not before the gap's end. Such a snapshot
 * follows closely, because the topic is trimmed only to the base of a durable snapshot.
 */
final class ControlFold {
  private final ClusterState state = new ClusterState();
  private final List<LogRecord> bufferedRecords = new ArrayList<>();
  private final Map<Long, TreeMap<Integer, SnapshotChunk>> chunksBySnapshot = new HashMap<>();
  private long nextOffset;
  private long lastSnapshotOffset;

  ClusterState getState() {
    return state;
  }

  /** Returns the offset of the first record that the state does not include. */
  long getNextOffset() {
    return nextOffset;
  }

  /** Returns the offset of the last snapshot chunk, or 0 if there is none. */
  long getLastSnapshotOffset() {
    return lastSnapshotOffset;
  }

  void addRecord(LogRecord record) {
    ControlRecord decoded = ControlRecord.decodeRecord(record.value());
    if (record.offset() == nextOffset) {
      state.applyRecord(decoded, record.offset(), record.timestampMillis());
      nextOffset++;
      if (decoded instanceof SnapshotChunk) {
        lastSnapshotOffset = record.offset();
      }
      return;
    }
    if (!bufferedRecords.isEmpty() && record.offset() != bufferedRecords.getLast().offset() + 1) {
      clearBuffer();
    }
    bufferedRecords.add(record);
    if (decoded instanceof SnapshotChunk chunk
        && chunk.baseOffset() >= bufferedRecords.getFirst().offset()) {
      addChunk(chunk);
    }
  }

  private void addChunk(SnapshotChunk chunk) {
    TreeMap<Integer, SnapshotChunk> chunks =
        chunksBySnapshot.computeIfAbsent(chunk.snapshotId(), _ -> new TreeMap<>());
    chunks.put(chunk.index(), chunk);
    if (chunks.size() < chunk.count()) {
      return;
    }
    ByteWriter content = new ByteWriter();
    chunks
        .values()
        .forEach(part -> content.writeRawBytes(part.content(), 0, part.content().length));
    state.restoreSnapshot(ClusterSnapshot.decodeSnapshot(content.toByteArray()));
    nextOffset = chunk.baseOffset();
    List<LogRecord> suffix =
        bufferedRecords.stream().filter(record -> record.offset() >= chunk.baseOffset()).toList();
    clearBuffer();
    suffix.forEach(this::addRecord);
  }

  private void clearBuffer() {
    bufferedRecords.clear();
    chunksBySnapshot.clear();
  }
}
