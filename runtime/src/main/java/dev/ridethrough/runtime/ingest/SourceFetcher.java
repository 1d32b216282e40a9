package dev.ridethrough.runtime.ingest;

import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.gateway.source.SourceWatermark.Observation;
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
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/** Groups the due partitions of a {@link SourceSession} by broker, and sends their fetches. */
final class SourceFetcher {
  private static final int MIN_FETCH_BYTES = 16 << 10;

  /** Parsed rows may need this many times the memory of their compressed messages. */
  private static final int ROW_TO_FETCH_RATIO = 16;

  /** What a fetch has asked for. */
  record Fetch(
      Map<SourceCursor, SourcePosition> positions,
      Map<SourceCursor, Long> probeOffsets,
      Observation observation,
      int maxBytes,
      long sendNanos) {}

  private final SourceClient<Fetch> kafka;
  private final SourceFetchLimits limits = new SourceFetchLimits();

  SourceFetcher(SourceClient<Fetch> kafka) {
    this.kafka = kafka;
  }

  void recordResponse(SourceClient.Response<Fetch> response) {
    limits.handleResponse(response, response.context().maxBytes, System.nanoTime());
  }

  boolean isThrottled() {
    return limits.isThrottled();
  }

  void sendFetches(
      List<SourceCursor> dueCursors,
      SourceProgress progress,
      SourceClient.Topic topic,
      Observation observation,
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
    long totalBytes = Math.min(limits.getFetchBytes(), memoryLimitBytes / ROW_TO_FETCH_RATIO);
    int maxBytes = (int) Math.max(MIN_FETCH_BYTES, totalBytes / topic.leaderCount());
    cursorsByBroker.forEach(
        (broker, cursors) -> {
          Fetch fetch =
              new Fetch(new HashMap<>(), new HashMap<>(), observation, maxBytes, System.nanoTime());
          var options =
              new SourceClient.FetchOptions(
                  maxBytes,
                  limits.getTimeout(),
                  cursors.stream().anyMatch(SourceCursor::mayHaveBacklog),
                  progress.partitions().size(),
                  progress.isBehindClock());
          kafka.sendFetch(broker, topic, addPositions(cursors, fetch), options, fetch);
        });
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
      SourcePosition position = cursor.getPosition();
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
                "repair the replica, or skip the batch with `job reset-source --offset`");
        case UNEXPLAINED ->
            cursor.pauseReading(
                "the next batch starts at offset=%d, and the topic is not known to be compacted"
                    .formatted(gapCheck.getLeaderBaseOffset()),
                "set source.kafka.compacted with `job update` if it is or was; otherwise repair the"
                    + " replica, or skip the gap with `job reset-source --offset`");
      }
    }
    return kafka.findLeader(cursor.getPartitionIndex());
  }
}
