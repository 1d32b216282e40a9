package dev.ridethrough.core.merge;

import java.util.List;

/**
 * One input's contribution to a window of one operator.
 *
 * @param reductions an encoded partial for each of the operator's reductions
 */
public record WindowPartial(long endMillis, long closedAtMillis, List<byte[]> reductions) {
  public int countBytes() {
    return reductions.stream().mapToInt(reduction -> reduction.length).sum();
  }
}
