package dev.ridethrough.worker.state.segment;

import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The sum of some segments, from which a partial or a backup is encoded. It may share arrays with a
 * segment, so it is valid only until the state is next modified.
 */
public record Snapshot(
    AggregationSchema schema,
    KeyDictionary dictionary,
    MemberTable table,
    SlotGroups groups,
    BackupTracker tracker,
    boolean exact,
    boolean empty) {

  public static Snapshot fromSegments(SegmentOwner state, List<Segment> parts) {
    Segment sum = addSegments(state, parts);
    Segment oldestPart = parts.stream().filter(part -> !part.isEmpty()).findFirst().orElse(sum);
    KeySlots slots = sum.getSlots();
    KeyDictionary dictionary = state.getDictionary();
    RowSet memberKeys = dictionary.getMemberKeys();
    int[] keyIds = slots.isDense() ? null : slots.listKeyIds();
    SlotGroups groups = SlotGroups.fromSlots(state, slots.getSlotCount(), keyIds);
    MemberTable table =
        new MemberTable(
            slots.getPresentSlots(),
            slots.getSlotCount(),
            groups.groupOfSlot(),
            groups.groupIds().length,
            slots.getMeasures(),
            memberKeys,
            keyIds);
    return new Snapshot(
        state.getSchema(),
        dictionary,
        table,
        groups,
        oldestPart.getTracker(),
        sum.isExact(),
        sum.isEmpty());
  }

  /** Returns the sum of {@code parts}, or nothing if it has no summary. */
  public static Optional<Summary> summarizeSegments(SegmentOwner state, List<Segment> parts) {
    List<Summary> summaries = new ArrayList<>();
    List<Segment> otherParts = new ArrayList<>();
    for (Segment part : parts) {
      part.checkOwner(state);
      Summary summary = part.summarizeRows();
      if (summary == null) {
        otherParts.add(part);
      } else {
        summaries.add(summary);
      }
    }
    return summaries.isEmpty()
        ? Optional.empty()
        : Summary.addParts(summaries, addSegments(state, otherParts).getSlots());
  }

  /** Returns the number of present slots of each group. It visits the absent keys if fewer. */
  public int[] countSlots() {
    int keyCount = dictionary.getKeyCount();
    if (groups.numberingDictionary() == null
        || table.keyIds() != null
        || table.presentSlots().countBits() <= keyCount / 2) {
      return table.countSlots(table.presentSlots());
    }
    int[] counts = dictionary.countMembersByGroup();
    int[] absentCounts =
        table.countSlots(BitVector.createFull(keyCount).subtractBits(table.presentSlots()));
    Arrays.setAll(counts, group -> counts[group] - absentCounts[group]);
    return counts;
  }

  /** Returns the key of each of {@code selectedGroups}. */
  public RowSet selectGroupKeys(int[] selectedGroups) {
    return dictionary
        .getGroupKeys()
        .selectRows(IntMapping.selectValues(groups.groupIds(), selectedGroups));
  }

  /** Returns a temporary segment, unless a single part can be read as it is. */
  static Segment addSegments(SegmentOwner state, List<Segment> parts) {
    parts.forEach(part -> part.checkOwner(state));
    List<Segment> nonEmptyParts = parts.stream().filter(part -> !part.isEmpty()).toList();
    if (nonEmptyParts.size() == 1) {
      return nonEmptyParts.getFirst();
    }
    Segment sum = state.createSegment();
    nonEmptyParts.forEach(sum::addSegment);
    return sum;
  }
}
