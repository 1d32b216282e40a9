package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** What a partition sends up the merge tree for one window of one aggregation. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Reduction.AllKeys.class, name = "all_keys"),
  @JsonSubTypes.Type(value = Reduction.DistinctCount.class, name = "distinct_count"),
  @JsonSubTypes.Type(value = Reduction.TopMembers.class, name = "top_members"),
  @JsonSubTypes.Type(value = Reduction.MergedTopMembers.class, name = "merged_top_members"),
  @JsonSubTypes.Type(value = Reduction.LocalTable.class, name = "local_table")
})
public sealed interface Reduction {
  int aggregationIndex();

  /** One row for each key, with every measure. The aggregation has no member columns. */
  record AllKeys(int aggregationIndex) implements Reduction {}

  /**
   * One row for each group, with the count of non-NULL values of the single member column.
   *
   * @param partitionLocal whether the key includes the partition key, so that counts add; otherwise
   *     partials carry the members and a merge takes their union
   */
  record DistinctCount(int aggregationIndex, boolean partitionLocal) implements Reduction {}

  /**
   * The first {@code limit} members of each group by one measure, with every measure. The key
   * includes the partition key. NULL measures rank last. Ties go to the smaller member key: signed
   * numbers, UTF-8 byte order, NULL first.
   */
  record TopMembers(int aggregationIndex, int measureIndex, boolean descending, int limit)
      implements Reduction {}

  /**
   * As {@link TopMembers}, for a key without the partition key. Partials carry every member, a
   * merge adds their measures, and only the root selects the first.
   */
  record MergedTopMembers(int aggregationIndex, int measureIndex, boolean descending, int limit)
      implements Reduction {
    /** Returns the selection from the merged members. */
    public TopMembers createRanking() {
      return new TopMembers(aggregationIndex, measureIndex, descending, limit);
    }
  }

  /**
   * The output of {@code plan} for the rows of one partition. Its columns are the values.
   *
   * @param plan has one Exchange, of {@link AllKeys} with the partition key among the keys
   * @param combinesGroups false if a merge concatenates the rows. Otherwise {@code plan} is an
   *     Aggregate whose groups span partitions. Its distinct counts must add up, it has no
   *     percentile, and each FIRST_VALUE or LAST_VALUE is followed by its {@link
   *     AggregateCall#createTimeCall}.
   */
  record LocalTable(int aggregationIndex, PlanNode plan, boolean combinesGroups)
      implements Reduction {}
}
