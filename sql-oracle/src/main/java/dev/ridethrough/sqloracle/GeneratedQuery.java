package dev.ridethrough.sqloracle;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One query in the dialects of Ridethrough and of H2.
 *
 * @param referenceSql statements with a window's bounds as $START and $END, of which the last
 *     returns the rows; for a top-N query every member, in order of rank
 * @param keyNames the output columns that identify a group
 * @param memberNames the output columns that identify a row within a ranking
 * @param valueNames the aggregate output columns; a ranking is ordered by the first
 */
public record GeneratedQuery(
    String name,
    String sql,
    String referenceSql,
    long sizeMillis,
    long slideMillis,
    long offsetMillis,
    String timeZone,
    BigDecimal relativeBudget,
    BigDecimal absoluteBudget,
    List<String> keyNames,
    List<String> memberNames,
    List<String> valueNames,
    @Nullable Ranking ranking) {
  /** The N and the direction of a top-N query. */
  public record Ranking(int limit, boolean descending) {}
}
