package dev.ridethrough.worker.state.array;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/** Codes a {@link BitVector} as its words, or as the gaps between its few set or clear bits. */
public final class BitmapCodec {
  private static final int WORDS = 0;
  private static final int SET_BITS = 1;
  private static final int CLEAR_BITS = 2;

  /** A gap takes at least a byte, so shorter ones save too little. */
  private static final int MIN_MEAN_GAP = 12;

  private BitmapCodec() {}

  /** Every set bit must be below {@code bitCount}. */
  public static void writeBits(ByteWriter writer, BitVector bits, int bitCount) {
    int setCount = bits.countBits();
    if (setCount <= bitCount / MIN_MEAN_GAP) {
      writeSparseBits(writer, bits.listIndexes());
    } else if (bitCount - setCount <= bitCount / MIN_MEAN_GAP) {
      writeGaps(
          writer.writeByte(CLEAR_BITS),
          BitVector.createFull(bitCount).subtractBits(bits).listIndexes());
    } else {
      writer.writeByte(WORDS).writeWords(bits.getWords(bitCount), countBytes(bitCount));
    }
  }

  /** Writes the vector that has the ascending {@code indexes}. */
  public static void writeSparseBits(ByteWriter writer, int[] indexes) {
    writeGaps(writer.writeByte(SET_BITS), indexes);
  }

  /** Returns a vector whose set bits are below {@code bitCount}. */
  public static BitVector readBits(ByteReader reader, int bitCount) {
    int form = IntegerCodec.checkRange(reader.readByte(), CLEAR_BITS + 1);
    BitVector bits = new BitVector();
    long[] words = bits.getWords(bitCount);
    if (form == WORDS) {
      reader.readWords(words, countBytes(bitCount));
      return bits.intersectBits(BitVector.createFull(bitCount));
    }
    for (int count = reader.readVarInt(), index = 0; count > 0; count--) {
      index = IntegerCodec.checkRange((long) index + reader.readVarInt(), bitCount);
      words[index >>> 6] |= 1L << index;
    }
    return form == SET_BITS ? bits : BitVector.createFull(bitCount).subtractBits(bits);
  }

  private static void writeGaps(ByteWriter writer, int[] indexes) {
    writer.writeVarLong(indexes.length);
    int previousIndex = 0;
    for (int index : indexes) {
      writer.writeVarLong(index - previousIndex);
      previousIndex = index;
    }
  }

  private static int countBytes(int bitCount) {
    return Math.ceilDiv(bitCount, Byte.SIZE);
  }
}
