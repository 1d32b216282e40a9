package dev.ridethrough.runtime.api;

import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.runtime.result.KeyFilter;

/**
 * The rows of the windows with {@code fromEndMillis <= end < toEndMillis} that pass {@code keys}.
 *
 * @param isLatestOnly selects the newest window instead, whatever its end
 */
public record RowSelection(
    long fromEndMillis, long toEndMillis, boolean isLatestOnly, KeyFilter keys) {
  /** Selects the windows with {@code fromMillis <= start < toMillis}. */
  public static RowSelection fromStarts(
      WindowSpec window, long fromMillis, long toMillis, KeyFilter keys) {
    return new RowSelection(
        window.getFirstEndStartingFrom(fromMillis),
        window.getFirstEndStartingFrom(toMillis),
        false,
        keys);
  }

  public static RowSelection ofLatestWindow(KeyFilter keys) {
    return new RowSelection(Long.MIN_VALUE, Long.MAX_VALUE, true, keys);
  }
}
