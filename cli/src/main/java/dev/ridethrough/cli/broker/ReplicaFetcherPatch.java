package dev.ridethrough.cli.broker;

import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import kafka.server.ReplicaFetcherThread;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a lagging follower discard its log if the leader has trimmed all of its offsets. Kafka does
 * that only if the fetch offset is below the leader's start offset. If the two are equal and a
 * record batch of the leader spans that offset, the follower stops fetching until the next leader
 * change. See {@code journal/stopped-replica.md}.
 */
public final class ReplicaFetcherPatch {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFetcherPatch.class);

  private ReplicaFetcherPatch() {}

  /** Is called by the patched {@code fetcher} before it appends the records of {@code response}. */
  public static void discardTrimmedLog(
      ReplicaFetcherThread fetcher,
      TopicPartition partition,
      long fetchOffset,
      PartitionData response) {
    // A follower that has reached the high watermark is electable, and keeps its producer state.
    if (fetchOffset == response.logStartOffset()
        && fetcher.logStartOffset(partition) < fetchOffset
        && fetcher.logEndOffset(partition) < response.highWatermark()) {
      LOGGER.info("Restarting partition={} at the leader's startOffset={}", partition, fetchOffset);
      fetcher.truncateFullyAndStartAt(partition, fetchOffset);
    }
  }

  static ClassTransform createTransform(ClassModel original) throws NoSuchMethodException {
    return MethodPatch.findMethod(original, "processPartitionData")
        .insertCall(ReplicaFetcherPatch.class, "discardTrimmedLog", 0, 1, 3);
  }
}
