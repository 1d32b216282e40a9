package dev.ridethrough.core.plan;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a job counts the records that arrive after one of their windows has closed. A job that has
 * had lateness keeps this plan with {@code allowedMillis=0}, because it may still owe revisions.
 *
 * @param allowedMillis how far the watermark may pass a window's end before the window is final
 * @param revisionIntervalMillis the interval in which late records are batched into one revision
 * @param history null until an update changes {@code allowedMillis}
 */
public record LatenessPlan(
    long allowedMillis, long revisionIntervalMillis, @Nullable History history) {

  /**
   * The effect of the updates of {@code allowedMillis}.
   *
   * @param enabledAtMillis the closing time when the job first got lateness. The windows that end
   *     by then get no late record.
   * @param changedAtMillis the closing time at the latest change
   * @param maxAllowedMillis the maximum of {@code allowedMillis} over all versions
   */
  public record History(long enabledAtMillis, long changedAtMillis, long maxAllowedMillis) {}

  public LatenessPlan(long allowedMillis, long revisionIntervalMillis) {
    this(allowedMillis, revisionIntervalMillis, null);
  }

  /** Returns the plan after an update from {@code current} to {@code target}. */
  static @Nullable LatenessPlan applyUpdate(
      @Nullable LatenessPlan current, @Nullable LatenessPlan target, long closingMillis) {
    if (current == null && target == null) {
      return null;
    }
    long allowedMillis = target == null ? 0 : target.allowedMillis;
    long intervalMillis = Objects.requireNonNullElse(target, current).revisionIntervalMillis;
    History history;
    if (current == null) {
      history = new History(closingMillis, closingMillis, allowedMillis);
    } else if (current.allowedMillis == allowedMillis) {
      history = current.history;
    } else {
      history =
          new History(
              current.findEnabledAtMillis(),
              closingMillis,
              Math.max(current.findMaxAllowedMillis(), allowedMillis));
    }
    return new LatenessPlan(allowedMillis, intervalMillis, history);
  }

  /** Returns the time up to which windows closed as final, before the job had lateness. */
  public long findEnabledAtMillis() {
    return history == null ? 0 : history.enabledAtMillis;
  }

  /** Returns an upper bound on the lateness of any stored record. */
  public long findMaxAllowedMillis() {
    return history == null ? allowedMillis : history.maxAllowedMillis;
  }

  /** Returns whether the window closes after an update to {@code allowedMillis=0}. */
  public boolean isFinalAtClose(long windowEndMillis) {
    return allowedMillis == 0 && history != null && windowEndMillis > history.changedAtMillis;
  }
}
