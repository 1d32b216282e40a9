package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.FormatException;
import java.util.Arrays;
import java.util.List;

/** Restores what {@link BackupEncoder} wrote, directly into the arrays of a segment. */
final class BackupDecoder {

  private final ByteReader reader;
  private final SlotGroups groups;
  private final int slotCount;

  private BackupDecoder(ByteReader reader, SlotGroups groups, int slotCount) {
    this.reader = reader;
    this.groups = groups;
    this.slotCount = slotCount;
  }

  /** {@code backups} are a whole backup and its increments, each of which replaces some keys. */
  static Segment decodeBackups(AggregationState state, List<byte[]> backups) {
    KeySlots slots = KeySlots.createDense(state.getSchema().measureKinds());
    boolean exact = true;
    for (int index = 0; index < backups.size(); index++) {
      ByteReader reader = new ByteReader(backups.get(index));
      BackupHeader header = BackupHeader.readFrom(reader);
      exact &= header.exact();
      int keyCount = readKeyCount(reader, state.getDictionary());
      int slotCount = IntegerCodec.checkRange(reader.readVarLong(), keyCount + 1);
      int[] keyIds = reader.readOptional(() -> IntegerCodec.readInts(reader, slotCount, keyCount));
      if (header.incremental() != index > 0 || (keyIds != null && backups.size() > 1)) {
        throw new FormatException(
            "backup at index=%d of count=%d has incremental=%s and sparse=%s"
                .formatted(index, backups.size(), header.incremental(), keyIds != null));
      }
      new BackupDecoder(reader, SlotGroups.fromSlots(state, slotCount, keyIds), slotCount)
          .readSlots(slots, header.omitsValues());
      if (keyIds != null) {
        MeasureColumn[] measures = slots.getMeasures();
        slots = new KeySlots(state.getSchema().measureKinds());
        slots.addEntries(keyIds, measures, state.getDictionary().getKeyCount());
      }
    }
    return new Segment(state, slots, exact);
  }

  private static int readKeyCount(ByteReader reader, KeyDictionary dictionary) {
    int heldKeyCount = reader.readVarInt();
    if (heldKeyCount > dictionary.getKeyCount()) {
      throw new FormatException(
          "backup has heldKeyCount=%d, but the dictionary has keyCount=%d"
              .formatted(heldKeyCount, dictionary.getKeyCount()));
    }
    return heldKeyCount;
  }

  private void readSlots(KeySlots slots, boolean omitsValues) {
    slots.ensureCapacity(slotCount);
    BitVector listedSlots = readBits();
    BitVector keptSlots = omitsValues ? readBits().intersectBits(listedSlots) : listedSlots;

    slots.getPresentSlots().addAll(listedSlots);
    for (MeasureColumn column : slots.getMeasures()) {
      BitVector nullSlots = readBits().intersectBits(keptSlots);
      BitVector nonNullSlots = listedSlots.subtractBits(nullSlots);
      if (omitsValues) {
        // Whole words are faster to fill, so the kept slots are filled too, and then overwritten.
        fillSlots(column, nonNullSlots.getWords(0), reader.readVarLong() & Long.MAX_VALUE);
      }
      new BackupColumn(
              keptSlots.subtractBits(nullSlots),
              groups.groupOfSlot(),
              reader.readOptional(this::readShifts))
          .readColumn(reader, column);
      column.markOverwritten(nonNullSlots);
    }
  }

  private static void fillSlots(MeasureColumn column, long[] words, long limit) {
    column.separateBounds();
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      fillWord(words[wordIndex], wordIndex << 6, column.getLower().getLows(), ~limit);
      fillWord(words[wordIndex], wordIndex << 6, column.getUpper().getLows(), limit);
    }
  }

  private static void fillWord(long word, int firstSlot, long[] values, long value) {
    if (word == -1) {
      Arrays.fill(values, firstSlot, firstSlot + Long.SIZE, value);
      return;
    }
    for (long bits = word; bits != 0; bits &= bits - 1) {
      values[firstSlot + Long.numberOfTrailingZeros(bits)] = value;
    }
  }

  private BitVector readBits() {
    return BitmapCodec.readBits(reader, slotCount);
  }

  private int[] readShifts() {
    int[] order = groups.listInPortableOrder();
    int count = IntegerCodec.checkRange(reader.readVarLong(), order.length + 1);
    int[] shifts = IntegerCodec.readInts(reader, count, RoundingPolicy.MAX_SHIFT + 1);
    int[] shiftsByGroup = new int[groups.groupIds().length];
    for (int position = 0; position < count; position++) {
      shiftsByGroup[order[position]] = shifts[position];
    }
    return shiftsByGroup;
  }
}
