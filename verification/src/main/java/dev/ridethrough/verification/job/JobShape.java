package dev.ridethrough.verification.job;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the checker must know of a job: its windows, its budget and its lateness. */
public record JobShape(
    long shortWindowMillis,
    long longWindowMillis,
    ErrorBudget budget,
    long allowedLatenessMillis,
    @Nullable TotalPeriod totalPeriod) {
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

  public JobShape(
      long shortWindowMillis,
      long longWindowMillis,
      ErrorBudget budget,
      long allowedLatenessMillis) {
    this(shortWindowMillis, longWindowMillis, budget, allowedLatenessMillis, null);
  }

  public JobShape(long shortWindowMillis, long longWindowMillis, ErrorBudget budget) {
    this(shortWindowMillis, longWindowMillis, budget, 0);
  }

  public List<Query> listQueries() {
    return Stream.of(
            listTumblingQueries(shortWindowMillis),
            listTumblingQueries(longWindowMillis),
            listTotalQueries())
        .flatMap(List::stream)
        .toList();
  }

  public static List<Query> listTumblingQueries(long windowMillis) {
    return Stream.of(QueryKind.values()).map(kind -> new Query(kind, windowMillis)).toList();
  }

  /** Returns the running totals, whose step is the short window. */
  public List<Query> listTotalQueries() {
    return totalPeriod == null
        ? List.of()
        : Stream.of(QueryKind.FEEDER_LOAD, QueryKind.DISTRICT_TOP20)
            .map(kind -> new Query(kind, shortWindowMillis, totalPeriod))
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
