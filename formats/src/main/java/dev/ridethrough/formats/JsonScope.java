package dev.ridethrough.formats;

import org.jspecify.annotations.Nullable;

/**
 * An open JSON object or array.
 *
 * @param parent null for the record itself
 * @param pathPrefix empty, or the scope's path and a dot
 * @param elementIndex of an array's current element; -1 in an object
 */
record JsonScope(@Nullable JsonScope parent, String pathPrefix, int elementIndex, int depth) {
  static final JsonScope RECORD = new JsonScope(null, "", -1, 0);

  boolean isArray() {
    return elementIndex >= 0;
  }

  char getClosingBracket() {
    return isArray() ? ']' : '}';
  }

  JsonScope openChild(String path, boolean isArray) {
    return new JsonScope(this, path + ".", isArray ? 0 : -1, depth + 1);
  }

  /** Returns the scope after a comma. */
  JsonScope advanceElement() {
    return isArray() ? new JsonScope(parent, pathPrefix, elementIndex + 1, depth) : this;
  }
}
