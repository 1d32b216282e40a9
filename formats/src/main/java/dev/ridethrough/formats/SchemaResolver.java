package dev.ridethrough.formats;

import org.jspecify.annotations.Nullable;

/** A schema registry. Thread-safe. */
public interface SchemaResolver {
  /**
   * Returns null if messages with {@code id} are invalid. May block, and throws {@link
   * SchemaUnavailableException} if they must wait.
   */
  @Nullable WriterSchema findSchema(SchemaId id);
}
