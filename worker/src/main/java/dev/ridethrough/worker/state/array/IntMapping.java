package dev.ridethrough.worker.state.array;

/** Operations on arrays that map indexes to indexes. */
public final class IntMapping {
  private IntMapping() {}

  public static int[] createIdentity(int count) {
    return createRange(0, count);
  }

  public static int[] createRange(int fromIndex, int toIndex) {
    int[] indexes = new int[toIndex - fromIndex];
    for (int position = 0; position < indexes.length; position++) {
      indexes[position] = fromIndex + position;
    }
    return indexes;
  }

  /** Returns {@code values[index]} for each of {@code indexes}. */
  public static int[] selectValues(int[] values, int[] indexes) {
    int[] selection = new int[indexes.length];
    for (int position = 0; position < indexes.length; position++) {
      selection[position] = values[indexes[position]];
    }
    return selection;
  }
}
