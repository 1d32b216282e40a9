package dev.ridethrough.core.gateway.serving;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The state of a job's results topic after a prefix of its records. It is a function of that prefix
 * alone, so every gateway gives one version one content, and equal prefixes give equal snapshots.
 */
final class ResultIndex {
  /** Bounds the memory of a job's index. Beyond it the oldest results expire early. */
  static final int MAX_WINDOW_COUNT = 1_000_000;

  /** Bounds the time for which one barrier occupies the event loop. */
  private static final int MAX_EXPIRED_COUNT_PER_BARRIER = 100_000;

  private static final int SNAPSHOT_VERSION = 1;

  private final long retentionMillis;
  private final List<QueryIndex> queries;
  private long nextOffset;

  /** Never decreases, so that a broker whose clock is behind cannot shorten the retention. */
  private long maxAppendTimeMillis;

  ResultIndex(JobPlan plan) {
    this(plan, Stream.generate(QueryIndex::new).limit(plan.queries().size()).toList());
  }

  private ResultIndex(JobPlan plan, List<QueryIndex> queries) {
    this.retentionMillis = plan.resultRetentionMillis();
    this.queries = queries;
  }

  static ResultIndex decodeSnapshot(JobPlan plan, byte[] snapshot) {
    ByteReader reader = new ByteReader(snapshot);
    reader.checkVersion("result snapshot", SNAPSHOT_VERSION);
    ResultIndex resultIndex =
        new ResultIndex(plan, reader.readList(() -> QueryIndex.readFrom(reader)));
    resultIndex.nextOffset = reader.readVarLong();
    resultIndex.maxAppendTimeMillis = reader.readVarLong();
    return resultIndex;
  }

  /** Returns an encoder of the current state that may run later, on any thread. */
  Supplier<byte[]> captureSnapshot() {
    List<Consumer<ByteWriter>> queryWriters =
        queries.stream().map(QueryIndex::captureState).toList();
    long capturedOffset = nextOffset;
    long capturedTimeMillis = maxAppendTimeMillis;
    return () -> {
      ByteWriter writer = new ByteWriter().writeByte(SNAPSHOT_VERSION);
      writer.writeList(queryWriters, queryWriter -> queryWriter.accept(writer));
      return writer.writeVarLong(capturedOffset).writeVarLong(capturedTimeMillis).toByteArray();
    };
  }

  int countWindows() {
    return queries.stream().mapToInt(QueryIndex::getWindowCount).sum();
  }

  long getNextOffset() {
    return nextOffset;
  }

  QueryIndex getQuery(int queryIndex) {
    return queries.get(queryIndex);
  }

  /** Returns the offset before which a reader that has this state's snapshot needs no record. */
  long findFirstRequiredOffset() {
    return queries.stream()
        .flatMapToLong(QueryIndex::streamRequiredOffsets)
        .min()
        .orElse(nextOffset);
  }

  /** Applies the record at {@link #getNextOffset}. */
  void applyRecord(long appendTimeMillis, ResultRecord record) {
    long offset = nextOffset++;
    maxAppendTimeMillis = Math.max(maxAppendTimeMillis, appendTimeMillis);
    switch (record) {
      case ResultRecord.Candidate candidate -> {
        getQuery(candidate.queryIndex()).applyCandidate(offset, maxAppendTimeMillis, candidate);
        int excessCount = countWindows() - MAX_WINDOW_COUNT;
        if (excessCount > 0) {
          Collections.max(queries, Comparator.comparingInt(QueryIndex::getWindowCount))
              .expireVersions(Long.MAX_VALUE, excessCount);
        }
      }
      case ResultRecord.Progress(var finishedEnds) -> {
        for (int queryIndex = 0; queryIndex < queries.size(); queryIndex++) {
          getQuery(queryIndex)
              .applyProgress(offset, maxAppendTimeMillis, finishedEnds.get(queryIndex));
        }
      }
      case ResultRecord.Barrier(long writerTimeMillis) -> {
        long cutoffMillis = Math.min(appendTimeMillis, writerTimeMillis) - retentionMillis;
        queries.forEach(query -> query.expireVersions(cutoffMillis, MAX_EXPIRED_COUNT_PER_BARRIER));
      }
      case ResultRecord.Snapshot _ -> {}
    }
  }
}
