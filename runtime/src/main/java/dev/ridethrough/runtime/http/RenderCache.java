package dev.ridethrough.runtime.http;

import dev.ridethrough.core.gateway.serving.ServedResult;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Renders a version once, however many threads ask for it together. Evicts by LRU. */
final class RenderCache {
  private static final long MAX_BYTES = 64 << 20;

  private record Key(UUID jobId, int queryIndex, long windowEndMillis, long version) {}

  private static final class Entry {
    /** Guarded by this entry. */
    @Nullable RenderedResult result;

    /** Guarded by the cache. */
    long byteCount;
  }

  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long totalBytes;

  RenderedResult renderResult(ServedResult served) {
    Key key =
        new Key(
            served.query().jobId(),
            served.query().queryIndex(),
            served.version().windowEndMillis(),
            served.version().version());
    Entry entry = getEntry(key);
    synchronized (entry) {
      if (entry.result == null) {
        RenderedResult result = new RenderedResult(served);
        accountEntry(key, entry, result.getRetainedBytes());
        entry.result = result;
      }
      return entry.result;
    }
  }

  private synchronized Entry getEntry(Key key) {
    return entries.computeIfAbsent(key, _ -> new Entry());
  }

  /** Keeps the newest entry even if it alone exceeds the limit, so that its readers share it. */
  private synchronized void accountEntry(Key key, Entry entry, long byteCount) {
    if (entries.get(key) == entry) {
      entry.byteCount = byteCount;
      totalBytes += byteCount;
    }
    while (totalBytes > MAX_BYTES && entries.size() > 1) {
      totalBytes -= entries.pollFirstEntry().getValue().byteCount;
    }
  }
}
