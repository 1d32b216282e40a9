package dev.ridethrough.runtime.api;

import dev.ridethrough.runtime.result.KeyFilter;

/**
 * The rows of the windows with {@code fromEndMillis <= end < toEndMillis} that pass {@code keys}.
 *
 * @param isLatestOnly selects the newest window instead, whatever its end
 */
public record RowSelection(
    long fromEndMillis, long toEndMillis, boolean isLatestOnly, KeyFilter keys) {

  public static RowSelection ofLatestWindow(KeyFilter keys) {
    return new RowSelection(Long.MIN_VALUE, Long.MAX_VALUE, true, keys);
  }
}
