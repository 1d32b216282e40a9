package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A mutable set of blocks of one log partition, each named by its series and sequence. */
public record BlockSet(NavigableMap<Series, SequenceRanges> sequencesBySeries) {
  public BlockSet() {
    this(new TreeMap<>());
  }

  public static BlockSet readFrom(ByteReader reader) {
    BlockSet blocks = new BlockSet();
    for (int count = reader.readVarInt(); count > 0; count--) {
      blocks.sequencesBySeries.put(Series.readFrom(reader), SequenceRanges.readFrom(reader));
    }
    return blocks;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeList(
        sequencesBySeries.entrySet(),
        entry -> {
          entry.getKey().writeTo(writer);
          entry.getValue().writeTo(writer);
        });
  }

  public void addBlock(Block block) {
    openSeries(block.getSeries()).addRange(block.getSequence(), block.getSequence() + 1);
  }

  public void addSequences(Series series, SequenceRanges sequences) {
    openSeries(series).addAll(sequences);
  }

  public void addAll(BlockSet other) {
    other.sequencesBySeries.forEach(this::addSequences);
  }

  public boolean containsBlock(Block block) {
    SequenceRanges sequences = sequencesBySeries.get(block.getSeries());
    return sequences != null
        && sequences.containsRange(block.getSequence(), block.getSequence() + 1);
  }

  /** Returns the panes of the series in which this set has a block that {@code other} lacks. */
  public TimeRanges findPanesMissingFrom(BlockSet other) {
    List<TimeRange> spans = new ArrayList<>();
    sequencesBySeries.forEach(
        (series, sequences) -> {
          SequenceRanges otherSequences = other.sequencesBySeries.get(series);
          if (otherSequences == null || !otherSequences.containsAll(sequences)) {
            spans.add(new TimeRange(series.startMillis(), series.endMillis()));
          }
        });
    return TimeRanges.EMPTY.addRanges(new TimeRanges(spans));
  }

  /** Removes the series that end by {@code timeMillis}. */
  public void removeSeriesBefore(long timeMillis) {
    sequencesBySeries.headMap(Series.createBoundary(timeMillis)).clear();
  }

  private SequenceRanges openSeries(Series series) {
    return sequencesBySeries.computeIfAbsent(series, _ -> new SequenceRanges());
  }
}
