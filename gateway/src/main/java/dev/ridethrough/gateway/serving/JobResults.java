package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.commit.UnreleasedInput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers reads and stream polls from the index of one job. */
final class JobResults {
  private static final long MAX_PAGE_BYTES = 4 << 20;
  private static final long MAX_BATCH_BYTES = 256 << 10;
  private static final int MAX_BATCH_RESULTS = 256;
  private static final long POLL_TIMEOUT_MILLIS = 2_000;

  /** Longer than the election of a new log leader, which affects every gateway alike. */
  private static final long MAX_STREAM_STALENESS_MILLIS = 8_000;

  /** Barriers without a request expire old results, and show whether streams are current. */
  private static final long IDLE_BARRIER_INTERVAL_MILLIS = 60_000;

  private static final long STREAM_BARRIER_INTERVAL_MILLIS = 1_000;

  /** A version, its offsets and its entries in two trees. */
  static final long WINDOW_INDEX_BYTES = 256;

  private static final double INDEX_POOL_SHARE = 0.4;

  /** {@code closedBytes} is the part for closed windows, which expire without further input. */
  record IndexForecast(long totalBytes, long closedBytes) {}

  /** {@code server} completes {@code callback} and returns true if the index has new versions. */
  private record Poll(
      BooleanSupplier server, Runnable timeoutHandler, long deadlineMillis, Callback<?> callback) {}

  private final NodeEnvironment environment;

  private final UUID jobId;
  private final LogPartition partition;
  private final FragmentStore fragmentStore;
  private final ResultReader reader;
  private final ReadBarrier barrier;
  private final MemoryPool.Reservation indexMemory;
  private final LongConsumer indexGrowthListener;

  private final Queue<Poll> newPolls = new ArrayDeque<>();

  /** Polls for which the index had nothing at {@code polledNextOffset}, by deadline. */
  private final Queue<Poll> waitingPolls = new ArrayDeque<>();

  private JobPlan plan;
  private long polledNextOffset;
  private long forecastBytes;
  private long closedForecastBytes;
  private boolean isLive;
  private long streamedFromMillis;
  private long streamedUntilMillis = Long.MIN_VALUE;

  JobResults(
      NodeEnvironment environment,
      UUID jobId,
      JobPlan plan,
      FragmentStore fragmentStore,
      LongConsumer indexGrowthListener) {
    this.indexGrowthListener = indexGrowthListener;
    this.environment = environment;
    this.jobId = jobId;
    this.plan = plan;
    this.partition = Topics.getResults(jobId);
    this.fragmentStore = fragmentStore;
    this.reader = new ResultReader(environment, partition, plan, fragmentStore);
    this.barrier = new ReadBarrier(environment, partition, plan, this::findSinkTimeMillis);
    this.indexMemory =
        environment
            .memory()
            .createReservation("result index of job=" + plan.name(), INDEX_POOL_SHARE);
  }

  /** The instance changes when a snapshot is restored. */
  ResultIndex getIndex() {
    return reader.getIndex();
  }

  private long findSinkTimeMillis(String topic) {
    return FinishedSinkTopics.listTopics(plan, getIndex()).contains(topic)
        ? getIndex().getMaxAppendTimeMillis()
        : getIndex().findDeliveredTimeMillis(topic);
  }

  QueryHandle createHandle(int queryIndex) {
    return new QueryHandle(jobId, plan, queryIndex);
  }

  QueryIndex getQuery(int queryIndex) {
    return reader.getIndex().getQuery(queryIndex);
  }

  QueryVersions getVersions(int queryIndex) {
    return new QueryVersions(
        listDefinitionIndexes(queryIndex).stream().map(this::getQuery).toList());
  }

  private List<Integer> listDefinitionIndexes(int queryIndex) {
    return queryIndex < plan.queries().size()
        ? plan.listDefinitionIndexes(queryIndex)
        : List.of(queryIndex);
  }

  /** The results topic may name a query's successor before the control topic does. */
  private boolean hasUnknownQuery() {
    return getIndex().countQueries() > plan.queries().size();
  }

  int countWindows() {
    return reader.getIndex().countWindows();
  }

  long getIndexBytes() {
    return indexMemory.getSizeBytes();
  }

  long getInexactBytes() {
    long windowCount = 0;
    for (int queryIndex = 0; queryIndex < plan.queries().size(); queryIndex++) {
      windowCount += getQuery(queryIndex).getInexactWindowCount();
    }
    return windowCount * WINDOW_INDEX_BYTES;
  }

  /** Returns the index's expected growth, as of the latest {@link #forecastIndex}. */
  long getPendingBytes() {
    return Math.max(0, forecastBytes - getIndexBytes());
  }

  /** Returns the part of {@link #getPendingBytes} that needs no further input. */
  long getClosedPendingBytes() {
    return Math.max(0, closedForecastBytes - getIndexBytes());
  }

  /** Returns the index size of the windows that share a slice, less one for each query. */
  long computeOverlapBytes() {
    return WINDOW_INDEX_BYTES
        * plan.queries().stream().mapToLong(query -> query.window().getSliceCount() - 1).sum();
  }

  /** Returns the index size of the windows that end within the watermark delay. */
  long computeDelayBytes() {
    long delayMillis = plan.source().watermarkDelayMillis();
    return WINDOW_INDEX_BYTES
        * plan.queries().stream()
            .mapToLong(query -> delayMillis / query.window().slideMillis())
            .sum();
  }

  /** Returns whether the job was live at the latest {@link #forecastIndex}. */
  boolean isLive() {
    return isLive;
  }

  /** Returns the limit that applies once other owners have reserved {@code otherPendingBytes}. */
  long getIndexLimitBytes(long otherPendingBytes) {
    return Math.max(0, indexMemory.getLimitBytes() - (long) (otherPendingBytes * INDEX_POOL_SHARE));
  }

  /** Estimates the index's size once {@code input} has its results, from above. */
  IndexForecast forecastIndex(boolean isLive, UnreleasedInput input) {
    this.isLive = isLive;
    UnfinishedWindows unfinished = new UnfinishedWindows(this, input);
    long totalCount = 0;
    long closedCount = 0;
    for (int queryIndex = 0; queryIndex < plan.queries().size(); queryIndex++) {
      QueryIndex query = getQuery(queryIndex);
      long unfinishedCount = unfinished.countWindows(queryIndex);
      long exactCount = query.getWindowCount() - query.getInexactWindowCount();
      totalCount += exactCount + Math.max(query.getInexactWindowCount(), unfinishedCount);
      closedCount += exactCount + unfinished.countWindows(queryIndex, 0, input.closingMillis());
    }
    forecastBytes = totalCount * WINDOW_INDEX_BYTES;
    closedForecastBytes = closedCount * WINDOW_INDEX_BYTES;
    return new IndexForecast(forecastBytes, closedForecastBytes);
  }

  boolean hasPendingWindows(int queryIndex, UnreleasedInput input, TimeRanges endTimes) {
    TimeRanges closedTimes = endTimes.intersectRanges(TimeRanges.of(0, input.closingMillis() + 1));
    for (int index : plan.listDefinitionIndexes(queryIndex)) {
      WindowSpec window = plan.queries().get(index).window();
      QueryIndex query = getQuery(index);
      TimeRanges ends =
          UnfinishedWindows.findEnds(this, index, input)
              .intersectRanges(WindowEnds.findContainedEnds(window, closedTimes));
      if (WindowEnds.countWindows(window, ends)
          > WindowEnds.selectWindows(query.selectWindows(0, Long.MAX_VALUE), ends).size()) {
        return true;
      }
    }
    return false;
  }

  JobPlan getPlan() {
    return plan;
  }

  void applyPlan(JobPlan updatedPlan) {
    plan = updatedPlan;
    polledNextOffset = -1;
    barrier.applyPlan(plan);
    reader.setRetentionMillis(plan.resultRetentionMillis());
  }

  void appendRecord(byte[] record, Log.AppendMode mode, Callback<Long> callback) {
    long timestampMillis = Math.max(0, environment.clock().getEpochMillis());
    environment.log().appendRecord(partition, timestampMillis, record, mode, callback);
  }

  ReadBarrier getBarrier() {
    return barrier;
  }

  void listResultsByEnd(
      QueryHandle query,
      long fromEndMillis,
      long toEndMillis,
      int limit,
      Callback<ResultPage> callback) {
    QueryVersions windows = getVersions(query.queryIndex());
    List<ResultVersion> versions =
        takeVersions(
            windows.selectWindows(fromEndMillis, toEndMillis), _ -> true, limit, MAX_PAGE_BYTES);
    Iterator<ResultVersion> remaining =
        windows
            .selectWindows(
                versions.isEmpty() ? toEndMillis : versions.getLast().windowEndMillis() + 1,
                toEndMillis)
            .iterator();
    Long nextEnd = remaining.hasNext() ? remaining.next().windowEndMillis() : null;

    loadResults(query, versions, results -> new ResultPage(results, nextEnd), callback);
  }

  void listLatestResults(QueryHandle query, int limit, Callback<List<ServedResult>> callback) {
    Iterable<ResultVersion> newestFirst = getVersions(query.queryIndex()).selectWindowsDescending();
    loadResults(
        query,
        takeVersions(newestFirst, _ -> true, limit, MAX_PAGE_BYTES),
        List::reversed,
        callback);
  }

  Subscription createSubscription(
      QueryHandle query, @Nullable Long fromEndMillis, @Nullable StreamPosition lastPosition) {
    long lastOffset = reader.getIndex().getNextOffset() - 1;
    long timeMillis = reader.getIndex().getMaxAppendTimeMillis();
    StreamPosition position;
    if (lastPosition == null) {
      position =
          fromEndMillis == null
              ? StreamPosition.ofLaterVersions(query.jobId(), lastOffset, timeMillis)
              : new StreamPosition(query.jobId(), true, lastOffset, 0, timeMillis);
    } else {
      // Every window of a job has changed since an event of its deleted namesake.
      position =
          lastPosition.jobId().equals(query.jobId())
              ? rewindPosition(query, lastPosition)
              : StreamPosition.ofFirstVersion(query.jobId());
    }
    return new Subscription(
        query, fromEndMillis == null ? 0 : Math.max(0, fromEndMillis), position);
  }

  private StreamPosition rewindPosition(QueryHandle query, StreamPosition lastPosition) {
    StreamPosition position = lastPosition;
    for (int queryIndex : listDefinitionIndexes(query.queryIndex())) {
      position = getIndex().rewindPosition(queryIndex, position);
    }
    return position;
  }

  void pollSubscription(Subscription subscription, Callback<Subscription.Batch> callback) {
    Runnable timeoutHandler =
        () -> {
          StreamPosition position =
              hasUnknownQuery()
                  ? subscription.position()
                  : StreamPosition.ofLaterVersions(
                      jobId, getIndex().getNextOffset() - 1, getIndex().getMaxAppendTimeMillis());
          callback.handleSuccess(new Subscription.Batch(List.of(), subscription.moveTo(position)));
        };
    addPoll(() -> tryServeBatch(subscription, callback), timeoutHandler, callback);
  }

  /** Calls {@code server} after each change of the index, until it returns true or times out. */
  void addPoll(BooleanSupplier server, Runnable timeoutHandler, Callback<?> callback) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis >= streamedUntilMillis) {
      streamedFromMillis = nowMillis;
    }
    streamedUntilMillis = nowMillis + IDLE_BARRIER_INTERVAL_MILLIS;
    newPolls.add(new Poll(server, timeoutHandler, nowMillis + POLL_TIMEOUT_MILLIS, callback));
  }

  int doWork() {
    long nowMillis = environment.clock().getMonotonicMillis();
    int workCount = reader.doWork();
    if (workCount > 0) {
      resizeIndex((countWindows() + getIndex().countSupersededVersions()) * WINDOW_INDEX_BYTES);
    }
    long nextOffset = reader.getIndex().getNextOffset();
    long barrierIntervalMillis =
        nowMillis < streamedUntilMillis
            ? STREAM_BARRIER_INTERVAL_MILLIS
            : Math.min(IDLE_BARRIER_INTERVAL_MILLIS, plan.resultRetentionMillis());
    workCount += barrier.doWork(nextOffset, barrierIntervalMillis);
    if (barrier.getStalenessMillis() > MAX_STREAM_STALENESS_MILLIS) {
      // Barriers are rare without polls, so the first poll waits for the one that it has started.
      return nowMillis - streamedFromMillis < ReadBarrier.TIMEOUT_MILLIS
          ? workCount
          : workCount + failPolls(ReadBarrier.createStaleException());
    }
    if (polledNextOffset != nextOffset) {
      polledNextOffset = nextOffset;
      drainPolls(waitingPolls, this::servePoll);
    }
    workCount += drainPolls(newPolls, this::servePoll);
    while (!waitingPolls.isEmpty() && waitingPolls.element().deadlineMillis() <= nowMillis) {
      waitingPolls.remove().timeoutHandler().run();
    }
    return workCount;
  }

  private void resizeIndex(long byteCount) {
    indexGrowthListener.accept(byteCount - indexMemory.getSizeBytes());
    indexMemory.forceResize(byteCount);
  }

  void close() {
    reader.close();
    resizeIndex(0);
    indexMemory.close();
    ServingException cause = ServingException.ofUnknownJob(plan.name());
    barrier.failWaiters(cause);
    failPolls(cause);
  }

  private int failPolls(ServingException cause) {
    Consumer<Poll> failPoll = poll -> poll.callback().handleFailure(cause);
    return drainPolls(waitingPolls, failPoll) + drainPolls(newPolls, failPoll);
  }

  /** Removes the polls that are queued now; {@code handler} may queue more. */
  private static int drainPolls(Queue<Poll> polls, Consumer<Poll> handler) {
    int pollCount = polls.size();
    for (int pollIndex = 0; pollIndex < pollCount; pollIndex++) {
      handler.accept(polls.remove());
    }
    return pollCount;
  }

  private void servePoll(Poll poll) {
    if (!poll.server().getAsBoolean()) {
      waitingPolls.add(poll);
    }
  }

  private boolean tryServeBatch(Subscription subscription, Callback<Subscription.Batch> callback) {
    if (plan.isDiscarded(subscription.query().queryIndex())) {
      String message = "query=%s was discarded".formatted(subscription.query().getQuery().name());
      callback.handleFailure(new ServingException(ErrorCode.QUERY_NOT_FOUND, message));
      return true;
    }
    List<ResultVersion> versions = hasUnknownQuery() ? List.of() : selectNextVersions(subscription);
    if (versions.isEmpty()) {
      return false;
    }
    Subscription next = subscription.moveTo(subscription.position().advanceTo(versions.getLast()));
    loadResults(
        subscription.query(), versions, results -> new Subscription.Batch(results, next), callback);
    return true;
  }

  private List<ResultVersion> selectNextVersions(Subscription subscription) {
    QueryVersions query = getVersions(subscription.query().queryIndex());
    StreamPosition position = subscription.position();
    long minEndMillis = subscription.findMinWindowEnd(plan);
    if (position.replaying()) {
      long fromMillis = Math.max(minEndMillis, position.windowEndMillis() + 1);
      List<ResultVersion> versions =
          takeVersions(
              query.selectWindows(fromMillis, Long.MAX_VALUE),
              version -> version.version() <= position.version(),
              MAX_BATCH_RESULTS,
              MAX_BATCH_BYTES);
      if (!versions.isEmpty()) {
        return versions;
      }
    }
    long afterEndMillis = position.replaying() ? Long.MAX_VALUE : position.windowEndMillis();
    return takeVersions(
        query.selectChangesAfter(position.version(), afterEndMillis),
        version -> version.windowEndMillis() >= minEndMillis,
        MAX_BATCH_RESULTS,
        MAX_BATCH_BYTES);
  }

  /** Returns the first matching versions, up to the one that reaches {@code maxBytes}. */
  private static List<ResultVersion> takeVersions(
      Iterable<ResultVersion> versions,
      Predicate<ResultVersion> filter,
      int maxCount,
      long maxBytes) {
    List<ResultVersion> taken = new ArrayList<>();
    long byteCount = 0;
    for (ResultVersion version : versions) {
      if (taken.size() == maxCount || byteCount >= maxBytes) {
        break;
      }
      if (filter.test(version)) {
        taken.add(version);
        byteCount += version.byteCount();
      }
    }
    return taken;
  }

  private static List<Long> listFirstOffsets(ResultVersion version) {
    return version.selectOffsets(0, ResultService.MAX_FRAGMENTS_PER_READ);
  }

  /** Also caches the records, with one read of the log for all versions. */
  void readFirstFragments(List<ResultVersion> versions, Callback<Map<Long, byte[]>> callback) {
    fragmentStore.readRecords(
        partition,
        versions.stream().flatMap(version -> listFirstOffsets(version).stream()).toList(),
        callback);
  }

  private <T> void loadResults(
      QueryHandle query,
      List<ResultVersion> versions,
      Function<List<ServedResult>, T> wrapper,
      Callback<T> callback) {
    readFirstFragments(
        versions,
        Callback.of(
            records -> {
              List<ServedResult> results = new ArrayList<>();
              for (ResultVersion version : versions) {
                List<byte[]> fragments =
                    listFirstOffsets(version).stream().map(records::get).toList();
                long endMillis = version.windowEndMillis();
                long startMillis =
                    (query.queryIndex() < plan.queries().size()
                            ? createHandle(query.queryIndex())
                            : query)
                        .findWindow(endMillis)
                        .getStart(endMillis);
                results.add(new ServedResult(query, version, fragments, startMillis));
              }
              callback.handleSuccess(wrapper.apply(results));
            },
            callback::handleFailure));
  }
}
