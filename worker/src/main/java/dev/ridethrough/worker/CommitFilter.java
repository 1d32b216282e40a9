package dev.ridethrough.worker;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.CommitNotice;
import dev.ridethrough.core.block.FragmentAssembler;
import dev.ridethrough.core.block.InputRecord;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.NewerPlanException;
import dev.ridethrough.core.block.RecordFragment;
import dev.ridethrough.core.block.RevisionManifest;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.MemoryPool;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back the blocks of one log partition until a notice or a manifest lists them, because a
 * block may never be committed and aggregation cannot be undone. It also keeps the manifests.
 * Records may arrive in any order, and repeatedly.
 */
final class CommitFilter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitFilter.class);

  /** Beyond this, the oldest blocks are dropped; one that a manifest lists is then read again. */
  private static final long MAX_PENDING_BYTES = 64 << 20;

  /** A small memory pool lowers that limit to this share of its capacity. */
  private static final double MAX_POOL_SHARE = 0.125;

  /** A block that this many lists have omitted has probably lost its writer. */
  private static final int STALE_OMISSION_COUNT = 64;

  /** Beyond this, the oldest notice is dropped, which leaves its blocks to a later list. */
  private static final int MAX_DEFERRED_NOTICE_COUNT = 64;

  /** A {@link PendingBlock}, its {@link LogRecord} and its slot in a queue. */
  private static final int ENTRY_BYTES = 96;

  private static final class PendingBlock {
    LogRecord record;
    Block block;
    int omissionCount;

    PendingBlock(LogRecord record, Block block) {
      this.record = record;
      this.block = block;
    }

    long estimateHeapBytes() {
      return record.byteCount() + ENTRY_BYTES + block.estimateViewBytes();
    }
  }

  private final InputRecordCodec codec;
  private final LogPartition logPartition;
  private final Predicate<Block> isNeeded;
  private final MemoryPool memory;
  private final BlockSet committed = new BlockSet();
  private final BlockSet dropped = new BlockSet();
  private final FragmentAssembler fragments = new FragmentAssembler();
  private final Deque<PendingBlock> pendingBlocks = new ArrayDeque<>();
  private final Deque<PendingBlock> committedBlocks = new ArrayDeque<>();
  private final Deque<PendingBlock> postponedBlocks = new ArrayDeque<>();
  private final NavigableMap<Long, Manifest> manifestsByEnd = new TreeMap<>();
  private @Nullable RevisionManifest revisionManifest;
  private long pendingBytes;
  private long postponedBytes;
  private long postponementMillis = Long.MAX_VALUE;
  private boolean hasLoggedDamage;

  /** A record that needs {@code requiredPlanVersion}, which the control topic is about to bring. */
  private @Nullable LogRecord deferredRecord;

  private long requiredPlanVersion;

  /**
   * The notices whose table version has not arrived. They do not hold up a manifest behind them.
   */
  private final Deque<CommitNotice> deferredNotices = new ArrayDeque<>();

  /** The table version that the readers of the blocks have. */
  private LongSupplier availableTableVersion = () -> 0;

  /** The table version that the committed blocks need, and the one that deferredRecord needs. */
  private long tableVersion;

  private long requiredTableVersion;

  CommitFilter(
      InputRecordCodec codec,
      LogPartition logPartition,
      MemoryPool memory,
      Predicate<Block> isNeeded) {
    this.memory = memory;
    this.codec = codec;
    this.logPartition = logPartition;
    this.isNeeded = isNeeded;
  }

  /**
   * Returns the decoded record, or null if it is unreadable, which is the same as missing. Also
   * returns null if it defers the record; none may be added until {@link #resumeRecord} has run.
   */
  @Nullable InputRecord addRecord(LogRecord record) {
    InputRecord decoded;
    try {
      decoded = codec.decodeRecord(record.buffer(), record.startIndex(), record.byteCount());
    } catch (NewerPlanException cause) {
      deferredRecord = record;
      requiredPlanVersion = cause.getRequiredVersion();
      return null;
    } catch (FormatException cause) {
      if (!hasLoggedDamage) {
        hasLoggedDamage = true;
        LOGGER.warn(
            "Skipped offset={} of {}: {}", record.offset(), logPartition, cause.getMessage());
      }
      return null;
    }
    if (!admitTableVersion(decoded, record)) {
      return null;
    }
    switch (decoded) {
      case Block block -> addBlock(new PendingBlock(record, block));
      case CommitNotice notice -> addCommitted(notice.blocks());
      case RevisionManifest manifest -> {
        addCommitted(manifest.blocks());
        revisionManifest = manifest.extendManifest(revisionManifest);
      }
      case RecordFragment fragment -> {
        byte[] bytes = fragments.addFragment(fragment);
        if (bytes != null) {
          return addRecord(new LogRecord(record.offset(), record.timestampMillis(), bytes));
        }
      }
      case Manifest manifest -> {
        addCommitted(manifest.blocks());
        manifestsByEnd.merge(
            manifest.getEndMillis(),
            manifest,
            BinaryOperator.minBy(Comparator.comparingLong(Manifest::startMillis)));
      }
    }
    return decoded;
  }

  void setTableVersionSource(LongSupplier source) {
    availableTableVersion = source;
  }

  long getTableVersion() {
    return tableVersion;
  }

  /** Applies the oldest deferred notice if its table version has arrived, or returns false. */
  boolean resumeNotice() {
    CommitNotice notice = deferredNotices.peekFirst();
    if (notice == null || notice.tableVersion() > availableTableVersion.getAsLong()) {
      return false;
    }
    tableVersion = Math.max(tableVersion, notice.tableVersion());
    addCommitted(deferredNotices.removeFirst().blocks());
    return true;
  }

  boolean hasDeferredRecord() {
    return deferredRecord != null;
  }

  /** Adds the deferred record if its plan and tables have arrived, and returns whether it did. */
  boolean resumeRecord() {
    LogRecord record = deferredRecord;
    if (record == null
        || codec.getPlanVersion() < requiredPlanVersion
        || availableTableVersion.getAsLong() < requiredTableVersion) {
      return false;
    }
    deferredRecord = null;
    addRecord(record);
    return true;
  }

  /** Returns the blocks that it has read, and dropped for lack of memory. */
  BlockSet getDroppedBlocks() {
    return dropped;
  }

  long getPendingBytes() {
    return pendingBytes + postponedBytes;
  }

  /**
   * Returns the next block that is known to be committed, or null. Those of panes from {@code
   * endMillis} on are postponed while the memory allows.
   */
  @Nullable Block pollBlock(long endMillis) {
    if (endMillis != postponementMillis) {
      postponedBlocks.reversed().forEach(committedBlocks::addFirst);
      postponedBlocks.clear();
      postponedBytes = 0;
      postponementMillis = endMillis;
    }
    for (PendingBlock next = committedBlocks.pollFirst();
        next != null;
        next = committedBlocks.pollFirst()) {
      if (next.block.getSeries().startMillis() < endMillis
          || pendingBytes + postponedBytes > getMaxPendingBytes()) {
        return next.block;
      }
      postponedBlocks.addLast(next);
      postponedBytes += next.estimateHeapBytes();
    }
    return null;
  }

  /** Returns a manifest of the pane at {@code timeMillis}, or else the next later one, or null. */
  @Nullable Manifest findManifest(long timeMillis) {
    Manifest first = null;
    for (Manifest manifest : manifestsByEnd.tailMap(timeMillis, false).values()) {
      if (manifest.startMillis() <= timeMillis) {
        return manifest;
      }
      first = first == null ? manifest : first;
    }
    return first;
  }

  /**
   * Returns the offset from which a new scan gets the blocks that are held back, stale ones apart.
   */
  long findResumeOffset(long nextOffset) {
    Deque<PendingBlock> oldest = postponedBlocks.isEmpty() ? committedBlocks : postponedBlocks;
    long offset = oldest.isEmpty() ? nextOffset : oldest.getFirst().record.offset();
    for (PendingBlock pending : pendingBlocks) {
      if (pending.omissionCount < STALE_OMISSION_COUNT) {
        return Math.min(offset, pending.record.offset());
      }
    }
    return offset;
  }

  /** Returns the revision manifest with the highest position, or null. */
  @Nullable RevisionManifest findRevisionManifest() {
    return revisionManifest;
  }

  void removeRevisionManifest() {
    revisionManifest = null;
  }

  /** Forgets everything that concerns only panes before {@code timeMillis}. */
  void removeBefore(long timeMillis) {
    committed.removeSeriesBefore(timeMillis);
    dropped.removeSeriesBefore(timeMillis);
    manifestsByEnd.headMap(timeMillis, true).clear();
    sortPendingBlocks();
  }

  /** Defers a list of blocks that needs a later table version, and then returns false. */
  private boolean admitTableVersion(InputRecord decoded, LogRecord record) {
    long version =
        switch (decoded) {
          case CommitNotice notice -> notice.tableVersion();
          case Manifest manifest -> manifest.tableVersion();
          case RevisionManifest manifest -> manifest.tableVersion();
          case Block _, RecordFragment _ -> 0;
        };
    if (version <= tableVersion || version <= availableTableVersion.getAsLong()) {
      tableVersion = Math.max(tableVersion, version);
      return true;
    }
    if (decoded instanceof CommitNotice notice) {
      deferredNotices.addLast(notice);
      if (deferredNotices.size() > MAX_DEFERRED_NOTICE_COUNT) {
        deferredNotices.removeFirst();
      }
    } else {
      deferredRecord = record;
      requiredTableVersion = version;
    }
    return false;
  }

  private void addBlock(PendingBlock pending) {
    if (!isNeeded.test(pending.block)) {
      return;
    }
    if (committed.containsBlock(pending.block)) {
      committedBlocks.addLast(pending);
      return;
    }
    pendingBlocks.addLast(pending);
    pendingBytes += pending.estimateHeapBytes();
    while (pendingBytes > getMaxPendingBytes()) {
      dropped.addBlock(removeOldestBlock().block);
    }
  }

  private long getMaxPendingBytes() {
    return Math.min(MAX_PENDING_BYTES, (long) (MAX_POOL_SHARE * memory.getCapacityBytes()));
  }

  private void addCommitted(BlockSet blocks) {
    committed.addAll(blocks);
    sortPendingBlocks();
    for (PendingBlock pending : pendingBlocks) {
      if (++pending.omissionCount == STALE_OMISSION_COUNT) {
        // The copy releases the buffer of the whole fetch.
        LogRecord record = pending.record;
        pending.record = new LogRecord(record.offset(), record.timestampMillis(), record.value());
        pending.block = (Block) codec.decodeRecord(pending.record.buffer());
      }
    }
  }

  private void sortPendingBlocks() {
    List<PendingBlock> blocks = List.copyOf(pendingBlocks);
    pendingBlocks.clear();
    pendingBytes = 0;
    blocks.forEach(this::addBlock);
  }

  private PendingBlock removeOldestBlock() {
    PendingBlock oldest = pendingBlocks.removeFirst();
    pendingBytes -= oldest.estimateHeapBytes();
    return oldest;
  }
}
