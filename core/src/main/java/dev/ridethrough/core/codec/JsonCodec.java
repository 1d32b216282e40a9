package dev.ridethrough.core.codec;

import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Encodes low-rate records as a format version byte followed by JSON. */
public final class JsonCodec {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  private JsonCodec() {}

  /** Builds the serializers of {@code type}, which takes tens of milliseconds at the first use. */
  public static void prepareType(Class<?> type) {
    MAPPER.readerFor(type);
    MAPPER.writerFor(type);
  }

  public static byte[] encodeValue(int version, Object value) {
    byte[] json = MAPPER.writeValueAsBytes(value);
    return new ByteWriter().writeByte(version).writeRawBytes(json, 0, json.length).toByteArray();
  }

  /** Also reads the versions before {@code latestVersion}, whose missing fields become null. */
  public static <T> T decodeValue(int latestVersion, byte[] bytes, Class<T> type) {
    new ByteReader(bytes).readVersion(type.getSimpleName(), latestVersion);
    try {
      return MAPPER.readValue(bytes, 1, bytes.length - 1, type);
    } catch (JacksonException cause) {
      throw new FormatException(type.getSimpleName() + " is malformed: " + cause.getMessage());
    }
  }
}
