package dev.ridethrough.core.node;

import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogProblem;
import dev.ridethrough.core.log.TopicSpec;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The replicated log. No method blocks; every callback completes within a bounded time. */
public interface Log {
  /** The largest value that {@link #appendRecord} accepts. */
  int MAX_RECORD_BYTES = 1 << 20;

  /** The largest segment. Trimming frees whole segments, and never the newest of a partition. */
  int MAX_SEGMENT_BYTES = 32 << 20;

  /** How long an append may wait for others to share its disk sync. */
  enum AppendMode {
    IMMEDIATE,
    BATCHED
  }

  /** Cursors of different classes do not wait for each other's fetches. */
  enum ReadClass {
    /** Small records that others wait for: control, ledger and results. */
    CONTROL,
    /** Input at or near the end of the log. */
    LIVE,
    /** Old input or old results. */
    REPLAY
  }

  /** The first retained offset and the next offset. A deposed leader may report stale values. */
  record OffsetRange(long startOffset, long endOffset) {}

  /**
   * Appends a record and reports its offset once it is durable. After a failure the record may
   * still appear, at any later time. A record may be stored more than once, and appends that are in
   * flight together may be reordered. The caller must never modify {@code value}.
   */
  void appendRecord(
      LogPartition partition,
      long timestampMillis,
      byte[] value,
      AppendMode mode,
      Callback<Long> callback);

  /** Opens a cursor at {@code offset}. A partition may have several cursors. */
  LogCursor openCursor(LogPartition partition, long offset, ReadClass readClass);

  /**
   * Opens a cursor on an input partition. It may skip, repeat or reorder records, and their offsets
   * are only hints, so the reader must verify what it receives.
   *
   * @param attempt 0 for the fastest source; successive values from 1 on rotate through all
   *     replicas
   */
  default LogCursor openInputCursor(
      LogPartition partition, InputPosition start, ReadClass readClass, int attempt) {
    return openCursor(partition, start.offset(), readClass);
  }

  /**
   * Opens a cursor on the records of a checkpoint partition that have {@code timestampMillis}. It
   * may return others too, and is otherwise like one of {@link #openInputCursor}.
   */
  default LogCursor openTimestampCursor(LogPartition partition, long timestampMillis, int attempt) {
    return openInputCursor(
        partition, new InputPosition(0, timestampMillis), ReadClass.REPLAY, attempt);
  }

  void getOffsetRange(LogPartition partition, Callback<OffsetRange> callback);

  /**
   * Reports the offset of a record that precedes none that was durable before this call. The
   * partition must be ordered and not empty. A log without linearizable reads appends {@code
   * marker}.
   */
  default void readLastOffset(
      LogPartition partition, long timestampMillis, byte[] marker, Callback<Long> callback) {
    appendRecord(partition, timestampMillis, marker, AppendMode.IMMEDIATE, callback);
  }

  /**
   * Deletes the records before {@code offset}, and reports the new start offset. Records that the
   * log stores in one batch with {@code offset} may remain.
   */
  void trimBefore(LogPartition partition, long offset, Callback<Long> callback);

  /**
   * Deletes input records that lie before the offset of {@code end}, or whose timestamp precedes
   * its time.
   */
  default void trimInput(LogPartition partition, InputPosition end, Callback<Long> callback) {
    trimBefore(partition, end.offset(), callback);
  }

  /** Reports the bytes that one replica of {@code topic} retains. */
  void getTopicBytes(String topic, Callback<Long> callback);

  /** Reports the least free disk space of any live broker, or Long.MAX_VALUE if none tells. */
  void getUsableBytes(Callback<Long> callback);

  /** As {@link #getUsableBytes}, without the fullest broker if appends can succeed without it. */
  default void getQuorumUsableBytes(Callback<Long> callback) {
    getUsableBytes(callback);
  }

  /** Returns the bytes that one cursor fetches ahead of its reader, in one or two round trips. */
  int getFetchLimitBytes();

  /** Returns how many racks the cluster is configured to lose at the same time. */
  default int getFaultTolerance() {
    return 1;
  }

  /**
   * Returns the random ID of the latest restore of a marked backup, or 0. From the callback of
   * {@link #listTopics} on, it covers every restore before that call.
   */
  default long getRestoreId() {
    return 0;
  }

  /**
   * Returns false while the brokers are known to serve {@code topic} to no node, or none answers. A
   * node that cannot read it then has not failed.
   */
  default boolean isAvailable(String topic) {
    return true;
  }

  /** Returns what delays the reads or appends of a job's input, as far as this node knows. */
  default Optional<LogProblem> findProblem(UUID jobId) {
    return Optional.empty();
  }

  void getBrokerCount(Callback<Integer> callback);

  /**
   * Creates the topics that do not exist, and reports their count once all accept appends. It adds
   * partitions to a block topic that has fewer than requested.
   */
  void createTopics(List<TopicSpec> topics, Callback<Integer> callback);

  /** Reports the names of all topics, also those that are not Ridethrough's. */
  void listTopics(Callback<List<String>> callback);

  /** Deletes the topics that exist, and reports their count. */
  void deleteTopics(List<String> topics, Callback<Integer> callback);
}
