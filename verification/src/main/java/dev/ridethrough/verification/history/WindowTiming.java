package dev.ridethrough.verification.history;

import dev.ridethrough.verification.job.Query;
import java.time.Instant;
import java.util.OptionalLong;

/**
 * When clients first received a window that has records, in epoch milliseconds, and what it lacked.
 *
 * @param unavailableGroupCount the most groups that any version withheld, near zero or not
 * @param nearZeroUnavailableGroupCount those among them whose true value is near zero
 */
public record WindowTiming(
    Query query,
    long endMillis,
    OptionalLong publishedAtMillis,
    OptionalLong usableAtMillis,
    OptionalLong exactAtMillis,
    OptionalLong finalAtMillis,
    long lastRevision,
    boolean hadApproximateVersion,
    long unavailableGroupCount,
    long nearZeroUnavailableGroupCount) {

  public String formatWindow() {
    return "query=" + query.getName() + " window_end=" + Instant.ofEpochMilli(endMillis);
  }
}
