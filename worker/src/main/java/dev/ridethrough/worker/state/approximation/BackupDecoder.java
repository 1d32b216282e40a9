package dev.ridethrough.worker.state.approximation;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.BitmapCodec;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.array.IntegerCodec;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.segment.KeyDictionary;
import dev.ridethrough.worker.state.segment.KeySlots;
import dev.ridethrough.worker.state.segment.Segment;
import dev.ridethrough.worker.state.segment.SegmentOwner;
import dev.ridethrough.worker.state.segment.SlotGroups;
import dev.ridethrough.worker.state.segment.Summary;
import java.util.List;

/** Restores what {@link BackupEncoder} wrote, directly into the arrays of a segment. */
public final class BackupDecoder {

  private final ByteReader reader;
  private final SlotGroups groups;
  private final int slotCount;

  private BackupDecoder(ByteReader reader, SlotGroups groups, int slotCount) {
    this.reader = reader;
    this.groups = groups;
    this.slotCount = slotCount;
  }

  /** {@code backups} are a whole backup and its increments, each of which replaces some keys. */
  public static Segment decodeBackups(SegmentOwner state, List<byte[]> backups) {
    KeySlots slots = KeySlots.createDense(state.getSchema().measureKinds());
    boolean exact = true;
    boolean empty = true;
    for (int index = 0; index < backups.size(); index++) {
      ByteReader reader = new ByteReader(backups.get(index));
      BackupHeader header = BackupHeader.readFrom(reader);
      exact &= header.exact();
      empty &= header.empty();
      int keyCount = readKeyCount(reader, state.getDictionary());
      int slotCount = IntegerCodec.checkRange(reader.readVarLong(), keyCount + 1);
      int[] keyIds = reader.readOptional(() -> IntegerCodec.readInts(reader, slotCount, keyCount));
      boolean isSummary = header.omitsValues();
      if (header.incremental() != index > 0
          || ((keyIds != null || isSummary) && backups.size() > 1)
          || (isSummary && (keyIds != null || !state.getSchema().hasMembers()))) {
        throw new FormatException(
            "backup at index=%d of count=%d has %s and sparse=%s"
                .formatted(index, backups.size(), header, keyIds != null));
      }
      BackupDecoder decoder =
          new BackupDecoder(reader, SlotGroups.fromSlots(state, slotCount, keyIds), slotCount);
      if (isSummary) {
        return new Segment(state, decoder.readSummary(state.getSchema().measureKinds()));
      }
      decoder.readSlots(slots);

      if (keyIds != null) {
        MeasureColumn[] measures = slots.getMeasures();
        slots = new KeySlots(state.getSchema().measureKinds());
        slots.addEntries(keyIds, measures, state.getDictionary().getKeyCount());
      }
    }
    return new Segment(state, slots, exact, empty);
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

  private void readSlots(KeySlots slots) {
    slots.ensureCapacity(slotCount);
    BitVector listedSlots = readBits();
    slots.getPresentSlots().addAll(listedSlots);
    for (MeasureColumn column : slots.getMeasures()) {
      readColumn(column, listedSlots.subtractBits(readBits()), groups.groupOfSlot());
    }
  }

  private Summary readSummary(List<Measure.Kind> kinds) {
    BitVector keys = readBits();
    BitVector keptKeys = readBits().intersectBits(keys);
    int[] keptIds = keptKeys.listIndexes();
    int[] keptGroups = IntMapping.selectValues(groups.groupOfSlot(), keptIds);
    MeasureColumn[] values = MeasureColumn.createColumns(kinds, keptIds.length);
    long[] limits = new long[values.length];
    for (int index = 0; index < values.length; index++) {
      limits[index] = reader.readVarLong() & Long.MAX_VALUE;
      readColumn(values[index], BitVector.createFull(keptIds.length), keptGroups);
    }
    return new Summary(kinds, keys, keys.subtractBits(keptKeys), limits, keptIds, values);
  }

  private void readColumn(MeasureColumn column, BitVector nonNullSlots, int[] groupOfSlot) {
    new BackupColumn(nonNullSlots, groupOfSlot, reader.readOptional(this::readShifts))
        .readColumn(reader, column);
    column.markOverwritten(nonNullSlots);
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
