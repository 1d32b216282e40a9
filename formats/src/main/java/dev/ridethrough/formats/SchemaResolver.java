package dev.ridethrough.formats;

import org.jspecify.annotations.Nullable;

/** A schema registry. Thread-safe. */
public interface SchemaResolver {
  /**
   * Returns null if the registry has confirmed that it has no such schema. May block, and throws
   * {@link SchemaUnavailableException} without an answer.
   */
  @Nullable WriterSchema findSchema(int schemaId);
}
