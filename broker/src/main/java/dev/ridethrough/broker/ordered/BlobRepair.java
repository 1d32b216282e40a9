package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.node.Agent;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Makes a member's blob files match the replicated state: writes new chunks, copies what is missing
 * or corrupt from other brokers, scrubs, and deletes what no record can refer to any more.
 */
final class BlobRepair {
  private static final long SWEEP_INTERVAL_MILLIS = 500;

  /** A sweep visits every blob, so more blobs make sweeps less frequent. */
  private static final int BLOBS_PER_SWEEP_INTERVAL = 5_000;

  private static final int DELETIONS_PER_SWEEP_INTERVAL = 128;
  private static final int MAX_BACKGROUND_COPIES = 2;
  private static final int MAX_COPIES = 8;
  private static final long MIN_COPY_TIMEOUT_MILLIS = 250;
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;
  private static final long MAX_LAG_MILLIS = 5_000;
  private static final long SCRUB_INTERVAL_MILLIS = 30_000;
  private static final long SCRUB_BYTES_PER_MILLI = 2 << 10;

  private static final class Copy {
    int attemptCount;
    long retryMillis = Long.MIN_VALUE;
    boolean hasReader;
  }

  private final ServerContext context;
  private final BlobStore blobs;
  private final Queue<BlobId> missingBlobs = new ArrayDeque<>();
  private final Map<BlobId, Copy> copies = new LinkedHashMap<>();
  private final Queue<BlobId> unscrubbedBlobs = new ArrayDeque<>();
  private String lastSourceAddress = "";
  private long sweepMillis = Long.MIN_VALUE;
  private long scrubMillis = Long.MIN_VALUE;
  private long scrubPassMillis = Long.MIN_VALUE;
  private long completeIndex;

  /** The blobs at {@code targetIndex}. Under load, some newer blob is missing at every sweep. */
  private Set<BlobId> targetBlobs = Set.of();

  private long targetIndex;
  private long completeMillis;
  private long lastSweepMillis;
  private int missingCount;
  private long repairedCount;

  /** The files of earlier runs that have yet to be read, or -1 before the first scrub pass. */
  private int unverifiedCount = -1;

  BlobRepair(ServerContext context, BlobStore blobs) {
    this.context = context;
    this.blobs = blobs;
  }

  /** Returns a commit index whose blobs have all been present and verified. */
  long getCompleteIndex() {
    return completeIndex;
  }

  /** Returns whether a blob has been missing for longer than its copy should take. */
  boolean isLagging() {
    return lastSweepMillis - completeMillis > MAX_LAG_MILLIS;
  }

  int getMissingCount() {
    return missingCount;
  }

  long getRepairedCount() {
    return repairedCount;
  }

  /** Copies a blob for which a reader is waiting, ahead of the background copies. */
  void requestBlob(BlobId id) {
    if (copies.size() < MAX_COPIES || copies.containsKey(id)) {
      copies.computeIfAbsent(id, _ -> new Copy()).hasReader = true;
    }
  }

  /** {@code isRetired} tells that the cluster needs none of this broker's blobs. */
  void repairBlobs(long nowMillis, boolean isRetired) {
    if (!blobs.isOpen()) {
      return;
    }
    scrubNextBlob(nowMillis);
    boolean isSweepDue = nowMillis >= sweepMillis;
    if (isSweepDue || !blobs.hasFailed()) {
      context.state().getUnreleasedChunks().forEach(this::writeChunk);
    }
    if (isSweepDue) {
      int intervalCount = 1 + blobs.getPresentBlobs().size() / BLOBS_PER_SWEEP_INTERVAL;
      sweepMillis = nowMillis + intervalCount * SWEEP_INTERVAL_MILLIS;
      sweepBlobs(intervalCount * DELETIONS_PER_SWEEP_INTERVAL, isRetired);
    }
    while (copies.size() < MAX_BACKGROUND_COPIES && !missingBlobs.isEmpty()) {
      copies.putIfAbsent(missingBlobs.remove(), new Copy());
    }
    if (copies.isEmpty()) {
      return;
    }
    // A blob that nobody supplies makes way for the others, until the next sweep.
    copies
        .entrySet()
        .removeIf(
            entry ->
                blobs.getPresentBlobs().contains(entry.getKey())
                    || !continueCopy(entry.getKey(), entry.getValue(), nowMillis));
  }

  private void writeChunk(BlobId id, byte[] content) {
    if (!blobs.isSynced(id) && !blobs.isWriting(id)) {
      blobs.writeChunk(id, content);
      blobs.cacheContent(id, content);
    }
  }

  private void sweepBlobs(int maxDeletionCount, boolean isRetired) {
    blobs.measureUsableBytes();
    Set<BlobId> referenced = context.state().collectReferencedBlobs();
    blobs.deleteBlobs(
        id -> isRetired || (context.state().isExpired(id) && !referenced.contains(id)),
        maxDeletionCount);
    boolean isMember = context.raft().getMembers().hasMember(context.address());
    Set<BlobId> missing = new LinkedHashSet<>(referenced);
    missing.removeIf(
        id ->
            !isMember
                || blobs.getPresentBlobs().contains(id)
                || context.state().getUnreleasedChunks().containsKey(id));
    missingCount = missing.size();
    lastSweepMillis = context.clock().getMonotonicMillis();
    if (unverifiedCount == 0 && Collections.disjoint(targetBlobs, missing)) {
      completeMillis = lastSweepMillis;
      long commitIndex = context.raft().getCommitIndex();
      completeIndex = missing.isEmpty() ? commitIndex : targetIndex;
      targetIndex = commitIndex;
      targetBlobs = referenced;
    }
    missingBlobs.retainAll(missing);
    if (missingBlobs.isEmpty()) {
      missingBlobs.addAll(missing);
    }
  }

  /** Asks the next broker if that is due. Returns false once each has been asked twice. */
  private boolean continueCopy(BlobId id, Copy copy, long nowMillis) {
    if (nowMillis < copy.retryMillis || blobs.isWriting(id)) {
      return true;
    }
    List<String> voters = context.raft().getMembers().voters();
    List<String> sources =
        context.raft().getPeers().listLiveAddresses().stream()
            .sorted(
                Comparator.comparing((String address) -> !address.equals(lastSourceAddress))
                    .thenComparing(address -> !voters.contains(address)))
            .toList();
    if (copy.attemptCount >= 2 * sources.size()) {
      return false;
    }
    context
        .link()
        .sendMessage(sources.get(copy.attemptCount % sources.size()), new Message.BlobRequest(id));
    copy.retryMillis =
        nowMillis
            + (MIN_COPY_TIMEOUT_MILLIS << Math.min(copy.attemptCount++, MAX_TIMEOUT_DOUBLINGS));
    return true;
  }

  void handleRequest(String address, BlobId id) {
    blobs.readFile(
        id,
        content ->
            context
                .link()
                .sendMessage(address, new Message.BlobCopy(id, content.orElse(new byte[0]))));
  }

  void handleCopy(String address, BlobId id, byte[] content) {
    Copy copy = copies.get(id);
    if (!id.matchesContent(content)) {
      if (copy != null) {
        copy.retryMillis = Long.MIN_VALUE;
      }
    } else if (!blobs.getPresentBlobs().contains(id) && !blobs.isWriting(id)) {
      lastSourceAddress = address;
      blobs.writeBlob(id, content, () -> repairedCount++);
      if (copy != null && copy.hasReader) {
        blobs.cacheContent(id, content);
      }
    }
  }

  /** The first pass has no pauses, because the broker's readiness waits for it. */
  private void verifyNextBlob() {
    unverifiedCount = unscrubbedBlobs.size();
    if (unverifiedCount > 0) {
      blobs.recoverFile(unscrubbedBlobs.remove(), this::verifyNextBlob);
    }
  }

  private void scrubNextBlob(long nowMillis) {
    if (unverifiedCount > 0) {
      return;
    }
    if (unscrubbedBlobs.isEmpty() && nowMillis >= scrubPassMillis) {
      scrubPassMillis = nowMillis + SCRUB_INTERVAL_MILLIS;
      unscrubbedBlobs.addAll(blobs.streamFiles().toList());
      if (unverifiedCount < 0) {
        verifyNextBlob();
      }
    }
    if (!unscrubbedBlobs.isEmpty() && nowMillis >= scrubMillis) {
      BlobId id = unscrubbedBlobs.remove();
      scrubMillis = Long.MAX_VALUE;
      blobs.readFile(
          id,
          _ ->
              scrubMillis =
                  nowMillis + Agent.IDLE_INTERVAL_MILLIS + id.byteCount() / SCRUB_BYTES_PER_MILLI);
    }
  }
}
