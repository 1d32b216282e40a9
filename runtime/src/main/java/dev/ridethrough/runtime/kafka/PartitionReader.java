package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.LogRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The position of one cursor, and the checks of its fetch responses. Sans-I/O. */
interface PartitionReader {
  /** Where the next request goes. */
  enum Route {
    SAME_REPLICA,
    LEADER,
    NEXT_REPLICA,
    /** The replica lacks the offset: leave a follower, or ask the leader again after a backoff. */
    RETRY
  }

  /** The records to deliver, and a description of the corruption that was found, if any. */
  record Step(List<LogRecord> records, Route route, @Nullable String corruption) {
    Step(Route route) {
      this(List.of(), route, null);
    }
  }

  /** One replica's response. {@code replicaCount} counts the partition's live replicas. */
  record Response(List<FetchedBatch> batches, long highWatermark, int brokerId, int replicaCount) {}

  long getFetchOffset();

  /** Returns the lowest size limit that the next fetch may have. */
  int getMinFetchBytes();

  /** Handles a response with at least one valid batch. */
  Step handleResponse(Response response);

  /** Handles a replica that holds the fetch offset, but returns no valid batch for it. */
  Step handleUnreadableOffset();

  /** Handles a fetch offset that is before {@code startOffset} or beyond the replica's end. */
  Step handleOffsetOutOfRange(long startOffset);

  /** Follows a leader change or a failed request, after which the log may have been truncated. */
  default void handleDiscontinuity() {}
}
