package dev.ridethrough.core.block;

/**
 * Lists, for one log partition, all late blocks that an open pane has before {@code position}. It
 * lets a revision use them before the pane's own manifest exists.
 *
 * @param startOffset a hint: no listed block was appended before it
 */
public record RevisionManifest(
    long paneStartMillis, long position, BlockSet blocks, long startOffset)
    implements InputRecord {}
