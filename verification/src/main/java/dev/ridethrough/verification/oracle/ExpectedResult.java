package dev.ridethrough.verification.oracle;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one query may answer for one window, as rows by group key. Records with an unknown outcome
 * make it a range: {@code lower} has the groups that must appear and their smallest values, {@code
 * upper} those that may appear and their largest. A ranking continues past its limit with every
 * meter that the error budget would allow into an approximate ranking.
 *
 * @param certain whether the outcome of every record is known, so that both maps are equal
 * @param nearZeroGroups the groups whose sum is below 5% of the sum of its terms' magnitudes
 * @param beforeFinal the range of the versions that are not final, which may lack late records, or
 *     null if the job allows no lateness
 */
public record ExpectedResult(
    Map<Long, List<ExpectedRow>> lower,
    Map<Long, List<ExpectedRow>> upper,
    boolean certain,
    Set<Long> nearZeroGroups,
    @Nullable ExpectedResult beforeFinal) {
  public ExpectedResult(
      Map<Long, List<ExpectedRow>> lower,
      Map<Long, List<ExpectedRow>> upper,
      boolean certain,
      Set<Long> nearZeroGroups) {
    this(lower, upper, certain, nearZeroGroups, null);
  }

  /** Returns what a final version, or any other, may answer. */
  public ExpectedResult selectRange(boolean isFinal) {
    return isFinal || beforeFinal == null ? this : beforeFinal;
  }
}
