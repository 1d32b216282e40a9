package dev.ridethrough.core.plan;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table from keys to measures, which every query with the same filter and keys shares, whatever
 * its window. A key is the group columns followed by the member columns; NULL is a key value. All
 * indexes refer to {@link JobPlan#listLogColumns}.
 *
 * @param filterColumnIndex a BOOLEAN column that must be true, or null to take every row
 * @param memberColumnIndexes the columns that are ranked or counted within a group; may be empty
 * @param accuracies one for each measure
 */
public record AggregationPlan(
    @Nullable Integer filterColumnIndex,
    List<Integer> groupColumnIndexes,
    List<Integer> memberColumnIndexes,
    List<Measure> measures,
    List<MeasureAccuracy> accuracies) {
  /** A plan before format version 4 has no accuracies. */
  public AggregationPlan {
    accuracies =
        Objects.requireNonNullElseGet(accuracies, () -> MeasureAccuracy.chooseAccuracies(measures));
  }

  /** Creates an aggregation whose measures have the lowest accuracy that their functions allow. */
  public AggregationPlan(
      @Nullable Integer filterColumnIndex,
      List<Integer> groupColumnIndexes,
      List<Integer> memberColumnIndexes,
      List<Measure> measures) {
    this(
        filterColumnIndex,
        groupColumnIndexes,
        memberColumnIndexes,
        measures,
        MeasureAccuracy.chooseAccuracies(measures));
  }

  /** Returns the columns of the filter, the key, and the measures whose indexes pass the test. */
  public List<Integer> listColumnIndexes(IntPredicate measureFilter) {
    return Stream.of(
            Stream.ofNullable(filterColumnIndex),
            groupColumnIndexes.stream(),
            memberColumnIndexes.stream(),
            IntStream.range(0, measures.size())
                .filter(measureFilter)
                .mapToObj(measures::get)
                .flatMap(
                    measure ->
                        Stream.concat(
                            Stream.ofNullable(measure.columnIndex()),
                            Stream.ofNullable(measure.timeColumnIndex()))))
        .flatMap(Function.identity())
        .toList();
  }
}
