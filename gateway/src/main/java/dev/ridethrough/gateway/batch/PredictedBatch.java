package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A batch that was encoded before its admission, on the prediction that it is new and that all its
 * rows are accepted. Its admission and commit then take one call to the event loop, and its rows
 * are encoded while they are still in the processor's cache.
 */
public final class PredictedBatch {
  private final PreparedBatch batch;

  private PredictedBatch(PreparedBatch batch) {
    this.batch = batch;
  }

  /** Returns null if the batch has invalid rows, or gets its ID only with its admission. */
  public static @Nullable PredictedBatch encodeRows(
      UUID jobId, JobPlan plan, BatchRequest request, BatchExtent extent, RowBatch rows) {
    if (request.batchId() == null || extent.hasInvalidRows()) {
      return null;
    }
    Admission admission =
        new Admission(
            jobId,
            plan,
            0,
            request,
            request.batchId(),
            extent,
            AcceptedRange.ALL,
            null,
            null,
            null,
            false,
            null);
    PreparedBatch batch = PreparedBatch.encodeBatch(admission, rows, null);
    return batch.reply().rejections().isEmpty() ? new PredictedBatch(batch) : null;
  }

  /** Returns whether the prediction holds for {@code admission}. */
  public static boolean isPredictable(Admission admission) {
    return admission.range().equals(AcceptedRange.ALL)
        && admission.late() == null
        && !admission.isRepeat()
        && !admission.isUnconfirmed();
  }

  /**
   * Returns null if the rows must be encoded again for {@code admission}, which is this batch's.
   */
  public @Nullable PreparedBatch applyAdmission(Admission admission) {
    Admission predicted = batch.admission();
    if (!isPredictable(admission)
        || admission.batchId() != predicted.batchId()
        || !admission.plan().equals(predicted.plan())) {
      return null;
    }
    return new PreparedBatch(
        admission,
        batch.blocks(),
        batch.latePanes(),
        batch.rejectedRecords(),
        batch.summary(),
        batch.reply(),
        batch.validity(),
        batch.rejections(),
        batch.rows());
  }
}
