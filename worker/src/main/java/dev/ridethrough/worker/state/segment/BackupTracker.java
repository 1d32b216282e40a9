package dev.ridethrough.worker.state.segment;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.measure.Accumulator;
import dev.ridethrough.worker.state.measure.MemberTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one segment's backups found and left out, and which keys have changed since. By key ID. */
public final class BackupTracker {
  /** The keys that a backup found light, whether or not it omitted them. */
  public record Trial(
      OmittedKeyStatistics history,
      OmittedKeyStatistics.Key key,
      double scale,
      BitVector lightKeys) {}

  private final List<Trial> trials = new ArrayList<>();
  private BitVector omittedKeys = new BitVector();

  /** Null before the first open-pane backup, and once an increment would save too little. */
  private @Nullable BitVector changedKeys;

  private long changedRowCount;
  private boolean expectsFewRows;

  /** Returns the keys that have changed since the previous call, or null if they are unknown. */
  public @Nullable BitVector takeChangedKeys(boolean tracksFurtherChanges) {
    BitVector keys = changedKeys;
    changedKeys = tracksFurtherChanges ? new BitVector() : null;
    expectsFewRows = tracksFurtherChanges;
    changedRowCount = 0;
    return keys;
  }

  /** Returns whether there has been an open-pane backup, and fewer rows than keys since. */
  boolean hasFewChanges() {
    return expectsFewRows;
  }

  /** Follows a backup that no increment can extend. {@code hasFewRows} is for the rows so far. */
  public void stopTrackingKeys(boolean hasFewRows) {
    changedKeys = null;
    expectsFewRows &= hasFewRows;
  }

  void recordRows(int[] keyIds, int rowCount, int keyCount) {
    changedRowCount += rowCount;
    if (changedRowCount > keyCount) {
      expectsFewRows = false;
      changedKeys = null;
    } else if (changedKeys != null) {
      changedKeys.setBits(keyIds, rowCount, keyCount);
    }
  }

  /** Returns the keys whose values the latest backup omitted. */
  public BitVector getOmittedKeys() {
    return omittedKeys;
  }

  public void setOmittedKeys(BitVector keys) {
    omittedKeys = keys;
  }

  public void addTrial(Trial trial) {
    trials.removeIf(earlier -> earlier.key().equals(trial.key()));
    trials.add(trial);
  }

  /** Ends the trials of {@code ranking}, given the first members at the close. */
  public void concludeTrials(Reduction.TopMembers ranking, MemberTable table, int[] firstSlots) {
    Accumulator values = table.getRankedValues(ranking);
    double sign = ranking.descending() ? 1 : -1;
    for (Trial trial : trials) {
      if (trial.key().ranking().equals(ranking)) {
        double maxScore = 0;
        for (int slot : firstSlots) {
          if (trial.lightKeys().isSet(table.getKeyId(slot))) {
            maxScore = Math.max(maxScore, sign * values.estimateValue(slot));
          }
        }
        trial.history().addSample(trial.key(), maxScore / trial.scale());
      }
    }
    trials.removeIf(trial -> trial.key().ranking().equals(ranking));
  }

  long getRetainedBytes() {
    long byteCount =
        omittedKeys.getRetainedBytes() + (changedKeys == null ? 0 : changedKeys.getRetainedBytes());
    for (Trial trial : trials) {
      byteCount += trial.lightKeys().getRetainedBytes();
    }
    return byteCount;
  }
}
