package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.result.codec.SinkPosition;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the current versions of all queries in the order of their {@link SinkPosition}s.
 */
final class ChangeCursor {
  record Change(SinkPosition position, ResultVersion version) {}

  private record Head(Change change, Iterator<ResultVersion> successors) {}

  private final PriorityQueue<Head> heads =
      new PriorityQueue<>(Comparator.comparing((Head head) -> head.change.position));

  /** Starts after {@code position}. It is valid until an index changes. */
  ChangeCursor(List<QueryIndex> queries, SinkPosition position) {
    for (int queryIndex = 0; queryIndex < queries.size(); queryIndex++) {
      long afterEndMillis =
          queryIndex == position.queryIndex()
              ? position.windowEndMillis()
              : queryIndex < position.queryIndex() ? Long.MAX_VALUE : 0;
      addHead(
          queryIndex,
          queries
              .get(queryIndex)
              .selectChangesAfter(position.version(), afterEndMillis)
              .iterator());
    }
  }

  /** Returns null after the last change. */
  @Nullable Change pollChange() {
    Head head = heads.poll();
    if (head == null) {
      return null;
    }
    addHead(head.change.position.queryIndex(), head.successors);
    return head.change;
  }

  private void addHead(int queryIndex, Iterator<ResultVersion> versions) {
    if (versions.hasNext()) {
      ResultVersion version = versions.next();
      SinkPosition position =
          new SinkPosition(version.version(), queryIndex, version.windowEndMillis());
      heads.add(new Head(new Change(position, version), versions));
    }
  }
}
