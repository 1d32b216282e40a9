package dev.ridethrough.gateway.rejection;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.gateway.batch.CommitPrecondition;
import dev.ridethrough.gateway.batch.ListingLabel;
import dev.ridethrough.gateway.batch.RejectedCodec;
import dev.ridethrough.gateway.batch.RejectedRecord;
import dev.ridethrough.gateway.ledger.LedgerState;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the committed records of one page of the rejected topic, up to the first pending record,
 * whose attempt may still commit. A cursor beyond that record would miss it.
 */
final class RejectedPageFilter {
  private final Supplier<LedgerState> stateSupplier;
  private @Nullable CommitPrecondition pendingPrecondition;
  private long pendingOffset;
  private boolean hasWithheldRecord;

  RejectedPageFilter(Supplier<LedgerState> stateSupplier) {
    this.stateSupplier = stateSupplier;
  }

  /** Returns whether {@code record} belongs to the page. Call it in the order of the offsets. */
  boolean acceptRecord(LogRecord record) {
    ListingLabel label = RejectedCodec.findLabel(record);
    if (label == null || stateSupplier.get().getListings().mayBeCommitted(label)) {
      hasWithheldRecord = pendingPrecondition != null;
      return !hasWithheldRecord;
    }
    CommitPrecondition precondition = RejectedCodec.findPrecondition(record);
    if (pendingPrecondition == null && isMet(precondition)) {
      pendingPrecondition = precondition;
      pendingOffset = record.offset();
    }
    return false;
  }

  List<RejectedRecord> decodeRecord(LogRecord record) {
    return RejectedCodec.decodeRecord(record, stateSupplier.get().getListings()::containsCommit);
  }

  /** Returns whether a committed record follows the one at {@link #getPendingOffset}. */
  boolean hasWithheldRecord() {
    return hasWithheldRecord;
  }

  long getPendingOffset() {
    return pendingOffset;
  }

  /** Returns whether the pending record's attempt has meanwhile been committed or superseded. */
  boolean isAttemptDecided() {
    return !isMet(pendingPrecondition);
  }

  private boolean isMet(@Nullable CommitPrecondition precondition) {
    return precondition != null && stateSupplier.get().getSource().meetsPrecondition(precondition);
  }
}
