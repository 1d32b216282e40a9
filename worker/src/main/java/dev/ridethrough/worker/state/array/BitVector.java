package dev.ridethrough.worker.state.array;

import dev.ridethrough.core.node.ArrayFootprint;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A growable set of non-negative ints. Unlike {@code BitSet}, it exposes its words to hot loops.
 */
public final class BitVector {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Moves the lowest bits of a long's eight bytes into its highest byte. */
  private static final long BIT_GATHER_MULTIPLIER = 0x0102040810204080L;

  private long[] words = LongArrays.EMPTY_ARRAY;

  /** Returns the set of all indexes below {@code bitCount}. */
  public static BitVector createFull(int bitCount) {
    BitVector bits = new BitVector();
    bits.setRange(0, bitCount);
    return bits;
  }

  /** Returns the word whose bits are the 64 {@code flags} from {@code start} on, each 0 or 1. */
  public static long packFlags(byte[] flags, int start) {
    long word = 0;
    for (int offset = 0; offset < Long.SIZE; offset += Byte.SIZE) {
      word |= (long) LONG_VIEW.get(flags, start + offset) * BIT_GATHER_MULTIPLIER >>> 56 << offset;
    }
    return word;
  }

  /** Returns the backing array, grown to hold at least {@code bitCount} bits. */
  public long[] getWords(int bitCount) {
    if (bitCount > (long) Long.SIZE * words.length) {
      words = Capacity.ensureLength(words, Math.ceilDiv(bitCount, Long.SIZE));
    }
    return words;
  }

  public boolean isSet(int index) {
    return index >>> 6 < words.length && (words[index >>> 6] & 1L << index) != 0;
  }

  /** Returns all ones if the bit is set, and otherwise 0. */
  public long getMask(int index) {
    return index >>> 6 < words.length ? -(words[index >>> 6] >>> index & 1) : 0;
  }

  public void setBit(int index) {
    getWords(index + 1)[index >>> 6] |= 1L << index;
  }

  /** Sets {@code indexes[0..count)}, which are below {@code bitCount}. */
  public void setBits(int[] indexes, int count, int bitCount) {
    long[] target = getWords(bitCount);
    for (int position = 0; position < count; position++) {
      target[indexes[position] >>> 6] |= 1L << indexes[position];
    }
  }

  public void clearBit(int index) {
    getWords(index + 1)[index >>> 6] &= ~(1L << index);
  }

  public void setRange(int fromIndex, int toIndex) {
    getWords(toIndex);
    for (int index = fromIndex; index < toIndex; index = (index | 63) + 1) {
      long endMask = toIndex > (index | 63) ? -1L : (1L << toIndex) - 1;
      words[index >>> 6] |= -1L << index & endMask;
    }
  }

  public void addAll(BitVector other) {
    if (words.length < other.words.length) {
      words = Arrays.copyOf(words, other.words.length);
    }
    for (int index = 0; index < other.words.length; index++) {
      words[index] |= other.words[index];
    }
  }

  /** Returns a new vector with the bits of this one that {@code other} lacks. */
  public BitVector subtractBits(BitVector other) {
    BitVector difference = new BitVector();
    difference.words = words.clone();
    for (int index = 0; index < Math.min(words.length, other.words.length); index++) {
      difference.words[index] &= ~other.words[index];
    }
    return difference;
  }

  /** Returns a new vector with the bits that both have. */
  public BitVector intersectBits(BitVector other) {
    BitVector intersection = new BitVector();
    intersection.words = Arrays.copyOf(words, Math.min(words.length, other.words.length));
    for (int index = 0; index < intersection.words.length; index++) {
      intersection.words[index] &= other.words[index];
    }
    return intersection;
  }

  public int countBits() {
    int count = 0;
    for (long word : words) {
      count += Long.bitCount(word);
    }
    return count;
  }

  /** Returns the set indexes in ascending order. */
  public int[] listIndexes() {
    int[] indexes = new int[countBits()];
    int count = 0;
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        indexes[count++] = wordIndex << 6 | Long.numberOfTrailingZeros(word);
      }
    }
    return indexes;
  }

  /** Returns, for each of the set {@code indexes}, the number of set bits below it. */
  public int[] findRanks(int[] indexes) {
    int[] wordRanks = new int[words.length];
    for (int wordIndex = 1; wordIndex < words.length; wordIndex++) {
      wordRanks[wordIndex] = wordRanks[wordIndex - 1] + Long.bitCount(words[wordIndex - 1]);
    }
    int[] ranks = new int[indexes.length];
    for (int position = 0; position < indexes.length; position++) {
      int index = indexes[position];
      ranks[position] =
          wordRanks[index >>> 6] + Long.bitCount(words[index >>> 6] & ~(-1L << index));
    }
    return ranks;
  }

  public long getRetainedBytes() {
    return ArrayFootprint.computeBytes(words);
  }
}
