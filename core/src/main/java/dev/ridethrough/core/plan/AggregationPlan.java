package dev.ridethrough.core.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table from keys to measures, which every query with the same filter and keys shares, whatever
 * its window. A key is the group columns followed by the member columns; NULL is a key value. All
 * indexes refer to {@link JobPlan#listLogColumns}.
 *
 * @param filterColumnIndex a BOOLEAN column that must be true, or null to take every row
 * @param memberColumnIndexes the columns that are ranked or counted within a group; may be empty
 */
public record AggregationPlan(
    @Nullable Integer filterColumnIndex,
    List<Integer> groupColumnIndexes,
    List<Integer> memberColumnIndexes,
    List<Measure> measures) {}
