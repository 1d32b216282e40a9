package dev.ridethrough.gateway.serving;

import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;

/**
 * The versions under one query name. Each method is that of {@link QueryIndex}, over the indexes of
 * {@link JobPlan#listDefinitionIndexes}, whose windows follow each other.
 */
record QueryVersions(List<QueryIndex> indexes) {
  private static final Comparator<ResultVersion> CHANGE_ORDER =
      Comparator.comparingLong(ResultVersion::version)
          .thenComparingLong(ResultVersion::windowEndMillis);

  Iterable<ResultVersion> selectWindows(long fromMillis, long toMillis) {
    return mergeVersions(
        index -> index.selectWindows(fromMillis, toMillis).values(),
        Comparator.comparingLong(ResultVersion::windowEndMillis));
  }

  Iterable<ResultVersion> selectWindowsDescending() {
    return mergeVersions(
        index -> index.selectWindows(0, Long.MAX_VALUE).descendingMap().values(),
        Comparator.comparingLong(ResultVersion::windowEndMillis).reversed());
  }

  Iterable<ResultVersion> selectChangesAfter(long version, long windowEndMillis) {
    return mergeVersions(index -> index.selectChangesAfter(version, windowEndMillis), CHANGE_ORDER);
  }

  ResultService.QuerySummary createSummary(String name, int maxListedCount) {
    Iterator<ResultVersion> newestFirst = selectWindowsDescending().iterator();
    return new ResultService.QuerySummary(
        name,
        indexes.stream().mapToInt(QueryIndex::getWindowCount).sum(),
        indexes.stream().mapToInt(QueryIndex::getInexactWindowCount).sum(),
        indexes.stream()
            .flatMap(index -> index.listOldestInexactEnds(maxListedCount).stream())
            .limit(maxListedCount)
            .toList(),
        newestFirst.hasNext() ? newestFirst.next() : null);
  }

  private Iterable<ResultVersion> mergeVersions(
      Function<QueryIndex, Iterable<ResultVersion>> selector, Comparator<ResultVersion> order) {
    return indexes.size() == 1
        ? selector.apply(indexes.getFirst())
        : () ->
            new MergingIterator(
                indexes.stream().map(index -> selector.apply(index).iterator()).toList(), order);
  }

  private static final class MergingIterator implements Iterator<ResultVersion> {
    private record Head(ResultVersion version, Iterator<ResultVersion> successors) {}

    private final PriorityQueue<Head> heads;

    MergingIterator(List<Iterator<ResultVersion>> iterators, Comparator<ResultVersion> order) {
      heads = new PriorityQueue<>(Comparator.comparing(Head::version, order));
      iterators.forEach(this::addHead);
    }

    @Override
    public boolean hasNext() {
      return !heads.isEmpty();
    }

    @Override
    public ResultVersion next() {
      Head head = heads.remove();
      addHead(head.successors);
      return head.version;
    }

    private void addHead(Iterator<ResultVersion> versions) {
      if (versions.hasNext()) {
        heads.add(new Head(versions.next(), versions));
      }
    }
  }
}
