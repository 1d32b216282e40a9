package dev.ridethrough.worker.backup;

import java.util.Comparator;
import java.util.function.IntSupplier;

/**
 * One backup message.
 *
 * @param risk orders the tasks under the cap; below 1, the task is for spare capacity only, and at
 *     0 it is optional
 * @param preparation aggregates the buffered rows that the message will cover, which is live work
 * @param sender sends the message if it is still valid, and returns its size
 * @param isUncapped whether only the CPU cap limits it, except in a surge
 * @param isSlice whether it sends sealed panes, which happens at most once in a pane
 */
record BackupTask(
    double risk, Runnable preparation, IntSupplier sender, boolean isUncapped, boolean isSlice) {
  /** A slice precedes keys, so that one incomplete dictionary leaves no other partition exposed. */
  static final Comparator<BackupTask> MOST_URGENT_FIRST =
      Comparator.comparing(BackupTask::isSlice).thenComparingDouble(BackupTask::risk).reversed();

  BackupTask(double risk, Runnable preparation, IntSupplier sender) {
    this(risk, preparation, sender, false, false);
  }

  BackupTask(double risk, IntSupplier sender) {
    this(risk, () -> {}, sender);
  }

  BackupTask withUncapped(boolean uncapped) {
    return new BackupTask(risk, preparation, sender, uncapped, isSlice);
  }

  BackupTask markAsSlice() {
    return new BackupTask(risk, preparation, sender, isUncapped, true);
  }

  boolean isDue() {
    return risk >= 1;
  }

  boolean isOptional() {
    return risk == 0;
  }

  BackupTask withPreparation(Runnable action) {
    return new BackupTask(risk, action, sender, isUncapped, isSlice);
  }
}
