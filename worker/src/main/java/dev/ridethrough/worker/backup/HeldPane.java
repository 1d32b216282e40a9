package dev.ridethrough.worker.backup;

import dev.ridethrough.worker.state.approximation.BackupHeader;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A primary's record of the open-pane backups that its standby holds of one open pane. */
final class HeldPane {
  private static final int MAX_INCREMENT_COUNT = 16;

  /** One aggregation's whole backup and its increments. */
  private record Chain(
      long wholeBytes,
      long incrementBytes,
      int incrementCount,
      boolean lossy,
      boolean omitsLightKeys) {}

  private final @Nullable Chain[] chains;
  private int blockIdCount;
  private long rowCount;

  HeldPane(int aggregationCount) {
    chains = new Chain[aggregationCount];
  }

  long getRowCount() {
    return rowCount;
  }

  void setRowCount(long count) {
    rowCount = count;
  }

  /** Returns the previous number of block IDs that the standby holds. */
  int replaceBlockIdCount(int count) {
    int previousCount = blockIdCount;
    blockIdCount = count;
    return previousCount;
  }

  /** A takeover decodes the whole chain, so its increments may not outgrow its first backup. */
  boolean allowsIncrement(int aggregationIndex) {
    Chain chain = chains[aggregationIndex];
    return chain != null
        && blockIdCount > 0
        && chain.incrementBytes() < chain.wholeBytes()
        && chain.incrementCount() < MAX_INCREMENT_COUNT;
  }

  /** {@code servesOnePaneOnly} says that a longer window may need the values that it omits. */
  void addBackup(int aggregationIndex, byte[] backup, boolean servesOnePaneOnly) {
    BackupHeader header = BackupHeader.fromBackup(backup);
    boolean omits = servesOnePaneOnly && header.omitsValues();
    Chain chain = header.incremental() ? Objects.requireNonNull(chains[aggregationIndex]) : null;
    chains[aggregationIndex] =
        chain == null
            ? new Chain(backup.length, 0, 0, !header.exact(), omits)
            : new Chain(
                chain.wholeBytes(),
                chain.incrementBytes() + backup.length,
                chain.incrementCount() + 1,
                chain.lossy() || !header.exact(),
                chain.omitsLightKeys() || omits);
  }

  /** Makes the next backup of each aggregation a whole one. */
  void discardBackups() {
    Arrays.fill(chains, null);
  }

  boolean isLossy(int aggregationIndex) {
    Chain chain = chains[aggregationIndex];
    return chain != null && chain.lossy();
  }

  /** Returns whether the backups serve only windows of one pane. */
  boolean omitsLightKeys() {
    return Arrays.stream(chains).anyMatch(chain -> chain != null && chain.omitsLightKeys());
  }
}
