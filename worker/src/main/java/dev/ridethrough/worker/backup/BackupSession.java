package dev.ridethrough.worker.backup;

/**
 * Identifies one stream of backups. Each message of a session builds on all before it, and a later
 * session starts from nothing.
 *
 * @param epoch the assignment epoch of the primary that sends it
 */
record BackupSession(long epoch, int number) implements Comparable<BackupSession> {
  @Override
  public int compareTo(BackupSession other) {
    return epoch == other.epoch
        ? Integer.compare(number, other.number)
        : Long.compare(epoch, other.epoch);
  }
}
