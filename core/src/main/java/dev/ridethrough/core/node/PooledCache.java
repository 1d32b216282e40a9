package dev.ridethrough.core.node;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A thread-safe LRU cache that shrinks as other owners fill the {@link MemoryPool}. */
public final class PooledCache<K, V> {
  private static final double POOL_SHARE = 0.125;
  private static final long MAX_BYTES = 64 << 20;

  /** Kept even in a full pool, so that the readers of a new entry still share it. */
  private static final long MIN_BYTES = 12 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final MemoryPool.Reservation reservation;
  private final ToLongFunction<V> sizeFunction;
  private final SequencedMap<K, V> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long totalBytes;

  /** {@code sizeFunction} returns the heap bytes that a value retains. */
  public PooledCache(MemoryPool pool, String owner, ToLongFunction<V> sizeFunction) {
    this.reservation = pool.createReservation(owner, POOL_SHARE);
    this.sizeFunction = sizeFunction;
  }

  public synchronized @Nullable V findValue(K key) {
    return entries.get(key);
  }

  /** Adds the value unless {@code key} is present, and evicts entries beyond the current limit. */
  public synchronized void addValue(K key, V value) {
    if (entries.putIfAbsent(key, value) == null) {
      totalBytes += getEntryBytes(value);
    }
    long limitBytes = Math.clamp(reservation.getLimitBytes(), MIN_BYTES, MAX_BYTES);
    while (totalBytes > limitBytes) {
      totalBytes -= getEntryBytes(entries.pollFirstEntry().getValue());
    }
    reservation.forceResize(totalBytes);
  }

  private long getEntryBytes(V value) {
    return sizeFunction.applyAsLong(value) + ENTRY_OVERHEAD_BYTES;
  }
}
