package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.plan.Reduction;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the members whose values a backup omits (<em>light</em> members), and those among them
 * that it does not list at all, and computes the certificate of each group.
 */
final class OmissionPolicy {
  /** Omitted bounds stay below this magnitude, so that sums of certificates fit in a long. */
  static final long MAX_OMITTED_MAGNITUDE = 1L << 40;

  /**
   * The outcome. Slots are in order of key ID.
   *
   * @param listedSlots the members whose presence is kept; every non-empty group has one
   * @param valuePositions the indexes into {@code listedSlots} of the members with kept values
   * @param omissions by group
   */
  record Selection(int[] listedSlots, int[] valuePositions, @Nullable Omission[] omissions) {}

  private final Snapshot snapshot;
  private final MemberTable table;
  private final Completeness completeness;
  private final List<RankingForecast> forecasts;

  OmissionPolicy(Snapshot snapshot, Completeness completeness, List<RankingForecast> forecasts) {
    this.snapshot = snapshot;
    this.completeness = completeness;
    this.forecasts = forecasts;
    table = snapshot.table();
  }

  Selection selectMembers(int heldKeyCount) {
    int[] slots = table.presentSlots().listIndexes();
    if (table.keyIds() != null) {
      IntArrays.quickSort(slots, (left, right) -> table.getKeyId(left) - table.getKeyId(right));
    }
    if (!canOmit(slots.length)) {
      return new Selection(slots, IntMapping.createIdentity(slots.length), snapshot.omissions());
    }
    BitVector keptSlots = findKeptSlots(slots);
    int[] memberCounts = table.countNonNullMembers();
    int[] unlistedCounts = new int[table.groupCount()];
    int[] listedSlots = listMembers(slots, keptSlots, heldKeyCount, memberCounts, unlistedCounts);
    int[] valuePositions = new int[keptSlots.countBits()];
    long[] keptWords = keptSlots.getWords(table.slotCount());
    for (int position = 0, count = 0; count < valuePositions.length; position++) {
      int slot = listedSlots[position];
      valuePositions[count] = position;
      count += (int) (keptWords[slot >>> 6] >>> slot & 1);
    }
    return new Selection(
        listedSlots, valuePositions, certifyGroups(keptSlots, memberCounts, unlistedCounts));
  }

  /** Returns the slots that stay listed, and counts the others in {@code unlistedCounts}. */
  private int[] listMembers(
      int[] slots,
      BitVector keptSlots,
      int heldKeyCount,
      int[] memberCounts,
      int[] unlistedCounts) {
    boolean countsMembers =
        completeness.reductions().stream().anyMatch(Reduction.DistinctCount.class::isInstance);
    // A distinct count lists every key that the standby holds, which costs less than a bit.
    int listedCount = countsMembers ? slots.length : 0;
    while (listedCount > 0 && table.getKeyId(slots[listedCount - 1]) >= heldKeyCount) {
      listedCount--;
    }
    long[] allowances = computeAllowances(memberCounts, countsMembers);
    for (int position = listedCount; position < slots.length; position++) {
      int slot = slots[position];
      int group = table.groupOfSlot()[slot];
      if (unlistedCounts[group] < allowances[group]
          && !keptSlots.isSet(slot)
          && !table.isNullMember(slot)) {
        unlistedCounts[group]++;
      } else {
        slots[listedCount++] = slot;
      }
    }
    return IntArrays.trim(slots, listedCount);
  }

  /** A certificate can describe only additive values that are not NULL and fit in a long. */
  private boolean canOmit(int presentCount) {
    AggregationSchema schema = snapshot.schema();
    boolean isRequested = completeness.omitsLightKeys() || forecasts.isEmpty();
    return isRequested
        && completeness.allowsError()
        && schema.hasMembers()
        && IntStream.range(0, schema.getMeasureCount()).allMatch(schema::isAdditive)
        && Arrays.stream(table.measures())
            .allMatch(
                measure ->
                    !measure.hasCarries()
                        && measure.getLower().getNonNullSlots().countBits() == presentCount);
  }

  /** Returns the members that may reach a ranking, or whose values are too large to omit. */
  private BitVector findKeptSlots(int[] slots) {
    BitVector keptSlots = new BitVector();

    for (RankingForecast forecast : forecasts) {
      boolean descending = forecast.ranking().descending();
      long[] values =
          table.measures()[forecast.ranking().measureIndex()].getOptimistic(descending).getLows();
      long complement = descending ? 0 : -1;
      long[] minScores = new long[table.groupCount()];

      Arrays.setAll(minScores, group -> forecast.computeMinScore(group));
      Arrays.stream(table.listSlotsAbove(values, complement, minScores)).forEach(keptSlots::setBit);
      // A member that is as heavy in the other direction may turn, and would widen the certificate.
      Arrays.stream(table.listSlotsAbove(values, ~complement, minScores))
          .forEach(keptSlots::setBit);
    }
    for (MeasureColumn measure : table.measures()) {
      if (Math.max(measure.getLower().getMaxMagnitude(), measure.getUpper().getMaxMagnitude())
          <= MAX_OMITTED_MAGNITUDE) {
        continue;
      }
      long[] lowers = measure.getLower().getLows();
      long[] uppers = measure.getUpper().getLows();
      for (int slot : slots) {
        if (lowers[slot] < -MAX_OMITTED_MAGNITUDE || uppers[slot] > MAX_OMITTED_MAGNITUDE) {
          keptSlots.setBit(slot);
        }
      }
    }
    return keptSlots;
  }

  /** Returns, by group, how many members may be unlisted. It is less than the group's count. */
  private long[] computeAllowances(int[] memberCounts, boolean countsMembers) {
    long[] allowances = new long[memberCounts.length];
    if (completeness.reductions().stream()
        .anyMatch(
            reduction ->
                reduction instanceof Reduction.DistinctCount count && !count.partitionLocal())) {
      return allowances;
    }
    double absoluteShare = completeness.absoluteError() / Math.max(1, completeness.fanIn());
    for (int group = 0; group < allowances.length; group++) {
      Omission previous = snapshot.omissions()[group];
      double budget = Math.max(absoluteShare, completeness.relativeError() * memberCounts[group]);
      long allowance =
          countsMembers
              ? (long) budget - (previous == null ? 0 : previous.memberCount())
              : Long.MAX_VALUE;
      allowances[group] = Math.min(allowance, memberCounts[group] - 1);
    }
    return allowances;
  }

  private @Nullable Omission[] certifyGroups(
      BitVector keptSlots, int[] memberCounts, int[] unlistedCounts) {
    BitVector lightSlots = new BitVector();
    lightSlots.addAll(table.presentSlots());
    lightSlots.removeAll(keptSlots);
    int[] slots = lightSlots.listIndexes();
    long[][] bounds = new long[table.measures().length][];
    Arrays.setAll(bounds, index -> computeBounds(table.measures()[index], slots));
    @Nullable Omission[] omissions = snapshot.omissions().clone();
    for (int group = 0; group < omissions.length; group++) {
      Omission omission =
          new Omission(
              unlistedCounts[group],
              memberCounts[group],
              new long[bounds.length],
              new long[bounds.length]);
      boolean losesInformation = unlistedCounts[group] > 0;
      for (int index = 0; index < bounds.length; index++) {
        omission.lowerBounds()[index] = bounds[index][2 * group];
        omission.upperBounds()[index] = bounds[index][2 * group + 1];
        losesInformation |= bounds[index][2 * group] != bounds[index][2 * group + 1];
      }
      if (losesInformation) {
        omissions[group] =
            omissions[group] == null ? omission : omission.includeOmission(omissions[group]);
      }
    }
    return omissions;
  }

  /** Returns, for each group, the lower and then the upper bound of 0 and its given slots. */
  private long[] computeBounds(MeasureColumn measure, int[] slots) {
    long[] bounds = new long[2 * table.groupCount()];
    long[] lowers = measure.getLower().getLows();
    long[] uppers = measure.getUpper().getLows();
    int[] groupOfSlot = table.groupOfSlot();
    for (int slot : slots) {
      int index = 2 * groupOfSlot[slot];
      bounds[index] = Math.min(bounds[index], lowers[slot]);
      bounds[index + 1] = Math.max(bounds[index + 1], uppers[slot]);
    }
    return bounds;
  }
}
