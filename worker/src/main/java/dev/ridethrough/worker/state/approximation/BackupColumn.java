package dev.ridethrough.worker.state.approximation;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntegerCodec;
import dev.ridethrough.worker.state.array.PatchedChunk;
import dev.ridethrough.worker.state.measure.Accumulator;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import org.jspecify.annotations.Nullable;

/**
 * Selects, rounds and packs some slots of a measure in one pass over its array, and the inverse.
 *
 * @param shifts by group, the number of low bits that are dropped; null to keep all
 */
record BackupColumn(BitVector slots, int[] groupOfSlot, int @Nullable [] shifts) {
  /** A column with carries must have no shifts. */
  void writeColumn(ByteWriter writer, MeasureColumn column) {
    writer.writeBoolean(column.isExact()).writeBoolean(column.hasCarries());
    writeBound(writer, column.getLower(), column.hasCarries());
    if (!column.isExact()) {
      writeBound(writer, column.getUpper(), column.hasCarries());
    }
  }

  /** Overwrites each slot with the widest interval from which its stored bounds could have come. */
  void readColumn(ByteReader reader, MeasureColumn column) {
    boolean hasOneBound = reader.readBoolean();
    boolean hasCarries = reader.readBoolean();
    if (!hasOneBound || shifts != null) {
      column.separateBounds();
    }
    Accumulator lower = column.getLower();
    Accumulator upper = column.getUpper();
    readBound(reader, lower, upper, hasCarries);
    if (!hasOneBound) {
      readBound(reader, upper, upper, hasCarries);
      for (int slot : slots.listIndexes()) {
        if (lower.compareSlots(slot, upper, slot) > 0) {
          throw new FormatException("slot=%d is not an interval".formatted(slot));
        }
      }
    }
  }

  private void writeBound(ByteWriter writer, Accumulator bound, boolean hasCarries) {
    writeValues(writer, bound.getLows());
    if (hasCarries) {
      bound.writeCarries(writer, slots.listIndexes());
    }
  }

  private void readBound(
      ByteReader reader, Accumulator lower, Accumulator upper, boolean hasCarries) {
    readValues(reader, lower.getLows(), upper.getLows());
    if (hasCarries) {
      int[] indexes = slots.listIndexes();
      long[] carries = Accumulator.readCarries(reader, indexes.length);
      for (int position = 0; position < indexes.length; position++) {
        lower.setCarry(indexes[position], carries[position]);
        upper.setCarry(indexes[position], carries[position]);
      }
    }
  }

  private void writeValues(ByteWriter writer, long[] values) {
    long[] words = slots.getWords(0);
    PatchedChunk chunk = new PatchedChunk(values.length);
    int count = 0;
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      count = gatherValues(words[wordIndex], wordIndex << 6, values, chunk.getValues(), count);
      if (count > PatchedChunk.CAPACITY - Long.SIZE) {
        chunk.writeChunk(writer, count);
        count = 0;
      }
    }
    if (count > 0) {
      chunk.writeChunk(writer, count);
    }
  }

  /** Copies the slots of one word to {@code chunk} from {@code startIndex}, and returns the end. */
  private int gatherValues(long word, int firstSlot, long[] values, long[] chunk, int startIndex) {
    int index = startIndex;
    if (shifts != null && word == -1) {
      for (int slot = firstSlot; slot < firstSlot + Long.SIZE; slot++) {
        chunk[index++] = values[slot] >> shifts[groupOfSlot[slot]];
      }
    } else if (shifts != null) {
      for (long bits = word; bits != 0; bits &= bits - 1) {
        int slot = firstSlot + Long.numberOfTrailingZeros(bits);
        chunk[index++] = values[slot] >> shifts[groupOfSlot[slot]];
      }
    } else if (word == -1) {
      System.arraycopy(values, firstSlot, chunk, index, Long.SIZE);
      index += Long.SIZE;
    } else {
      for (long bits = word; bits != 0; bits &= bits - 1) {
        chunk[index++] = values[firstSlot + Long.numberOfTrailingZeros(bits)];
      }
    }
    return index;
  }

  private void readValues(ByteReader reader, long[] lowers, long[] uppers) {
    long[] words = slots.getWords(0);
    PatchedChunk chunk = new PatchedChunk(lowers.length);
    for (int wordIndex = 0, index = 0, count = 0; wordIndex < words.length; wordIndex++) {
      int slotCount = Long.bitCount(words[wordIndex]);
      if (slotCount > 0 && index == count) {
        count = chunk.readChunk(reader);
        index = 0;
      }
      IntegerCodec.checkRange(index + slotCount, count + 1);
      scatterValues(words[wordIndex], wordIndex << 6, chunk.getValues(), index, lowers, uppers);
      index += slotCount;
    }
  }

  /** If {@code lowers} and {@code uppers} are the same array, it receives the upper bounds. */
  private void scatterValues(
      long word, int firstSlot, long[] chunk, int startIndex, long[] lowers, long[] uppers) {
    int index = startIndex;
    for (long bits = word; bits != 0; bits &= bits - 1) {
      int slot = firstSlot + Long.numberOfTrailingZeros(bits);
      int shift = shifts == null ? 0 : shifts[groupOfSlot[slot]];
      long lower = chunk[index++] << shift;
      lowers[slot] = lower;
      uppers[slot] = lower | ~(-1L << shift);
    }
  }
}
