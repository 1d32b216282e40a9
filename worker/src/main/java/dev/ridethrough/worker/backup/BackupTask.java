package dev.ridethrough.worker.backup;

import java.util.function.IntSupplier;

/**
 * One backup message.
 *
 * @param risk orders the tasks under the cap; below 1, the task is for spare capacity only
 * @param preparation aggregates the buffered rows that the message will cover, which is live work
 * @param sender sends the message if it is still valid, and returns its size
 * @param isUncapped whether only the CPU cap limits it, except in a surge
 */
record BackupTask(double risk, Runnable preparation, IntSupplier sender, boolean isUncapped) {
  BackupTask(double risk, Runnable preparation, IntSupplier sender) {
    this(risk, preparation, sender, false);
  }

  BackupTask(double risk, IntSupplier sender) {
    this(risk, () -> {}, sender);
  }

  BackupTask withUncapped(boolean uncapped) {
    return new BackupTask(risk, preparation, sender, uncapped);
  }

  boolean isDue() {
    return risk >= 1;
  }

  BackupTask withPreparation(Runnable action) {
    return new BackupTask(risk, action, sender);
  }
}
