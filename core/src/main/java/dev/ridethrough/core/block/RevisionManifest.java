package dev.ridethrough.core.block;

import dev.ridethrough.core.time.LatePosition;
import org.jspecify.annotations.Nullable;

/**
 * Lists, for one log partition, all late blocks that an open pane has from {@code fromPosition} to
 * before {@code position}. It lets a revision use them before the pane's own manifest exists.
 *
 * @param startOffset a hint: no listed block was appended before it
 * @param tableVersion the version of the job's tables that a worker needs to join them
 */
public record RevisionManifest(
    long paneStartMillis,
    long fromPosition,
    LatePosition position,
    BlockSet blocks,
    long startOffset,
    long tableVersion)
    implements InputRecord {
  public RevisionManifest(
      long paneStartMillis,
      long fromPosition,
      LatePosition position,
      BlockSet blocks,
      long startOffset) {
    this(paneStartMillis, fromPosition, position, blocks, startOffset, 0);
  }

  public RevisionManifest withTableVersion(long version) {
    return new RevisionManifest(
        paneStartMillis, fromPosition, position, blocks, startOffset, version);
  }

  /**
   * Returns the longest manifest from the start of the newest pane that this one gives together
   * with {@code previous}, which is such a manifest and may be modified.
   */
  public @Nullable RevisionManifest extendManifest(@Nullable RevisionManifest previous) {
    if (previous != null && !previous.position.isBefore(position)) {
      return previous;
    }
    if (fromPosition == paneStartMillis) {
      return this;
    }
    if (previous == null
        || previous.paneStartMillis != paneStartMillis
        || previous.position.timeMillis() < fromPosition) {
      return previous;
    }
    previous.blocks.addAll(blocks);
    return new RevisionManifest(
        paneStartMillis,
        paneStartMillis,
        position,
        previous.blocks,
        Math.min(startOffset, previous.startOffset),
        Math.max(tableVersion, previous.tableVersion));
  }
}
