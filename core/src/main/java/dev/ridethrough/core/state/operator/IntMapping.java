package dev.ridethrough.core.state.operator;

/** Operations on arrays that map indexes to indexes. */
final class IntMapping {
  private IntMapping() {}

  static int[] createIdentity(int count) {
    int[] indexes = new int[count];
    for (int index = 0; index < count; index++) {
      indexes[index] = index;
    }
    return indexes;
  }

  /** Returns {@code values[index]} for each of {@code indexes}. */
  static int[] selectValues(int[] values, int[] indexes) {
    int[] selection = new int[indexes.length];
    for (int position = 0; position < indexes.length; position++) {
      selection[position] = values[indexes[position]];
    }
    return selection;
  }
}
