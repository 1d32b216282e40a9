package dev.ridethrough.worker.state.segment;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.array.IntegerCodec;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.vector.KeyTable;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The stored form of exact segments, which refers to no dictionary. It has the keys of all
 * segments, and then for each segment its keys' indexes, unless it has all, and its measures.
 */
public final class SegmentCodec {
  /** One segment. Slot {@code i} of {@code measures} belongs to key {@code keyIndexes[i]}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Entries(int[] keyIndexes, MeasureColumn[] measures) {}

  private SegmentCodec() {}

  /**
   * Writes the sum of each list of disjoint segments. Each sum must have a row. Throws
   * IllegalArgumentException for a segment that is not exact.
   */
  public static void writeSums(ByteWriter writer, SegmentOwner state, List<List<Segment>> sums) {
    List<KeySlots> slotsBySum = sums.stream().map(parts -> addExactSegments(state, parts)).toList();
    BitVector keys = new BitVector();
    slotsBySum.forEach(slots -> slots.collectKeyIds(keys));
    int[] keyIds = keys.listIndexes();
    state.getDictionary().writeKeys(writer, keyIds);

    writer.writeList(
        slotsBySum,
        slots -> {
          int[] presentSlots = slots.getPresentSlots().listIndexes();
          boolean hasAllKeys = slots.isDense() && presentSlots.length == keyIds.length;
          writer.writeBoolean(hasAllKeys);
          if (!hasAllKeys) {
            writer.writeVarLong(presentSlots.length);
            IntegerCodec.writeInts(writer, keys.findRanks(slots.listKeyIds()), presentSlots.length);
          }
          MeasureColumn.writeColumns(
              writer,
              MeasureColumn.selectSlots(slots.getMeasures(), presentSlots),
              presentSlots.length);
        });
  }

  /** Reads the sums as new segments of {@code state}, which must have no buffered rows. */
  public static List<Segment> readSums(ByteReader reader, SegmentOwner state) {
    int[] keyIds = state.getDictionary().resolveKeys(reader);
    return readEntries(reader, state.getSchema(), keyIds.length).stream()
        .map(
            entries ->
                createSegment(
                    state,
                    IntMapping.selectValues(keyIds, entries.keyIndexes()),
                    entries.measures()))
        .toList();
  }

  /**
   * As {@link #readSums}, for the keys whose ascending IDs {@code selector} returns. A sum may be
   * empty.
   */
  public static List<Segment> readSelectedSums(
      ByteReader reader, SegmentOwner state, Function<KeyDictionary, int[]> selector) {
    KeyDictionary stored = new KeyDictionary(state.getSchema());
    stored.appendKeys(reader);
    int[] selected = selector.apply(stored);
    ByteWriter keys = new ByteWriter();
    stored.writeKeys(keys, selected);
    int[] resolvedIds = state.getDictionary().resolveKeys(new ByteReader(keys.toByteArray()));
    int[] keyIds = new int[stored.getKeyCount()];
    Arrays.fill(keyIds, KeyTable.ABSENT);
    for (int index = 0; index < selected.length; index++) {
      keyIds[selected[index]] = resolvedIds[index];
    }
    return readEntries(reader, state.getSchema(), keyIds.length).stream()
        .map(
            entries -> {
              int[] entryIds = IntMapping.selectValues(keyIds, entries.keyIndexes());
              int[] slots =
                  IntStream.range(0, entryIds.length)
                      .filter(slot -> entryIds[slot] != KeyTable.ABSENT)
                      .toArray();
              // A sum without keys has rows that failed the filter, so its window needs a result.
              return slots.length == 0 && entryIds.length > 0
                  ? state.createSegment()
                  : createSegment(
                      state,
                      IntMapping.selectValues(entryIds, slots),
                      MeasureColumn.selectSlots(entries.measures(), slots));
            })
        .toList();
  }

  private static Segment createSegment(SegmentOwner state, int[] keyIds, MeasureColumn[] measures) {
    KeySlots slots = new KeySlots(state.getSchema().measureKinds());
    slots.addEntries(keyIds, measures, state.getAggregatedKeyCount());
    return new Segment(state, slots, true, false);
  }

  /** Decodes as {@link #readSums} does, but indexes no key, and returns only the count of sums. */
  public static int verifySums(ByteReader reader, AggregationSchema schema) {
    return readEntries(reader, schema, new KeyDictionary(schema).readKeyRows(reader).getRowCount())
        .size();
  }

  private static List<Entries> readEntries(
      ByteReader reader, AggregationSchema schema, int keyCount) {
    Supplier<int[]> indexReader =
        () ->
            reader.readBoolean()
                ? IntMapping.createIdentity(keyCount)
                : IntegerCodec.readInts(
                    reader, IntegerCodec.checkRange(reader.readVarLong(), keyCount + 1), keyCount);
    return reader.readList(
        () -> {
          int[] keyIndexes = indexReader.get();
          return new Entries(
              keyIndexes,
              MeasureColumn.readColumns(reader, schema.measureKinds(), keyIndexes.length));
        });
  }

  private static KeySlots addExactSegments(SegmentOwner state, List<Segment> parts) {
    Segment sum = Snapshot.addSegments(state, parts);
    if (!sum.isExact() || sum.isEmpty()) {
      throw new IllegalArgumentException(
          "a stored segment has exact=%s and empty=%s".formatted(sum.isExact(), sum.isEmpty()));
    }
    return sum.getSlots();
  }
}
