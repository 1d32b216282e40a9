package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.QueryLifetime;
import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a job's results topic after a prefix of its records. It is a function of that prefix
 * alone, so every gateway gives one version one content, and equal prefixes give equal snapshots.
 */
final class ResultIndex {
  /** Bounds the time for which one barrier occupies the event loop. */
  private static final int MAX_EXPIRED_COUNT_PER_BARRIER = 100_000;

  /** Longer than the interval between an idle job's barriers. */
  private static final long MIN_CLOCK_STEP_MILLIS = 120_000;

  /**
   * Version 2 adds open windows, 3 the fields on the log's clock, and 4 the sink's states, {@link
   * #allowsLateness} and the superseded versions.
   */
  private static final int SNAPSHOT_VERSION = 4;

  private boolean allowsLateness;
  private final List<QueryIndex> queries;
  private final SortedMap<UUID, ResultRecord.SinkProgress> sinkProgressByTopicKey = new TreeMap<>();
  private ResultRecord.SinkAssignment sinkAssignment = ResultRecord.SinkAssignment.NONE;
  private ResultRecord.Retention retention;
  private long nextOffset;

  /** Never decreases, so that a broker whose clock is behind cannot shorten the retention. */
  private long maxAppendTimeMillis;

  /** Whether the latest barrier's append time was far behind its writer's clock. */
  private boolean isLogClockBehind;

  /** No result expires before this time. */
  private long expiryStartMillis;

  /** {@code plan} is the submitted version. Only the records tell the index of updates. */
  ResultIndex(JobPlan plan) {
    this(
        plan,
        Stream.generate(() -> new QueryIndex(plan.source().allowsLateness()))
            .limit(plan.queries().size())
            .toList());
  }

  private ResultIndex(JobPlan plan, List<QueryIndex> queries) {
    allowsLateness = plan.source().allowsLateness();
    this.retention = ResultRecord.Retention.fromPlan(plan);
    this.queries = new ArrayList<>(queries);
    this.queries.forEach(this::configureQuery);
  }

  static ResultIndex decodeSnapshot(JobPlan plan, byte[] snapshot) {
    ByteReader reader = new ByteReader(snapshot);
    int version = reader.readVersion("result snapshot", SNAPSHOT_VERSION);
    boolean allowsLateness = version >= 4 ? reader.readBoolean() : plan.source().allowsLateness();
    ResultIndex resultIndex =
        new ResultIndex(plan, reader.readList(() -> QueryIndex.readFrom(reader, allowsLateness)));
    resultIndex.allowsLateness = allowsLateness;
    resultIndex.nextOffset = reader.readVarLong();
    resultIndex.maxAppendTimeMillis = reader.readVarLong();
    if (version >= 3) {
      resultIndex.isLogClockBehind = reader.readBoolean();
      resultIndex.expiryStartMillis = reader.readVarLong();
    }
    if (version >= 4) {
      reader
          .readList(() -> ResultRecord.SinkProgress.readFrom(reader))
          .forEach(resultIndex::applySinkProgress);
      resultIndex.sinkAssignment = ResultRecord.SinkAssignment.readFrom(reader);
    }
    resultIndex.applyRetention(ResultRecord.Retention.readFrom(reader));
    if (resultIndex.retention.hasRowSink()) {
      resultIndex.queries.forEach(
          query -> query.setSupersededVersions(SupersededVersions.readFrom(reader)));
    }
    return resultIndex;
  }

  /** Returns an encoder of the current state that may run later, on any thread. */
  Supplier<byte[]> captureSnapshot() {
    List<Consumer<ByteWriter>> queryWriters =
        queries.stream().map(QueryIndex::captureState).toList();
    boolean hasRevisions = allowsLateness;
    long capturedOffset = nextOffset;
    long capturedTimeMillis = maxAppendTimeMillis;
    boolean wasLogClockBehind = isLogClockBehind;
    long capturedExpiryStartMillis = expiryStartMillis;
    List<ResultRecord.SinkProgress> sinkStates = List.copyOf(sinkProgressByTopicKey.values());
    ResultRecord.SinkAssignment capturedAssignment = sinkAssignment;
    ResultRecord.Retention capturedRetention = retention;
    List<Consumer<ByteWriter>> supersededWriters =
        streamSupersededVersions().map(SupersededVersions::captureState).toList();
    return () -> {
      ByteWriter writer = new ByteWriter().writeByte(SNAPSHOT_VERSION).writeBoolean(hasRevisions);
      writer.writeList(queryWriters, queryWriter -> queryWriter.accept(writer));
      writer.writeVarLong(capturedOffset).writeVarLong(capturedTimeMillis);
      writer.writeBoolean(wasLogClockBehind).writeVarLong(capturedExpiryStartMillis);
      writer.writeList(sinkStates, state -> state.writeTo(writer));
      capturedAssignment.writeTo(writer);
      capturedRetention.writeTo(writer);
      supersededWriters.forEach(supersededWriter -> supersededWriter.accept(writer));
      return writer.toByteArray();
    };
  }

  int countQueries() {
    return queries.size();
  }

  int countWindows() {
    return queries.stream().mapToInt(QueryIndex::getWindowCount).sum();
  }

  int countSupersededVersions() {
    return streamSupersededVersions().mapToInt(SupersededVersions::getVersionCount).sum();
  }

  boolean retainsSupersededVersions() {
    return retention.hasRowSink();
  }

  long getMaxAppendTimeMillis() {
    return maxAppendTimeMillis;
  }

  /**
   * Returns {@code position}, or, if the log was restored to an earlier state since then, the
   * position after the last version that precedes the restore.
   */
  StreamPosition rewindPosition(int queryIndex, StreamPosition position) {
    long version = Math.min(position.version(), nextOffset - 1);
    for (ResultVersion earlier : getQuery(queryIndex).selectChangesDescending(version)) {
      if (earlier.publishedAtMillis() <= position.maxPublishedAtMillis()) {
        break;
      }
      version = earlier.version() - 1;
    }
    if (version == position.version()) {
      return position;
    }
    UUID jobId = position.jobId();
    if (version < 0) {
      return StreamPosition.ofFirstVersion(jobId);
    }
    long timeMillis = position.maxPublishedAtMillis();
    return position.replaying()
        ? new StreamPosition(jobId, true, version, position.windowEndMillis(), timeMillis)
        : StreamPosition.ofLaterVersions(jobId, version, timeMillis);
  }

  long getNextOffset() {
    return nextOffset;
  }

  /** Returns a temporary empty index for an added query that no record has named yet. */
  QueryIndex getQuery(int queryIndex) {
    return queryIndex < queries.size() ? queries.get(queryIndex) : new QueryIndex(allowsLateness);
  }

  /** Returns the offset before which a reader that has this state's snapshot needs no record. */
  long findFirstRequiredOffset() {
    return queries.stream()
        .flatMapToLong(QueryIndex::streamRequiredOffsets)
        .min()
        .orElse(nextOffset);
  }

  ResultRecord.SinkAssignment getSinkAssignment() {
    return sinkAssignment;
  }

  ResultRecord.SinkProgress getSinkProgress(UUID topicKey) {
    return sinkProgressByTopicKey.getOrDefault(
        topicKey,
        new ResultRecord.SinkProgress(
            topicKey, new UUID(0, 0), SinkPosition.START, SinkPosition.START));
  }

  ChangeCursor openChangeCursor(SinkPosition afterPosition) {
    return new ChangeCursor(queries, afterPosition);
  }

  /** Returns a time before which no version was published, or will be, that {@code topic} lacks. */
  long findDeliveredTimeMillis(String topic) {
    ChangeCursor.Change change =
        openChangeCursor(getSinkProgress(SinkFeed.computeTopicKey(topic)).committed()).pollChange();
    return change == null ? maxAppendTimeMillis : change.version().publishedAtMillis();
  }

  /** Applies the record at {@link #getNextOffset}. */
  void applyRecord(long appendTimeMillis, ResultRecord record) {
    long offset = nextOffset++;
    long stepMillis = appendTimeMillis - maxAppendTimeMillis;
    if (isLogClockBehind && stepMillis > MIN_CLOCK_STEP_MILLIS) {
      // The correction of a clock does not age the results that it has stamped.
      expiryStartMillis = appendTimeMillis + Math.min(stepMillis, retention.millis());
    }
    maxAppendTimeMillis = Math.max(maxAppendTimeMillis, appendTimeMillis);
    switch (record) {
      case ResultRecord.Candidate candidate -> {
        if (!candidate.isFinal()) {
          enableLateness();
        }
        openQuery(candidate.queryIndex()).applyCandidate(offset, maxAppendTimeMillis, candidate);
      }
      case ResultRecord.Progress(var finishedEnds, boolean isRevisable) -> {
        if (isRevisable) {
          enableLateness();
        }
        for (int queryIndex = 0; queryIndex < finishedEnds.size(); queryIndex++) {
          openQuery(queryIndex)
              .applyProgress(offset, maxAppendTimeMillis, finishedEnds.get(queryIndex));
        }
      }
      case ResultRecord.Finalization(var finalEnds) -> {
        enableLateness();
        for (int queryIndex = 0; queryIndex < finalEnds.size(); queryIndex++) {
          openQuery(queryIndex)
              .applyFinalization(offset, maxAppendTimeMillis, finalEnds.get(queryIndex));
        }
      }
      case ResultRecord.Barrier(
              long sinkTimeMillis,
              long writerTimeMillis,
              var writerRetention) -> {
        applyRetention(writerRetention);
        // A writer with an earlier plan does not know the sink's current topics.
        if (retention.equals(writerRetention)) {
          queries.forEach(query -> query.releaseSupersededVersions(sinkTimeMillis));
        }
        isLogClockBehind = writerTimeMillis - appendTimeMillis > MIN_CLOCK_STEP_MILLIS;
        long cutoffMillis =
            Math.min(
                sinkTimeMillis, Math.min(appendTimeMillis, writerTimeMillis) - retention.millis());

        if (appendTimeMillis >= expiryStartMillis) {
          queries.forEach(
              query -> query.expireVersions(cutoffMillis, MAX_EXPIRED_COUNT_PER_BARRIER));
        }
      }
      case ResultRecord.UnavailableWindows(String reason, var ranges) ->
          ranges.forEach(
              range ->
                  openQuery(range.queryIndex())
                      .applyUnavailableRange(offset, maxAppendTimeMillis, range, reason.length()));
      case ResultRecord.SinkProgress progress -> applySinkProgress(progress);
      case ResultRecord.SinkAssignment assignment ->
          sinkAssignment =
              assignment.number() > sinkAssignment.number() ? assignment : sinkAssignment;
      case ResultRecord.Snapshot _ -> {}
    }
  }

  private void applySinkProgress(ResultRecord.SinkProgress progress) {
    sinkProgressByTopicKey.merge(
        progress.topicKey(), progress, ResultRecord.SinkProgress::mergeProgress);
  }

  /** Follows the first record whose writer has a plan with lateness, which an update may add. */
  private void enableLateness() {
    if (!allowsLateness) {
      allowsLateness = true;
      queries.forEach(QueryIndex::enableLateness);
    }
  }

  private QueryIndex openQuery(int queryIndex) {
    while (queries.size() <= queryIndex) {
      queries.add(new QueryIndex(allowsLateness));
      configureQuery(queries.getLast());
    }
    return queries.get(queryIndex);
  }

  private void applyRetention(ResultRecord.@Nullable Retention other) {
    if (other != null && other.planVersion() > retention.planVersion()) {
      retention = other;
      other.discardedQueryIndexes().forEach(this::discardQuery);
      queries.forEach(this::configureQuery);
    }
  }

  private void configureQuery(QueryIndex query) {
    query.setSupersededVersions(
        retention.hasRowSink()
            ? Objects.requireNonNullElseGet(query.getSupersededVersions(), SupersededVersions::new)
            : null);
  }

  private Stream<SupersededVersions> streamSupersededVersions() {
    return queries.stream().flatMap(query -> Stream.ofNullable(query.getSupersededVersions()));
  }

  /** Finishing all windows rejects the candidates that are still in flight. */
  private void discardQuery(int queryIndex) {
    openQuery(queryIndex);
    QueryIndex emptyIndex = new QueryIndex(allowsLateness);
    TimeRanges allEnds = TimeRanges.of(0, QueryLifetime.UNBOUNDED_MILLIS);
    emptyIndex.applyProgress(0, 0, allEnds);
    if (allowsLateness) {
      emptyIndex.applyFinalization(0, 0, allEnds);
    }
    queries.set(queryIndex, emptyIndex);
  }
}
