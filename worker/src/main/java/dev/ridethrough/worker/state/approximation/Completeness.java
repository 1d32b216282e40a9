package dev.ridethrough.worker.state.approximation;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import dev.ridethrough.worker.state.segment.Snapshot;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How much a backup may round and omit. It affects the backup's size and whether the restored
 * results fit their budget, and never whether their bounds hold.
 *
 * @param reductions the reductions that must stay answerable
 * @param relativeError the budget that the backup may use up if {@code fanIn} partitions are
 *     restored at once
 * @param absoluteError likewise, in the declared unit of each measure's column
 * @param coveredMillis the span of event time that the backup's rows cover
 * @param windowMillis the size of the window in which they will be served
 * @param gains the evidence on which the values of light members are omitted; null to keep all
 */
public record Completeness(
    List<Reduction> reductions,
    double relativeError,
    double absoluteError,
    int fanIn,
    long coveredMillis,
    long windowMillis,
    @Nullable OmittedKeyStatistics gains,
    @Nullable ScaleHints hints) {
  public static final Completeness EXACT = new Completeness(List.of(), 0, 0, 1, 1, 1, null, null);

  /** Returns the completeness of each of {@code partCount} backups whose errors add up. */
  public Completeness divideBudget(long partCount) {
    return new Completeness(
        reductions,
        relativeError / partCount,
        absoluteError / partCount,
        fanIn,
        coveredMillis,
        windowMillis,
        gains,
        hints);
  }

  /** Returns this completeness with the reductions of both, and the smaller errors. */
  public Completeness restrictTo(Completeness other) {
    Set<Reduction> union = new LinkedHashSet<>(reductions);
    union.addAll(other.reductions);
    return new Completeness(
        List.copyOf(union),
        Math.min(relativeError, other.relativeError),
        Math.min(absoluteError, other.absoluteError),
        fanIn,
        coveredMillis,
        windowMillis,
        gains,
        hints);
  }

  public boolean allowsError() {
    return !reductions.isEmpty() && (relativeError > 0 || absoluteError > 0);
  }

  Optional<ScaleHints.Estimate> findEstimate(
      Reduction reduction, int measureIndex, Snapshot snapshot) {
    return hints == null
        ? Optional.empty()
        : hints.findEstimate(reduction, measureIndex, snapshot, coveredMillis, windowMillis);
  }

  double getRemainingFraction() {
    return Math.max(0, 1 - (double) coveredMillis / windowMillis);
  }

  /** Returns {@code absoluteError} in the unscaled unit of a measure. */
  double getUnscaledError(AggregationSchema schema, int measureIndex) {
    return absoluteError * Math.pow(10, schema.measureTypes().get(measureIndex).scale());
  }
}
