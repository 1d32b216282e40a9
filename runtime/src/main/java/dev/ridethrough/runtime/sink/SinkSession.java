package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.gateway.serving.StreamPosition;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.runtime.http.AgentCaller;
import dev.ridethrough.runtime.http.RecordLoader;
import dev.ridethrough.runtime.node.NodeRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Subscribes to every query of a job, and writes what it receives to the job's topic.
 *
 * <p>A session first fences all earlier sessions, and then passes a read barrier. So its index
 * holds every version that they wrote, and it writes no older one. That also holds for a consumer
 * that reads aborted transactions, since an aborted version was once current too.
 *
 * <p>A job's first write also follows a fence of the cancelled jobs. That misses a session which
 * obtains its producer epoch later, so each session then checks that its job still exists.
 */
final class SinkSession {
  private static final Duration MAX_COLLECTION_TIME = Duration.ofMillis(10);

  /** Of stored results, whose JSON is several times as long. */
  private static final long MAX_TRANSACTION_BYTES = 8 << 20;

  private final NodeRuntime runtime;
  private final ResultService results;
  private final SinkTopic topic;

  SinkSession(NodeRuntime runtime, ResultService results, SinkTopic topic) {
    this.runtime = runtime;
    this.results = results;
    this.topic = topic;
  }

  /**
   * Runs until it fails or is interrupted, or returns at once if the job has been cancelled.
   *
   * @param retiredJobReader passes a control barrier; yields nothing if {@code job} no longer
   *     exists
   * @param fencedJobIds see {@link SinkTopic#fenceRetiredJobs}
   * @param progressHandler follows each good cycle
   */
  void copyResults(
      JobState job,
      Supplier<Future<Optional<List<UUID>>>> retiredJobReader,
      Set<UUID> fencedJobIds,
      Runnable progressHandler)
      throws ExecutionException, InterruptedException {
    topic.fenceOtherWriters();
    Optional<List<UUID>> retiredJobIds = retiredJobReader.get().get();
    if (retiredJobIds.isEmpty()) {
      return;
    }
    List<CompletableFuture<Subscription.Batch>> polls = new ArrayList<>();
    followPlan(job, polls);
    topic.fenceRetiredJobs(retiredJobIds.get(), fencedJobIds);
    while (true) {
      followPlan(job, polls);
      CompletableFuture.anyOf(polls.toArray(CompletableFuture<?>[]::new))
          .exceptionally(_ -> null)
          .get();
      followPlan(job, polls);
      List<Subscription.Batch> batches = takeBatches(polls);
      topic.writeBatches(
          batches, result -> new RecordLoader(new AgentCaller(runtime), results, result));
      batches.forEach(batch -> recordPosition(batch.next()));
      progressHandler.run();
    }
  }

  /** Subscribes to the queries that {@code polls} lacks. A discarded query's poll never ends. */
  private void followPlan(JobState job, List<CompletableFuture<Subscription.Batch>> polls)
      throws ExecutionException, InterruptedException {
    JobPlan plan = job.getPlan();
    while (polls.size() < plan.queries().size()) {
      polls.add(
          pollSubscription(openSubscription(new QueryHandle(job.getId(), plan, polls.size()))));
    }
    plan.listDiscardedQueryIndexes().forEach(index -> polls.set(index, new CompletableFuture<>()));
  }

  /**
   * Takes the batches of the completed polls, and renews those polls, for a short time. A
   * transaction costs several synced appends, so one for each batch would trail a backfill.
   */
  private List<Subscription.Batch> takeBatches(List<CompletableFuture<Subscription.Batch>> polls)
      throws ExecutionException, InterruptedException {
    List<Subscription.Batch> batches = new ArrayList<>();
    long byteCount = 0;
    long deadlineNanos = System.nanoTime() + MAX_COLLECTION_TIME.toNanos();
    do {
      for (int queryIndex = 0; queryIndex < polls.size(); queryIndex++) {
        if (polls.get(queryIndex).isDone()) {
          Subscription.Batch batch = polls.get(queryIndex).get();
          polls.set(queryIndex, pollSubscription(batch.next()));
          batches.add(batch);
          byteCount +=
              batch.results().stream().mapToLong(result -> result.version().byteCount()).sum();
        }
      }
    } while (byteCount < MAX_TRANSACTION_BYTES && awaitAnyPoll(polls, deadlineNanos));
    batches.removeIf(batch -> batch.results().isEmpty());
    return batches;
  }

  private static boolean awaitAnyPoll(
      List<CompletableFuture<Subscription.Batch>> polls, long deadlineNanos)
      throws ExecutionException, InterruptedException {
    try {
      CompletableFuture.anyOf(polls.toArray(CompletableFuture<?>[]::new))
          .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }

  private Subscription openSubscription(QueryHandle query)
      throws ExecutionException, InterruptedException {
    StreamPosition position = topic.readPosition(query);
    Subscription subscription =
        runtime
            .<Subscription>callAsync(
                callback -> results.openSubscription(query, null, position, callback))
            .get();
    recordPosition(subscription);
    return subscription;
  }

  private void recordPosition(Subscription subscription) {
    var _ = runtime.callAsync(_ -> results.recordSinkPosition(subscription));
  }

  private CompletableFuture<Subscription.Batch> pollSubscription(Subscription subscription) {
    return runtime
        .<Subscription.Batch>callAsync(callback -> results.pollSubscription(subscription, callback))
        .thenApply(Subscription.Batch::dropRecords);
  }
}
