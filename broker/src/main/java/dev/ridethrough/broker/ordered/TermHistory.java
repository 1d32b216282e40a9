package dev.ridethrough.broker.ordered;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The replicated first entries of the latest terms. */
final class TermHistory {
  private static final int MAX_TERM_COUNT = 16_384;

  /**
   * Snapshots of version 2 kept this many terms, so only a shorter history is known to be complete.
   */
  private static final int MIN_TRUNCATED_TERM_COUNT = 1024;

  private final NavigableMap<Long, HistoryPosition> startsByIndex = new TreeMap<>();

  void addTerm(HistoryPosition start) {
    startsByIndex.put(start.index(), start);
    if (startsByIndex.size() > MAX_TERM_COUNT) {
      startsByIndex.pollFirstEntry();
    }
  }

  /** Returns the position of an applied entry. */
  HistoryPosition getPosition(long index) {
    Map.Entry<Long, HistoryPosition> start = startsByIndex.floorEntry(index);
    return new HistoryPosition(start == null ? 0 : start.getValue().termId(), index);
  }

  /** Returns whether the term of the entry at {@code index} may have been dropped. */
  boolean isExpired(long index) {
    return startsByIndex.size() >= MIN_TRUNCATED_TERM_COUNT && index < startsByIndex.firstKey();
  }

  /** Returns whether the log's first entry has a term ID, which format version 1 lacks. */
  boolean hasFirstTerm() {
    return startsByIndex.containsKey(1L);
  }

  /** Returns whether another entry was applied at the index of {@code position}. */
  boolean contradictsPosition(HistoryPosition position) {
    long termId = getPosition(position.index()).termId();
    return termId != 0 && position.termId() != 0 && termId != position.termId();
  }

  List<HistoryPosition> createSnapshot() {
    return List.copyOf(startsByIndex.values());
  }

  void restoreSnapshot(List<HistoryPosition> starts) {
    startsByIndex.clear();
    starts.forEach(this::addTerm);
  }
}
