package dev.ridethrough.worker.state.measure;

import dev.ridethrough.worker.state.array.BitVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the members of the groups that must keep all their values in a backup. Those differ from
 * backup to backup, but most of them are small. So it keeps a list of members for each small group
 * and each group that was needed, and rarely needs a pass over all keys.
 */
public final class GroupMembers {
  /** The smallest groups have lists, up to this share of all keys. */
  private static final double SMALL_KEY_SHARE = 0.15;

  /** Needed groups with a larger share of all keys are found by a pass, and get no lists. */
  private static final double MAX_NEEDED_KEY_SHARE = 0.3;

  private @Nullable IntArrayList[] membersByGroup = {};

  /** The lists have the members below this ID. */
  private int keyCount;

  /**
   * Returns the members of each group that has 1 in {@code neededFlags}. The slots of {@code table}
   * must be key IDs.
   *
   * @param groupSizes the number of members of each group
   */
  public BitVector findMembers(MemberTable table, byte[] neededFlags, int[] groupSizes) {
    long neededKeyCount = 0;
    boolean lacksList = false;
    for (int group = 0; group < neededFlags.length; group++) {
      if (neededFlags[group] != 0) {
        neededKeyCount += groupSizes[group];
        lacksList |= group >= membersByGroup.length || membersByGroup[group] == null;
      }
    }
    if (neededKeyCount == 0 || neededKeyCount > MAX_NEEDED_KEY_SHARE * table.slotCount()) {
      return SlotFilters.selectGroups(table.presentSlots(), table, neededFlags);
    }
    if (lacksList) {
      createLists(neededFlags, groupSizes, table.slotCount());
    }
    addKeys(table.groupOfSlot(), table.slotCount());
    BitVector members = new BitVector();
    for (int group = 0; group < neededFlags.length; group++) {
      if (neededFlags[group] != 0) {
        IntArrayList keyIds = Objects.requireNonNull(membersByGroup[group]);
        members.setBits(keyIds.elements(), keyIds.size(), keyCount);
      }
    }
    return members;
  }

  public long getRetainedBytes() {
    long byteCount = (long) Integer.BYTES * membersByGroup.length;
    for (IntArrayList keyIds : membersByGroup) {
      byteCount += keyIds == null ? 0 : 48 + (long) Integer.BYTES * keyIds.elements().length;
    }
    return byteCount;
  }

  private void createLists(byte[] neededFlags, int[] groupSizes, int slotCount) {
    int[] groups = IntStream.range(0, neededFlags.length).toArray();
    IntArrays.quickSort(groups, (left, right) -> groupSizes[left] - groupSizes[right]);
    @Nullable IntArrayList[] previousLists = Arrays.copyOf(membersByGroup, groups.length);
    membersByGroup = new IntArrayList[groups.length];
    keyCount = 0;
    long smallerKeyCount = 0;
    long listedKeyCount = 0;
    for (int group : groups) {
      smallerKeyCount += groupSizes[group];
      if (neededFlags[group] != 0
          || smallerKeyCount <= SMALL_KEY_SHARE * slotCount
          || (previousLists[group] != null && listedKeyCount < MAX_NEEDED_KEY_SHARE * slotCount)) {
        membersByGroup[group] = new IntArrayList(groupSizes[group]);
        listedKeyCount += groupSizes[group];
      }
    }
  }

  private void addKeys(int[] groupOfKey, int endId) {
    @Nullable IntArrayList[] lists = membersByGroup;
    for (int keyId = keyCount; keyId < endId; keyId++) {
      int group = groupOfKey[keyId];
      if (group < lists.length && lists[group] instanceof IntArrayList keyIds) {
        keyIds.add(keyId);
      }
    }
    keyCount = Math.max(keyCount, endId);
  }
}
