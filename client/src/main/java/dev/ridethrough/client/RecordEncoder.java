package dev.ridethrough.client;

import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.ObjectWriter;

/**
 * Writes records as JSON with one generator, since creating one costs as much as writing a small
 * record. Not thread-safe.
 */
final class RecordEncoder {
  private static final ObjectWriter WRITER = Json.MAPPER.writer().withRootValueSeparator("");

  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

  /** Null after a failed call, which may leave a generator inside an object. */
  private @Nullable JsonGenerator idleGenerator;

  byte[] encodeRecord(Object record) {
    JsonGenerator generator =
        idleGenerator != null ? idleGenerator : WRITER.createGenerator(buffer);
    idleGenerator = null;
    buffer.reset();
    WRITER.writeValue(generator, record);
    generator.flush();
    idleGenerator = generator;
    return buffer.toByteArray();
  }
}
