package dev.ridethrough.postgres;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.gateway.serving.StreamPosition;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.runtime.api.ResultSource;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The results of {@link SampleResults#QUERY}, in pages of three. Windows 0 to 9 are exact, with
 * 1,000 feeders. Window 10 is approximate, 11 unavailable, and 12 exact.
 */
final class SampleSource implements ResultSource {
  static final int FEEDER_COUNT = 1_000;

  final AtomicInteger readVersionCount = new AtomicInteger();

  volatile boolean isRevoked;
  volatile Instant pendingEnd;
  volatile ServingException barrierFailure;
  volatile List<QueryHandle> queries = List.of(SampleResults.QUERY);

  /** Fails every page but the first. */
  volatile ServingException pageFailure;

  /** Runs before a page is read. */
  volatile Runnable pageListener = () -> {};

  private final NavigableMap<Long, ServedResult> resultsByEnd = new ConcurrentSkipListMap<>();

  SampleSource() {
    IntStream.range(0, 10)
        .forEach(index -> addVersion(SampleResults.createExactVersion(index, FEEDER_COUNT)));
    addVersion(SampleResults.createApproximateVersion(10));
    addVersion(SampleResults.createVersion(11, ResultStatus.UNAVAILABLE, List.of()));
    addVersion(SampleResults.createExactVersion(12, FEEDER_COUNT));
  }

  void addVersion(ServedResult result) {
    resultsByEnd.put(result.version().windowEndMillis(), result);
  }

  @Override
  public void checkToken() {
    if (isRevoked) {
      throw new ServingException(ErrorCode.UNAUTHENTICATED, "token=north is revoked");
    }
  }

  @Override
  public List<QueryHandle> listQueries() {
    if (barrierFailure != null) {
      throw barrierFailure;
    }
    return queries;
  }

  @Override
  public Page readPage(QueryHandle query, long fromEndMillis, long toEndMillis) {
    pageListener.run();
    if (pageFailure != null && fromEndMillis > resultsByEnd.firstKey()) {
      throw pageFailure;
    }
    var results = resultsByEnd.subMap(fromEndMillis, Math.max(fromEndMillis, toEndMillis)).values();
    List<ServedResult> page = results.stream().limit(3).toList();
    readVersionCount.addAndGet(page.size());
    return new Page(page, page.size() == results.size());
  }

  @Override
  public boolean hasPendingWindows(QueryHandle query, long fromEndMillis, long toEndMillis) {
    return pendingEnd != null
        && pendingEnd.toEpochMilli() >= fromEndMillis
        && pendingEnd.toEpochMilli() < toEndMillis;
  }

  @Override
  public Page readLatest(QueryHandle query) {
    return new Page(List.of(resultsByEnd.lastEntry().getValue()), true);
  }

  @Override
  public Subscription openSubscription(QueryHandle query) {
    return new Subscription(
        query, resultsByEnd.lastKey() + 1, StreamPosition.ofFirstVersion(query.jobId()));
  }

  @Override
  public Subscription.Batch pollBatch(Subscription subscription) {
    if (barrierFailure != null) {
      throw barrierFailure;
    }
    var entry = resultsByEnd.ceilingEntry(subscription.minWindowEndMillis());
    if (entry == null) {
      LockSupport.parkNanos(10_000_000);
      return new Subscription.Batch(List.of(), subscription);
    }
    return new Subscription.Batch(
        List.of(entry.getValue()),
        new Subscription(subscription.query(), entry.getKey() + 1, subscription.position()));
  }

  @Override
  public IntFunction<byte[]> createRecordSource(ServedResult result) {
    return resultsByEnd.get(result.version().windowEndMillis()).records()::get;
  }
}
