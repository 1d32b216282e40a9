package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.RejectedCodec;
import dev.ridethrough.gateway.batch.RejectedRecord;
import dev.ridethrough.gateway.deduplication.LegacyBatchBounds;
import dev.ridethrough.gateway.rejection.RejectedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Refuses a batch that may repeat one of an earlier release, and accepts a row which that release
 * rejected. Workers would drop the row's block as a copy, so it would be acknowledged but not
 * counted. The rejected list is the only remaining record of such a batch.
 */
final class LegacyRepeatCheck {
  private LegacyRepeatCheck() {}

  /** Reports {@code batch}, or fails with {@code RESPONSE_UNAVAILABLE}. */
  static void checkBatch(
      PreparedBatch batch,
      LegacyBatchBounds bounds,
      RejectedLog rejectedLog,
      Callback<PreparedBatch> callback) {
    ProducerHeaders producer = Objects.requireNonNull(batch.admission().request().producer());
    List<RejectedRecord> listing = new ArrayList<>();
    rejectedLog.scanRecords(
        entry -> {
          if (entry.rejectedAt().toEpochMilli() < bounds.committedUntilMillis()
              && producer.id().equals(entry.producerId())
              && Objects.equals(producer.sequence(), entry.producerSequence())) {
            listing.add(entry);
          }
        },
        Callback.of(
            isTrimmed -> {
              if (isTrimmed || mayAcceptListedRow(batch, listing)) {
                callback.handleFailure(createRefusal());
              } else {
                callback.handleSuccess(batch);
              }
            },
            callback::handleFailure));
  }

  private static boolean mayAcceptListedRow(PreparedBatch batch, List<RejectedRecord> listing) {
    Set<Integer> rejectedIndexes =
        batch.reply().rejections().stream().map(Rejection::index).collect(Collectors.toSet());
    return !listing.isEmpty()
        && (RejectedCodec.mayBeTruncated(listing)
            || !listing.stream().allMatch(entry -> rejectedIndexes.contains(entry.index())));
  }

  private static IngestRefusedException createRefusal() {
    return new IngestRefusedException(
        IngestRefusedException.Reason.RESPONSE_UNAVAILABLE,
        "an earlier release may have committed a batch with this Producer-Id and"
            + " Producer-Sequence, and rejected some of its records. If this is that batch, its"
            + " first response stands. Send only the records that are not yet acknowledged, without"
            + " Producer-Sequence");
  }
}
