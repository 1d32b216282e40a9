package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.result.codec.ResultRecord;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The fragments of one candidate that the index has seen, without their payload. */
final class CandidateAssembly {
  @SuppressWarnings("ArrayRecordComponent")
  private record Part(long offset, int byteCount, byte[] groupStatuses) {}

  private final SortedMap<Integer, Part> partsByIndex = new TreeMap<>();

  static CandidateAssembly readFrom(ByteReader reader) {
    CandidateAssembly assembly = new CandidateAssembly();
    for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
      assembly.partsByIndex.put(
          reader.readVarInt(),
          new Part(reader.readVarLong(), reader.readVarInt(), reader.readBytes()));
    }
    return assembly;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(partsByIndex.size());
    partsByIndex.forEach(
        (index, part) ->
            writer
                .writeVarLong(index)
                .writeVarLong(part.offset())
                .writeVarLong(part.byteCount())
                .writeBytes(part.groupStatuses()));
  }

  /** Returns whether the candidate is now complete. */
  boolean addFragment(long offset, ResultRecord.Candidate candidate) {
    ResultRecord.Fragment fragment = candidate.payload();
    partsByIndex.put(
        fragment.index(), new Part(offset, fragment.bytes().length, candidate.groupStatuses()));
    return partsByIndex.size() == fragment.count();
  }

  List<Long> listOffsets() {
    return List.copyOf(partsByIndex.values().stream().map(Part::offset).toList());
  }

  long sumByteCounts() {
    return partsByIndex.values().stream().mapToLong(Part::byteCount).sum();
  }

  byte[] joinGroupStatuses() {
    ByteWriter writer = new ByteWriter();
    for (Part part : partsByIndex.values()) {
      writer.writeRawBytes(part.groupStatuses(), 0, part.groupStatuses().length);
    }
    return writer.toByteArray();
  }
}
