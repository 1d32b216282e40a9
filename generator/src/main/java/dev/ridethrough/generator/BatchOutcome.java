package dev.ridethrough.generator;

import java.util.BitSet;
import java.util.Set;

/**
 * The definitive answer to one batch.
 *
 * @param repeated whether the batch had been answered before and was sent again on purpose
 * @param hadUnknownAttempt whether another attempt got no answer, so that rejected rows may count
 * @param sentAtMillis the time of the first attempt
 */
public record BatchOutcome(
    int producerIndex,
    long sequence,
    boolean repeated,
    int rowCount,
    int acceptedCount,
    BitSet rejectedRows,
    Set<String> rejectionReasons,
    boolean hadUnknownAttempt,
    long sentAtMillis,
    long answeredAtMillis) {
  /** The reason given for all rows of an anonymous request that ended with 5xx or no reply. */
  public static final String UNKNOWN_REASON = "unknown";
}
