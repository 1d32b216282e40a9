package dev.ridethrough.worker.state.approximation;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.segment.KeyDictionary;
import dev.ridethrough.worker.state.segment.Segment;
import dev.ridethrough.worker.state.segment.SegmentOwner;
import dev.ridethrough.worker.state.segment.Snapshot;
import dev.ridethrough.worker.state.segment.Summary;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A backup of a slice that refers to no key dictionary. It lists the heavy members with their
 * values, and the light members that a later pane of the slice, the <em>key pane</em>, lacks. The
 * standby reads that pane anyway, and gives each unlisted key in it the interval of a light member.
 * That interval contains 0, so it also holds for a key that only the key pane has. The sum of both
 * therefore has exactly the true keys. See {@code journal/self-contained-backups.md}.
 */
public final class SelfContainedBackup {
  private SelfContainedBackup() {}

  /**
   * Returns nothing if the backup would list more than {@code maxKeyCount} keys.
   *
   * @param keyPane the rows that the key pane has so far
   */
  public static Optional<byte[]> encodeBackup(
      SegmentOwner state,
      List<Segment> parts,
      Completeness completeness,
      Segment keyPane,
      int maxKeyCount) {
    BitVector paneKeys = keyPane.findNonNullKeys();
    Snapshot snapshot = Snapshot.fromSegments(state, parts);
    OmissionPolicy.Selection omission =
        OmissionPolicy.createOptimistic(snapshot, completeness).selectSlots();
    BitVector keptKeys = snapshot.table().presentSlots().subtractBits(omission.slots());
    BitVector lightKeys = omission.slots().subtractBits(paneKeys);
    if (omission.slots().countBits() == 0
        || keptKeys.countBits() + lightKeys.countBits() > maxKeyCount) {
      return Optional.empty();
    }
    int[] keptIds = keptKeys.listIndexes();
    ByteWriter writer = new ByteWriter();
    new BackupHeader(false, false, true, false).writeTo(writer);
    snapshot.dictionary().writeKeys(writer, lightKeys.listIndexes());
    snapshot.dictionary().writeKeys(writer, keptIds);
    MeasureColumn.writeColumns(
        writer, MeasureColumn.selectSlots(snapshot.table().measures(), keptIds), keptIds.length);
    for (long limit : omission.limitsByMeasure()) {
      writer.writeVarLong(limit);
    }
    snapshot.tracker().setOmittedKeys(omission.slots());
    return Optional.of(writer.toByteArray());
  }

  /**
   * Adds the listed keys to the dictionary, and returns the backup's rows. They are valid only in a
   * sum with {@code keyPane}, which must have at least the rows that it had at the encoding.
   */
  public static Segment decodeBackup(SegmentOwner state, byte[] backup, Segment keyPane) {
    BitVector keys = keyPane.findNonNullKeys();
    ByteReader reader = new ByteReader(backup);
    BackupHeader.readFrom(reader);
    KeyDictionary dictionary = state.getDictionary();
    int[] lightIds = dictionary.resolveKeys(reader);
    int[] listedIds = dictionary.resolveKeys(reader);
    BitVector keptKeys = new BitVector();
    keptKeys.setBits(listedIds, listedIds.length, dictionary.getKeyCount());
    if (keptKeys.countBits() != listedIds.length) {
      throw new FormatException("a self-contained backup lists a key twice");
    }
    keys.setBits(lightIds, lightIds.length, dictionary.getKeyCount());
    keys.addAll(keptKeys);

    List<Measure.Kind> kinds = state.getSchema().measureKinds();
    MeasureColumn[] values = MeasureColumn.createColumns(kinds, listedIds.length);
    MeasureColumn.addColumns(
        values,
        keptKeys.findRanks(listedIds),
        MeasureColumn.readColumns(reader, kinds, listedIds.length));
    long[] limits = new long[kinds.size()];
    Arrays.setAll(limits, _ -> reader.readVarLong() & Long.MAX_VALUE);
    return new Segment(
        state,
        new Summary(
            kinds, keys, keys.subtractBits(keptKeys), limits, keptKeys.listIndexes(), values));
  }
}
