package dev.ridethrough.worker.state.measure;

import dev.ridethrough.worker.state.array.BitVector;
import java.util.Arrays;

/**
 * The members of the groups that must keep all their values in a backup. Finding them takes a pass
 * over all keys, and backups at the same phase of a window need nearly the same groups, so it is
 * cached.
 */
public final class GroupMask {
  /** The mask may cover this share of all groups without need. */
  private static final double MAX_EXCESS_SHARE = 0.1;

  private byte[] flagsByGroup = {};
  private BitVector members = new BitVector();
  private int keyCount;

  /**
   * Returns at least the members of each group that has 1 in {@code neededFlags}, for reading only.
   * The slots of {@code table} must be key IDs.
   */
  public BitVector findMembers(MemberTable table, byte[] neededFlags) {
    byte[] flags = Arrays.copyOf(flagsByGroup, neededFlags.length);
    int missingCount = 0;
    int excessCount = 0;
    int neededCount = 0;
    for (int group = 0; group < flags.length; group++) {
      missingCount += neededFlags[group] & ~flags[group];
      excessCount += flags[group] & ~neededFlags[group];
      flags[group] |= neededFlags[group];
      neededCount += neededFlags[group];
    }
    if (neededCount == 0) {
      return new BitVector();
    }
    boolean isExcessive = excessCount > MAX_EXCESS_SHARE * flags.length;
    flagsByGroup = isExcessive ? neededFlags : flags;
    if (isExcessive || missingCount > 0) {
      keyCount = table.slotCount();
      members = SlotFilters.selectGroups(BitVector.createFull(keyCount), table, flagsByGroup);
    }
    for (; keyCount < table.slotCount(); keyCount++) {
      if (flagsByGroup[table.groupOfSlot()[keyCount]] != 0) {
        members.setBit(keyCount);
      }
    }
    return members;
  }
}
