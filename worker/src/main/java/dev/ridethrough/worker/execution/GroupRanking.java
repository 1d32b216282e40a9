package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.expression.Uncertain.Range;
import dev.ridethrough.core.plan.SortKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Ranks the members of one group in O(limit) memory, and bounds each position of the ranking.
 *
 * <p>A <em>score</em> is the first sort key, negated if it is ascending, so that larger is always
 * better. Members are listed by the lower bound of their score. The true i-th largest score lies
 * between the i-th largest lower bound and the i-th largest upper bound; row i's bounds contain
 * that range and the member's own. See journal/result-bounds.md.
 */
final class GroupRanking {
  /** {@code sortValues} has the pessimistic bound in place of an uncertain first sort key. */
  private record Member(int row, @Nullable Object[] sortValues, @Nullable Range score) {}

  /** {@code rankedValue} is the first sort key, with the bounds of {@code rank}. */
  record RankedRow(int inputRow, @Nullable Object rankedValue, int rank) {}

  private final List<SortKey> sortKeys;
  private final int limit;
  private final List<IntervalColumn> sortColumns;
  private final PriorityQueue<Member> listedMembers;
  private final PriorityQueue<BigDecimal> largestUpperBounds = new PriorityQueue<>();

  /** The largest score that a member outside {@code listedMembers} can have. */
  private @Nullable BigDecimal unlistedUpperBound;

  private boolean hasCertainMember;
  private boolean hasUnlistableMember;
  private boolean unbounded;

  GroupRanking(List<SortKey> sortKeys, int limit, List<IntervalColumn> sortColumns) {
    this.sortKeys = sortKeys;
    this.limit = limit;
    this.sortColumns = sortColumns;
    this.listedMembers = new PriorityQueue<>((left, right) -> compareMembers(right, left));
  }

  /**
   * Adds a member.
   *
   * @param certain false if the member may be absent from the exact table
   */
  void addMember(int row, boolean certain) {
    hasCertainMember |= certain;
    Member member = createMember(row);
    if (member == null || (!certain && member.score == null)) {
      unbounded = true;
      return;
    }
    if (member.score != null) {
      addUpperBound(member.score.upper());
    }
    if (!certain) {
      hasUnlistableMember = true;
      coverUnlistedScore(member.score);
    } else if (listedMembers.size() < limit) {
      listedMembers.add(member);
    } else if (compareMembers(member, listedMembers.element()) < 0) {
      coverUnlistedScore(listedMembers.remove().score);
      listedMembers.add(member);
    } else {
      coverUnlistedScore(member.score);
    }
  }

  /** Adds any number of members whose first sort key is at best {@code mostFavorableValue}. */
  void addOmittedMembers(BigDecimal mostFavorableValue) {
    Range score = convertScore(Range.fromValue(mostFavorableValue));
    hasUnlistableMember = true;
    coverUnlistedScore(score);
    for (int count = 0; count < limit; count++) {
      addUpperBound(score.upper());
    }
  }

  /** Returns whether the group is certain to be in the exact result. */
  boolean hasCertainMember() {
    return hasCertainMember;
  }

  /** Returns the ranked rows, or none if their number or their bounds are uncertain. */
  List<RankedRow> listRankedRows() {
    List<Member> members = listedMembers.stream().sorted(this::compareMembers).toList();
    if (unbounded
        || (hasUnlistableMember && (members.size() < limit || members.getLast().score == null))) {
      return List.of();
    }
    var upperBounds = largestUpperBounds.stream().sorted(Comparator.reverseOrder()).iterator();
    List<RankedRow> rows = new ArrayList<>(members.size());
    for (Member member : members) {
      int rowNumber = rows.size() + 1;
      Object rankedValue = member.sortValues[0];
      if (member.score != null) {
        BigDecimal upper = member.score.upper().max(upperBounds.next());
        if (rowNumber == members.size() && unlistedUpperBound != null) {
          upper = upper.max(unlistedUpperBound);
        }
        rankedValue = convertScore(new Range(member.score.lower(), upper)).toValue();
      }
      rows.add(new RankedRow(member.row, rankedValue, rowNumber));
    }
    return rows;
  }

  /** Returns null if a sort key is unknown, or if one after the first is not exact. */
  private @Nullable Member createMember(int row) {

    @Nullable Object[] sortValues = new Object[sortColumns.size()];
    Range score = null;
    for (int index = 0; index < sortValues.length; index++) {
      Object value = sortColumns.get(index).getValue(row);
      if (index == 0 && (value instanceof BigDecimal || value instanceof Range)) {
        Range range = Range.fromValue(value);
        score = convertScore(range);
        value = isDescending() ? range.lower() : range.upper();
      } else if (value instanceof Uncertain) {
        return null;
      }
      sortValues[index] = value;
    }
    return new Member(row, sortValues, score);
  }

  private boolean isDescending() {
    return sortKeys.getFirst().descending();
  }

  /** Converts the first sort key to a score, or back. */
  private Range convertScore(Range range) {
    return isDescending() ? range : range.negateBounds();
  }

  private void addUpperBound(BigDecimal upperBound) {
    if (largestUpperBounds.size() < limit) {
      largestUpperBounds.add(upperBound);
    } else if (upperBound.compareTo(largestUpperBounds.element()) > 0) {
      largestUpperBounds.remove();
      largestUpperBounds.add(upperBound);
    }
  }

  private void coverUnlistedScore(@Nullable Range score) {
    if (score != null) {
      unlistedUpperBound =
          unlistedUpperBound == null ? score.upper() : unlistedUpperBound.max(score.upper());
    }
  }

  /** Returns a negative number if {@code left} is listed before {@code right}. */
  private int compareMembers(Member left, Member right) {
    for (int index = 0; index < left.sortValues.length; index++) {
      int order =
          RankOperator.compareSortValues(
              sortKeys.get(index), left.sortValues[index], right.sortValues[index]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
