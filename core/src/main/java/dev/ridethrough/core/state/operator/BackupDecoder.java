package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.plan.Measure;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Restores a segment from what {@link BackupEncoder} wrote. */
final class BackupDecoder {
  private BackupDecoder() {}

  static boolean readExactFlag(ByteReader reader) {
    reader.checkVersion("backup", BackupEncoder.VERSION);
    return reader.readBoolean();
  }

  static Segment decodeBackup(AggregationState state, byte[] bytes) {
    List<Measure.Kind> kinds = state.getSchema().measureKinds();
    KeyDictionary dictionary = state.getDictionary();
    ByteReader reader = new ByteReader(bytes);
    boolean exact = readExactFlag(reader);
    int[] keyIds = readKeys(reader, dictionary);
    int[] valuePositions = IntegerCodec.readIndexes(reader, keyIds.length);
    int[] keyGroups = dictionary.listGroupIds(keyIds);
    IdNumbering numbering = new IdNumbering(dictionary.getGroupCount(), keyIds.length);
    numbering.resolveIds(keyGroups, keyGroups.length);
    int[] groupIds = numbering.listIds();
    @Nullable Omission[] omissions = Omission.readOmissions(reader, groupIds.length, kinds.size());
    int[][] shifts = new int[kinds.size()][];
    Arrays.setAll(
        shifts, _ -> IntegerCodec.readInts(reader, groupIds.length, RoundingPolicy.MAX_SHIFT + 1));
    MeasureColumn[] values = MeasureColumn.readColumns(reader, kinds, valuePositions.length);
    int[] valueGroups = IntMapping.selectAscending(keyGroups, valuePositions);
    for (int index = 0; index < values.length; index++) {
      values[index].dequantizeBounds(valueGroups, shifts[index]);
    }

    Segment segment = state.createSegment();
    for (int group = 0; group < groupIds.length; group++) {
      if (omissions[group] != null) {
        segment.getOmissions().put(groupIds[group], omissions[group]);
      }
    }
    if (!segment.getOmissions().isEmpty()) {
      Snapshot.addOmittedBounds(state.getSchema(), values, valueGroups, omissions, -1);
    }
    int[] valueKeyIds = IntMapping.selectAscending(keyIds, valuePositions);
    if (valueKeyIds.length < keyIds.length) {
      // A member without a kept value stores 0, which is not NULL.
      segment.addEntries(keyIds, MeasureColumn.createZeros(kinds, keyIds.length), exact);
    }
    segment.addEntries(valueKeyIds, values, exact);
    return segment;
  }

  private static int[] readKeys(ByteReader reader, KeyDictionary dictionary) {
    int heldKeyCount = reader.readVarInt();
    if (heldKeyCount > dictionary.getKeyCount()) {
      throw new FormatException(
          "backup has heldKeyCount=%d, but the dictionary has keyCount=%d"
              .formatted(heldKeyCount, dictionary.getKeyCount()));
    }
    int[] heldIds = IntegerCodec.readIndexes(reader, heldKeyCount);
    int[] inlineIds = dictionary.resolveKeys(reader);
    int[] keyIds = Arrays.copyOf(heldIds, heldIds.length + inlineIds.length);
    System.arraycopy(inlineIds, 0, keyIds, heldIds.length, inlineIds.length);
    return keyIds;
  }
}
