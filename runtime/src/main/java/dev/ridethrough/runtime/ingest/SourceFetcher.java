package dev.ridethrough.runtime.ingest;

import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.source.SourceWatermark.Observation;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.KafkaErrors;
import dev.ridethrough.runtime.kafka.LeaderCheck;
import dev.ridethrough.runtime.kafka.SourceClient;
import dev.ridethrough.runtime.kafka.SourcePosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the partitions of a source's or a table's topic, and passes on only the batches that
 * continue a cursor. Anything else becomes the state of that {@link SourceCursor}.
 */
final class SourceFetcher {
  private static final int MIN_FETCH_BYTES = 16 << 10;

  /** Parsed rows may need this many times the memory of their compressed messages. */
  private static final int ROW_TO_FETCH_RATIO = 16;

  /** What a fetch has asked for. Only a source has an {@code observation}. */
  record Fetch(
      Map<SourceCursor, SourcePosition> positions,
      Map<SourceCursor, Long> probeOffsets,
      @Nullable Observation observation,
      int maxBytes,
      long sendNanos) {
    Observation getObservation() {
      return Objects.requireNonNull(observation);
    }
  }

  /** One partition of a response. */
  record Read(SourceCursor cursor, PartitionData data, CommittedRecords records) {}

  private final TopicConnection connection;
  private final SourceClient<Fetch> kafka;
  private final String skipRemedy;
  private final SourceFetchLimits limits = new SourceFetchLimits();

  /** {@code canReset} is whether an error should name {@code job reset-source} as a remedy. */
  SourceFetcher(TopicConnection connection, boolean canReset) {
    this.connection = connection;
    kafka = connection.kafka();
    skipRemedy = canReset ? ", or skip the offsets with `job reset-source --offset`" : "";
  }

  /**
   * Ignores the partitions whose cursor has moved or been replaced since the request. {@code
   * cursors} are by partition index.
   */
  List<Read> handleResponse(
      SourceClient.Response<Fetch> response, Map<Integer, SourceCursor> cursors) {
    Fetch fetch = response.context();
    limits.handleResponse(response, fetch.maxBytes, System.nanoTime());
    if (response.failure() instanceof String failure) {
      fetch.positions.keySet().forEach(cursor -> cursor.handleFetchFailure(failure));
    }
    Map<Integer, Long> lostOffsets = new HashMap<>();
    List<Read> reads = new ArrayList<>();
    for (PartitionData data : response.partitions()) {
      SourceCursor reader = cursors.get(data.partitionIndex());
      SourceCursor cursor = reader == null ? null : reader.findFetchedCursor(fetch.positions);
      if (cursor == null || !checkGaps(cursor, data, fetch.probeOffsets.get(cursor))) {
        continue;
      }
      if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code() && cursor.equals(reader)) {
        lostOffsets.put(data.partitionIndex(), cursor.getPosition().offset());
      } else if (checkPosition(cursor, data) && checkLeader(cursor, data)) {
        addRead(cursor, data, reads);
      }
    }
    if (!lostOffsets.isEmpty()) {
      connection
          .queryTopic(topic -> topic.fetchNearestOffsets(lostOffsets))
          .forEach(
              (index, offset) ->
                  Objects.requireNonNull(cursors.get(index))
                      .handleOffsetOutOfRange(offset, kafka.getLeaderEpoch(index)));
    }
    return reads;
  }

  boolean isThrottled() {
    return limits.isThrottled();
  }

  /**
   * {@link SourceClient.FetchOptions} describes {@code partitionCount} and {@code isBehindClock}.
   */
  void sendFetches(
      List<SourceCursor> dueCursors,
      SourceClient.Topic topic,
      int partitionCount,
      boolean isBehindClock,
      @Nullable Observation observation,
      long memoryLimitBytes) {
    Map<Node, List<SourceCursor>> cursorsByBroker = new HashMap<>();
    for (SourceCursor cursor : dueCursors) {
      Node broker = findReplica(cursor);
      if (broker == null) {
        cursor.handleFetchFailure(
            Objects.requireNonNullElse(
                cursor.findFailure(),
                "partition=%d has no reachable leader".formatted(cursor.getPartitionIndex())));
      } else if (kafka.canSend(broker)) {
        cursorsByBroker.computeIfAbsent(broker, _ -> new ArrayList<>()).add(cursor);
      }
    }
    int maxBytes = computeMaxBytes(topic, memoryLimitBytes);
    cursorsByBroker.forEach(
        (broker, cursors) -> {
          Fetch fetch =
              new Fetch(new HashMap<>(), new HashMap<>(), observation, maxBytes, System.nanoTime());
          var options =
              new SourceClient.FetchOptions(
                  maxBytes,
                  limits.getTimeout(),
                  cursors.stream().anyMatch(SourceCursor::mayHaveBacklog),
                  partitionCount,
                  isBehindClock,
                  IsolationLevel.READ_COMMITTED);
          kafka.sendFetch(broker, topic, addPositions(cursors, fetch), options, fetch);
        });
  }

  /**
   * Fetches from {@code positions} without regard to open transactions, and returns the context of
   * that fetch. It moves no cursor, so {@link #handleResponse} returns none of its partitions.
   */
  Fetch sendUncommittedFetch(
      Node broker,
      SourceClient.Topic topic,
      SequencedMap<Integer, SourcePosition> positions,
      long memoryLimitBytes) {
    int maxBytes = computeMaxBytes(topic, memoryLimitBytes);
    Fetch fetch = new Fetch(Map.of(), Map.of(), null, maxBytes, System.nanoTime());
    var options =
        new SourceClient.FetchOptions(
            maxBytes,
            limits.getTimeout(),
            false,
            Integer.MAX_VALUE,
            false,
            IsolationLevel.READ_UNCOMMITTED);
    kafka.sendFetch(broker, topic, positions, options, fetch);
    return fetch;
  }

  private int computeMaxBytes(SourceClient.Topic topic, long memoryLimitBytes) {
    long totalBytes = Math.min(limits.getFetchBytes(), memoryLimitBytes / ROW_TO_FETCH_RATIO);
    return (int) Math.max(MIN_FETCH_BYTES, totalBytes / topic.leaderCount());
  }

  private static boolean checkGaps(
      SourceCursor cursor, PartitionData data, @Nullable Long probeOffset) {
    if (probeOffset == null) {
      return cursor.getGapCheck().filterResponse(data, cursor.getPosition().offset());
    }
    if (!cursor.getGapCheck().handleProbe(data, probeOffset)) {
      cursor.delayFetch();
    }
    return false;
  }

  /** Returns whether the broker's log has the cursor's position. */
  private boolean checkPosition(SourceCursor cursor, PartitionData data) {
    Errors error = Errors.forCode(data.errorCode());
    long offset = cursor.getPosition().offset();
    if (error != Errors.NONE) {
      cursor.handleFetchFailure(KafkaErrors.describeCauses(error.exception()));
    } else if (FetchResponse.isDivergingEpoch(data)) {
      cursor.handleDivergence(
          new SourcePosition(data.divergingEpoch().endOffset(), data.divergingEpoch().epoch()),
          kafka.getLeaderEpoch(data.partitionIndex()));
    } else if (data.highWatermark() < offset) {
      cursor.handleFetchFailure(
          "partition=%d has highWatermark=%d, below the offset=%d that has been read"
              .formatted(data.partitionIndex(), data.highWatermark(), offset));
    } else if (data.highWatermark() == offset
        && cursor.getStopOffset() != TopicRanges.UNBOUNDED_OFFSET) {
      cursor.handleMissingTail();
    } else {
      return true;
    }
    return false;
  }

  /** Returns false for an empty response that may come from a former leader. */
  private boolean checkLeader(SourceCursor cursor, PartitionData data) {
    if (FetchResponse.recordsSize(data) > 0 || cursor.hasAdvancedWithin(LeaderCheck.TIMEOUT)) {
      return true;
    }
    LeaderCheck.State state = kafka.checkLeader(data.partitionIndex());
    switch (state) {
      case CONFIRMED -> {}
      case PENDING -> cursor.awaitLeader();
      case ISOLATED ->
          cursor.handleFetchFailure(
              ("partition=%d may have a new leader with unread messages, since the gateway reaches"
                      + " neither all its replicas nor, through its leader, Kafka's controller")
                  .formatted(data.partitionIndex()));
    }
    return state == LeaderCheck.State.CONFIRMED;
  }

  private void addRead(SourceCursor cursor, PartitionData data, List<Read> reads) {
    try {
      CommittedRecords records =
          CommittedRecords.fromResponse(data, cursor.getPosition())
              .skipRestoredMessages(cursor.listTruncations());
      reads.add(new Read(cursor, data, records));
    } catch (CorruptRecordException _) {
      cursor.pauseReading(
          "the next batch has a wrong checksum", "make an intact replica the leader" + skipRemedy);
    }
  }

  /** Returns the positions in the order in which the broker should fill its response. */
  private static SequencedMap<Integer, SourcePosition> addPositions(
      List<SourceCursor> cursors, Fetch fetch) {
    cursors.sort(
        Comparator.<SourceCursor, Boolean>comparing(
                cursor ->
                    cursor.getGapCheck().getReplicaIndex() == 0
                        && cursor.getGapCheck().findProbeOffset() == null)
            .thenComparingLong(cursor -> cursor.getProgressNanos() - fetch.sendNanos));
    SequencedMap<Integer, SourcePosition> positions = new LinkedHashMap<>();
    for (SourceCursor cursor : cursors) {
      SourcePosition position = cursor.getFetchPosition();
      Long probeOffset = cursor.getGapCheck().findProbeOffset();
      if (probeOffset != null) {
        fetch.probeOffsets.put(cursor, probeOffset);
        position = new SourcePosition(probeOffset, null);
      }
      positions.put(cursor.getPartitionIndex(), position);
      fetch.positions.put(cursor, cursor.getPosition());
    }
    return positions;
  }

  /** Returns the partition's leader, unless a follower has to confirm a gap. */
  private @Nullable Node findReplica(SourceCursor cursor) {
    SourceGapCheck gapCheck = cursor.getGapCheck();
    if (gapCheck.getReplicaIndex() > 0) {
      List<Node> followers = kafka.listFollowers(cursor.getPartitionIndex());
      if (gapCheck.getReplicaIndex() <= followers.size()) {
        return followers.get(gapCheck.getReplicaIndex() - 1);
      }
      switch (gapCheck.finishRound()) {
        case COMPACTED -> {}
        case UNDECIDED -> cursor.delayFetch();
        case CORRUPT ->
            cursor.pauseReading(
                "the next batch has a corrupt header, and no follower has an intact copy",
                "repair the replica" + skipRemedy);
        case UNEXPLAINED ->
            cursor.pauseReading(
                "the next batch starts at offset=%d, and the topic is not known to be compacted"
                    .formatted(gapCheck.getLeaderBaseOffset()),
                "set source.kafka.compacted with `job update` if it is or was; otherwise repair the"
                    + " replica"
                    + skipRemedy);
        case UNCONFIRMED ->
            cursor.pauseReading(
                ("the next batch starts at offset=%d, and no follower confirms that compaction has"
                        + " caused that gap, and not a corrupt batch")
                    .formatted(gapCheck.getLeaderBaseOffset()),
                "start a follower, or set source.kafka.compacted with `job update`");
      }
    }
    return kafka.findLeader(cursor.getPartitionIndex());
  }
}
