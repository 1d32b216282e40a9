package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.PooledCache;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads candidate records by offset, from an LRU cache that all jobs share or from the log. */
final class FragmentStore {
  private static final int MAX_ACTIVE_READS = 4;
  private static final int MAX_RECORDS_PER_CYCLE = 256;
  private static final long READ_TIMEOUT_MILLIS = 10_000;

  /** A read skips a longer distance to its next record by opening a new cursor. */
  private static final long MAX_SKIPPED_RECORDS = 512;

  private record RecordKey(LogPartition partition, long offset) {}

  private final NodeEnvironment environment;
  private final PooledCache<RecordKey, byte[]> cache;

  /** A queued read holds no records, and its caller has reserved memory for the rest. */
  private final Queue<Read> queuedReads = new ArrayDeque<>();

  private final List<Read> activeReads = new ArrayList<>();

  FragmentStore(NodeEnvironment environment) {
    this.environment = environment;
    this.cache = new PooledCache<>(environment.memory(), "result records", record -> record.length);
  }

  void cacheRecord(LogPartition partition, LogRecord record) {
    cache.addValue(new RecordKey(partition, record.offset()), record.value());
  }

  /** Returns the record at each offset, or null unless all are cached. Thread-safe. */
  @Nullable Map<Long, byte[]> findCachedRecords(LogPartition partition, Collection<Long> offsets) {
    Map<Long, byte[]> recordsByOffset = new HashMap<>();
    for (long offset : offsets) {
      byte[] record = cache.findValue(new RecordKey(partition, offset));
      if (record == null) {
        return null;
      }
      recordsByOffset.put(offset, record);
    }
    return recordsByOffset;
  }

  /** Reports the record at each offset. Cached records never wait for a read of the log. */
  void readRecords(
      LogPartition partition, Collection<Long> offsets, Callback<Map<Long, byte[]>> callback) {
    Map<Long, byte[]> recordsByOffset = findCachedRecords(partition, offsets);
    if (recordsByOffset == null) {
      queuedReads.add(new Read(partition, offsets, callback));
    } else {
      callback.handleSuccess(recordsByOffset);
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
        byte[] value = cache.findValue(new RecordKey(partition, offset));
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
      callback.handleFailure(new ServingException(ErrorCode.UNAVAILABLE, message));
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
