package dev.ridethrough.runtime.result;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.PooledCache;
import dev.ridethrough.gateway.serving.PayloadReader;
import dev.ridethrough.gateway.serving.ServedResult;
import java.util.UUID;
import java.util.function.IntFunction;

/** Opens versions as rows, with a cache of {@link KeyRangeIndex}es that all readers share. */
public final class RowDecoder {
  /** A smaller version is decoded in about the time of a lookup. */
  private static final long MIN_INDEXED_BYTES = 4 << 10;

  private record VersionKey(UUID jobId, int queryIndex, long windowEndMillis, long version) {}

  private final PooledCache<VersionKey, KeyRangeIndex> indexes;

  public RowDecoder(MemoryPool pool) {
    this.indexes = new PooledCache<>(pool, "result key indexes", KeyRangeIndex::retainedBytes);
  }

  public RowCursor openRows(
      RowLayout layout, ServedResult result, IntFunction<byte[]> records, KeyFilter filter) {
    if (filter.acceptsEveryKey() || result.version().byteCount() < MIN_INDEXED_BYTES) {
      return new VersionRows(layout, result, records, filter, null);
    }
    VersionKey key =
        new VersionKey(
            result.query().jobId(),
            result.query().queryIndex(),
            result.version().windowEndMillis(),
            result.version().version());
    KeyRangeIndex index = indexes.findValue(key);
    if (index == null) {
      index =
          KeyRangeIndex.buildIndex(
              new PayloadReader(result, records, null),
              layout.keyCount(),
              Integer.MAX_VALUE,
              Integer.MAX_VALUE);
      indexes.addValue(key, index);
    }
    return new VersionRows(layout, result, records, filter, index);
  }
}
