package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.block.LateRange;
import dev.ridethrough.core.plan.JobPlan;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The permission to store one attempt at a batch. Until the attempt is committed or expires, the
 * gateway does not confirm a close of the admitted rows' panes. Immutable.
 *
 * @param plan the version with which the batch was parsed
 * @param attemptId identifies the attempt within the job and gateway
 * @param late null if the attempt stores no row of a closing or closed pane
 * @param response the ledger's response to an earlier attempt; null if it has none
 * @param firstPlan the plan of that attempt; null unless it parses differently from {@code plan}
 * @param isUnconfirmed whether the batch has late rows or no valid one, and may repeat one whose
 *     response has been removed. That one may have acknowledged them.
 * @param rejectionLimit null if the rejected list takes all rejections of the batch
 */
public record Admission(
    UUID jobId,
    JobPlan plan,
    long attemptId,
    BatchRequest request,
    long batchId,
    BatchExtent extent,
    AcceptedRange range,
    @Nullable LateRange late,
    @Nullable BatchResponse response,
    @Nullable JobPlan firstPlan,
    boolean isUnconfirmed,
    @Nullable RejectionRateLimit rejectionLimit) {

  /** Returns this admission of a repeat for its parse with {@code firstPlan}. */
  Admission useFirstPlan(BatchExtent firstExtent) {
    return new Admission(
        jobId,
        Objects.requireNonNull(firstPlan),
        attemptId,
        request,
        batchId,
        firstExtent,
        range,
        late,
        response,
        null,
        isUnconfirmed,
        rejectionLimit);
  }

  /**
   * Returns whether {@code response}, that of another attempt, may reject a row of the late blocks.
   */
  public boolean losesLateRows(@Nullable AcceptedRange response) {
    return late != null
        && response != null
        && response.fromMillis() > Math.max(range.fromMillis(), extent.minTimeMillis());
  }

  /** Returns a time after the rows that are neither future nor invalid under every plan. */
  public long computeRowsEndMillis() {
    boolean hasRows =
        extent.minTimeMillis() <= extent.maxTimeMillis() || extent.maxTimeMillis() > 0;
    return hasRows ? Math.min(extent.maxTimeMillis(), range.untilMillis()) + 1 : 0;
  }

  /** Returns whether the ledger has the batch already, so that nothing is stored again. */
  public boolean isRepeat() {
    return response != null;
  }

  /** Returns whether this is a repeat whose response is not known to have {@code validity}. */
  public boolean needsRestoredResponse(RowValidity validity) {
    return response != null
        && request.sourceAdvance() == null
        && !validity.equals(response.validity());
  }
}
