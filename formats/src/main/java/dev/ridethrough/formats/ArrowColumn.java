package dev.ridethrough.formats;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.ValueRange;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.formats.ArrowBatchCursor.ArrowArray;
import dev.ridethrough.formats.ArrowValueDecoder.ValueReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Type;

/** Fills one source column from the arrays of its Arrow field, and holds the field's dictionary. */
final class ArrowColumn {
  private static final int MAX_DETAILED_ENTRIES = 1000;
  private static final ValueRange INT_RANGE = new ValueRange(Integer.MIN_VALUE, Integer.MAX_VALUE);
  private static final ValueRange LONG_RANGE = new ValueRange(Long.MIN_VALUE, Long.MAX_VALUE);

  private final Field field;
  private final BatchBuilder builder;
  private final ColumnVector vector;
  private final ValueParser parser;
  private final ArrowValueDecoder decoder;
  private final LongConsumer textByteCounter;
  private final ColumnVector dictionary;
  private final RoundedRows roundedEntries;
  private final BitSet invalidEntries = new BitSet();
  private final Int2ObjectMap<String> entryErrors = new Int2ObjectOpenHashMap<>();

  ArrowColumn(Field field, BatchBuilder builder, int column, LongConsumer textByteCounter) {
    this.field = field;
    this.builder = builder;
    this.textByteCounter = textByteCounter;
    vector = builder.getVector(column);
    parser = builder.getParser(column);
    decoder = new ArrowValueDecoder(field, parser, textByteCounter);
    dictionary = new ColumnVector(vector.getType(), 0);
    roundedEntries = parser.getRoundedRows(dictionary);
  }

  boolean usesDictionary(long dictionaryId) {
    return field.dictionary() != null && field.dictionary().id() == dictionaryId;
  }

  /** Replaces or extends the dictionary. An invalid entry rejects only the rows that use it. */
  void loadDictionary(ArrowBatchCursor cursor, boolean delta) {
    if (!delta) {
      dictionary.truncateRows(0);
      roundedEntries.truncateRows(0);
      invalidEntries.clear();
      entryErrors.clear();
    }
    ArrowArray array = cursor.readDictionary(field);
    appendValues(
        array,
        0,
        array.length(),
        decoder.createReader(array, dictionary),
        dictionary,
        (message, entry) -> {
          invalidEntries.set(entry);
          if (entryErrors.size() < MAX_DETAILED_ENTRIES) {
            entryErrors.put(entry, message);
          }
        });
  }

  void appendArray(ArrowArray array, int fromIndex, int toIndex) {
    boolean isPlain =
        field.dictionary() == null && !array.hasNulls() && toIndex - fromIndex == array.length();
    if (isPlain && (tryAppendIntegers(array) || tryAppendDecimals(array))) {
      return;
    }
    vector.reserveRows(toIndex - fromIndex);
    if (isPlain && tryAppendAscii(array)) {
      return;
    }
    ValueReader reader =
        field.dictionary() == null
            ? decoder.createReader(array, vector)
            : createDictionaryReader(array.buffers().get(1));
    appendValues(
        array,
        fromIndex,
        toIndex,
        reader,
        vector,
        (message, row) -> builder.rejectRow(row, message));
  }

  /** The fast path: values without NULL that are in their stored form, and stay in the body. */
  private boolean tryAppendIntegers(ArrowArray array) {
    if (!decoder.hasStoredForm()) {
      return false;
    }
    int firstRow = vector.getRowCount();
    boolean isNarrow =
        field.typeType() == Type.Int && ((Int) field.type(new Int())).bitWidth() == Integer.SIZE;
    vector.appendIntegers(
        array.buffers().get(1), isNarrow ? Integer.BYTES : Long.BYTES, array.length());
    boolean valid =
        isValid(isNarrow ? INT_RANGE : LONG_RANGE) || isValid(vector.computeRange(firstRow));
    if (!valid) {
      vector.truncateRows(firstRow);
    }
    return valid;
  }

  /** The fast path: 128-bit decimals without NULL that have the column's scale. */
  private boolean tryAppendDecimals(ArrowArray array) {
    if (field.typeType() != Type.Decimal || vector.getType().kind() != ColumnType.Kind.DECIMAL) {
      return false;
    }
    Decimal type = (Decimal) field.type(new Decimal());
    int scale = vector.getType().scale();
    if (type.bitWidth() != 2 * Long.SIZE || type.scale() != scale) {
      return false;
    }
    ByteBuffer values = array.buffers().get(1);
    long overflowBits = 0;
    long minimum = 0;
    long maximum = 0;
    for (int index = 0; index < array.length(); index++) {
      long value = values.getLong(2 * Long.BYTES * index);
      overflowBits |= value >> 63 ^ values.getLong(2 * Long.BYTES * index + Long.BYTES);
      minimum = Math.min(minimum, value);
      maximum = Math.max(maximum, value);
    }
    boolean valid =
        overflowBits == 0
            && parser.getNumbers().fitsValue(minimum, scale)
            && parser.getNumbers().fitsValue(maximum, scale);
    if (valid) {
      vector.appendIntegers(values, 2 * Long.BYTES, array.length());
    }
    return valid;
  }

  private boolean isValid(ValueRange range) {
    return decoder.isValid(range.minimum()) && decoder.isValid(range.maximum());
  }

  /** The fast path: ASCII strings without NULL, which are checked and copied all at once. */
  private boolean tryAppendAscii(ArrowArray array) {
    if (field.typeType() != Type.Utf8 || !vector.isText() || array.length() == 0) {
      return false;
    }
    ByteBuffer data = array.buffers().get(2);
    int[] offsets = new int[array.length() + 1];
    array.buffers().get(1).asIntBuffer().get(0, offsets);
    Objects.checkFromToIndex(offsets[0], offsets[array.length()], data.limit());
    for (int index = 0; index < array.length(); index++) {
      long length = (long) offsets[index + 1] - offsets[index];
      if (length < 0 || length > ValueParser.MAX_VALUE_BYTES) {
        return false;
      }
    }

    if (!Utf8.isAscii(data, offsets[0], offsets[array.length()])) {
      return false;
    }
    textByteCounter.accept(offsets[array.length()] - offsets[0]);
    vector.appendTexts(data, offsets);
    return true;
  }

  private ValueReader createDictionaryReader(ByteBuffer indexes) {
    Int type = field.dictionary().indexType();
    int bitWidth = type == null ? Integer.SIZE : type.bitWidth();
    boolean signed = type == null || type.isSigned();
    return index -> {
      long entry = ArrowValueDecoder.readInteger(indexes, index, bitWidth, signed);
      appendEntry((int) Objects.checkIndex(entry, dictionary.getRowCount()));
    };
  }

  private void appendEntry(int entry) throws InvalidRecordException {
    if (invalidEntries.get(entry)) {
      throw new InvalidRecordException(
          entryErrors.getOrDefault(entry, parser.getColumn().name() + " has an invalid value"));
    } else if (dictionary.isNull(entry)) {
      vector.appendNull();
    } else if (vector.isText()) {
      int length = dictionary.getTextLength(entry);
      textByteCounter.accept(length);
      vector.appendText(dictionary.getTextBytes(), dictionary.getTextOffset(entry), length);
    } else {
      if (roundedEntries.containsRow(entry)) {
        parser
            .getRoundedRows(vector)
            .addRow(vector.getRowCount(), roundedEntries.getMessage(entry));
      }
      vector.appendLong(dictionary.getLong(entry));
    }
  }

  private static void appendValues(
      ArrowArray array,
      int fromIndex,
      int toIndex,
      ValueReader reader,
      ColumnVector target,
      ObjIntConsumer<String> errors) {
    for (int index = fromIndex; index < toIndex; index++) {
      try {
        if (array.isNull(index)) {
          target.appendNull();
        } else {
          reader.appendValue(index);
        }
      } catch (InvalidRecordException cause) {
        errors.accept(cause.getMessage(), target.getRowCount());
        target.appendNull();
      }
    }
  }
}
