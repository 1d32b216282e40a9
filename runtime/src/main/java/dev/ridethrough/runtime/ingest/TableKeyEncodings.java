package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.runtime.result.ApiJson;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The encodings of the message keys in a table's topic. A tombstone's key can have two readings:
 * the bytes {@code 1234} are also the binary integer 825373492. An upsert has only one, as its
 * value holds the primary key too. So the earlier upserts decide how a tombstone is read.
 */
final class TableKeyEncodings {
  /** The ordinals are stored in the ledger. */
  enum Encoding {
    ABSENT,
    BINARY,
    TEXT,
    JSON,
    REGISTRY,
    /** A single value that differs from the primary key. */
    UNRELATED
  }

  private final ColumnType keyType;
  private final boolean hasRegistry;
  private int observedBits;

  /** {@code observedBits} is from {@link #getObservedBits}, or 0 before the first upsert. */
  TableKeyEncodings(ColumnType keyType, boolean hasRegistry, int observedBits) {
    this.keyType = keyType;
    this.hasRegistry = hasRegistry;
    this.observedBits = observedBits;
  }

  int getObservedBits() {
    return observedBits;
  }

  /** {@code primaryKey} is the stored form of the value's key column. */
  void recordUpsert(byte @Nullable [] key, @Nullable Object primaryKey) {
    Encoding encoding;
    if (key == null) {
      encoding = Encoding.ABSENT;
    } else if (mayBeBinary(key)
        && Long.valueOf(new BigInteger(key).longValue()).equals(primaryKey)) {
      encoding = Encoding.BINARY;
    } else if (primaryKey instanceof String text && Arrays.equals(key, text.getBytes(UTF_8))) {
      encoding = Encoding.TEXT;
    } else {
      Encoding apparent = classifyFirstByte(key);
      encoding =
          isRecord(key, apparent) || mayEqual(key, apparent, primaryKey)
              ? apparent
              : Encoding.UNRELATED;
    }
    observedBits |= getBit(encoding);
  }

  boolean hasUpserts() {
    return observedBits != 0;
  }

  /** Returns null if the upserts do not show which row {@code key} names. */
  @Nullable Encoding findEncoding(byte[] key) {
    if (isObserved(Encoding.UNRELATED)) {
      return null;
    }
    Encoding apparent = classifyFirstByte(key);
    Encoding alternative =
        mayBeBinary(key)
            ? Encoding.BINARY
            : keyType.kind() == ColumnType.Kind.VARCHAR ? Encoding.TEXT : apparent;
    boolean hasTwoReadings =
        alternative != apparent && (!mayBeBinary(key) || mayBeValid(key, apparent));
    if (observedBits == getBit(Encoding.ABSENT)) {
      return hasTwoReadings ? null : alternative;
    }
    if (!isObserved(alternative)) {
      return apparent;
    }
    return hasTwoReadings && isObserved(apparent) ? null : alternative;
  }

  /** Returns whether {@code key} names its column, like a value. */
  static boolean isRecord(byte[] key, Encoding encoding) {
    return encoding == Encoding.REGISTRY || (encoding == Encoding.JSON && key[0] == '{');
  }

  /** Returns the text of a key that is no record, or null if it is malformed. */
  static @Nullable String decodeScalar(byte[] key, Encoding encoding) {
    try {
      return switch (encoding) {
        case BINARY -> new BigInteger(key).toString();
        case JSON -> ApiJson.MAPPER.readValue(key, String.class);
        default -> UTF_8.newDecoder().decode(ByteBuffer.wrap(key)).toString();
      };
    } catch (JacksonException | CharacterCodingException _) {
      return null;
    }
  }

  /** Compares only text and exact numbers, as other types have many notations. */
  private boolean mayEqual(byte[] key, Encoding encoding, @Nullable Object primaryKey) {
    String text = decodeScalar(key, encoding);
    if (text == null || !(primaryKey instanceof Long unscaledValue)) {
      return text != null && text.equals(primaryKey);
    }
    try {
      return !isExactNumber()
          || new BigDecimal(text.strip())
                  .compareTo(BigDecimal.valueOf(unscaledValue, keyType.scale()))
              == 0;
    } catch (NumberFormatException _) {
      return false;
    }
  }

  private boolean isExactNumber() {
    return keyType.holdsNumbers() && keyType.kind() != ColumnType.Kind.DOUBLE;
  }

  private Encoding classifyFirstByte(byte[] key) {
    if (hasRegistry && key.length > Integer.BYTES && key[0] == 0) {
      return Encoding.REGISTRY;
    }
    boolean isJson =
        key.length > 1 && (key[0] == '{' || (key[0] == '"' && key[key.length - 1] == '"'));
    return isJson ? Encoding.JSON : Encoding.TEXT;
  }

  private boolean mayBeBinary(byte[] key) {
    return isExactNumber()
        && keyType.scale() == 0
        && (key.length == Short.BYTES || key.length == Integer.BYTES || key.length == Long.BYTES);
  }

  /** A number in text or JSON is ASCII, without control characters other than white space. */
  private static boolean mayBeValid(byte[] numericKey, Encoding encoding) {
    return encoding == Encoding.REGISTRY
        || IntStream.range(0, numericKey.length).allMatch(index -> numericKey[index] >= '\t');
  }

  private boolean isObserved(Encoding encoding) {
    return (observedBits & getBit(encoding)) != 0;
  }

  @SuppressWarnings("EnumOrdinal")
  private static int getBit(Encoding encoding) {
    return 1 << encoding.ordinal();
  }
}
