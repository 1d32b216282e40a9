package dev.ridethrough.broker.raft;

import io.microraft.impl.log.RaftLog;

/** The last entry of a Raft log, in the order by which Raft compares candidates. */
public record LogPosition(int term, long index) implements Comparable<LogPosition> {
  static final LogPosition EMPTY = new LogPosition(0, 0);

  static LogPosition fromLog(RaftLog log) {
    return new LogPosition(log.lastLogOrSnapshotTerm(), log.lastLogOrSnapshotIndex());
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }

  boolean isBefore(LogPosition other) {
    return compareTo(other) < 0;
  }
}
