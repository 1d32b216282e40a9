package dev.ridethrough.core.gateway.serving;

import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.log.Log;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Callback;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest snapshot in a results topic. The log is read forwards only, so the search reads
 * a suffix, and quadruples the suffix until it holds a complete snapshot or is the whole log.
 */
final class SnapshotSearch {
  private static final long FIRST_SUFFIX_RECORDS = 64;

  private final Log log;
  private final LogPartition partition;
  private final ResultRecordCodec codec;

  /** Snapshots of one offset are equal, so fragments of different writers can be combined. */
  private final SortedMap<Long, SortedMap<Integer, byte[]>> fragmentsByOffset = new TreeMap<>();

  private Log.OffsetRange range = new Log.OffsetRange(0, 0);
  private long suffixRecords = FIRST_SUFFIX_RECORDS;
  private long minNextOffset;
  private @Nullable LogCursor cursor;
  private byte @Nullable [] snapshot;
  private boolean done;

  /** Looks for a snapshot that covers more records than {@code foldNextOffset}. */
  SnapshotSearch(Log log, LogPartition partition, ResultRecordCodec codec, long foldNextOffset) {
    this.log = log;
    this.partition = partition;
    this.codec = codec;
    this.minNextOffset = foldNextOffset + 1;
    log.getOffsetRange(partition, Callback.of(this::handleRange, _ -> done = true));
  }

  boolean isDone() {
    return done;
  }

  /** Returns the snapshot once, if one was found. */
  byte @Nullable [] takeSnapshot() {
    byte[] found = snapshot;
    snapshot = null;
    return found;
  }

  /** Reads one record, and returns whether there was one. */
  boolean readRecord() {
    LogRecord record = cursor == null ? null : cursor.pollRecord();
    if (record == null) {
      return false;
    }
    if (codec.decodeRecord(record.value()) instanceof ResultRecord.Snapshot fragment
        && fragment.nextOffset() >= minNextOffset) {
      addFragment(fragment.nextOffset(), fragment.state());
    }
    if (record.offset() + 1 >= range.endOffset()) {
      close();
      if (snapshot == null && range.endOffset() - suffixRecords > range.startOffset()) {
        suffixRecords *= 4;
        done = false;
        openSuffix();
      }
    }
    return true;
  }

  void close() {
    done = true;
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }

  private void handleRange(Log.OffsetRange offsetRange) {
    range = offsetRange;
    minNextOffset = Math.max(minNextOffset, range.startOffset());
    done |= range.startOffset() >= range.endOffset();
    if (!done) {
      openSuffix();
    }
  }

  private void openSuffix() {
    long offset = Math.max(range.startOffset(), range.endOffset() - suffixRecords);
    cursor = log.openCursor(partition, offset, Log.ReadClass.REPLAY);
  }

  private void addFragment(long nextOffset, ResultRecord.Fragment fragment) {
    SortedMap<Integer, byte[]> fragments =
        fragmentsByOffset.computeIfAbsent(nextOffset, _ -> new TreeMap<>());
    fragments.put(fragment.index(), fragment.bytes());
    if (fragments.size() == fragment.count()) {
      ByteWriter writer = new ByteWriter();
      fragments.values().forEach(bytes -> writer.writeRawBytes(bytes, 0, bytes.length));
      snapshot = writer.toByteArray();
      minNextOffset = nextOffset + 1;
      fragmentsByOffset.headMap(minNextOffset).clear();
    }
  }
}
