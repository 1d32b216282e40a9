package dev.ridethrough.core.table;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Appends records to an ordered topic, a few at a time, and reports their offsets. */
public final class OrderedAppender {
  private static final int MAX_APPENDS_IN_FLIGHT = 4;

  private final Log log;
  private final LogPartition partition;
  private final List<byte[]> records;
  private final Callback<List<Long>> callback;
  private final Long[] offsets;
  private int nextIndex;
  private int inFlightCount;
  private @Nullable Exception failure;

  private OrderedAppender(
      Log log, LogPartition partition, List<byte[]> records, Callback<List<Long>> callback) {
    this.log = log;
    this.partition = partition;
    this.records = records;
    this.callback = callback;
    offsets = new Long[records.size()];
  }

  /** Reports the offsets in the order of {@code records}; at once if there is none. */
  public static void appendRecords(
      Log log, LogPartition partition, List<byte[]> records, Callback<List<Long>> callback) {
    new OrderedAppender(log, partition, records, callback).continueAppends();
  }

  /** Appends to all shards of a job, and reports the offsets by shard once none is in flight. */
  public static void appendToShards(
      Log log, UUID jobId, List<List<byte[]>> recordsByShard, Callback<List<List<Long>>> callback) {
    SortedMap<Integer, List<Long>> offsetsByShard = new TreeMap<>();
    List<Exception> failures = new ArrayList<>();
    Runnable reportIfDone =
        () -> {
          if (offsetsByShard.size() + failures.size() < recordsByShard.size()) {
            return;
          }
          if (failures.isEmpty()) {
            callback.handleSuccess(List.copyOf(offsetsByShard.values()));
          } else {
            callback.handleFailure(failures.getFirst());
          }
        };
    for (int index = 0; index < recordsByShard.size(); index++) {
      int shard = index;
      appendRecords(
          log,
          Topics.getTableShard(jobId, shard),
          recordsByShard.get(shard),
          Callback.of(
              offsets -> {
                offsetsByShard.put(shard, offsets);
                reportIfDone.run();
              },
              cause -> {
                failures.add(cause);
                reportIfDone.run();
              }));
    }
  }

  private void continueAppends() {
    while (failure == null && inFlightCount < MAX_APPENDS_IN_FLIGHT && nextIndex < records.size()) {
      int index = nextIndex++;
      inFlightCount++;
      log.appendRecord(
          partition,
          0,
          records.get(index),
          Log.AppendMode.IMMEDIATE,
          Callback.of(
              offset -> {
                offsets[index] = offset;
                finishAppend();
              },
              cause -> {
                failure = cause;
                finishAppend();
              }));
    }
    if (inFlightCount > 0) {
      return;
    }
    if (failure == null) {
      callback.handleSuccess(List.of(offsets));
    } else {
      callback.handleFailure(failure);
    }
  }

  private void finishAppend() {
    inFlightCount--;
    continueAppends();
  }
}
