package dev.ridethrough.broker.store;

import dev.ridethrough.core.block.SequenceRanges;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A mutable set of the entries of one partition. It normally holds one range for each writer. */
final class EntryIds {
  private final SortedMap<Long, SequenceRanges> sequencesByWriter = new TreeMap<>();

  static EntryIds readFrom(ByteReader reader) {
    EntryIds ids = new EntryIds();
    for (int count = reader.readVarInt(); count > 0; count--) {
      ids.sequencesByWriter.put(reader.readLong(), SequenceRanges.readFrom(reader));
    }
    ids.sequencesByWriter.values().removeIf(SequenceRanges::isEmpty);
    return ids;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(sequencesByWriter.size());
    sequencesByWriter.forEach(
        (writerId, sequences) -> sequences.writeTo(writer.writeLong(writerId)));
  }

  boolean isEmpty() {
    return sequencesByWriter.isEmpty();
  }

  long countEntries() {
    return sequencesByWriter.values().stream().mapToLong(SequenceRanges::countSequences).sum();
  }

  boolean containsEntry(EntryHeader header) {
    return containsId(header.writerId(), header.sequence());
  }

  void addEntry(EntryHeader header) {
    addRange(header.writerId(), header.sequence(), header.sequence() + 1);
  }

  /** Adds the sequences {@code [start, end)}, if there are any. */
  void addRange(long writerId, long start, long end) {
    if (start < end) {
      sequencesByWriter.computeIfAbsent(writerId, _ -> new SequenceRanges()).addRange(start, end);
    }
  }

  void removeEntry(EntryHeader header) {
    SequenceRanges sequences = sequencesByWriter.get(header.writerId());
    if (sequences != null) {
      sequences.removeRange(header.sequence(), header.sequence() + 1);
      if (sequences.isEmpty()) {
        sequencesByWriter.remove(header.writerId());
      }
    }
  }

  /** Returns this set. */
  EntryIds addAll(EntryIds other) {
    other.sequencesByWriter.forEach(
        (writerId, sequences) ->
            sequencesByWriter
                .computeIfAbsent(writerId, _ -> new SequenceRanges())
                .addAll(sequences));
    return this;
  }

  /** Returns this set. */
  EntryIds removeAll(EntryIds other) {
    if (isEmpty() || other.isEmpty()) {
      return this;
    }
    sequencesByWriter.forEach(
        (writerId, sequences) -> {
          SequenceRanges removed = other.sequencesByWriter.get(writerId);
          if (removed != null) {
            sequences.removeAll(removed);
          }
        });
    sequencesByWriter.values().removeIf(SequenceRanges::isEmpty);
    return this;
  }

  /** Returns this set. */
  EntryIds retainAll(EntryIds other) {
    return isEmpty() ? this : removeAll(copyIds().removeAll(other));
  }

  EntryIds copyIds() {
    return new EntryIds().addAll(this);
  }

  /** Passes on each writer's ID and lowest sequence. */
  void visitFirstIds(BiConsumer<Long, Long> visitor) {
    sequencesByWriter.forEach(
        (writerId, sequences) -> visitor.accept(writerId, sequences.getFirstSequence()));
  }

  /** Passes on the ID and the lowest sequence of one writer, if the set has any of its entries. */
  void visitFirstId(long writerId, BiConsumer<Long, Long> visitor) {
    SequenceRanges sequences = sequencesByWriter.get(writerId);
    if (sequences != null) {
      visitor.accept(writerId, sequences.getFirstSequence());
    }
  }

  /** Returns the number of writers whose lowest sequence in this set is also in {@code other}. */
  int countFirstIdsIn(EntryIds other) {
    int count = 0;
    for (Map.Entry<Long, SequenceRanges> writer : sequencesByWriter.entrySet()) {
      count += other.containsId(writer.getKey(), writer.getValue().getFirstSequence()) ? 1 : 0;
    }
    return count;
  }

  private boolean containsId(long writerId, long sequence) {
    SequenceRanges sequences = sequencesByWriter.get(writerId);
    return sequences != null && sequences.containsRange(sequence, sequence + 1);
  }
}
