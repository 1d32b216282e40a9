package dev.ridethrough.cli.load;

import dev.ridethrough.client.BatchReply;
import dev.ridethrough.core.time.TimeRange;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * How far one input has been loaded into one job. It is stored after each answered group of
 * batches.
 *
 * @param paths the absolute paths of the input files
 * @param nextSequence the first batch without a recorded answer
 * @param inFlight whether the group at {@code nextSequence} may have been sent
 * @param acceptedRange the event times of the acknowledged and the unconfirmed records
 * @param inFlightRange the event times of the group in flight; null in version 1
 * @param inFlightChecksum that of the bodies in flight; null in version 1
 * @param fingerprint null if the load began with version 1
 * @param producerId null if the load began with version 1, which used the content ID
 */
public record LoadProgress(
    List<String> paths,
    long nextSequence,
    boolean inFlight,
    long acceptedCount,
    TimeRange acceptedRange,
    RejectionSummary rejections,
    @Nullable TimeRange inFlightRange,
    @Nullable Long inFlightChecksum,
    @Nullable InputFingerprint fingerprint,
    @Nullable String producerId) {
  /** Any change to how batches are cut changes their identity, and needs a new version. */
  static final int FORMAT_VERSION = 3;

  static LoadProgress createInitial(
      List<String> paths, InputFingerprint fingerprint, String producerId) {
    return new LoadProgress(
        paths,
        0,
        false,
        0,
        new TimeRange(Long.MAX_VALUE, 0),
        RejectionSummary.createEmpty(),
        null,
        null,
        fingerprint,
        producerId);
  }

  /** Returns whether an earlier run has sent the same bodies without getting their responses. */
  boolean hasInFlight(List<PreparedInput.Batch> batches) {
    return inFlightChecksum != null && inFlightChecksum == computeChecksum(batches);
  }

  LoadProgress markInFlight(List<PreparedInput.Batch> batches) {
    TimeRange range =
        new TimeRange(
            batches.getFirst().records().getFirst().timeMillis(),
            batches.getLast().records().getLast().timeMillis() + 1);
    return new LoadProgress(
        paths,
        nextSequence,
        true,
        acceptedCount,
        acceptedRange,
        rejections,
        range,
        computeChecksum(batches),
        fingerprint,
        producerId);
  }

  /** Makes the rejections refer to the same files in the order of {@code current}. */
  LoadProgress reorderFiles(InputFingerprint current) {
    if (fingerprint == null || !fingerprint.hasSameFiles(current)) {
      return this;
    }
    List<String> digests = fingerprint.fileDigests();
    RejectionSummary reordered =
        rejections.mapFileIndexes(
            index ->
                current.fileDigests().indexOf(digests.get(Math.min(index, digests.size() - 1))));
    return new LoadProgress(
        paths,
        nextSequence,
        inFlight,
        acceptedCount,
        acceptedRange,
        reordered,
        inFlightRange,
        inFlightChecksum,
        current,
        producerId);
  }

  /** Returns whether a record with a time in the closed interval may have been counted. */
  boolean mayCoverTimes(long minMillis, long maxMillis) {
    if (inFlight && (inFlightRange == null || overlapsTimes(inFlightRange, minMillis, maxMillis))) {
      return true;
    }
    return overlapsTimes(acceptedRange, minMillis, maxMillis);
  }

  long countAnsweredRecords() {
    return acceptedCount + rejections.counts().values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Adds the answers to the group at {@code nextSequence}, updating {@link #rejections} in place.
   */
  LoadProgress addReplies(List<PreparedInput.Batch> batches, List<BatchReply> replies) {
    long startMillis = acceptedRange.startMillis();
    long endMillis = acceptedRange.endMillis();
    for (int index = 0; index < batches.size(); index++) {
      List<FileRecord> records = batches.get(index).records();
      BitSet acceptedIndexes = new BitSet();
      acceptedIndexes.set(0, records.size());
      for (BatchReply.Rejection rejection : replies.get(index).rejections()) {
        acceptedIndexes.set(rejection.index(), isUnconfirmed(rejection));
        addRejection(records.get(rejection.index()), rejection);
      }
      if (!acceptedIndexes.isEmpty()) {
        startMillis =
            Math.min(startMillis, records.get(acceptedIndexes.nextSetBit(0)).timeMillis());
        endMillis = Math.max(endMillis, records.get(acceptedIndexes.length() - 1).timeMillis() + 1);
      }
    }
    return new LoadProgress(
        paths,
        nextSequence + batches.size(),
        false,
        acceptedCount + replies.stream().mapToLong(BatchReply::acceptedCount).sum(),
        new TimeRange(startMillis, endMillis),
        rejections,
        null,
        null,
        fingerprint,
        producerId);
  }

  private static long computeChecksum(List<PreparedInput.Batch> batches) {
    CRC32C checksum = new CRC32C();
    batches.forEach(batch -> checksum.update(batch.body()));
    return checksum.getValue();
  }

  private static boolean overlapsTimes(TimeRange range, long minMillis, long maxMillis) {
    return range.startMillis() <= maxMillis && minMillis < range.endMillis();
  }

  private boolean isUnconfirmed(BatchReply.Rejection rejection) {
    return inFlight && rejection.reason().equals(RejectionSummary.LATE);
  }

  private void addRejection(FileRecord record, BatchReply.Rejection rejection) {
    if (isUnconfirmed(rejection)) {
      rejections.addRejection(
          record,
          RejectionSummary.UNCONFIRMED,
          "an earlier attempt may have added it, and its window has closed;"
              + " it is counted at most once");
    } else {
      rejections.addRejection(record, rejection.reason(), rejection.message());
    }
  }
}
