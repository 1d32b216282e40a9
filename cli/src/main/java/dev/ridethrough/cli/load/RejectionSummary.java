package dev.ridethrough.cli.load;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The number of rejected records for each reason, and the first few of each.
 *
 * @param counts by reason
 */
public record RejectionSummary(Map<String, Long> counts, List<Example> examples) {
  /** The reason of a late record that an interrupted run may have delivered in time. */
  static final String UNCONFIRMED = "unconfirmed";

  static final String INVALID = "invalid";
  static final String LATE = "late";
  static final int MAX_EXAMPLES = 1000;

  /** {@code line} is the record's number, from 1, in a format that has no lines. */
  public record Example(int fileIndex, long line, String reason, String message) {}

  static RejectionSummary createEmpty() {
    return new RejectionSummary(new TreeMap<>(), new ArrayList<>());
  }

  void addRejection(FileRecord record, String reason, String message) {
    if (counts.merge(reason, 1L, Long::sum) <= MAX_EXAMPLES) {
      examples.add(new Example(record.fileIndex(), record.line(), reason, message));
    }
  }

  RejectionSummary mapFileIndexes(IntUnaryOperator mapper) {
    return new RejectionSummary(
        counts,
        examples.stream()
            .map(
                each ->
                    new Example(
                        mapper.applyAsInt(each.fileIndex), each.line, each.reason, each.message))
            .collect(Collectors.toCollection(ArrayList::new)));
  }

  RejectionSummary mergeSummary(RejectionSummary other) {
    Map<String, Long> mergedCounts = new TreeMap<>(counts);
    other.counts.forEach((reason, count) -> mergedCounts.merge(reason, count, Long::sum));
    return new RejectionSummary(
        mergedCounts,
        Stream.concat(examples.stream(), other.examples.stream())
            .sorted(Comparator.comparingInt(Example::fileIndex).thenComparingLong(Example::line))
            .toList());
  }
}
