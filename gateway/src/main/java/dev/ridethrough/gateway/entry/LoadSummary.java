package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.time.TimeRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;

/**
 * A superset, of bounded size, of the records of one load of {@code ridethrough ingest}. Each list
 * of hashes is sorted, and is either complete or empty.
 *
 * @param producerId empty for loads of which only the event times are known
 * @param keyHashes of the partition keys
 */
public record LoadSummary(
    String producerId, TimeRange eventTimes, LongList keyHashes, LongList recordHashes) {
  public static final int MAX_KEY_COUNT = 32_768;
  public static final int MAX_RECORD_COUNT = 4_096;
  public static final int MAX_ENCODED_BYTES =
      (MAX_KEY_COUNT + MAX_RECORD_COUNT) * Long.BYTES + 1_024;

  public static LoadSummary readFrom(ByteReader reader) {
    return new LoadSummary(
        reader.readString(),
        new TimeRange(reader.readVarLong(), reader.readVarLong()),
        readHashes(reader, MAX_KEY_COUNT),
        readHashes(reader, MAX_RECORD_COUNT));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(producerId);
    writer.writeVarLong(eventTimes.startMillis()).writeVarLong(eventTimes.endMillis());
    writer.writeList(keyHashes, writer::writeLong);
    writer.writeList(recordHashes, writer::writeLong);
  }

  public boolean mayContainRecord(long timeMillis, long keyHash, long recordHash) {
    return eventTimes.startMillis() <= timeMillis
        && timeMillis < eventTimes.endMillis()
        && mayContainHash(keyHashes, keyHash)
        && mayContainHash(recordHashes, recordHash);
  }

  public boolean mayShareRecord(LoadSummary other) {
    return eventTimes.startMillis() < other.eventTimes.endMillis()
        && other.eventTimes.startMillis() < eventTimes.endMillis()
        && (other.keyHashes.isEmpty()
            || other.keyHashes.longStream().anyMatch(hash -> mayContainHash(keyHashes, hash)));
  }

  public boolean coversSummary(LoadSummary other) {
    return eventTimes.startMillis() <= other.eventTimes.startMillis()
        && other.eventTimes.endMillis() <= eventTimes.endMillis()
        && coversHashes(keyHashes, other.keyHashes)
        && coversHashes(recordHashes, other.recordHashes);
  }

  public int countHashes() {
    return keyHashes.size() + recordHashes.size();
  }

  private static boolean coversHashes(LongList hashes, LongList otherHashes) {
    return otherHashes.isEmpty()
        ? hashes.isEmpty()
        : otherHashes.longStream().allMatch(hash -> mayContainHash(hashes, hash));
  }

  private static boolean mayContainHash(LongList hashes, long hash) {
    return hashes.isEmpty() || Collections.binarySearch(hashes, hash) >= 0;
  }

  private static LongList readHashes(ByteReader reader, int maxCount) {
    LongList hashes = new LongArrayList(reader.readList(reader::readLong));
    if (hashes.size() > maxCount) {
      throw new FormatException("hashCount=%d exceeds %d".formatted(hashes.size(), maxCount));
    }
    return hashes;
  }
}
