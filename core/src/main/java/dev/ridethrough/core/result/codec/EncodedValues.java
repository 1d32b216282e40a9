package dev.ridethrough.core.result.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.codec.ByteReader;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of one key or row, located in a payload. Numbers of 64 bits and texts are not decoded
 * into objects. An instance is reused, and refers to the payload's array.
 */
public final class EncodedValues {
  private static final class Value {
    int tag;
    long unscaledValue;
    int scale;
    int textStartIndex;
    int textEndIndex;
    @Nullable Object otherValue;
  }

  private byte[] buffer = new byte[0];
  private Value[] values = new Value[0];
  private int valueCount;

  /** Replaces the values with the next list of {@code reader}. */
  public EncodedValues readValues(ByteReader reader) {
    buffer = reader.getBuffer();
    valueCount = reader.readVarInt();
    for (int index = 0; index < valueCount; index++) {
      if (index == values.length) {
        values = Arrays.copyOf(values, index + 1);
        values[index] = new Value();
      }
      readValue(reader, values[index]);
    }
    return this;
  }

  /** Returns whether the value is a number whose unscaled value has 64 bits. */
  public boolean isLongDecimal(int index) {
    return values[index].tag == ResultPayloadCodec.LONG_DECIMAL;
  }

  public long getUnscaledValue(int index) {
    return values[index].unscaledValue;
  }

  public int getScale(int index) {
    return values[index].scale;
  }

  public boolean isText(int index) {
    return values[index].tag == ResultPayloadCodec.STRING;
  }

  /** Returns the array with the UTF-8 of the texts. It must not be modified. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getTextStartIndex(int index) {
    return values[index].textStartIndex;
  }

  public int getTextEndIndex(int index) {
    return values[index].textEndIndex;
  }

  public @Nullable Object decodeValue(int index) {
    return decodeValue(buffer, values[index]);
  }

  public List<@Nullable Object> decodeValues() {
    List<@Nullable Object> decoded = new ArrayList<>(valueCount);
    for (int index = 0; index < valueCount; index++) {
      decoded.add(decodeValue(index));
    }
    return decoded;
  }

  /** Reads a value that is in no list. */
  static @Nullable Object readSingleValue(ByteReader reader) {
    Value value = new Value();
    readValue(reader, value);
    return decodeValue(reader.getBuffer(), value);
  }

  private static void readValue(ByteReader reader, Value value) {
    value.tag = reader.readByte();
    if (value.tag == ResultPayloadCodec.LONG_DECIMAL) {
      value.unscaledValue = reader.readSignedVarLong();
      value.scale = (int) reader.readSignedVarLong();
    } else if (value.tag == ResultPayloadCodec.STRING) {
      value.textStartIndex = reader.skipBytes(reader.readVarInt());
      value.textEndIndex = reader.getPosition();
    } else {
      value.otherValue = ResultPayloadCodec.readOtherValue(reader, value.tag);
    }
  }

  private static @Nullable Object decodeValue(byte[] buffer, Value value) {
    return switch (value.tag) {
      case ResultPayloadCodec.LONG_DECIMAL -> BigDecimal.valueOf(value.unscaledValue, value.scale);
      case ResultPayloadCodec.STRING ->
          new String(
              buffer, value.textStartIndex, value.textEndIndex - value.textStartIndex, UTF_8);
      default -> value.otherValue;
    };
  }
}
