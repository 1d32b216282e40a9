package dev.ridethrough.gateway.serving;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.SinkFormat;
import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.core.result.codec.SinkPosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Supplies the versions of one job to its sink, and keeps the sink's progress in the results topic.
 *
 * <p>A batch is reported only once the log has reserved its last position, and a later poll records
 * that position as committed. So no position in Kafka exceeds the reserved one, unless the log was
 * restored from a backup, and the committed one replaces Kafka's if that has expired. See {@code
 * journal/sink-progress-in-the-log.md}.
 */
public final class SinkFeed {
  /** Of stored results, whose JSON is several times as long. */
  private static final long MAX_BATCH_BYTES = 4 << 20;

  private static final int MAX_BATCH_CHANGE_COUNT = 8_192;

  private final JobResults job;

  SinkFeed(JobResults job) {
    this.job = job;
  }

  static UUID computeTopicKey(String topic) {
    return UUID.nameUUIDFromBytes(topic.getBytes(UTF_8));
  }

  /** Reports whether the log has ever reserved a version for {@code topic}. */
  public void checkReservation(String topic, Callback<Boolean> callback) {
    runAfterBarrier(
        callback,
        () ->
            callback.handleSuccess(
                job.getIndex()
                    .getSinkProgress(computeTopicKey(topic))
                    .reserved()
                    .isAfter(SinkPosition.START)));
  }

  /** Returns the {@link FinishedSinkTopics}, for which a subscription needs no target. */
  public Set<String> listFinishedTopics() {
    return FinishedSinkTopics.listTopics(job.getPlan(), job.getIndex());
  }

  /**
   * Fails with {@link ErrorCode#CONFLICT} if the topic has versions that the log lacks, since no
   * continuation is right then. Also fails if Kafka has deleted the evidence of what was written.
   *
   * @param mayBeRestored whether the log may have lost a reservation for the topic in a restore
   */
  public void openTarget(
      String topic,
      SinkTopicState topicState,
      boolean mayBeRestored,
      Callback<SinkSubscription.Target> callback) {
    UUID topicKey = computeTopicKey(topic);
    runAfterBarrier(
        callback,
        () -> {
          ResultRecord.SinkProgress progress = job.getIndex().getSinkProgress(topicKey);
          SinkPosition position = findWrittenPosition(progress, topicState);
          boolean isSameTopic = progress.topicId().equals(topicState.topicId());
          if (topicState.reservedPosition().isAfter(progress.reserved())
              || (!isSameTopic
                  && !isRecordedTopicId(topic, topicState.topicId())
                  && topicState.groupPosition() != null
                  && position.isAfter(SinkPosition.START))
              || (progress.reserved().equals(SinkPosition.START)
                  && hasUnknownLegacyPosition(topicState))) {
            callback.handleFailure(
                new ServingException(
                    ErrorCode.CONFLICT,
                    "the topic has results that a restore from a backup has discarded, and new"
                        + " results would contradict them; set results.kafka.topic to a new topic"
                        + " with `job update`, or delete the topic, and reset its consumers"));
          } else if (topicState.mayLackMessages()
              && (mayBeRestored || (isSameTopic && progress.reserved().isAfter(position)))) {
            callback.handleFailure(
                createEvidenceError(
                    "Kafka has no position of the sink, and has deleted messages of its topic, so"
                        + " the sink cannot tell what it has written, if anything"));
          } else if (progress.reserved().equals(SinkPosition.START)
              && hasUnconfirmedLegacyPosition(topicState)) {
            callback.handleFailure(
                createEvidenceError(
                    "the topic has no exact message of an unexpired window that confirms the"
                        + " position of the sink's earlier release, so the sink cannot tell"
                        + " whether a backup was restored"));
          } else {
            reportTarget(
                new SinkSubscription.Target(
                    topicKey,
                    topicState.topicId(),
                    position,
                    topicState.legacyPositions(),
                    Map.of(),
                    isSameTopic && progress.committed().isAfter(position)),
                topic,
                progress,
                callback);
          }
        });
  }

  /**
   * Reports the next batch, or an empty one after a timeout. Kafka must have committed the versions
   * up to the subscription's position, because this call lets them expire.
   */
  public void pollSubscription(
      SinkSubscription subscription, Callback<SinkSubscription.Batch> callback) {
    SinkPosition committed = subscription.position();
    if (tryServeBatch(subscription, committed, callback)) {
      return;
    }
    if (subscription.targetsByTopic().values().stream()
        .anyMatch(
            target ->
                committed.isAfter(job.getIndex().getSinkProgress(target.topicKey()).committed()))) {
      appendProgress(
          subscription.targetsByTopic().values(), committed, committed, Callback.ignoreOutcome());
    }
    job.addPoll(
        () -> tryServeBatch(subscription, committed, callback),
        () -> callback.handleSuccess(SinkSubscription.Batch.createEmpty(subscription)),
        callback);
  }

  /**
   * Reports the next batch without waiting for one, while Kafka has committed only the versions up
   * to {@code committed}.
   */
  public void pollAhead(
      SinkSubscription subscription,
      SinkPosition committed,
      Callback<SinkSubscription.Batch> callback) {
    if (!tryServeBatch(subscription, committed, callback)) {
      callback.handleSuccess(SinkSubscription.Batch.createEmpty(subscription));
    }
  }

  /** Reports once this gateway has applied {@code assignment}, or a concurrent one instead. */
  public void assignSink(ResultRecord.SinkAssignment assignment, Callback<Long> callback) {
    job.appendRecord(
        ResultRecordCodec.encodeSinkAssignment(assignment),
        Log.AppendMode.IMMEDIATE,
        Callback.of(_ -> job.getBarrier().awaitBarrier(callback), callback::handleFailure));
  }

  /**
   * The progress of a name has only its last topic ID. When that changes, the log first records
   * both IDs, so a position in a topic with an unknown ID comes from a discarded history.
   */
  private void reportTarget(
      SinkSubscription.Target target,
      String topic,
      ResultRecord.SinkProgress progress,
      Callback<SinkSubscription.Target> callback) {
    if (progress.topicId().equals(target.topicId())
        || progress.reserved().equals(SinkPosition.START)) {
      callback.handleSuccess(target);
      return;
    }
    appendProgress(
        Stream.of(progress.topicId(), target.topicId())
            .map(
                id ->
                    new SinkSubscription.Target(
                        computeIdKey(topic, id), id, SinkPosition.START, Map.of(), Map.of(), false))
            .toList(),
        SinkPosition.START,
        SinkPosition.START,
        Callback.of(_ -> callback.handleSuccess(target), callback::handleFailure));
  }

  private boolean isRecordedTopicId(String topic, UUID topicId) {
    return job.getIndex().getSinkProgress(computeIdKey(topic, topicId)).topicId().equals(topicId);
  }

  /** No topic's name has a slash. */
  private static UUID computeIdKey(String topic, UUID topicId) {
    return computeTopicKey(topic + "/" + topicId);
  }

  /** A group position below the committed one means that Kafka has lost the later transactions. */
  private static SinkPosition findWrittenPosition(
      ResultRecord.SinkProgress progress, SinkTopicState topicState) {
    if (topicState.groupPosition() instanceof SinkPosition position) {
      return position;
    }
    return progress.topicId().equals(topicState.topicId())
        ? progress.committed().selectLater(topicState.messagePosition())
        : topicState.messagePosition();
  }

  private boolean hasUnknownLegacyPosition(SinkTopicState topicState) {
    List<SinkPosition> positions = topicState.listUntimedPositions(job.getPlan());
    if (positions.stream()
            .anyMatch(position -> LegacyMessage.isPositionUnknown(job.getIndex(), position))
        || topicState.legacyMessages().stream()
            .anyMatch(
                message ->
                    positions.contains(message.position())
                        && message.contradictsIndex(job.getIndex()))) {
      return true;
    }
    return topicState.legacyPositions().entrySet().stream()
        .anyMatch(
            entry ->
                !job.getIndex()
                    .rewindPosition(entry.getKey(), entry.getValue())
                    .equals(entry.getValue()));
  }

  /** A version that belongs to this log confirms all earlier ones. */
  private boolean hasUnconfirmedLegacyPosition(SinkTopicState topicState) {
    if (topicState.groupPosition() != null || topicState.isReset()) {
      return false;
    }
    long confirmedVersion =
        topicState.legacyPositions().values().stream()
            .filter(StreamPosition::hasPublicationTime)
            .mapToLong(StreamPosition::version)
            .max()
            .orElse(-1);
    for (SinkPosition position : topicState.listUntimedPositions(job.getPlan())) {
      if (position.version() > confirmedVersion) {
        List<LegacyMessage> tail =
            topicState.legacyMessages().stream()
                .filter(message -> message.position().queryIndex() == position.queryIndex())
                .toList();
        if (!LegacyMessage.confirmsPosition(job.getIndex(), tail, position)) {
          return true;
        }
        confirmedVersion = Math.max(confirmedVersion, tail.getFirst().position().version());
      }
    }
    return false;
  }

  private ServingException createEvidenceError(String cause) {
    return new ServingException(
        ErrorCode.UNAVAILABLE,
        ("%s; set results.kafka.topic to a new topic, or, if no backup was restored and consumers"
                + " accept a repeat, run `kafka-consumer-groups.sh --reset-offsets --to-latest"
                + " --execute --group ridethrough.%s.sink.v3 --topic TOPIC`")
            .formatted(cause, job.createHandle(0).jobId()));
  }

  private boolean tryServeBatch(
      SinkSubscription subscription,
      SinkPosition committed,
      Callback<SinkSubscription.Batch> callback) {
    if (!matchesPlan(subscription)) {
      return false;
    }
    ChangeCursor cursor = job.getIndex().openChangeCursor(subscription.position());
    List<SinkSubscription.Write> writes = new ArrayList<>();
    SinkPosition position = subscription.position();
    long byteCount = 0;
    for (int changeCount = 0;
        changeCount < MAX_BATCH_CHANGE_COUNT && byteCount < MAX_BATCH_BYTES;
        changeCount++) {
      ChangeCursor.Change change = cursor.pollChange();
      // The results topic may name an added query before the control topic does.
      if (change == null || change.position().queryIndex() >= job.getPlan().queries().size()) {
        break;
      }
      position = change.position();
      QueryHandle query = job.createHandle(position.queryIndex());
      String topic = subscription.findTopic(query.getQuery().name(), position);
      if (topic != null
          && !job.getPlan().isDiscarded(position.queryIndex())
          && (job.getPlan().sinkFormat() != SinkFormat.FINAL_ROWS
              || change.version().revision().isFinal())) {
        SupersededVersions superseded = job.getQuery(position.queryIndex()).getSupersededVersions();
        writes.add(
            new SinkSubscription.Write(
                topic,
                new ServedResult(query, change.version(), List.of()),
                superseded == null
                    ? List.of()
                    : superseded.listVersions(position.windowEndMillis())));
        byteCount += change.version().byteCount();
      }
    }
    if (position.equals(subscription.position())) {
      return false;
    }
    SinkSubscription.Batch batch =
        new SinkSubscription.Batch(writes, subscription.moveTo(position));
    Callback<Map<Long, byte[]>> readCallback =
        Callback.of(_ -> callback.handleSuccess(batch), callback::handleFailure);
    appendProgress(
        subscription.targetsByTopic().values(),
        committed,
        position,
        Callback.of(
            _ ->
                job.readFirstFragments(
                    writes.stream().map(write -> write.result().version()).toList(), readCallback),
            callback::handleFailure));
    return true;
  }

  /** After an update, a session with the earlier topics would skip the versions of a new query. */
  private boolean matchesPlan(SinkSubscription subscription) {
    JobPlan plan = job.getPlan();
    return Objects.equals(
            subscription.queryTopics(),
            plan.resultSink() == null ? null : plan.resultSink().queryTopics())
        && (plan.resultSink() == null
            || plan.resultSink().listTopics().stream()
                .filter(topic -> !subscription.targetsByTopic().containsKey(topic))
                .allMatch(topic -> listFinishedTopics().contains(topic)))
        && (!plan.hasRowSink() || job.getIndex().retainsSupersededVersions());
  }

  /** Reports once the record of every topic is durable, or at the first failure. */
  private void appendProgress(
      Collection<SinkSubscription.Target> targets,
      SinkPosition committed,
      SinkPosition reserved,
      Callback<Long> callback) {
    Set<SinkSubscription.Target> pendingTargets = new HashSet<>(targets);
    for (SinkSubscription.Target target : targets) {
      ResultRecord.SinkProgress progress =
          new ResultRecord.SinkProgress(
              target.topicKey(),
              target.topicId(),
              committed.selectLater(target.startPosition()),
              reserved);
      job.appendRecord(
          ResultRecordCodec.encodeSinkProgress(progress),
          Log.AppendMode.IMMEDIATE,
          Callback.of(
              offset -> {
                if (pendingTargets.remove(target) && pendingTargets.isEmpty()) {
                  callback.handleSuccess(offset);
                }
              },
              cause -> {
                if (!pendingTargets.isEmpty()) {
                  pendingTargets.clear();
                  callback.handleFailure(ServingException.fromCause(cause));
                }
              }));
    }
  }

  private void runAfterBarrier(Callback<?> callback, Runnable action) {
    job.getBarrier().awaitBarrier(Callback.of(_ -> action.run(), callback::handleFailure));
  }
}
