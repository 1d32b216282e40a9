package dev.ridethrough.core.operator;

import dev.ridethrough.core.plan.Reduction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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
    boolean countsMembers =
        completeness.reductions().stream().anyMatch(Reduction.DistinctCount.class::isInstance);
    int firstUnlistedKeyId = countsMembers ? heldKeyCount : 0;
    int[] memberCounts = table.countNonNullMembers();
    long[] allowances = computeAllowances(memberCounts, countsMembers);
    int[] unlistedCounts = new int[table.groupCount()];
    IntArrayList listedSlots = new IntArrayList(slots.length);
    IntArrayList valuePositions = new IntArrayList();
    for (int slot : slots) {
      if (keptSlots.isSet(slot)) {
        valuePositions.add(listedSlots.size());
      } else if (table.getKeyId(slot) >= firstUnlistedKeyId && !table.isNullMember(slot)) {
        int group = table.groupOfSlot()[slot];
        if (unlistedCounts[group] < allowances[group]) {
          unlistedCounts[group]++;
          continue;
        }
      }
      listedSlots.add(slot);
    }
    return new Selection(
        listedSlots.toIntArray(),
        valuePositions.toIntArray(),
        certifyGroups(slots, keptSlots, memberCounts, unlistedCounts));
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
    long[] words = keptSlots.getWords(table.slotCount());
    int[] groupOfSlot = table.groupOfSlot();
    for (RankingForecast forecast : forecasts) {
      boolean descending = forecast.ranking().descending();
      long[] values =
          table.measures()[forecast.ranking().measureIndex()].getOptimistic(descending).getLows();
      long complement = descending ? 0 : -1;
      long[] minScores = new long[table.groupCount()];

      Arrays.setAll(minScores, group -> forecast.computeMinScore(group));
      for (int slot : slots) {
        words[slot >>> 6] |=
            ((values[slot] ^ complement) >= minScores[groupOfSlot[slot]] ? 1L : 0L) << slot;
      }
      Arrays.stream(forecast.selectedSlots()).forEach(keptSlots::setBit);
    }
    for (MeasureColumn measure : table.measures()) {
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
      int[] slots, BitVector keptSlots, int[] memberCounts, int[] unlistedCounts) {
    int measureCount = table.measures().length;
    long[][] lowerBounds = new long[table.groupCount()][measureCount];
    long[][] upperBounds = new long[table.groupCount()][measureCount];
    boolean[] hasOmittedValues = new boolean[table.groupCount()];
    for (int index = 0; index < measureCount; index++) {
      long[] lowers = table.measures()[index].getLower().getLows();
      long[] uppers = table.measures()[index].getUpper().getLows();
      for (int slot : slots) {
        if (!keptSlots.isSet(slot)) {
          int group = table.groupOfSlot()[slot];
          hasOmittedValues[group] = true;
          lowerBounds[group][index] = Math.min(lowerBounds[group][index], lowers[slot]);
          upperBounds[group][index] = Math.max(upperBounds[group][index], uppers[slot]);
        }
      }
    }
    @Nullable Omission[] omissions = snapshot.omissions().clone();
    for (int group = 0; group < omissions.length; group++) {
      if (hasOmittedValues[group] || unlistedCounts[group] > 0) {
        Omission omission =
            new Omission(
                unlistedCounts[group], memberCounts[group], lowerBounds[group], upperBounds[group]);
        omissions[group] =
            omissions[group] == null ? omission : omission.includeOmission(omissions[group]);
      }
    }
    return omissions;
  }
}
