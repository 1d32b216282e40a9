package dev.ridethrough.core.worker.backup;

import java.util.function.IntSupplier;

/**
 * One backup message that is due.
 *
 * @param risk orders the tasks under the cap; 0 marks work for spare capacity
 * @param sender sends the message if it is still valid, and returns its size
 */
record BackupTask(double risk, IntSupplier sender) {}
