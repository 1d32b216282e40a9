package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.gateway.serving.SinkFeed;
import dev.ridethrough.gateway.serving.SinkSubscription;
import dev.ridethrough.gateway.serving.SinkTopicState;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.result.RecordLoader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Writes the versions of a job's {@link SinkFeed} to its topics, one transaction for each batch.
 *
 * <p>A session first fences all earlier sessions, and then passes a read barrier. So its index
 * holds every version that they wrote, and it writes no older one. That also holds for a consumer
 * that reads aborted transactions, since an aborted version was once current too.
 *
 * <p>Each transaction writes the batch that the previous one has reserved, and reserves the next.
 * So Kafka has a committed trace of every version that was sent, even in an aborted transaction, by
 * which a restored log sees that it lacks one.
 *
 * <p>A job's first write also follows a fence of the cancelled jobs. That misses a session which
 * obtains its producer epoch later, so each session then checks that its job still exists.
 */
final class SinkSession {
  /** Exceeds the timeouts of the feed's own steps, so that their causes are reported. */
  private static final Duration FEED_TIMEOUT = Duration.ofMinutes(1);

  /** After a wait for results, lets those of one close share a transaction. */
  private static final Duration LINGER = Duration.ofMillis(50);

  private final AgentCaller caller;
  private final ResultService results;
  private final Sink sink;

  SinkSession(AgentCaller caller, ResultService results, Sink sink) {
    this.caller = caller;
    this.results = results;
    this.sink = sink;
  }

  /**
   * The job after a control barrier.
   *
   * @param retiredJobIds the cancelled and refused jobs of the cluster
   * @param mayBeRestored false if the job was submitted while this gateway ran, which no restore of
   *     the log permits
   */
  record JobContext(int queryCount, List<UUID> retiredJobIds, boolean mayBeRestored) {}

  /**
   * Runs until it fails or is interrupted, or returns at once if the job has been cancelled.
   *
   * @param contextReader yields nothing if the job no longer exists, or has another topic
   * @param fencedJobIds see {@link SinkTopic#fenceRetiredJobs}
   * @param progressHandler follows each good cycle
   */
  void copyResults(
      SinkTopic topic,
      Supplier<Optional<JobContext>> contextReader,
      Set<UUID> fencedJobIds,
      Runnable progressHandler)
      throws ExecutionException, InterruptedException {
    topic.fenceOtherWriters();
    JobContext context = contextReader.get().orElse(null);
    if (context == null) {
      return;
    }
    Map<String, SinkSubscription.Target> targetsByTopic = new HashMap<>();
    Map<String, TopicPositions> positionsByTopic = new HashMap<>();
    for (String topicName : sink.endpoint().listTopics()) {
      boolean hasLogReservation =
          callFeed((feed, callback) -> feed.checkReservation(topicName, callback));
      SinkTopicState state =
          topic.readState(topicName, context.queryCount, hasLogReservation, context.mayBeRestored);
      SinkSubscription.Target target =
          callFeed((feed, callback) -> feed.openTarget(topicName, state, callback));
      // The session that stored a position has fenced them.
      if (state.groupPosition() == null && state.legacyPositions().isEmpty()) {
        topic.fenceRetiredJobs(context.retiredJobIds, fencedJobIds);
      }
      targetsByTopic.put(topicName, target);
      positionsByTopic.put(
          topicName, new TopicPositions(target.startPosition(), state.reservedPosition()));
    }
    MessageRenderer renderer = createRenderer(Map.copyOf(positionsByTopic));
    SinkSubscription subscription =
        SinkSubscription.fromTargets(targetsByTopic, sink.endpoint().queryTopics());
    SinkPosition committed = subscription.position();
    SinkSubscription.Batch batch = SinkSubscription.Batch.createEmpty(subscription);
    while (true) {
      SinkSubscription.Batch nextBatch = pollBatch(batch.next(), committed);
      committed = batch.next().position();
      TopicPositions reached = new TopicPositions(committed, nextBatch.next().position());
      positionsByTopic.replaceAll((_, positions) -> positions.selectLater(reached));
      topic.writeResults(batch.writes(), positionsByTopic, renderer);
      // A reservation alone does not show that the topic accepts messages.
      if (!batch.writes().isEmpty() || nextBatch.writes().isEmpty()) {
        progressHandler.run();
      }
      batch = nextBatch;
    }
  }

  private MessageRenderer createRenderer(Map<String, TopicPositions> startPositionsByTopic) {
    return switch (sink.format()) {
      case ROWS ->
          new RowRenderer(
              startPositionsByTopic, result -> new RecordLoader(caller, results, result));
      case WINDOWS ->
          (write, maxValueBytes, sender) ->
              new ResultSplitter(
                      write.result(),
                      new RecordLoader(caller, results, write.result()),
                      maxValueBytes)
                  .writeMessages(
                      value ->
                          sender.accept(
                              SinkMessages.createMessage(write.topic(), write.result(), value)));
    };
  }

  private SinkSubscription.Batch pollBatch(SinkSubscription subscription, SinkPosition committed)
      throws InterruptedException {
    if (subscription.position().equals(committed)) {
      SinkSubscription.Batch batch =
          callFeed((feed, callback) -> feed.pollSubscription(subscription, callback));
      if (batch.writes().isEmpty()) {
        return batch;
      }
      Thread.sleep(LINGER);
    }
    return callFeed((feed, callback) -> feed.pollAhead(subscription, committed, callback));
  }

  private <T> T callFeed(BiConsumer<SinkFeed, Callback<T>> call) {
    return caller.callAgent(
        FEED_TIMEOUT,
        callback ->
            results.callSinkFeed(sink.jobId(), callback, feed -> call.accept(feed, callback)));
  }
}
