package dev.ridethrough.verification.job;

import java.util.List;
import java.util.stream.Stream;

/** What the checker must know of a job: its two window lengths, its budget and its lateness. */
public record JobShape(
    long shortWindowMillis, long longWindowMillis, ErrorBudget budget, long allowedLatenessMillis) {
  public JobShape {
    if (shortWindowMillis < 1_000
        || shortWindowMillis % 1_000 != 0
        || longWindowMillis <= shortWindowMillis
        || longWindowMillis % shortWindowMillis != 0) {
      throw new IllegalArgumentException(
          "shortWindowMillis=%d must be whole seconds, and longWindowMillis=%d a larger multiple of it"
              .formatted(shortWindowMillis, longWindowMillis));
    }
  }

  public JobShape(long shortWindowMillis, long longWindowMillis, ErrorBudget budget) {
    this(shortWindowMillis, longWindowMillis, budget, 0);
  }

  public List<Query> listQueries() {
    return Stream.of(shortWindowMillis, longWindowMillis)
        .flatMap(
            windowMillis ->
                Stream.of(QueryKind.values()).map(kind -> new Query(kind, windowMillis)))
        .toList();
  }

  /** Returns the first end of a short window at or after {@code timeMillis}. */
  public long findShortWindowEnd(long timeMillis) {
    return Math.ceilDiv(timeMillis, shortWindowMillis) * shortWindowMillis;
  }

  /** Returns the first end of a long window at or after {@code timeMillis}. */
  public long findLongWindowEnd(long timeMillis) {
    return Math.ceilDiv(timeMillis, longWindowMillis) * longWindowMillis;
  }
}
