package dev.ridethrough.formats;

import java.util.UUID;

/** How a message names its schema. The string form is stable, and is meant for errors. */
public sealed interface SchemaId {
  /** Unique only within one context of a registry. */
  record Numeric(int value) implements SchemaId {
    @Override
    public String toString() {
      return "id=" + value;
    }
  }

  /** Unique in all contexts. */
  record Guid(UUID value) implements SchemaId {
    @Override
    public String toString() {
      return "guid=" + value;
    }
  }
}
