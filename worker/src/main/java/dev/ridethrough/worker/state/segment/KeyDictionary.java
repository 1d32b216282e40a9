package dev.ridethrough.worker.state.segment;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.Capacity;
import dev.ridethrough.worker.state.array.IdNumbering;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.array.Prefetcher;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.GroupMembers;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.vector.KeyTable;
import dev.ridethrough.worker.state.vector.RowSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Maps an aggregation's keys to dense IDs. Groups have their own table; a member key is a group ID
 * and the member columns. Without member columns, a key's ID is its group's ID.
 */
public final class KeyDictionary {
  private final AggregationSchema schema;
  private final KeyTable groups;
  private final KeyTable members;

  /** The groups of the first {@code orderedMemberCount} members, in order of appearance. */
  private final IntArrayList orderedGroups = new IntArrayList();

  private final BitVector isGroupOrdered = new BitVector();
  private int orderedMemberCount;

  /** By group, how many of the first {@code countedMemberCount} members it has. */
  private int[] groupSizes = IntArrays.EMPTY_ARRAY;

  private int countedMemberCount;

  private GroupMembers groupMembers = new GroupMembers();

  public KeyDictionary(AggregationSchema schema) {
    this.schema = schema;
    groups = new KeyTable(schema.createGroupRows());
    members = new KeyTable(schema.createMemberRows());
  }

  public RowSet getGroupKeys() {
    return groups.getKeys();
  }

  public RowSet getMemberKeys() {
    return members.getKeys();
  }

  /** Returns the members of each group that has 1 in {@code flagsByGroup}, of a dense table. */
  public BitVector findGroupMembers(MemberTable table, byte[] flagsByGroup) {
    return groupMembers.findMembers(table, flagsByGroup, countMembersByGroup());
  }

  public int getGroupCount() {
    return getGroupKeys().getRowCount();
  }

  public int getKeyCount() {
    return schema.hasMembers() ? getMemberKeys().getRowCount() : getGroupCount();
  }

  /** Returns the group ID of each key, in a new array. */
  public int[] listGroupIds(int[] keyIds) {
    return schema.hasMembers()
        ? IntMapping.selectValues(getMemberKeys().getGroupIds(), keyIds)
        : keyIds.clone();
  }

  /** Stores the ID of each row's group in {@code groupIds}, inserting those that are absent. */
  void resolveGroups(RowSet groupRows, int[] groupIds) {
    groups.resolveKeys(groupRows, groupIds);
  }

  void prefetchIndex(Prefetcher prefetcher) {
    groups.prefetchIndex(prefetcher);
    members.prefetchIndex(prefetcher);
  }

  /** Writes keys in a form that refers to no ID of this dictionary. */
  public void writeKeys(ByteWriter writer, int[] keyIds) {
    writeKeyRows(writer, getKeyTable().getKeys().selectRows(keyIds));
  }

  /** As {@link #writeKeys}, for the IDs in {@code [fromId, toId)}. */
  public void writeKeyRange(ByteWriter writer, int fromId, int toId) {
    writeKeyRows(writer, getKeyTable().getKeys().selectRange(fromId, toId));
  }

  /** Reads keys that are all new, and appends them without indexing them. */
  public void appendKeys(ByteReader reader) {
    getKeyTable().getKeys().appendRows(readKeyRows(reader));
    orderNewGroups();
  }

  /** Reads keys that {@link #writeKeys} wrote, inserts the absent ones, and returns all IDs. */
  public int[] resolveKeys(ByteReader reader) {
    return getKeyTable().resolveKeys(readKeyRows(reader));
  }

  /**
   * Removes the keys from {@code keyCount} on. Groups that only those had remain, without members.
   */
  public void truncateKeys(int keyCount) {
    for (; countedMemberCount > keyCount; countedMemberCount--) {
      groupSizes[getMemberKeys().getGroupIds()[countedMemberCount - 1]]--;
    }
    if (orderedMemberCount > keyCount) {
      orderedGroups.forEach(isGroupOrdered::clearBit);
      orderedGroups.clear();
      orderedMemberCount = 0;
    }
    groupMembers = new GroupMembers();
    getKeyTable().truncateKeys(keyCount);
  }

  /** Returns the groups in the order of their first members, which every replica shares. */
  int[] listGroupsByFirstMember() {
    orderNewGroups();
    return orderedGroups.toIntArray();
  }

  /** Returns the number of members of each group, in a new array. */
  public int[] countMembersByGroup() {
    groupSizes = Capacity.ensureLength(groupSizes, getGroupCount());
    int[] groupIds = getMemberKeys().getGroupIds();
    int memberCount = getMemberKeys().getRowCount();
    for (int id = countedMemberCount; id < memberCount; id++) {
      groupSizes[groupIds[id]]++;
    }
    countedMemberCount = memberCount;
    return Arrays.copyOf(groupSizes, getGroupCount());
  }

  public long getRetainedBytes() {
    return groups.getRetainedBytes()
        + members.getRetainedBytes()
        + groupMembers.getRetainedBytes()
        + ArrayFootprint.computeBytes(orderedGroups.elements())
        + ArrayFootprint.computeBytes(groupSizes);
  }

  public KeyTable getKeyTable() {
    return schema.hasMembers() ? members : groups;
  }

  /** Overwrites the group IDs of {@code rows}. */
  private void writeKeyRows(ByteWriter writer, RowSet rows) {
    if (schema.hasMembers()) {
      IdNumbering numbering = new IdNumbering(getGroupCount(), rows.getRowCount());
      numbering.resolveIds(rows.getGroupIds(), rows.getRowCount());
      getGroupKeys().selectRows(numbering.listIds()).writeRows(writer);
    }
    rows.writeRows(writer);
  }

  private void orderNewGroups() {
    int[] groupIds = getMemberKeys().getGroupIds();
    int memberCount = getMemberKeys().getRowCount();
    for (int id = orderedMemberCount;
        id < memberCount && orderedGroups.size() < getGroupCount();
        id++) {
      if (!isGroupOrdered.isSet(groupIds[id])) {
        isGroupOrdered.setBit(groupIds[id]);
        orderedGroups.add(groupIds[id]);
      }
    }
    orderedMemberCount = memberCount;
  }

  /** Decodes keys that {@link #writeKeys} wrote, and inserts only their groups. */
  RowSet readKeyRows(ByteReader reader) {
    RowSet groupRows = schema.createGroupRows().readRows(reader, 0);
    if (!schema.hasMembers()) {
      return groupRows;
    }
    RowSet memberRows = schema.createMemberRows().readRows(reader, groupRows.getRowCount());
    memberRows.translateGroupIds(groups.resolveKeys(groupRows));
    return memberRows;
  }
}
