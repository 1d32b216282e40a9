package dev.ridethrough.cli.load;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.gateway.entry.LoadSummary;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Iterator;

/**
 * Identifies each valid record of an input by a hash of its values in the job's submitted columns.
 * So a record is the same in any format, and with any undeclared columns, such as a row number.
 * Ledgers store these hashes, so their definition must not change.
 */
final class RecordHashes implements Closeable {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  record HashedRecord(long hash, long timeMillis, long keyHash, int fileIndex, long line) {}

  private final SourcePlan source;
  private final HashStream64 recordHash = HASHER.hashStream();

  /** The sort key is the hash, and the text is the event time and the key's hash. */
  private final RecordSorter sorter;

  private final ByteBuffer text = ByteBuffer.allocate(2 * Long.BYTES);

  /** Each stops growing once it exceeds its limit in a summary. */
  private final LongSet keyHashes = new LongOpenHashSet();

  private final LongSet recordHashes = new LongOpenHashSet();

  RecordHashes(SourcePlan submittedSource, Path temporaryDirectory, long memoryBytes) {
    source = submittedSource;
    sorter = new RecordSorter(temporaryDirectory, memoryBytes);
  }

  void addRecord(FileRecord record, RowBatch batch, int row) {
    recordHash.reset();
    for (int column = 0; column < source.columns().size(); column++) {
      ColumnVector vector = batch.getColumn(column);
      recordHash.putBoolean(vector.isNull(row));
      if (!vector.isNull(row)) {
        recordHash.putLong(hashValue(vector, row));
      }
    }
    long hash = recordHash.getAsLong();
    long keyHash = hashValue(batch.getColumn(source.partitionKeyIndex()), row);
    if (keyHashes.size() <= LoadSummary.MAX_KEY_COUNT) {
      keyHashes.add(keyHash);
    }
    if (recordHashes.size() <= LoadSummary.MAX_RECORD_COUNT) {
      recordHashes.add(hash);
    }
    text.clear().putLong(record.timeMillis()).putLong(keyHash);
    sorter.addRecord(new FileRecord(hash, record.fileIndex(), record.line(), text.array()));
  }

  /** Iterates in order of the hashes, and invalidates any earlier iterator. */
  Iterator<HashedRecord> iterateSorted() throws IOException {
    Iterator<FileRecord> records = sorter.iterateSorted();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return records.hasNext();
      }

      @Override
      public HashedRecord next() {
        FileRecord record = records.next();
        ByteBuffer fields =
            ByteBuffer.wrap(record.bytes(), record.textOffset(), record.textLength());
        return new HashedRecord(
            record.timeMillis(),
            fields.getLong(),
            fields.getLong(),
            record.fileIndex(),
            record.line());
      }
    };
  }

  LoadSummary createSummary(String producerId, TimeRange eventTimes) {
    return new LoadSummary(
        producerId,
        eventTimes,
        sortIfComplete(keyHashes, LoadSummary.MAX_KEY_COUNT),
        sortIfComplete(recordHashes, LoadSummary.MAX_RECORD_COUNT));
  }

  @Override
  public void close() throws IOException {
    sorter.close();
  }

  private static LongList sortIfComplete(LongSet hashes, int maxCount) {
    return hashes.size() > maxCount
        ? LongList.of()
        : LongArrayList.toList(hashes.longStream().sorted());
  }

  private static long hashValue(ColumnVector vector, int row) {
    return vector.isText()
        ? HASHER.hashBytesToLong(
            vector.getTextBytes(), vector.getTextOffset(row), vector.getTextLength(row))
        : HASHER.hashLongToLong(vector.getLong(row));
  }
}
