package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.LegacyMessage;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.gateway.serving.SinkFeed;
import dev.ridethrough.gateway.serving.SinkSubscription;
import dev.ridethrough.gateway.serving.SinkTopicState;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.result.RecordLoader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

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

  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  private final AgentCaller caller;
  private final ResultService results;
  private final Sink sink;
  private final Supplier<MemoryPool.Reservation> memoryFactory;

  private record OpenedTopic(
      SinkSubscription.Target target, TopicPositions positions, TopicContent content) {}

  SinkSession(
      AgentCaller caller,
      ResultService results,
      Sink sink,
      Supplier<MemoryPool.Reservation> memoryFactory) {
    this.memoryFactory = memoryFactory;
    this.caller = caller;
    this.results = results;
    this.sink = sink;
  }

  /**
   * The job after a control barrier.
   *
   * @param retiredJobIds the cancelled and refused jobs of the cluster
   * @param initialPlan the job's plan when this gateway started; null if it was submitted later,
   *     which no restore of the log permits
   */
  record JobContext(JobPlan plan, List<UUID> retiredJobIds, @Nullable JobPlan initialPlan) {
    /** Returns whether the log may be from a backup that already knew {@code topic}. */
    boolean mayBeRestored(String topic, boolean hasLogReservation) {
      return initialPlan != null
          && (hasLogReservation
              || (initialPlan.resultSink() != null
                  && initialPlan.resultSink().listTopics().contains(topic)));
    }

    /** Returns whether the job is known to have had {@code topic} only after {@code timeMillis}. */
    boolean isTopicNamedAfter(String topic, long timeMillis) {
      return (plan.history().submittedAtMillis() instanceof Long submittedMillis
              && submittedMillis > timeMillis)
          || plan.history().updates().stream()
              .flatMap(update -> update.changes().stream())
              .anyMatch(
                  change ->
                      "results.kafka.topic".equals(change.subject())
                          && change.effectiveMillis() > timeMillis
                          && !String.valueOf(change.previousValue()).contains(topic));
    }
  }

  /**
   * Runs until it fails or is interrupted, or until the job no longer has this sink.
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
    Set<String> omittedTopics = topic.fenceOtherWriters(listFinishedTopics());
    JobContext context = contextReader.get().orElse(null);
    if (context == null) {
      return;
    }
    List<String> topicNames =
        sink.endpoint().listTopics().stream()
            .filter(name -> !omittedTopics.contains(name))
            .toList();
    if (topicNames.isEmpty()) {
      while (!needsOmittedTopic(topicNames)) {
        progressHandler.run();
        Thread.sleep(IDLE_INTERVAL);
      }
      return;
    }
    Map<String, TopicWriter> writersByTopic = new HashMap<>();
    try {
      Map<String, SinkSubscription.Target> targetsByTopic = new HashMap<>();
      Map<String, TopicPositions> startPositionsByTopic = new HashMap<>();
      for (String topicName : topicNames) {
        OpenedTopic opened = openTopic(topic, topicName, context, fencedJobIds);
        targetsByTopic.put(topicName, opened.target);
        startPositionsByTopic.put(topicName, opened.positions);
        UntrackedRows untrackedRows =
            new UntrackedRows(topic.createScanner(topicName), sink.jobName(), memoryFactory.get());
        writersByTopic.put(
            topicName, new TopicWriter(topicName, opened.positions, opened.content, untrackedRows));
      }
      copyBatches(
          topic,
          SinkSubscription.fromTargets(targetsByTopic, sink.endpoint().queryTopics()),
          context.plan,
          writersByTopic,
          createRenderer(startPositionsByTopic, writersByTopic),
          progressHandler);
    } finally {
      writersByTopic.values().forEach(writer -> writer.getUntrackedRows().close());
    }
  }

  private OpenedTopic openTopic(
      SinkTopic topic, String topicName, JobContext context, Set<UUID> fencedJobIds)
      throws ExecutionException, InterruptedException {
    JobPlan plan = context.plan;
    boolean hasLogReservation =
        callFeed((feed, callback) -> feed.checkReservation(topicName, callback));
    SinkTopicState state =
        topic.readState(
            topicName, plan.queries().size(), hasLogReservation, context.initialPlan != null);
    if (!hasLogReservation) {
      state =
          state.withLegacyMessages(listLegacyMessages(topic.createScanner(topicName), state, plan));
    }
    boolean mayBeRestored = context.mayBeRestored(topicName, hasLogReservation);
    if (mayBeRestored && state.mayLackMessages() && !hasLogReservation) {
      // Kafka would still have the position of a recent writer. Half is left for clock errors.
      long retentionMillis = topic.fetchPositionRetention().toMillis();
      mayBeRestored =
          retentionMillis == 0
              || !context.isTopicNamedAfter(
                  topicName, System.currentTimeMillis() - retentionMillis / 2);
    }
    SinkSubscription.Target target = openTarget(topic, topicName, state, mayBeRestored);
    TopicContent content = topic.findStoredContent(topicName);
    if (content == null) {
      content =
          TopicContent.createInitial(topicName, state.topicId(), plan, target.startPosition());
    } else if (content.format() != sink.format()) {
      throw new KafkaException(
          "topic=%s has messages with format=%s; another format needs another topic"
              .formatted(topicName, content.format().name().toLowerCase(Locale.ROOT)));
    } else if (target.hasLostTransaction()
        || content.hasReturnedQuery(topicName, plan, target.startPosition())) {
      content = content.withUntrackedEnd(TopicContent.UNKNOWN_END_MILLIS);
    }
    // The session that stored a position has fenced them.
    if (state.groupPosition() == null && state.legacyPositions().isEmpty()) {
      topic.fenceRetiredJobs(context.retiredJobIds, fencedJobIds);
      topic.markRetiredJobs(topicName, context.retiredJobIds);
    }
    return new OpenedTopic(
        target.withQueryPositions(content.selectQueryPositions(topicName, plan)),
        new TopicPositions(target.startPosition(), state.reservedPosition()),
        content);
  }

  /** If an exact message precedes a backup, all earlier positions do. */
  private static List<LegacyMessage> listLegacyMessages(
      TopicScanner scanner, SinkTopicState state, JobPlan plan) {
    List<LegacyMessage> messages = new ArrayList<>();
    for (SinkPosition position : state.listUntimedPositions(plan)) {
      if (messages.stream()
          .noneMatch(
              message ->
                  message.status() == ResultStatus.EXACT && message.position().isAfter(position))) {
        messages.addAll(
            scanner.listLegacyMessages(plan.queries().get(position.queryIndex()).name(), position));
      }
    }
    return messages;
  }

  private SinkSubscription.Target openTarget(
      SinkTopic topic, String topicName, SinkTopicState state, boolean mayBeRestored)
      throws ExecutionException, InterruptedException {
    try {
      return callFeed(
          (feed, callback) -> feed.openTarget(topicName, state, mayBeRestored, callback));
    } catch (ServingException e) {
      // Messages and positions expire, and the log grows past an earlier release's position.
      if (e.getCode() == ErrorCode.CONFLICT
          && (state.groupPosition() == null
              || state.reservedPosition().equals(TopicPositions.DIVERGED.reserved()))) {
        topic.markDiverged(topicName);
      }
      throw e;
    }
  }

  private void copyBatches(
      SinkTopic topic,
      SinkSubscription subscription,
      JobPlan firstPlan,
      Map<String, TopicWriter> writersByTopic,
      MessageRenderer renderer,
      Runnable progressHandler)
      throws ExecutionException, InterruptedException {
    JobPlan plan = firstPlan;
    SinkPosition committed = subscription.position();
    SinkSubscription.Batch batch = SinkSubscription.Batch.createEmpty(subscription);
    while (!needsOmittedTopic(writersByTopic.keySet())) {
      if (!batch.writes().isEmpty()) {
        JobPlan batchPlan = batch.writes().getFirst().result().query().plan();
        if (batchPlan.getVersion() > plan.getVersion()) {
          if (!sink.isDefinedBy(batchPlan)) {
            return;
          }
          plan = batchPlan;
        }
      }
      SinkSubscription.Batch nextBatch = pollBatch(batch.next(), committed);
      committed = batch.next().position();
      TopicPositions reached = new TopicPositions(committed, nextBatch.next().position());
      Map<String, TopicPositions> positionsByTopic = new HashMap<>();
      for (var entry : writersByTopic.entrySet()) {
        positionsByTopic.put(
            entry.getKey(), entry.getValue().prepareTransaction(batch.writes(), plan, reached));
      }
      topic.setExpectsDeletion(
          !Collections.disjoint(listFinishedTopics(), writersByTopic.keySet()));
      topic.writeResults(batch.writes(), positionsByTopic, renderer);
      // A reservation alone does not show that the topic accepts messages.
      if (!batch.writes().isEmpty() || nextBatch.writes().isEmpty()) {
        progressHandler.run();
      }
      batch = nextBatch;
    }
  }

  /** An update may give a finished topic a query again, without changing the sink. */
  private boolean needsOmittedTopic(Collection<String> openedTopics) {
    List<String> omittedTopics = new ArrayList<>(sink.endpoint().listTopics());
    omittedTopics.removeAll(openedTopics);
    return !omittedTopics.isEmpty() && !listFinishedTopics().containsAll(omittedTopics);
  }

  private Set<String> listFinishedTopics() {
    return sink.endpoint().queryTopics() == null
        ? Set.of()
        : callFeed((feed, callback) -> callback.handleSuccess(feed.listFinishedTopics()));
  }

  private MessageRenderer createRenderer(
      Map<String, TopicPositions> startPositionsByTopic, Map<String, TopicWriter> writersByTopic) {
    Map<String, UntrackedRows> untrackedRowsByTopic = new HashMap<>();
    writersByTopic.forEach(
        (topic, writer) -> untrackedRowsByTopic.put(topic, writer.getUntrackedRows()));
    return switch (sink.format()) {
      case ROWS ->
          new RowRenderer(
              startPositionsByTopic,
              untrackedRowsByTopic,
              result -> new RecordLoader(caller, results, result));
      case FINAL_ROWS -> new FinalRowRenderer(result -> new RecordLoader(caller, results, result));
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
