package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.ledger.LedgerClient;
import dev.ridethrough.gateway.ledger.LedgerWriter;
import dev.ridethrough.gateway.watermark.ProducerState;
import java.util.List;

/** Renews and expires the timeouts for which a job's named producers hold its windows open. */
final class ProducerLeases {
  private final ProducerTimeoutGuard timeoutGuard = new ProducerTimeoutGuard();
  private final LedgerClient ledger;
  private final LedgerWriter writer;
  private boolean isTimeoutCheckDue;

  ProducerLeases(LedgerClient ledger) {
    this.ledger = ledger;
    writer = ledger.getWriter();
  }

  void handleEntry(LedgerRecord.Entry entry) {
    long activeMillis = ledger.getState().getTime().getActiveMillis();
    timeoutGuard.recordEntry(entry, activeMillis);
    if (entry.writerId() == writer.getWriterId()) {
      isTimeoutCheckDue |= timeoutGuard.isTimeoutDue(activeMillis);
    }
  }

  /** The producers that were using the gateway need time to find another. */
  void handleDeparture(long writerId) {
    if (writerId != writer.getWriterId() && timeoutGuard.removeWriter(writerId)) {
      renewAllProducers();
    }
  }

  void scheduleTimeoutCheck() {
    isTimeoutCheckDue = true;
  }

  void checkTimeoutsIfDue(List<NodeIdentity> gateways) {
    if (!isTimeoutCheckDue) {
      return;
    }
    isTimeoutCheckDue = false;
    LedgerCommand command =
        timeoutGuard.checkGateways(ledger.getState(), ledger.getPolicy().getProducers(), gateways);
    if (command != null) {
      ledger.submitUnlessPending(timeoutGuard, command);
    }
  }

  boolean isHeartbeatDue() {
    return !writer.hasUnappliedEntry()
        && timeoutGuard.isHeartbeatDue(
            writer.getWriterId(), ledger.getState().getTime().getActiveMillis());
  }

  void renewProducer(ProducerKey producer) {
    writer.renewProducer(producer);
  }

  void renewAllProducers() {
    if (ledger.getPolicy().getProducers().getActiveCount() > 0) {
      ledger.submitCommand(new LedgerCommand.RenewAllProducers(), _ -> {}, _ -> {});
    }
  }

  /** A later sequence may be answered first, and must not start the run without this one. */
  void announceSequence(ProducerHeaders headers) {
    Long sequence = headers.sequence();
    if (sequence == null || headers.watermarkMillis() != null) {
      return;
    }
    ProducerState producer = ledger.getPolicy().getProducers().findProducer(headers.getKey());
    if (producer == null || producer.getRun().isBeforeStart(sequence)) {
      ledger.submitCommand(
          new LedgerCommand.AnnounceSequence(headers.getKey(), sequence), _ -> {}, _ -> {});
    }
  }

  /** Returns the commit that completes a sequence without rows. */
  static LedgerCommand createEmptyCommit(ProducerKey producer, long sequence) {
    ProducerHeaders headers =
        new ProducerHeaders(producer.id(), sequence, null, producer.instanceHash());
    return new LedgerCommand.Commit(
        null,
        AcceptedRange.ALL,
        TimeRanges.EMPTY,
        null,
        headers,
        false,
        new BlockRanges(),
        0,
        0,
        null,
        null);
  }

  <T> Callback<T> renewOnFailure(BatchRequest request, Callback<T> callback) {
    return Callback.of(
        callback::handleSuccess,
        cause -> {
          // A retry gets the same refusal, so it must not hold windows for as long as it is
          // repeated.
          boolean isDefinite =
              cause instanceof IngestRefusedException refusal
                  && (refusal.getReason() == IngestRefusedException.Reason.RESPONSE_UNAVAILABLE
                      || refusal.getReason() == IngestRefusedException.Reason.TOO_MANY_WINDOWS);
          if (request.producer() != null && !isDefinite) {
            renewProducer(request.producer().getKey());
          }
          callback.handleFailure(cause);
        });
  }
}
