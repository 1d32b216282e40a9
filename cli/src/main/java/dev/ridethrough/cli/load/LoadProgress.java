package dev.ridethrough.cli.load;

import dev.ridethrough.client.BatchReply;
import dev.ridethrough.core.time.TimeRange;
import java.util.BitSet;
import java.util.List;

/**
 * How far one input has been loaded into one job. It is stored after each answered batch.
 *
 * @param paths the absolute paths of the input files
 * @param nextSequence the first batch without a recorded answer
 * @param inFlight whether batch {@code nextSequence} may have been sent
 * @param acceptedRange the event times of the acknowledged records
 */
public record LoadProgress(
    List<String> paths,
    long nextSequence,
    boolean inFlight,
    long acceptedCount,
    TimeRange acceptedRange,
    RejectionSummary rejections) {
  /** Any change to how batches are cut changes their identity, and needs a new version. */
  static final int FORMAT_VERSION = 1;

  static LoadProgress createInitial(List<String> paths) {
    return new LoadProgress(
        paths, 0, false, 0, new TimeRange(Long.MAX_VALUE, 0), RejectionSummary.createEmpty());
  }

  LoadProgress markInFlight() {
    return new LoadProgress(paths, nextSequence, true, acceptedCount, acceptedRange, rejections);
  }

  /** Adds the answer to batch {@code nextSequence}, updating {@link #rejections} in place. */
  LoadProgress addReply(PreparedInput.Batch batch, BatchReply reply) {
    BitSet rejectedIndexes = new BitSet();
    for (BatchReply.Rejection rejection : reply.rejections()) {
      rejectedIndexes.set(rejection.index());
      FileRecord record = batch.records().get(rejection.index());
      if (inFlight && rejection.reason().equals(RejectionSummary.LATE)) {
        rejections.addRejection(
            record,
            RejectionSummary.UNCONFIRMED,
            "it was in flight when an earlier run stopped, and its window has closed since;"
                + " it is counted at most once");
      } else {
        rejections.addRejection(record, rejection.reason(), rejection.message());
      }
    }
    long startMillis = acceptedRange.startMillis();
    long endMillis = acceptedRange.endMillis();
    for (int index = 0; index < batch.records().size(); index++) {
      if (!rejectedIndexes.get(index)) {
        startMillis = Math.min(startMillis, batch.records().get(index).timeMillis());
        endMillis = Math.max(endMillis, batch.records().get(index).timeMillis() + 1);
      }
    }
    return new LoadProgress(
        paths,
        nextSequence + 1,
        false,
        acceptedCount + reply.acceptedCount(),
        new TimeRange(startMillis, endMillis),
        rejections);
  }
}
