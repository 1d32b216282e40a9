package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.DiskQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A broker's blob files, and a cache of their content. Every read verifies the checksum. */
final class BlobStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobStore.class);
  private static final long CACHE_BYTES = 32 << 20;
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private record Write(byte[] content, List<Runnable> syncHandlers) {}

  private final DiskQueue disk;
  private final Runnable cacheListener;
  private final Set<BlobId> presentBlobs = new LinkedHashSet<>();

  /** The blobs that this process has written. A file from before its start may be torn. */
  private final Set<BlobId> syncedBlobs = new HashSet<>();

  private final Set<BlobId> damagedBlobs = new LinkedHashSet<>();
  private final Map<BlobId, Write> writes = new HashMap<>();
  private final Set<BlobId> loadingBlobs = new HashSet<>();
  private final SequencedMap<BlobId, byte[]> cache = new LinkedHashMap<>(16, 0.75f, true);
  private long cachedBytes;
  private long queuedBytes;
  private long usableBytes = Long.MAX_VALUE;
  private boolean isOpen;
  private boolean isMeasuring;
  private boolean hasFailed;

  /** {@code cacheListener} runs whenever content has entered the cache. */
  BlobStore(DiskQueue disk, Runnable cacheListener) {
    this.disk = disk;
    this.cacheListener = cacheListener;
    disk.submitOperation(
        target ->
            target.listFiles().stream()
                .flatMap(name -> BlobId.parseFileName(name).stream())
                .toList(),
        Callback.of(
            blobs -> {
              presentBlobs.addAll(blobs);
              isOpen = true;
            },
            cause -> {
              throw new IllegalStateException(
                  "cannot list the blob files: " + cause.getMessage(), cause);
            }));
  }

  boolean isOpen() {
    return isOpen;
  }

  Set<BlobId> getPresentBlobs() {
    return presentBlobs;
  }

  boolean isSynced(BlobId id) {
    return syncedBlobs.contains(id);
  }

  boolean isWriting(BlobId id) {
    return writes.containsKey(id);
  }

  /** Returns whether the last write has failed, as on a full disk. */
  boolean hasFailed() {
    return hasFailed;
  }

  long getUsableBytes() {
    return usableBytes;
  }

  void measureUsableBytes() {
    if (!isMeasuring) {
      isMeasuring = true;
      disk.submitOperation(
          Disk::getUsableBytes,
          Callback.of(
              byteCount -> {
                usableBytes = byteCount;
                isMeasuring = false;
              },
              _ -> isMeasuring = false));
    }
  }

  /** Runs {@code syncHandler} once the blob is durable, and never if the disk or queue is full. */
  void writeBlob(BlobId id, byte[] content, Runnable syncHandler) {
    writeBlob(id, content, DiskReserve.getReservedBytes(id), syncHandler);
  }

  /** Leaves no reserve, since unwritten chunks stay in the journal, and then stop all appends. */
  void writeChunk(BlobId id, byte[] content) {
    writeBlob(id, content, 0, () -> {});
  }

  private void writeBlob(BlobId id, byte[] content, long reservedBytes, Runnable syncHandler) {
    Write write = writes.get(id);
    if (isSynced(id)) {
      syncHandler.run();
    } else if (write != null) {
      write.syncHandlers().add(syncHandler);
    } else if (queuedBytes < MAX_QUEUED_BYTES) {
      writes.put(id, new Write(content, new ArrayList<>(List.of(syncHandler))));
      queuedBytes += content.length;
      disk.submitOperation(
          target -> writeFile(target, id, content, reservedBytes),
          Callback.of(this::handleSync, cause -> handleWriteFailure(id, cause)));
    }
  }

  private static BlobId writeFile(Disk target, BlobId id, byte[] content, long reservedBytes)
      throws IOException {
    long usableBytes = target.getUsableBytes();
    if (usableBytes - content.length < reservedBytes) {
      throw new IOException(
          "the disk has %d free bytes, of which %d are reserved; enlarge it, or cancel a job"
              .formatted(usableBytes, reservedBytes));
    }
    String name = id.toFileName();
    target.writeBytes(name, 0, ByteBuffer.wrap(content));
    target.syncFile(name);
    return id;
  }

  private Write removeWrite(BlobId id) {
    Write write = Objects.requireNonNull(writes.remove(id));
    queuedBytes -= write.content().length;
    return write;
  }

  private void handleSync(BlobId id) {
    hasFailed = false;
    presentBlobs.add(id);
    syncedBlobs.add(id);
    damagedBlobs.remove(id);
    removeWrite(id).syncHandlers().forEach(Runnable::run);
  }

  private void handleWriteFailure(BlobId id, Exception cause) {
    if (!hasFailed) {
      LOGGER.error("Cannot write {}: {}", id.toFileName(), cause.toString());
    }
    hasFailed = true;
    removeWrite(id);
    if (!presentBlobs.contains(id)) {
      deleteBlob(id);
    }
  }

  void cacheContent(BlobId id, byte[] content) {
    if (cache.put(id, content) == null) {
      cachedBytes += content.length;
    }
    while (cachedBytes > CACHE_BYTES) {
      cachedBytes -= cache.pollFirstEntry().getValue().length;
    }
    cacheListener.run();
  }

  /** Returns the cached content, or else null after it has started to load the file, if any. */
  byte @Nullable [] loadContent(BlobId id) {
    byte[] cached = cache.get(id);
    if (cached == null && presentBlobs.contains(id) && loadingBlobs.add(id)) {
      readFile(
          id,
          content -> {
            loadingBlobs.remove(id);
            content.ifPresentOrElse(bytes -> cacheContent(id, bytes), cacheListener);
          });
    }
    return cached;
  }

  /** Reads past the cache. A file that is corrupt or unreadable is absent until a read succeeds. */
  void readFile(BlobId id, Consumer<Optional<byte[]>> contentHandler) {
    verifyFile(id, false, contentHandler);
  }

  /** Also syncs the file, as an earlier process may have ended between its write and its sync. */
  void recoverFile(BlobId id, Runnable completionHandler) {
    verifyFile(id, true, _ -> completionHandler.run());
  }

  private void verifyFile(BlobId id, boolean syncsFile, Consumer<Optional<byte[]>> contentHandler) {
    if (!presentBlobs.contains(id) && !damagedBlobs.contains(id)) {
      contentHandler.accept(Optional.empty());
      return;
    }
    disk.submitOperation(
        target -> {
          byte[] content = new byte[id.byteCount()];
          target.readBytes(id.toFileName(), 0, ByteBuffer.wrap(content));
          if (!id.matchesContent(content)) {
            throw new IOException("the checksum is wrong");
          }
          if (syncsFile) {
            target.syncFile(id.toFileName());
          }
          return Optional.of(content);
        },
        Callback.of(
            content -> {
              if (damagedBlobs.remove(id)) {
                presentBlobs.add(id);
                cacheListener.run();
              }
              contentHandler.accept(content);
            },
            cause -> {
              if (presentBlobs.contains(id)) {
                LOGGER.warn(
                    "Cannot read {}, which the other voters must replace: {}",
                    id.toFileName(),
                    cause.getMessage());
                presentBlobs.remove(id);
                syncedBlobs.remove(id);
                damagedBlobs.add(id);
              }
              contentHandler.accept(Optional.empty());
            }));
  }

  /** Returns the blobs that have a file, damaged ones first. */
  Stream<BlobId> streamFiles() {
    return Stream.concat(damagedBlobs.stream(), presentBlobs.stream());
  }

  void deleteBlobs(Predicate<BlobId> isGarbage, int maxCount) {
    streamFiles()
        .filter(id -> isGarbage.test(id) && !isWriting(id))
        .limit(maxCount)
        .toList()
        .forEach(this::deleteBlob);
  }

  private void deleteBlob(BlobId id) {
    presentBlobs.remove(id);
    syncedBlobs.remove(id);
    damagedBlobs.remove(id);
    disk.submitOperation(
        target -> {
          target.deleteFile(id.toFileName());
          return id;
        },
        Callback.ignoreOutcome());
  }
}
