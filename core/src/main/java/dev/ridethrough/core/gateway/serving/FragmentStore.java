package dev.ridethrough.core.gateway.serving;

import dev.ridethrough.core.log.Log;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads candidate records by offset, from an LRU cache that all jobs share or from the log. */
final class FragmentStore {
  private static final int MAX_ACTIVE_READS = 4;
  private static final int MAX_QUEUED_READS = 4096;
  private static final int MAX_RECORDS_PER_CYCLE = 256;
  private static final long READ_TIMEOUT_MILLIS = 10_000;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** A read skips a longer distance to its next record by opening a new cursor. */
  private static final long MAX_SKIPPED_RECORDS = 512;

  private record RecordKey(LogPartition partition, long offset) {}

  private final NodeEnvironment environment;
  private final long maxCachedBytes;
  private final SequencedMap<RecordKey, byte[]> cache = new LinkedHashMap<>(16, 0.75f, true);
  private final Queue<Read> queuedReads = new ArrayDeque<>();
  private final List<Read> activeReads = new ArrayList<>();
  private long cachedBytes;

  FragmentStore(NodeEnvironment environment, long maxCachedBytes) {
    this.environment = environment;
    this.maxCachedBytes = maxCachedBytes;
  }

  void cacheRecord(LogPartition partition, LogRecord record) {
    if (cache.put(new RecordKey(partition, record.offset()), record.value()) == null) {
      cachedBytes += record.byteCount() + ENTRY_OVERHEAD_BYTES;
    }
    while (cachedBytes > maxCachedBytes) {
      cachedBytes -= cache.pollFirstEntry().getValue().length + ENTRY_OVERHEAD_BYTES;
    }
  }

  /** Reports the record at each offset. Cached records never wait for a read of the log. */
  void readRecords(
      LogPartition partition, Collection<Long> offsets, Callback<Map<Long, byte[]>> callback) {
    Read read = new Read(partition, offsets, callback);
    if (read.completeFromCache()) {
      return;
    }
    if (queuedReads.size() < MAX_QUEUED_READS) {
      queuedReads.add(read);
    } else {
      read.failRead("%d reads of old results are queued".formatted(MAX_QUEUED_READS));
    }
  }

  int doWork() {
    int workCount = 0;
    while (activeReads.size() < MAX_ACTIVE_READS && !queuedReads.isEmpty()) {
      Read read = queuedReads.remove();
      if (!read.completeFromCache()) {
        activeReads.add(read);
      }
      workCount++;
    }
    for (Read read : activeReads) {
      workCount += read.doWork();
    }
    activeReads.removeIf(read -> read.done);
    return workCount;
  }

  private final class Read {
    private final LogPartition partition;
    private final NavigableSet<Long> missingOffsets;
    private final Callback<Map<Long, byte[]>> callback;
    private final Map<Long, byte[]> recordsByOffset = new HashMap<>();
    private final long deadlineMillis =
        environment.clock().getMonotonicMillis() + READ_TIMEOUT_MILLIS;
    private @Nullable LogCursor cursor;
    private boolean done;

    Read(LogPartition partition, Collection<Long> offsets, Callback<Map<Long, byte[]>> callback) {
      this.partition = partition;
      this.missingOffsets = new TreeSet<>(offsets);
      this.callback = callback;
    }

    boolean completeFromCache() {
      for (long offset : missingOffsets) {
        byte[] value = cache.get(new RecordKey(partition, offset));
        if (value != null) {
          recordsByOffset.put(offset, value);
        }
      }
      missingOffsets.removeIf(recordsByOffset::containsKey);
      completeIfNoneMissing();
      return done;
    }

    int doWork() {
      if (environment.clock().getMonotonicMillis() >= deadlineMillis) {
        failRead("reading the results log timed out after %d ms".formatted(READ_TIMEOUT_MILLIS));
        return 1;
      }
      int recordCount = 0;
      while (!done && recordCount < MAX_RECORDS_PER_CYCLE) {
        if (cursor == null) {
          cursor =
              environment.log().openCursor(partition, missingOffsets.first(), Log.ReadClass.REPLAY);
        }
        LogRecord record = cursor.pollRecord();
        if (record == null) {
          break;
        }
        handleRecord(record);
        recordCount++;
      }
      return recordCount;
    }

    void failRead(String message) {
      closeCursor();
      done = true;
      callback.handleFailure(new ServingException(ServingException.Kind.UNAVAILABLE, message));
    }

    private void handleRecord(LogRecord record) {
      if (record.offset() > missingOffsets.first()) {
        failRead("version at offset=%d has just expired".formatted(missingOffsets.first()));
      } else if (missingOffsets.remove(record.offset())) {
        recordsByOffset.put(record.offset(), record.value());
        cacheRecord(partition, record);
        Long nextOffset = missingOffsets.ceiling(record.offset());
        if (nextOffset == null || nextOffset - record.offset() > MAX_SKIPPED_RECORDS) {
          closeCursor();
        }
        completeIfNoneMissing();
      }
    }

    private void completeIfNoneMissing() {
      if (missingOffsets.isEmpty()) {
        done = true;
        callback.handleSuccess(recordsByOffset);
      }
    }

    private void closeCursor() {
      if (cursor != null) {
        cursor.close();
        cursor = null;
      }
    }
  }
}
