package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.gateway.serving.SinkFeed;
import dev.ridethrough.gateway.serving.SinkSubscription;
import dev.ridethrough.gateway.serving.SinkTopicState;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.result.RecordLoader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Writes the versions of a job's {@link SinkFeed} to its topic, one transaction for each batch.
 *
 * <p>A session first fences all earlier sessions, and then passes a read barrier. So its index
 * holds every version that they wrote, and it writes no older one. That also holds for a consumer
 * that reads aborted transactions, since an aborted version was once current too.
 *
 * <p>A job's first write also follows a fence of the cancelled jobs. That misses a session which
 * obtains its producer epoch later, so each session then checks that its job still exists.
 */
final class SinkSession {
  /** Exceeds the timeouts of the feed's own steps, so that their causes are reported. */
  private static final Duration FEED_TIMEOUT = Duration.ofMinutes(1);

  private final AgentCaller caller;
  private final ResultService results;
  private final UUID jobId;
  private final String topicName;

  SinkSession(AgentCaller caller, ResultService results, UUID jobId, String topicName) {
    this.caller = caller;
    this.results = results;
    this.jobId = jobId;
    this.topicName = topicName;
  }

  /**
   * The job after a control barrier.
   *
   * @param retiredJobIds the cancelled and refused jobs of the cluster
   */
  record JobContext(int queryCount, List<UUID> retiredJobIds) {}

  /** See {@link SinkFeed#registerTopic}. It needs no connection to Kafka. */
  long registerTopic() {
    return this.<Long>callFeed((feed, callback) -> feed.registerTopic(topicName, callback));
  }

  /**
   * Runs until it fails or is interrupted, or returns at once if the job has been cancelled.
   *
   * @param scanFromMillis the result of {@link #registerTopic}
   * @param contextReader yields nothing if the job no longer exists, or has another topic
   * @param fencedJobIds see {@link SinkTopic#fenceRetiredJobs}
   * @param progressHandler follows each good cycle
   */
  void copyResults(
      SinkTopic topic,
      long scanFromMillis,
      Supplier<Optional<JobContext>> contextReader,
      Set<UUID> fencedJobIds,
      Runnable progressHandler)
      throws ExecutionException, InterruptedException {
    topic.fenceOtherWriters();
    JobContext context = contextReader.get().orElse(null);
    if (context == null) {
      return;
    }
    SinkTopicState topicState = topic.readState(context.queryCount, scanFromMillis);
    SinkSubscription subscription =
        callFeed((feed, callback) -> feed.openSubscription(topicName, topicState, callback));
    // The session that stored a position has fenced them.
    if (topicState.groupPosition() == null && topicState.legacyPositions().isEmpty()) {
      topic.fenceRetiredJobs(context.retiredJobIds, fencedJobIds);
    }
    while (true) {
      subscription = copyBatch(topic, subscription);
      progressHandler.run();
    }
  }

  private SinkSubscription copyBatch(SinkTopic topic, SinkSubscription subscription) {
    SinkSubscription.Batch batch =
        callFeed((feed, callback) -> feed.pollSubscription(subscription, callback));
    topic.writeResults(
        batch.results(),
        batch.next().position(),
        result -> new RecordLoader(caller, results, result));
    return batch.next();
  }

  private <T> T callFeed(BiConsumer<SinkFeed, Callback<T>> call) {
    return caller.callAgent(
        FEED_TIMEOUT,
        callback -> results.callSinkFeed(jobId, callback, feed -> call.accept(feed, callback)));
  }
}
