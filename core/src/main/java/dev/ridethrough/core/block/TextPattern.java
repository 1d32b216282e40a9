package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the short strings of a column have in common, so that a block stores only the bits in which
 * they differ. IDs share a prefix, and a decimal or hexadecimal digit takes four bits.
 *
 * <p>A string is divided into little-endian 8-byte <em>words</em>. The varying bits of consecutive
 * words are joined into <em>lanes</em> of at most 64 bits, which are stored like integer columns.
 * Each loop handles one word of many rows. See {@code journal/text-patterns.md}.
 */
final class TextPattern {
  static final int MAX_TEXT_BYTES = 64;

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long LOW_NIBBLES = 0x0F * LOW_BITS;
  private static final long DIGIT_ZEROS = '0' * LOW_BITS;
  private static final long LOWER_CASE_OFFSETS = ('a' - '0' - 10) * LOW_BITS;
  private static final long UPPER_CASE_OFFSETS = ('A' - '0' - 10) * LOW_BITS;

  /** Digits and lower-case letters have this bit. */
  private static final long LOWER_CASE_BITS = 0x20 * LOW_BITS;

  private static final int CHUNK_ROW_COUNT = 512;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /**
   * One word of all strings that reach it.
   *
   * @param letterOffsets in each byte that is always a hexadecimal digit of one letter case, the
   *     distance of its letters from the codes that follow the digit 9; else 0
   * @param varyingBits of the word after {@link #removeLetters}, as is {@code constantBits}
   */
  private record Word(
      int offset, long letterOffsets, long varyingBits, long constantBits, int lane, int shift) {}

  private final List<Word> words = new ArrayList<>();
  private final List<Integer> laneWidths = new ArrayList<>(List.of(0));

  private TextPattern() {}

  /** Returns null if a value of {@code column} is too long. */
  static @Nullable TextPattern fromColumn(ColumnVector column) {
    if (column.getMaxTextLength() > MAX_TEXT_BYTES) {
      return null;
    }
    TextPattern pattern = new TextPattern();
    for (int offset = 0; offset < column.getMaxTextLength(); offset += Long.BYTES) {
      pattern.analyzeWord(column, offset);
    }
    return pattern;
  }

  static TextPattern readFrom(ByteReader reader) {
    int wordCount = reader.readByte();
    if (wordCount > MAX_TEXT_BYTES / Long.BYTES) {
      throw new FormatException("text pattern has wordCount=" + wordCount);
    }
    TextPattern pattern = new TextPattern();
    for (int index = 0; index < wordCount; index++) {
      pattern.addWord(reader.readLong(), reader.readLong(), reader.readLong());
    }
    return pattern;
  }

  void writeTo(ByteWriter writer) {
    writer.writeByte(words.size());
    for (Word word : words) {
      writer.writeLong(word.letterOffsets).writeLong(word.varyingBits).writeLong(word.constantBits);
    }
  }

  int getLaneCount() {
    return laneWidths.size();
  }

  /** Returns an upper bound on the stored size of the pattern, the lengths and the lanes. */
  long computeMaxBytes(int rowCount, boolean hasUniformLength) {
    long rowBits = hasUniformLength ? 0 : Byte.SIZE;
    for (int width : laneWidths) {
      rowBits += AlignedLongs.roundWidth(width);
    }
    return 1L
        + 3L * Long.BYTES * words.size()
        + (long) PackedLongs.MAX_HEADER_BYTES * (getLaneCount() + 1)
        + Math.ceilDiv(rowBits * rowCount, Byte.SIZE)
        + getLaneCount();
  }

  /** Returns the lanes of the strings that {@link #fromColumn} has analyzed. */
  List<ColumnVector> compressColumn(ColumnVector column) {
    long[][] lanes = new long[getLaneCount()][column.getRowCount()];
    WordChunk chunk = new WordChunk(column);
    for (int firstRow = 0; firstRow < column.getRowCount(); firstRow += CHUNK_ROW_COUNT) {
      for (Word word : words) {
        if (word.varyingBits != 0) {
          chunk.loadWords(firstRow, word.offset);
          compressWords(word, chunk.values, chunk.count, lanes[word.lane], firstRow);
        }
      }
    }
    return Arrays.stream(lanes).map(ColumnVector::wrapLongs).toList();
  }

  /**
   * Appends the strings {@code [firstRow, firstRow + count)} to {@code target}, adjacently.
   *
   * @param ends receives the end of each in {@code target}, unless it is null
   */
  void expandRows(
      PackedLongs lengths,
      List<PackedLongs> lanes,
      int firstRow,
      int count,
      ByteWriter target,
      long @Nullable [] ends) {
    long[] values = new long[Math.min(count, CHUNK_ROW_COUNT)];
    int[] starts = new int[values.length];
    for (int doneCount = 0; doneCount < count; doneCount += CHUNK_ROW_COUNT) {
      int chunkCount = Math.min(CHUNK_ROW_COUNT, count - doneCount);
      lengths.unpackRange(firstRow + doneCount, chunkCount, values);
      int end = target.getLength();
      for (int index = 0; index < chunkCount; index++) {
        starts[index] = end;
        end += (int) values[index];
        if (ends != null) {
          ends[doneCount + index] = end;
        }
      }
      target.ensureRemaining(end - target.getLength() + MAX_TEXT_BYTES);
      target.reserveBytes(end - target.getLength());
      // A word that extends past its string covers only bytes that are written later.
      int unpackedLane = -1;
      for (Word word : words.reversed()) {
        if (word.lane != unpackedLane) {
          unpackedLane = word.lane;
          lanes.get(word.lane).unpackRange(firstRow + doneCount, chunkCount, values);
        }
        expandWord(word, values, starts, chunkCount, target.getBuffer());
      }
    }
  }

  private void addWord(long letterOffsets, long varyingBits, long constantBits) {
    if (laneWidths.getLast() + Long.bitCount(varyingBits) > Long.SIZE) {
      laneWidths.add(0);
    }
    int shift = laneWidths.removeLast();
    words.add(
        new Word(
            words.size() * Long.BYTES,
            letterOffsets,
            varyingBits,
            constantBits,
            laneWidths.size(),
            shift));
    laneWidths.add(shift + Long.bitCount(varyingBits));
  }

  private void analyzeWord(ColumnVector column, int offset) {
    long ones = 0;
    long zeros = 0;
    long letterOffsets = 0;
    long hexErrors = 0;
    WordChunk chunk = new WordChunk(column);
    int firstRow = 0;
    while (firstRow < column.getRowCount()) {
      chunk.loadWords(firstRow, offset);
      ones |= chunk.findSetBits(0);
      zeros |= chunk.findSetBits(-1);
      long candidateOffsets = chooseLetterOffsets(ones, zeros);
      if (candidateOffsets != letterOffsets) {
        // The bits only accumulate, so each byte causes at most two restarts.
        letterOffsets = candidateOffsets;
        hexErrors = 0;
        firstRow = 0;
        continue;
      }
      if ((letterOffsets & ~selectNonzeroBytes(hexErrors)) != 0) {
        hexErrors |= chunk.findHexErrors(letterOffsets);
      }
      firstRow += CHUNK_ROW_COUNT;
    }
    long hexBytes = selectNonzeroBytes(letterOffsets) & ~selectNonzeroBytes(hexErrors);
    addWord(
        letterOffsets & hexBytes,
        (ones & zeros & ~hexBytes) | (LOW_NIBBLES & hexBytes),
        (ones & ~zeros & ~hexBytes) | (DIGIT_ZEROS & hexBytes));
  }

  /** Returns the letter offsets of the bytes that would be shorter as hexadecimal digits. */
  private static long chooseLetterOffsets(long ones, long zeros) {
    long letterOffsets = 0;
    for (long byteMask = 0xFF; byteMask != 0; byteMask <<= Byte.SIZE) {
      if (Long.bitCount(ones & zeros & byteMask) > 4) {
        boolean isLowerCase = (zeros & byteMask & LOWER_CASE_BITS) == 0;
        letterOffsets |= (isLowerCase ? LOWER_CASE_OFFSETS : UPPER_CASE_OFFSETS) & byteMask;
      }
    }
    return letterOffsets;
  }

  /** Returns a mask of the bytes of {@code word} that are not 0. */
  private static long selectNonzeroBytes(long word) {
    long lowBits = 0x7F * LOW_BITS;
    return (((word & lowBits) + lowBits | word) >>> 7 & LOW_BITS) * 0xFF;
  }

  private static void compressWords(
      Word word, long[] values, int count, long[] lane, int firstRow) {
    int shift = word.shift;
    long letterOffsets = word.letterOffsets;
    long varyingBits = word.varyingBits;
    for (int index = 0; letterOffsets != 0 && index < count; index++) {
      values[index] = removeLetters(values[index], letterOffsets);
    }
    for (int index = 0; index < count; index++) {
      lane[firstRow + index] |= Long.compress(values[index], varyingBits) << shift;
    }
  }

  private static void expandWord(Word word, long[] lane, int[] starts, int count, byte[] target) {
    int offset = word.offset;
    int shift = word.shift;
    long letterOffsets = word.letterOffsets;
    long varyingBits = word.varyingBits;
    long constantBits = word.constantBits;
    for (int index = 0; index < count; index++) {
      long value = Long.expand(lane[index] >>> shift, varyingBits) | constantBits;
      LONG_VIEW.set(
          target,
          starts[index] + offset,
          letterOffsets == 0 ? value : restoreLetters(value, letterOffsets));
    }
  }

  /** Returns a mask of the first {@code byteCount} bytes, which may be outside 0 to 8. */
  private static long selectBytes(int byteCount) {
    int halfBitCount = Math.min(Math.max(byteCount, 0), Long.BYTES) * 4;
    return ~(-1L << halfBitCount << halfBitCount);
  }

  private static long removeLetters(long word, long letterOffsets) {
    return word - ((word >>> 6 & LOW_BITS) * 0xFF & letterOffsets);
  }

  private static long restoreLetters(long word, long letterOffsets) {
    long letters = ((word & LOW_NIBBLES) + 6 * LOW_BITS) >>> 4 & LOW_BITS;
    return word + (letters * 0xFF & letterOffsets);
  }

  /** One word of consecutive strings. The compiler vectorizes the loops over it. */
  private static final class WordChunk {
    final ColumnVector column;
    final long[] values;

    /** The bytes of each value that belong to its string. The others are 0 in the value. */
    final long[] masks;

    final long[] digits;
    int count;

    WordChunk(ColumnVector column) {
      this.column = column;
      values = new long[Math.min(CHUNK_ROW_COUNT, column.getRowCount())];
      masks = new long[values.length];
      digits = new long[values.length];
    }

    void loadWords(int firstRow, int offset) {
      count = Math.min(CHUNK_ROW_COUNT, column.getRowCount() - firstRow);
      byte[] bytes = column.getTextBytes();
      int position = column.getTextOffset(firstRow) + offset;
      if (column.hasUniformTextLength()) {
        int length = column.getMaxTextLength();
        long mask = selectBytes(length - offset);
        Arrays.fill(masks, mask);
        for (int index = 0; index < count; index++) {
          values[index] = (long) LONG_VIEW.get(bytes, position + index * length) & mask;
        }
        return;
      }
      for (int index = 0; index < count; index++) {
        int length = column.getTextLength(firstRow + index);
        masks[index] = selectBytes(length - offset);
        values[index] = (long) LONG_VIEW.get(bytes, position) & masks[index];
        position += length;
      }
    }

    /** Returns the bits that any value has, after the {@code invertedBits} are inverted. */
    long findSetBits(long invertedBits) {
      long bits = 0;
      for (int index = 0; index < count; index++) {
        bits |= (values[index] ^ invertedBits) & masks[index];
      }
      return bits;
    }

    /** Returns a word whose byte is 0 if it is a hexadecimal digit in every value. */
    long findHexErrors(long letterOffsets) {
      for (int index = 0; index < count; index++) {
        digits[index] = removeLetters(values[index], letterOffsets) & LOW_NIBBLES | DIGIT_ZEROS;
      }
      for (int index = 0; index < count; index++) {
        digits[index] = restoreLetters(digits[index], letterOffsets);
      }
      long errors = 0;
      for (int index = 0; index < count; index++) {
        errors |= (digits[index] ^ values[index]) & masks[index];
      }
      return errors;
    }
  }
}
