package dev.ridethrough.gateway.ingest;

import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.ledger.LedgerClient;
import dev.ridethrough.gateway.watermark.ProducerState;
import dev.ridethrough.gateway.watermark.ProducerTable;
import org.jspecify.annotations.Nullable;

/**
 * Holds a backfill's windows for the retries of its refused anonymous batches, which later batches
 * would otherwise make late.
 *
 * <p>A batch that a full job refuses holds the windows of its own records, until a batch with the
 * same body is committed or the producer timeout ends. If that delays a close, its retry may exceed
 * the limits like a named holder, so the job can still free its room. A request that was not parsed
 * holds all open windows instead. See journal/bugs/refused-anonymous-batch-is-late.md.
 */
public final class RetryHolds {
  /** Leaves half of the table to named producers. */
  private static final int MAX_ACTIVE_PRODUCER_COUNT = ProducerTable.MAX_PRODUCER_COUNT / 2;

  private final LedgerClient ledger;

  RetryHolds(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /**
   * Returns whether the event times of anonymous batches close the job's windows. A refused one
   * must then still be parsed, and passed to {@link IngestService#refuseIfFull}.
   */
  public boolean isRequired() {
    return !ledger.getPolicy().getWatermark().isLive()
        && ledger.getState().getPlan().source().mode() == null;
  }

  /** Returns the key of the batch's hold if no other hold precedes it, and otherwise null. */
  @Nullable ProducerKey findLeadingKey(BatchRequest request) {
    ProducerKey key = ProducerKey.fromRefusedBatch(request.contentHash());
    ProducerState oldest = getProducers().findOldestRefusedBatch();
    String holderName =
        ledger.getPolicy().getWatermark().findHolderName(ledger.estimateClockMillis());
    return isRequired()
            && oldest != null
            && oldest.getKey().equals(key)
            && (holderName == null || holderName.equals(key.id()))
        ? key
        : null;
  }

  /** Runs {@code continuation} once the ledger has the hold or has failed, or none is needed. */
  void holdBatchWindows(BatchRequest request, BatchExtent extent, Runnable continuation) {
    ProducerKey key = ProducerKey.fromRefusedBatch(request.contentHash());
    if (!isRequired() || extent.minTimeMillis() > extent.maxTimeMillis()) {
      continuation.run();
    } else if (hasRoomForHold(key)) {
      submitCommand(new LedgerCommand.HoldWindows(key, extent.minTimeMillis()), continuation);
    } else {
      holdOpenWindows(true);
      continuation.run();
    }
  }

  /**
   * Keeps the watermark where it is for a request in progress that a later one is about to pass, or
   * renews that hold. {@code requestId} is random.
   */
  public void holdOvertakenRequest(long requestId) {
    ProducerKey key = ProducerKey.fromOvertakenRequest(requestId);
    if (isRequired() && hasRoomForHold(key)) {
      submitCommand(new LedgerCommand.HoldWindows(key, 0), () -> {});
    }
  }

  public void releaseOvertakenRequest(long requestId) {
    submitCommand(
        new LedgerCommand.DeleteProducer(ProducerKey.fromOvertakenRequest(requestId)), () -> {});
  }

  private boolean hasRoomForHold(ProducerKey key) {
    return getProducers().getActiveCount() < MAX_ACTIVE_PRODUCER_COUNT
        || getProducers().findProducer(key) != null;
  }

  /** No retry ends this hold, so a full job renews it only while it delays no close. */
  void holdOpenWindows(boolean isJobFull) {
    if (isRequired()
        && (!isJobFull
            || ledger.getPolicy().getWatermark().findDelayingRefusal(ledger.estimateClockMillis())
                == null)) {
      ledger.getWriter().renewProducer(ProducerKey.REFUSED_REQUESTS);
    }
  }

  /**
   * Must follow the commit of {@code request}, by which this gateway has applied its hold. Runs
   * {@code continuation} once the hold has ended, so that it does not affect the sender's next
   * batch.
   */
  void releaseHold(BatchRequest request, Runnable continuation) {
    if (request.producer() == null
        && getProducers().findOldestRefusedBatch() != null
        && findHold(request) instanceof ProducerState hold) {
      submitCommand(new LedgerCommand.DeleteProducer(hold.getKey()), continuation);
    } else {
      continuation.run();
    }
  }

  /** The request's response is the same if {@code command} fails. */
  private void submitCommand(LedgerCommand command, Runnable continuation) {
    ledger.submitCommand(command, _ -> continuation.run(), _ -> continuation.run());
  }

  private @Nullable ProducerState findHold(BatchRequest request) {
    return getProducers().findProducer(ProducerKey.fromRefusedBatch(request.contentHash()));
  }

  private ProducerTable getProducers() {
    return ledger.getPolicy().getProducers();
  }
}
