package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.commit.AdmissionTable;
import dev.ridethrough.gateway.commit.AppendGroup;
import dev.ridethrough.gateway.commit.BatchCommitter;
import dev.ridethrough.gateway.commit.CapacityGuard;
import dev.ridethrough.gateway.commit.RecoveryReserve;
import dev.ridethrough.gateway.ledger.LedgerClient;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.rejection.RejectedLog;
import dev.ridethrough.gateway.rejection.RejectedPage;
import dev.ridethrough.gateway.rejection.RejectionReporter;
import dev.ridethrough.gateway.sealing.NoticeWriter;
import dev.ridethrough.gateway.watermark.ProducerTable;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a job's batches on one gateway through the capacity check, admission and commit. */
final class BatchPipeline {
  private final LedgerClient ledger;
  private final ProducerLeases leases;
  private final RetryHolds retryHolds;
  private final AdmissionTable admissions;
  private final AppendGroup appendGroup;
  private final NoticeWriter notices;
  private final CapacityGuard capacity;
  private final RejectedLog rejectedLog;
  private final RejectionReporter rejectionReporter;
  private final BatchCommitter committer;

  BatchPipeline(
      NodeEnvironment environment,
      Supplier<ClusterState> cluster,
      JobState job,
      LedgerClient ledger,
      ProducerLeases leases,
      AdmissionTable admissions,
      RecoveryReserve recoveryReserve) {
    this.ledger = ledger;
    this.leases = leases;
    this.admissions = admissions;
    retryHolds = new RetryHolds(ledger);
    appendGroup = new AppendGroup(environment.clock());
    notices = new NoticeWriter(environment, job.getId());
    capacity = new CapacityGuard(environment, cluster, job, ledger::getPolicy, recoveryReserve);
    rejectedLog = new RejectedLog(environment, ledger.getConditions(), job.getId());
    rejectionReporter = new RejectionReporter(environment.clock(), ledger.getReader(), ledger);
    committer =
        new BatchCommitter(
            environment, ledger, admissions, appendGroup, notices, capacity, rejectedLog);
  }

  CapacityGuard getCapacity() {
    return capacity;
  }

  int runDueAppends(boolean isClosing) {
    return appendGroup.runDueAppends(isClosing);
  }

  void appendDueNotices() {
    notices.appendIfDue(ledger.getState(), false);
  }

  /** Must be called several times a second. */
  void runPeriodicChecks() {
    admissions.checkSlowAttempts();
    rejectedLog.trimIfDue();
    capacity.observeState(ledger.getState());
  }

  /** Returns why a request must be refused, or null; a refusal renews the producer. */
  @Nullable String registerRequest(@Nullable ProducerHeaders producer, boolean hasRecords) {
    ProducerKey key = producer == null ? null : producer.getKey();
    ProducerTable producers = ledger.getPolicy().getProducers();
    if (key != null
        && producers.getActiveCount() >= ProducerTable.MAX_PRODUCER_COUNT
        && producers.findProducer(key) == null) {
      return rejectionReporter.reportRefusal(
          "the job has %d active producers, which is the limit"
              .formatted(ProducerTable.MAX_PRODUCER_COUNT));
    }
    if (producer != null) {
      leases.announceSequence(producer);
    }
    String refusal = hasRecords ? findRefusal(key) : null;
    if (refusal != null && ledger.getPolicy().getWatermark().requiresDeclaredWatermark()) {
      refusal +=
          "; with source.mode=backfill, only Producer-Watermark or POST /watermark closes windows";
    }
    if (refusal != null && key != null) {
      leases.renewProducer(key);
    }
    if (refusal == null && hasRecords) {
      appendGroup.expectBatch();
    }
    return rejectionReporter.reportRefusal(refusal);
  }

  RetryHolds getRetryHolds() {
    return retryHolds;
  }

  void holdOpenWindows() {
    retryHolds.holdOpenWindows(findRefusal(null) != null);
  }

  /** See {@link IngestService#refuseIfFull}. */
  boolean refuseIfFull(BatchRequest request, BatchExtent extent, Callback<?> callback) {
    String refusal = findRefusal(null);
    if (refusal == null
        || (retryHolds.findLeadingKey(request) instanceof ProducerKey key
            && findRefusal(key) == null)) {
      return false;
    }
    var cause = new IngestRefusedException(IngestRefusedException.Reason.OVERLOADED, refusal);
    retryHolds.holdBatchWindows(request, extent, () -> callback.handleFailure(cause));
    return true;
  }

  @Nullable String findSourceRefusal(KafkaEndpoint source) {
    return rejectionReporter.reportRefusal(findRefusal(new ProducerKey(source.formatProducerId())));
  }

  private @Nullable String findRefusal(@Nullable ProducerKey key) {
    LedgerState state = ledger.getState();
    String tableRefusal = state.getTableTopics().findRefusal(state.getPlan());
    return tableRefusal != null
        ? tableRefusal
        : capacity.findRefusal(state, key, ledger.estimateClockMillis());
  }

  void admitBatch(
      JobPlan plan, BatchRequest request, BatchExtent extent, Callback<Admission> callback) {
    admissions.admitBatch(plan, request, extent, leases.renewOnFailure(request, callback));
  }

  void commitBatch(PreparedBatch batch, Callback<Supplier<IngestReply>> callback) {
    BatchRequest request = batch.admission().request();
    Consumer<Supplier<IngestReply>> replyHandler =
        reply -> retryHolds.releaseHold(request, () -> callback.handleSuccess(reply));
    committer.commitBatch(
        batch, leases.renewOnFailure(request, Callback.of(replyHandler, callback::handleFailure)));
  }

  void readRejectedPage(long startOffset, Callback<RejectedPage> callback) {
    Consumer<Callback<LedgerState>> ledgerBarrier =
        ledger.getState().getPlan().source().kafka() == null
            ? barrierCallback -> barrierCallback.handleSuccess(ledger.getState())
            : ledger::readCurrentState;
    rejectedLog.readPage(startOffset, ledgerBarrier, ledger::getState, callback);
  }
}
