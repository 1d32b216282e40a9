package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteWriter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Joins {@link RecordFragment}s, which may arrive in any order, and repeatedly. */
public final class FragmentAssembler {
  /** Beyond this, the oldest incomplete record is dropped. Gateways repeat a needed one. */
  private static final int MAX_RECORD_COUNT = 8;

  private final SequencedMap<Integer, SortedMap<Integer, byte[]>> partsByChecksum =
      new LinkedHashMap<>();

  /** Returns the encoded record once it is complete, and else null. */
  public byte @Nullable [] addFragment(RecordFragment fragment) {
    SortedMap<Integer, byte[]> parts =
        partsByChecksum.computeIfAbsent(fragment.checksum(), _ -> new TreeMap<>());
    parts.put(fragment.index(), fragment.bytes());
    if (parts.size() < fragment.count()) {
      if (partsByChecksum.size() > MAX_RECORD_COUNT) {
        partsByChecksum.pollFirstEntry();
      }
      return null;
    }
    partsByChecksum.remove(fragment.checksum());
    ByteWriter writer = new ByteWriter();
    parts.values().forEach(part -> writer.writeRawBytes(part, 0, part.length));
    return writer.toByteArray();
  }
}
