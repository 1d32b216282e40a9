package dev.ridethrough.core.block;

/**
 * Identifies the blocks of one pane that one partition has aggregated.
 *
 * @param hash the partition's term of the {@link PaneDigest}
 * @param blockCount orders a partition's terms, because it aggregates only committed blocks
 */
public record PaneTerm(long hash, long blockCount) {}
