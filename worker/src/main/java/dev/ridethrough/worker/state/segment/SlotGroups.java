package dev.ridethrough.worker.state.segment;

import dev.ridethrough.worker.state.array.IdNumbering;
import dev.ridethrough.worker.state.array.IntMapping;
import org.jspecify.annotations.Nullable;

/**
 * The groups of a segment's slots, numbered from 0.
 *
 * @param groupIds the dictionary's ID of each group; a group may have no present slot
 * @param numberingDictionary the dictionary, if the numbers are its IDs of the groups of members,
 *     which differ on a replica
 */
public record SlotGroups(
    int[] groupOfSlot, int[] groupIds, @Nullable KeyDictionary numberingDictionary) {
  /** {@code keyIds} has the key of each slot, or is null if a slot is its key's ID. */
  public static SlotGroups fromSlots(SegmentOwner state, int slotCount, int @Nullable [] keyIds) {
    KeyDictionary dictionary = state.getDictionary();
    if (keyIds != null) {
      IdNumbering numbering = new IdNumbering(dictionary.getGroupCount(), keyIds.length);
      int[] groupOfSlot = dictionary.listGroupIds(keyIds);
      numbering.resolveIds(groupOfSlot, groupOfSlot.length);
      return new SlotGroups(groupOfSlot, numbering.listIds(), null);
    }
    if (state.getSchema().hasMembers()) {
      int[] groupIds = IntMapping.createIdentity(dictionary.getGroupCount());
      return new SlotGroups(dictionary.getMemberKeys().getGroupIds(), groupIds, dictionary);
    }
    int[] groupIds = IntMapping.createIdentity(slotCount);
    return new SlotGroups(groupIds, groupIds, null);
  }

  /** Returns the groups in an order that is a prefix of that of any replica with these keys. */
  public int[] listInPortableOrder() {
    return numberingDictionary == null
        ? IntMapping.createIdentity(groupIds.length)
        : numberingDictionary.listGroupsByFirstMember();
  }
}
