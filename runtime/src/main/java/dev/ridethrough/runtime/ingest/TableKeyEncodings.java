package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.plan.ColumnType;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
    /** Anything that is not just the primary key. */
    UNRELATED,
    /** The text {@code Struct{NAME=VALUE}} of Kafka Connect's StringConverter. */
    STRUCT
  }

  private static final Pattern STRUCT_PATTERN =
      Pattern.compile("Struct\\{[^=]+=(.*)}", Pattern.DOTALL);

  private static final int MIN_RECORD_BYTES = "{'k':}".length();
  private static final byte[] STRUCT_PREFIX = "Struct{".getBytes(UTF_8);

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

  /**
   * Returns the encoding in which {@code key} plainly is the primary key of {@code message}. After
   * null, the caller must parse it as {@link #classifyFirstByte} says.
   */
  @Nullable Encoding matchKey(byte[] key, TableMessage message) {
    Object primaryKey = Objects.requireNonNull(message.primaryKey);
    if (mayBeBinary(key) && primaryKey.equals(new BigInteger(key).longValue())) {
      return Encoding.BINARY;
    }
    boolean isText = primaryKey instanceof String;
    if (!isText && !(isExactNumber() && keyType.scale() == 0)) {
      return null;
    }
    byte[] text = message.formatPrimaryKey();
    if (Arrays.equals(key, text)) {
      return Encoding.TEXT;
    }
    return isPlainRecord(key, text, isText) ? Encoding.JSON : null;
  }

  /**
   * Returns whether {@code key} is a JSON object whose only value is {@code text}, in ASCII without
   * escapes. Such a key needs no parser, and a regular expression took a third of a load's time.
   */
  private static boolean isPlainRecord(byte[] key, byte[] text, boolean needsQuotes) {
    if (key.length < MIN_RECORD_BYTES + text.length
        || key[0] != '{'
        || key[1] != '"'
        || key[key.length - 1] != '}') {
      return false;
    }
    int quoteCount = key[key.length - 2] == '"' ? 1 : 0;
    int textEnd = key.length - 1 - quoteCount;
    int textStart = textEnd - text.length;
    int colonIndex = textStart - quoteCount - (key[textStart - quoteCount - 1] == ' ' ? 2 : 1);
    return (quoteCount == 0 ? !needsQuotes : key[textStart - 1] == '"')
        && colonIndex > 2
        && key[colonIndex] == ':'
        && key[colonIndex - 1] == '"'
        && Arrays.equals(key, textStart, textEnd, text, 0, text.length)
        && isUnescaped(key, 2, colonIndex - 1)
        && isUnescaped(key, textStart, textEnd);
  }

  private static boolean isUnescaped(byte[] bytes, int start, int end) {
    for (int index = start; index < end; index++) {
      if (bytes[index] < ' ' || bytes[index] == '"' || bytes[index] == '\\') {
        return false;
      }
    }
    return true;
  }

  void recordEncoding(Encoding encoding) {
    observedBits |= getBit(encoding);
  }

  /** Records the key of an upsert whose value lacks the primary key, if it has only one reading. */
  void recordUnambiguousKey(byte[] key) {
    if (!hasTwoReadings(key)) {
      recordEncoding(findAlternative(key));
    }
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
    Encoding alternative = findAlternative(key);
    boolean hasTwoReadings = hasTwoReadings(key);
    if (observedBits == getBit(Encoding.ABSENT)) {
      return hasTwoReadings ? null : alternative;
    }
    if (observedBits == 0 && !hasTwoReadings) {
      return alternative;
    }
    if (!isObserved(alternative)) {
      return apparent;
    }
    return hasTwoReadings && isObserved(apparent) ? null : alternative;
  }

  /** Returns the text of a BINARY, TEXT or STRUCT key, or null if it is malformed. */
  static @Nullable String decodeScalar(byte[] key, Encoding encoding) {
    if (encoding == Encoding.BINARY) {
      return new BigInteger(key).toString();
    }
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(key)).toString();
      Matcher struct = STRUCT_PATTERN.matcher(text);
      return encoding == Encoding.STRUCT && struct.matches() ? struct.group(1) : text;
    } catch (CharacterCodingException _) {
      return null;
    }
  }

  /** Returns the reading of {@code key} that its first byte does not suggest, if there is one. */
  private Encoding findAlternative(byte[] key) {
    Encoding apparent = classifyFirstByte(key);
    if (mayBeBinary(key)) {
      return Encoding.BINARY;
    }
    return keyType.kind() == ColumnType.Kind.VARCHAR ? Encoding.TEXT : apparent;
  }

  private boolean hasTwoReadings(byte[] key) {
    Encoding apparent = classifyFirstByte(key);
    return findAlternative(key) != apparent && (!mayBeBinary(key) || mayBeValid(key, apparent));
  }

  private boolean isExactNumber() {
    return keyType.holdsNumbers() && keyType.kind() != ColumnType.Kind.DOUBLE;
  }

  Encoding classifyFirstByte(byte[] key) {
    // No schema has the ID 0.
    if (hasRegistry
        && key.length > Integer.BYTES
        && key[0] == 0
        && ByteBuffer.wrap(key).getInt(1) != 0) {
      return Encoding.REGISTRY;
    }
    if (hasRegistry && key.length > 2 * Long.BYTES && key[0] == 1) {
      return Encoding.REGISTRY;
    }
    if (key.length > STRUCT_PREFIX.length
        && Arrays.equals(key, 0, STRUCT_PREFIX.length, STRUCT_PREFIX, 0, STRUCT_PREFIX.length)) {
      return Encoding.STRUCT;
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

  boolean isObserved(Encoding encoding) {
    return (observedBits & getBit(encoding)) != 0;
  }

  @SuppressWarnings("EnumOrdinal")
  private static int getBit(Encoding encoding) {
    return 1 << encoding.ordinal();
  }
}
