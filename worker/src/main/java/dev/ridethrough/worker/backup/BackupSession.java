package dev.ridethrough.worker.backup;

/**
 * Identifies one stream of backups. Each message of a session builds on all before it, and a later
 * session starts from nothing. A session outlasts a change of its sender's role.
 *
 * @param number grows with each session of one sender
 */
record BackupSession(long senderIncarnation, int number) {
  boolean isReplacedBy(BackupSession other) {
    return senderIncarnation == other.senderIncarnation && number < other.number;
  }
}
