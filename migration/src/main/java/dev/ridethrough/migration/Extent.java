package dev.ridethrough.migration;

/**
 * Consecutive, valid record batches of one leader epoch in one segment file.
 *
 * @param segmentOffset the base offset that names the file
 * @param position the first byte in that file
 */
record Extent(
    long segmentOffset,
    int position,
    int byteCount,
    int leaderEpoch,
    long startOffset,
    long endOffset) {
  /** Returns whether {@code next} continues this extent. */
  boolean isFollowedBy(Extent next) {
    return next.segmentOffset == segmentOffset
        && next.position == position + byteCount
        && next.leaderEpoch == leaderEpoch
        && next.startOffset == endOffset;
  }

  Extent appendExtent(Extent next) {
    return new Extent(
        segmentOffset,
        position,
        byteCount + next.byteCount,
        leaderEpoch,
        startOffset,
        next.endOffset);
  }
}
