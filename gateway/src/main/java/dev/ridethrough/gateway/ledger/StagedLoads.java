package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.entry.TableCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The atomic loads of a job's tables whose last part has not been committed. */
public final class StagedLoads {
  /** A load without a part for this long is dropped, so that its rows can be fenced. */
  public static final long TIMEOUT_MILLIS = 600_000;

  /** With this limit for all loads, a publication fits in a log record. */
  public static final int MAX_OFFSET_COUNT = 65_536;

  private record Load(
      int tableIndex, long partCount, long lastMillis, List<List<Long>> offsetsByShard) {}

  private final SortedMap<Long, Load> loadsById = new TreeMap<>();

  /** Returns whether the earlier parts of {@code part} are staged, and there is room for more. */
  public boolean canAddPart(TableCommit.Part part) {
    Load load = loadsById.get(part.loadId());
    return (part.index() == 0 || (load != null && load.partCount == part.index()))
        && countOffsets() + loadsById.size() < MAX_OFFSET_COUNT;
  }

  public boolean hasLoad(long loadId) {
    return loadsById.containsKey(loadId);
  }

  /** Requires {@link #canAddPart}. Returns the offsets of all parts so far, by shard. */
  List<List<Long>> addPart(TableCommit commit, TableCommit.Part part, long appendTimeMillis) {
    Load earlier = loadsById.remove(part.loadId());
    List<List<Long>> offsetsByShard = new ArrayList<>();
    for (List<Long> offsets : commit.offsetsByShard()) {
      List<Long> earlierOffsets =
          earlier == null || part.index() == 0
              ? List.of()
              : earlier.offsetsByShard.get(offsetsByShard.size());
      offsetsByShard.add(Stream.concat(earlierOffsets.stream(), offsets.stream()).toList());
    }
    if (!part.isLast()) {
      loadsById.put(
          part.loadId(),
          new Load(commit.tableIndex(), part.index() + 1, appendTimeMillis, offsetsByShard));
    }
    return offsetsByShard;
  }

  void removeExpiredLoads(long appendTimeMillis) {
    loadsById
        .values()
        .removeIf(load -> Math.abs(appendTimeMillis - load.lastMillis) > TIMEOUT_MILLIS);
  }

  /** Returns Long.MAX_VALUE if no load has rows in {@code shard}. */
  long findMinOffset(int shard) {
    return loadsById.values().stream()
        .flatMap(load -> load.offsetsByShard.get(shard).stream())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  int countOffsets() {
    return loadsById.values().stream()
        .flatMap(load -> load.offsetsByShard.stream())
        .mapToInt(List::size)
        .sum();
  }

  void readFrom(ByteReader reader) {
    for (int count = reader.readVarInt(); count > 0; count--) {
      loadsById.put(
          reader.readLong(),
          new Load(
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readSignedVarLong(),
              reader.readList(() -> reader.readList(reader::readVarLong))));
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(loadsById.size());
    loadsById.forEach(
        (id, load) ->
            writer
                .writeLong(id)
                .writeVarLong(load.tableIndex)
                .writeVarLong(load.partCount)
                .writeSignedVarLong(load.lastMillis)
                .writeList(
                    load.offsetsByShard,
                    offsets -> writer.writeList(offsets, writer::writeVarLong)));
  }
}
