package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.JobPoller;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.commit.ResultIndexLimit;
import dev.ridethrough.gateway.commit.UnreleasedInput;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.sealing.SealLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves the results of every job on one gateway. Each read, and the start of each stream, first
 * passes a {@link ReadBarrier}, so it returns no version older than one that any client has seen.
 * Failures are {@link ServingException}s; that of a deleted job is reported before the call
 * returns.
 */
public final class ResultService implements Agent {
  /** The time in which a read must prove that the gateway has caught up with the log. */
  public static final long BARRIER_TIMEOUT_MILLIS = ReadBarrier.TIMEOUT_MILLIS;

  /** Of one version: at most 4 MiB. */
  static final int MAX_FRAGMENTS_PER_READ = 8;

  private static final int MAX_BACKFILL_WINDOW_COUNT = 500_000;

  /**
   * Windows that only expect rows are published while inexact ones take this share of the limit.
   */
  private static final double EXPECTED_INDEX_SHARE = 0.25;

  /**
   * From this multiple of its limit on, an index gets no {@code unavailable} version at all. Open
   * and closed windows may each take the limit.
   */
  private static final double MAX_OVERDUE_INDEX_FACTOR = 2;

  private static final int MAX_LISTED_INEXACT_WINDOW_COUNT = 5;

  /**
   * One query's windows as this gateway knows them, without a barrier.
   *
   * @param latest the current version of the newest window, if there is one
   */
  public record QuerySummary(
      String name,
      int windowCount,
      int inexactWindowCount,
      List<Long> oldestInexactEndsMillis,
      @Nullable ResultVersion latest) {}

  private final JobPoller poller;
  private final NodeEnvironment environment;
  private final FragmentStore fragmentStore;
  private final SortedMap<UUID, JobResults> jobs = new TreeMap<>();
  private final IndexAdmission admission;
  private final SortedMap<UUID, UnavailablePublisher> publishers = new TreeMap<>();
  private final SortedMap<UUID, SealPacer> pacers = new TreeMap<>();
  private final SortedMap<UUID, LateWindowBudget> lateBudgets = new TreeMap<>();
  private final SortedMap<UUID, FinalizationPublisher> finalizers = new TreeMap<>();

  public ResultService(NodeEnvironment environment) {
    poller = new JobPoller(environment);
    this.environment = poller.getEnvironment();
    this.fragmentStore = new FragmentStore(environment);
    this.admission = new IndexAdmission(environment.memory(), jobs.values());
  }

  /** Starts to apply the job's results topic. {@code plan} is the submitted version. */
  public void openJob(UUID jobId, JobPlan plan) {
    JobResults job =
        new JobResults(environment, jobId, plan, fragmentStore, admission::addIndexBytes);
    jobs.put(jobId, job);
    poller.wakeJob(jobId);
    publishers.put(jobId, new UnavailablePublisher(environment.clock(), job));
    pacers.put(
        jobId, new SealPacer(environment.clock(), job, admission, () -> poller.wakeJob(jobId)));
    lateBudgets.put(jobId, new LateWindowBudget(job, admission, lateBudgets.values()));
    finalizers.put(jobId, new FinalizationPublisher(environment.clock(), job));
  }

  /** Gives an open job its current plan. */
  public void applyPlan(UUID jobId, JobPlan plan) {
    Objects.requireNonNull(jobs.get(jobId)).applyPlan(plan);
  }

  /** Fails the job's pending reads, and ends its streams. */
  public void closeJob(UUID jobId) {
    publishers.remove(jobId);
    pacers.remove(jobId);
    lateBudgets.remove(jobId);
    finalizers.remove(jobId);
    JobResults job = jobs.remove(jobId);
    if (job != null) {
      job.close();
    }
  }

  /** Reports the offset of the job's last result record once this gateway has applied it. */
  public void awaitBarrier(UUID jobId, Callback<Long> callback) {
    callJob(jobId, callback, job -> job.getBarrier().awaitBarrier(callback));
  }

  /** Reports at most {@code limit} windows with {@code fromMillis <= start < toMillis}. */
  public void listResults(
      QueryHandle query, long fromMillis, long toMillis, int limit, Callback<ResultPage> callback) {
    listResults(query, fromMillis, toMillis, limit, BARRIER_TIMEOUT_MILLIS, callback);
  }

  public void listResults(
      QueryHandle query,
      long fromMillis,
      long toMillis,
      int limit,
      long barrierTimeoutMillis,
      Callback<ResultPage> callback) {
    listResultsByEnd(
        query,
        query.getWindowEnd(fromMillis),
        query.getWindowEnd(toMillis),
        limit,
        barrierTimeoutMillis,
        callback);
  }

  /** Reports at most {@code limit} windows with {@code fromEndMillis <= end < toEndMillis}. */
  public void listResultsByEnd(
      QueryHandle query,
      long fromEndMillis,
      long toEndMillis,
      int limit,
      long barrierTimeoutMillis,
      Callback<ResultPage> callback) {
    callAfterBarrier(
        query,
        barrierTimeoutMillis,
        callback,
        job -> job.listResultsByEnd(query, fromEndMillis, toEndMillis, limit, callback));
  }

  /** Reports at most {@code limit} of the newest windows, oldest first. */
  public void listLatestResults(
      QueryHandle query, int limit, Callback<List<ServedResult>> callback) {
    listLatestResults(query, limit, BARRIER_TIMEOUT_MILLIS, callback);
  }

  public void listLatestResults(
      QueryHandle query,
      int limit,
      long barrierTimeoutMillis,
      Callback<List<ServedResult>> callback) {
    callAfterBarrier(
        query,
        barrierTimeoutMillis,
        callback,
        job -> job.listLatestResults(query, limit, callback));
  }

  /**
   * Starts a stream: after {@code lastPosition} if there is one, else with the current versions
   * from {@code fromEndMillis} on, else with new versions.
   *
   * @param fromEndMillis windows that end earlier are never delivered
   */
  public void openSubscription(
      QueryHandle query,
      @Nullable Long fromEndMillis,
      @Nullable StreamPosition lastPosition,
      Callback<Subscription> callback) {
    openSubscription(query, fromEndMillis, lastPosition, BARRIER_TIMEOUT_MILLIS, callback);
  }

  public void openSubscription(
      QueryHandle query,
      @Nullable Long fromEndMillis,
      @Nullable StreamPosition lastPosition,
      long barrierTimeoutMillis,
      Callback<Subscription> callback) {
    callAfterBarrier(
        query,
        barrierTimeoutMillis,
        callback,
        job -> callback.handleSuccess(job.createSubscription(query, fromEndMillis, lastPosition)));
  }

  /**
   * Reports the next versions of a subscription that this gateway opened, or none after a timeout.
   * Fails if the gateway has lost contact with the log, so that the subscriber moves to another.
   */
  public void pollSubscription(Subscription subscription, Callback<Subscription.Batch> callback) {
    callJob(
        subscription.query().jobId(),
        callback,
        job -> job.pollSubscription(subscription, callback));
  }

  /** Passes no barrier. */
  public ResultRecord.SinkAssignment getSinkAssignment(UUID jobId) {
    JobResults job = jobs.get(jobId);
    return job == null ? ResultRecord.SinkAssignment.NONE : job.getIndex().getSinkAssignment();
  }

  /** Applies {@code call} to the job's feed, or fails {@code callback} if the job is deleted. */
  public void callSinkFeed(UUID jobId, Callback<?> callback, Consumer<SinkFeed> call) {
    callJob(jobId, callback, job -> call.accept(new SinkFeed(job)));
  }

  /** Reports the records of one or more consecutive fragments of a version, and caches them. */
  public void readRecords(ServedResult result, int fromIndex, Callback<List<byte[]>> callback) {
    UUID jobId = result.query().jobId();
    List<Long> offsets = result.version().selectOffsets(fromIndex, MAX_FRAGMENTS_PER_READ);
    Callback<Map<Long, byte[]>> readCallback =
        Callback.of(
            records -> callback.handleSuccess(offsets.stream().map(records::get).toList()),
            callback::handleFailure);
    callJob(
        jobId,
        callback,
        _ -> fragmentStore.readRecords(Topics.getResults(jobId), offsets, readCallback));
  }

  /**
   * Returns the records of at most {@code maxCount} fragments of a version, or null unless all are
   * cached. Unlike the other methods, it may be called on any thread.
   */
  public @Nullable List<byte[]> findCachedRecords(
      ServedResult result, int fromIndex, int maxCount) {
    List<Long> offsets = result.version().selectOffsets(fromIndex, maxCount);
    Map<Long, byte[]> records =
        fragmentStore.findCachedRecords(Topics.getResults(result.query().jobId()), offsets);
    return records == null ? null : offsets.stream().map(records::get).toList();
  }

  /**
   * Publishes as unavailable the windows of a live job that have rows and no result in time. A full
   * index gets none for windows that only expect rows, since those would take the room that expiry
   * frees.
   */
  public void publishOverdueWindows(UUID jobId, ClosedWindows closedWindows) {
    UnavailablePublisher publisher = publishers.get(jobId);
    JobResults job = jobs.get(jobId);
    if (publisher == null || job == null || !admission.hasRoomForOverdueWindows(job)) {
      return;
    }
    long limitBytes = admission.computeIndexLimitBytes(job, true);
    if (job.getIndexBytes() <= limitBytes
        && job.getInexactBytes() <= limitBytes * EXPECTED_INDEX_SHARE) {
      publisher.publishOverdueWindows(closedWindows);
    } else if (job.getIndexBytes() <= limitBytes * MAX_OVERDUE_INDEX_FACTOR) {
      publisher.publishOverdueWindows(closedWindows.omitExpectedWindows());
    }
  }

  /** Marks as final the results of {@code finalEnds}, which has the window ends of each query. */
  public void publishFinalWindows(UUID jobId, List<TimeRanges> finalEnds) {
    FinalizationPublisher publisher = finalizers.get(jobId);
    if (publisher != null) {
      publisher.publishFinalWindows(finalEnds);
    }
  }

  /** Returns why the job's input must pause: it is a backfill with too many retained results. */
  public Optional<String> findInputRefusal(UUID jobId, boolean isLive) {
    JobResults job = jobs.get(jobId);
    if (job != null && !isLive && job.countWindows() >= MAX_BACKFILL_WINDOW_COUNT) {
      return Optional.of(
          ("the job retains %d or more result windows, which is the limit of a backfill; it"
               + " continues as they expire, so use a shorter results.retention or longer windows")
              .formatted(MAX_BACKFILL_WINDOW_COUNT));
    }
    return Optional.empty();
  }

  /**
   * Returns null unless the job's retained results and those of {@code input} fill the heap. Open
   * windows cannot close or expire without their holder, so only closed windows count against it.
   */
  public ResultIndexLimit.@Nullable Refusal findIndexRefusal(
      UUID jobId, boolean isLive, UnreleasedInput input) {
    JobResults job = jobs.get(jobId);
    return job == null ? null : admission.findRefusal(job, isLive, input);
  }

  /** Limits the job's input to the room in its index. It permits all before the job is open. */
  public ResultIndexLimit createIndexLimit(JobState job) {
    return new ResultIndexLimit() {
      @Override
      public @Nullable Refusal findRefusal(UnreleasedInput input) {
        return findIndexRefusal(job.getId(), job.isLive(), input);
      }

      @Override
      public @Nullable IngestRefusedException admitLatePanes(
          LedgerState state, LatePosition position, TimeRanges panes) {
        LateWindowBudget budget = lateBudgets.get(job.getId());
        return budget == null ? null : budget.admitPanes(job, state, position, panes);
      }
    };
  }

  /** Sets the size of the smallest memory pool among the other gateways. */
  public void setMinPeerPoolBytes(long minPoolBytes) {
    admission.setMinPeerPoolBytes(minPoolBytes);
  }

  /**
   * Limits the job's sealing to the room in its index. It permits nothing before the job is open.
   */
  public SealLimit createSealLimit(UUID jobId) {
    return (state, sealedMillis) ->
        pacers.get(jobId) instanceof SealPacer pacer
            ? pacer.decideSeal(state, sealedMillis)
            : new SealLimit.Decision(sealedMillis, null);
  }

  /** Counts the job's pending windows against other jobs. Must be repeated periodically. */
  public void updateForecast(UUID jobId, boolean isLive, UnreleasedInput input) {
    JobResults job = jobs.get(jobId);
    if (job != null) {
      job.forecastIndex(isLive, input);
    }
  }

  /**
   * Reports whether a closed window of {@code input} that ends within {@code endTimes} has no
   * result. The index only gains results, so a barrier is needed only if it lacks one.
   */
  public void checkPendingWindows(
      QueryHandle query, UnreleasedInput input, TimeRanges endTimes, Callback<Boolean> callback) {
    Predicate<JobResults> check = job -> job.hasPendingWindows(query.queryIndex(), input, endTimes);
    callJob(
        query.jobId(),
        callback,
        job -> {
          if (check.test(job)) {
            callAfterBarrier(
                query,
                BARRIER_TIMEOUT_MILLIS,
                callback,
                current -> callback.handleSuccess(check.test(current)));
          } else {
            callback.handleSuccess(false);
          }
        });
  }

  /** Returns the window ends whose results this gateway serves as final, with allowed lateness. */
  public TimeRanges getFinalEnds(UUID jobId, int queryIndex) {
    JobResults job = jobs.get(jobId);
    return job == null || queryIndex >= job.getPlan().queries().size()
        ? TimeRanges.EMPTY
        : job.getQuery(queryIndex).getFinalEnds();
  }

  /** Returns whether a result of any window in {@code ends} is retained. It passes no barrier. */
  public boolean hasResults(UUID jobId, int queryIndex, TimeRanges ends) {
    JobResults job = jobs.get(jobId);
    return job != null
        && queryIndex < job.getPlan().queries().size()
        && !WindowEnds.selectWindows(
                job.getQuery(queryIndex).selectWindows(0, Long.MAX_VALUE), ends)
            .isEmpty();
  }

  /** Returns the end of the newest window of these queries, or 0. It passes no barrier. */
  public long findLastEndMillis(UUID jobId, List<Integer> queryIndexes) {
    JobResults job = jobs.get(jobId);
    return job == null
        ? 0
        : queryIndexes.stream()
            .map(index -> job.getQuery(index).selectWindows(0, Long.MAX_VALUE))
            .filter(windows -> !windows.isEmpty())
            .mapToLong(NavigableMap::lastKey)
            .max()
            .orElse(0);
  }

  public List<QuerySummary> summarizeQueries(UUID jobId) {
    JobResults job = jobs.get(jobId);
    List<QuerySummary> summaries = new ArrayList<>();
    for (int index = 0; job != null && index < job.getPlan().queries().size(); index++) {
      summaries.add(
          job.getVersions(index)
              .createSummary(
                  job.getPlan().queries().get(index).name(), MAX_LISTED_INEXACT_WINDOW_COUNT));
    }
    return summaries;
  }

  @Override
  public int doWork() {
    return poller.pollJobs(jobs, JobResults::doWork) + fragmentStore.doWork();
  }

  private void callAfterBarrier(
      QueryHandle query, long timeoutMillis, Callback<?> callback, Consumer<JobResults> call) {
    Callback<Long> barrierCallback =
        Callback.of(_ -> callJob(query.jobId(), callback, call), callback::handleFailure);
    callJob(
        query.jobId(),
        callback,
        job -> job.getBarrier().awaitBarrier(timeoutMillis, barrierCallback));
  }

  private void callJob(UUID jobId, Callback<?> callback, Consumer<JobResults> call) {
    JobResults job = jobs.get(jobId);
    if (job == null) {
      callback.handleFailure(ServingException.ofUnknownJob(jobId.toString()));
    } else {
      poller.wakeJob(jobId);
      call.accept(job);
    }
  }
}
