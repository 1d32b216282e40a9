package dev.ridethrough.worker.state.array;

import dev.ridethrough.core.node.ArrayFootprint;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** Assigns consecutive numbers to IDs in order of first appearance. */
public final class IdNumbering {
  private static final int MAX_ARRAY_OVERHEAD = 16;

  private final IntArrayList ids = new IntArrayList();

  /** By ID, {@code number + 1}; 0 if unassigned. IDs beyond the array are in the map. */
  private final int[] numberArray;

  private final Int2IntOpenHashMap numberMap = new Int2IntOpenHashMap();

  /** Creates a numbering whose size is proportional to the number of distinct IDs. */
  public IdNumbering() {
    numberArray = IntArrays.EMPTY_ARRAY;
  }

  /** Creates a numbering for {@code lookupCount} lookups of IDs below {@code idLimit}. */
  public IdNumbering(int idLimit, int lookupCount) {
    numberArray = new int[idLimit / MAX_ARRAY_OVERHEAD <= lookupCount ? idLimit : 0];
  }

  int resolveId(int id) {
    int entry = id < numberArray.length ? numberArray[id] : numberMap.get(id);
    if (entry != 0) {
      return entry - 1;
    }
    ids.add(id);
    if (id < numberArray.length) {
      numberArray[id] = ids.size();
    } else {
      numberMap.put(id, ids.size());
    }
    return ids.size() - 1;
  }

  /** Replaces each ID in {@code values[0..count)} with its number. */
  public void resolveIds(int[] values, int count) {
    for (int index = 0; index < count; index++) {
      int id = values[index];
      int entry = id < numberArray.length ? numberArray[id] : 0;
      values[index] = entry != 0 ? entry - 1 : resolveId(id);
    }
  }

  public int getCount() {
    return ids.size();
  }

  /** Returns the IDs by number. */
  public int[] listIds() {
    return ids.toIntArray();
  }

  public long getRetainedBytes() {
    // A map entry has 8 bytes, at a load of about one half.
    return ArrayFootprint.computeBytes(ids.elements())
        + ArrayFootprint.computeBytes(numberArray)
        + 16L * numberMap.size();
  }
}
