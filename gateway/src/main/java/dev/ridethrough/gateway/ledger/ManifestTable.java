package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.RevisionManifest;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.block.SequenceRanges;
import dev.ridethrough.core.block.Series;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.control.LogCapacity;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.OffsetHints;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LegacyCommand;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of the ledger's state that lists the committed blocks of the panes that results still
 * need. It also fixes the offsets before which the input may be trimmed, and from then on admits no
 * block before them.
 */
public final class ManifestTable {
  /** The count of (series, log partition) pairs at which gateways refuse further records. */
  public static final int MAX_ENTRY_COUNT = LogCapacity.MAX_MANIFEST_ENTRY_COUNT;

  private static final long SERIES_BYTES = 128;
  private static final long ENTRY_BYTES = 144;

  private static final class Entry {
    final SequenceRanges sequences = new SequenceRanges();
    long firstOffset = Long.MAX_VALUE;
  }

  private final NavigableMap<Series, SortedMap<Integer, Entry>> entries = new TreeMap<>();

  /** For each log partition, an offset that the log has reached. */
  private long[] endOffsets;

  private long[] trimOffsets;

  /** Offsets that precede the manifests of the panes from a time on. */
  private final OffsetHints manifestOffsets = new OffsetHints();

  private long releasedMillis;
  private int entryCount;
  private long blockCount;

  ManifestTable(int logPartitionCount) {
    endOffsets = new long[logPartitionCount];
    trimOffsets = new long[logPartitionCount];
  }

  /** Adds the empty log partitions that an update has created. */
  void addLogPartitions(int logPartitionCount) {
    if (logPartitionCount > endOffsets.length) {
      endOffsets = Arrays.copyOf(endOffsets, logPartitionCount);
      trimOffsets = Arrays.copyOf(trimOffsets, logPartitionCount);
      manifestOffsets
          .listHints()
          .forEach(
              hint ->
                  manifestOffsets.addHint(
                      new OffsetHints.Hint(hint.timeMillis(), padOffsets(hint.offsets()))));
    }
  }

  public int getLogPartitionCount() {
    return endOffsets.length;
  }

  private List<Long> padOffsets(List<Long> offsets) {
    return Stream.concat(offsets.stream(), Stream.generate(() -> 0L))
        .limit(endOffsets.length)
        .toList();
  }

  void readFrom(ByteReader reader) {
    releasedMillis = reader.readVarLong();
    Arrays.setAll(endOffsets, _ -> reader.readVarLong());
    Arrays.setAll(trimOffsets, _ -> reader.readVarLong());
    reader
        .readList(
            () -> new OffsetHints.Hint(reader.readVarLong(), reader.readList(reader::readVarLong)))
        .forEach(manifestOffsets::addHint);
    for (int seriesCount = reader.readVarInt(); seriesCount > 0; seriesCount--) {
      Series series = Series.readFrom(reader);
      for (int count = reader.readVarInt(); count > 0; count--) {
        SequenceRanges sequences = openEntry(series, reader.readVarInt(), reader.readVarLong());
        sequences.addAll(SequenceRanges.readFrom(reader));
        blockCount += sequences.countSequences();
      }
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(releasedMillis);
    Arrays.stream(endOffsets).forEach(writer::writeVarLong);
    Arrays.stream(trimOffsets).forEach(writer::writeVarLong);
    writer.writeList(
        manifestOffsets.listHints(),
        hint ->
            writer.writeVarLong(hint.timeMillis()).writeList(hint.offsets(), writer::writeVarLong));
    writer.writeVarLong(entries.size());
    entries.forEach(
        (series, byLogPartition) -> {
          series.writeTo(writer);
          writer.writeVarLong(byLogPartition.size());
          byLogPartition.forEach(
              (logPartition, entry) ->
                  entry.sequences.writeTo(
                      writer.writeVarLong(logPartition).writeVarLong(entry.firstOffset)));
        });
  }

  /** Returns whether a block lies before the offset up to which its partition may be trimmed. */
  boolean isTrimmed(BlockRanges blocks) {
    return blocks.rangesBySeries().values().stream()
        .flatMap(ranges -> ranges.entrySet().stream())
        .anyMatch(range -> range.getValue().firstOffset() < trimOffsets[range.getKey()]);
  }

  /**
   * Forgets one partition's offsets, unless its trim offset has changed, as by an earlier reset.
   */
  void resetOffsets(LegacyCommand.ResetOffsets reset) {
    int index = reset.logPartition();
    if (trimOffsets[index] == reset.trimOffset()) {
      trimOffsets[index] = 0;
      endOffsets[index] = 0;
      manifestOffsets.resetPartition(index);
      entries.values().stream()
          .map(byLogPartition -> byLogPartition.get(index))
          .filter(Objects::nonNull)
          .forEach(entry -> entry.firstOffset = 0);
    }
  }

  /** Adds blocks. No manifest may have been created for a pane of their series. */
  void addBlocks(BlockRanges blocks) {
    blocks
        .rangesBySeries()
        .forEach(
            (series, ranges) ->
                ranges.forEach(
                    (logPartition, range) -> {
                      SequenceRanges sequences =
                          openEntry(series, logPartition, range.firstOffset());
                      blockCount -= sequences.countSequences();
                      sequences.addRange(range.firstSequence(), range.endSequence());
                      blockCount += sequences.countSequences();
                      // A log that reports one offset for all appends never reaches a later one.
                      endOffsets[logPartition] =
                          Math.max(endOffsets[logPartition], range.endOffset() - 1);
                    }));
  }

  /** Records that the manifests from {@code previousClosedMillis} on follow the present blocks. */
  void addClose(long previousClosedMillis, long closedMillis) {
    List<Long> offsets = Arrays.stream(endOffsets).boxed().toList();
    manifestOffsets.addHint(new OffsetHints.Hint(previousClosedMillis, offsets));
    manifestOffsets.addHint(new OffsetHints.Hint(closedMillis, offsets));
  }

  /** The offsets may be lower than the known ones in a ledger that was kept in Kafka. */
  void setReachedOffsets(LedgerCommand.ReportOffsets report, long closedMillis) {
    List<Long> offsets = padOffsets(report.offsets());
    Arrays.setAll(endOffsets, offsets::get);
    // After a later close, that close's manifests may precede the reported ones.
    long startMillis = report.endMillis() == closedMillis ? report.startMillis() : closedMillis;
    manifestOffsets.removeAfter(startMillis);
    manifestOffsets.addHint(new OffsetHints.Hint(startMillis, offsets));
  }

  /**
   * Forgets the closed panes before {@code timeMillis}, and permits the trimming of their records.
   */
  void releasePanes(long timeMillis) {
    releasedMillis = Math.max(releasedMillis, timeMillis);
    SortedMap<Series, SortedMap<Integer, Entry>> released =
        entries.headMap(Series.createBoundary(releasedMillis));
    entryCount -= released.values().stream().mapToInt(Map::size).sum();
    blockCount -=
        released.values().stream()
            .flatMap(byLogPartition -> byLogPartition.values().stream())
            .mapToLong(entry -> entry.sequences.countSequences())
            .sum();
    released.clear();
    manifestOffsets.removeBefore(releasedMillis);
    List<Long> offsets = computeStartOffsets(releasedMillis);
    Arrays.setAll(trimOffsets, index -> Math.max(trimOffsets[index], offsets.get(index)));
  }

  /**
   * Returns offsets that precede the committed blocks and the manifests from {@code timeMillis} on.
   */
  public List<Long> computeStartOffsets(long timeMillis) {
    long[] offsets = new long[endOffsets.length];
    Arrays.setAll(offsets, index -> manifestOffsets.findOffset(index, timeMillis));
    for (Map<Integer, Entry> byLogPartition :
        entries.tailMap(Series.createBoundary(timeMillis)).values()) {
      byLogPartition.forEach(
          (index, entry) -> offsets[index] = Math.min(offsets[index], entry.firstOffset));
    }
    return Arrays.stream(offsets).boxed().toList();
  }

  /**
   * Returns each log partition's manifest of the closed, unreleased panes in a range, or none if
   * there is no such pane.
   */
  public List<Manifest> createManifests(long fromMillis, Seal seal) {
    long startMillis = Math.max(fromMillis, releasedMillis);
    if (startMillis >= seal.timeMillis()) {
      return List.of();
    }
    List<BlockSet> blocks = Stream.generate(BlockSet::new).limit(endOffsets.length).toList();
    long[] offsets = endOffsets.clone();
    entries
        .tailMap(Series.createBoundary(startMillis))
        .forEach(
            (series, byLogPartition) -> {
              if (series.startMillis() < seal.timeMillis()) {
                byLogPartition.forEach(
                    (index, entry) -> {
                      blocks.get(index).addSequences(series, entry.sequences);
                      offsets[index] = Math.min(offsets[index], entry.firstOffset);
                    });
              }
            });
    return IntStream.range(0, offsets.length)
        .mapToObj(index -> new Manifest(startMillis, seal, blocks.get(index), offsets[index]))
        .toList();
  }

  /**
   * Lists the late blocks of the open pane at {@code paneStartMillis} before a sealed position. If
   * that has a step, it also lists those committed at later steps.
   */
  public RevisionManifest createRevisionManifest(
      int logPartition, long paneStartMillis, long fromPosition, LatePosition position) {
    BlockSet blocks = new BlockSet();
    long offset = endOffsets[logPartition];
    for (var series :
        entries
            .subMap(
                Series.createBoundary(fromPosition), Series.createBoundary(position.getEndMillis()))
            .entrySet()) {
      Entry entry = series.getValue().get(logPartition);
      if (entry != null) {
        blocks.addSequences(series.getKey(), entry.sequences);
        offset = Math.min(offset, entry.firstOffset);
      }
    }
    return new RevisionManifest(paneStartMillis, fromPosition, position, blocks, offset);
  }

  /**
   * Adds to {@code target} the committed blocks of all writers' series with the panes of {@code
   * series}.
   */
  public void collectBlocks(Series series, int logPartition, BlockSet target) {
    entries
        .subMap(
            series.withWriterId(Long.MIN_VALUE), true, series.withWriterId(Long.MAX_VALUE), true)
        .forEach(
            (sibling, byLogPartition) -> {
              Entry entry = byLogPartition.get(logPartition);
              if (entry != null) {
                target.addSequences(sibling, entry.sequences);
              }
            });
  }

  /** Returns whether the blocks of {@code series} in {@code ranges} are committed or released. */
  public boolean containsBlocks(Series series, Map<Integer, BlockRanges.Range> ranges) {
    return ranges.entrySet().stream()
        .allMatch(
            range -> {
              SequenceRanges sequences = new SequenceRanges();
              sequences.addRange(range.getValue().firstSequence(), range.getValue().endSequence());
              removeKnownSequences(series, range.getKey(), sequences);
              return sequences.isEmpty();
            });
  }

  /** Removes from {@code sequences} the blocks that are committed or released. */
  void removeKnownSequences(Series series, int logPartition, SequenceRanges sequences) {
    Entry entry = entries.getOrDefault(series, Collections.emptySortedMap()).get(logPartition);
    if (series.endMillis() <= releasedMillis) {
      sequences.removeRange(0, Long.MAX_VALUE);
    } else if (entry != null) {
      sequences.removeAll(entry.sequences);
    }
  }

  /** Returns an offset that the log partition had reached before the ledger's latest entry. */
  long getReachedOffset(int logPartition) {
    return endOffsets[logPartition];
  }

  public long getReleasedMillis() {
    return releasedMillis;
  }

  public InputPosition getTrimPosition(int logPartition) {
    return new InputPosition(trimOffsets[logPartition], releasedMillis);
  }

  public long estimateHeapBytes() {
    return SERIES_BYTES * entries.size() + ENTRY_BYTES * entryCount;
  }

  /** Returns the number of committed blocks that have not been released. */
  public long getBlockCount() {
    return blockCount;
  }

  public int getEntryCount() {
    return entryCount;
  }

  private SequenceRanges openEntry(Series series, int logPartition, long firstOffset) {
    Map<Integer, Entry> byLogPartition = entries.computeIfAbsent(series, _ -> new TreeMap<>());
    entryCount += byLogPartition.containsKey(logPartition) ? 0 : 1;
    Entry entry = byLogPartition.computeIfAbsent(logPartition, _ -> new Entry());
    entry.firstOffset = Math.min(entry.firstOffset, firstOffset);
    return entry.sequences;
  }
}
