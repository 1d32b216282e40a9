package dev.ridethrough.gateway.serving;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.core.result.codec.SinkPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * Supplies the versions of one job to its sink, and keeps the sink's progress in the results topic.
 *
 * <p>A batch is reported only once the log has reserved its last position, and the next poll
 * records that position as committed. So the position in Kafka never exceeds the reserved one,
 * unless the log was restored from a backup, and the committed one replaces it if Kafka has expired
 * it. See {@code journal/sink-progress-in-the-log.md}.
 */
public final class SinkFeed {
  /** Of stored results, whose JSON is several times as long. */
  private static final long MAX_BATCH_BYTES = 4 << 20;

  private static final int MAX_BATCH_CHANGE_COUNT = 8_192;
  private static final UUID UNKNOWN_TOPIC_ID = new UUID(0, 0);

  private final JobResults job;

  SinkFeed(JobResults job) {
    this.job = job;
  }

  static UUID computeTopicKey(String topic) {
    return UUID.nameUUIDFromBytes(topic.getBytes(UTF_8));
  }

  /**
   * Reports a time by the log's clock. The log knows of every message that was sent to {@code
   * topic} earlier. Must precede {@link #openSubscription}.
   */
  public void registerTopic(String topic, Callback<Long> callback) {
    UUID topicKey = computeTopicKey(topic);
    runAfterBarrier(
        callback,
        () -> {
          SinkState state = job.getIndex().findSinkState(topicKey);
          if (state != null) {
            callback.handleSuccess(state.committedAtMillis());
            return;
          }
          long timeMillis = job.getIndex().getMaxAppendTimeMillis();
          appendProgress(
              new ResultRecord.SinkProgress(
                  topicKey, UNKNOWN_TOPIC_ID, SinkPosition.START, SinkPosition.START),
              Callback.of(_ -> callback.handleSuccess(timeMillis), callback::handleFailure));
        });
  }

  /** Fails if the topic has versions that the log lacks, since no continuation is right then. */
  public void openSubscription(
      String topic, SinkTopicState topicState, Callback<SinkSubscription> callback) {
    UUID topicKey = computeTopicKey(topic);
    runAfterBarrier(
        callback,
        () -> {
          ResultRecord.SinkProgress progress =
              Objects.requireNonNull(job.getIndex().findSinkState(topicKey)).progress();
          SinkPosition position = findWrittenPosition(progress, topicState);
          if (position.isAfter(progress.reserved())
              || (progress.reserved().equals(SinkPosition.START)
                  && hasUnknownLegacyPosition(topicState))) {
            callback.handleFailure(
                new ServingException(
                    ErrorCode.CONFLICT,
                    "the topic has results that a restore from a backup has discarded, and new"
                        + " results would contradict them; set results.kafka.topic to a new topic"
                        + " with `job update`, or delete the topic, and reset its consumers"));
          } else {
            callback.handleSuccess(
                new SinkSubscription(
                    topicKey, topicState.topicId(), position, topicState.legacyPositions()));
          }
        });
  }

  /**
   * Reports the next batch, or an empty one after a timeout. Kafka must have committed the versions
   * up to the subscription's position, because this call lets them expire.
   */
  public void pollSubscription(
      SinkSubscription subscription, Callback<SinkSubscription.Batch> callback) {
    if (tryServeBatch(subscription, callback)) {
      return;
    }
    ResultRecord.SinkProgress progress =
        Objects.requireNonNull(job.getIndex().findSinkState(subscription.topicKey())).progress();
    if (subscription.position().isAfter(progress.committed())) {
      appendProgress(
          createProgress(subscription, subscription.position()), Callback.ignoreOutcome());
    }
    job.addPoll(
        () -> tryServeBatch(subscription, callback),
        () -> callback.handleSuccess(new SinkSubscription.Batch(List.of(), subscription)),
        callback);
  }

  /** Reports once this gateway has applied {@code assignment}, or a concurrent one instead. */
  public void assignSink(ResultRecord.SinkAssignment assignment, Callback<Long> callback) {
    job.appendRecord(
        ResultRecordCodec.encodeSinkAssignment(assignment),
        Log.AppendMode.IMMEDIATE,
        Callback.of(_ -> job.getBarrier().awaitBarrier(callback), callback::handleFailure));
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
    return topicState.legacyPositions().entrySet().stream()
        .anyMatch(
            entry ->
                !job.getIndex()
                    .rewindPosition(entry.getKey(), entry.getValue())
                    .equals(entry.getValue()));
  }

  private boolean tryServeBatch(
      SinkSubscription subscription, Callback<SinkSubscription.Batch> callback) {
    ChangeCursor cursor = job.getIndex().openChangeCursor(subscription.position());
    List<ServedResult> results = new ArrayList<>();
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
      if (!job.getPlan().isDiscarded(position.queryIndex())
          && !subscription.isWrittenByEarlierRelease(position)) {
        results.add(
            new ServedResult(job.createHandle(position.queryIndex()), change.version(), List.of()));
        byteCount += change.version().byteCount();
      }
    }
    if (position.equals(subscription.position())) {
      return false;
    }
    SinkSubscription.Batch batch =
        new SinkSubscription.Batch(results, subscription.moveTo(position));
    Callback<Map<Long, byte[]>> readCallback =
        Callback.of(_ -> callback.handleSuccess(batch), callback::handleFailure);
    appendProgress(
        createProgress(subscription, position),
        Callback.of(
            _ ->
                job.readFirstFragments(
                    results.stream().map(ServedResult::version).toList(), readCallback),
            callback::handleFailure));
    return true;
  }

  private static ResultRecord.SinkProgress createProgress(
      SinkSubscription subscription, SinkPosition reserved) {
    return new ResultRecord.SinkProgress(
        subscription.topicKey(), subscription.topicId(), subscription.position(), reserved);
  }

  private void appendProgress(ResultRecord.SinkProgress progress, Callback<Long> callback) {
    job.appendRecord(
        ResultRecordCodec.encodeSinkProgress(progress),
        Log.AppendMode.IMMEDIATE,
        Callback.of(
            callback::handleSuccess,
            cause -> callback.handleFailure(ServingException.fromCause(cause))));
  }

  private void runAfterBarrier(Callback<?> callback, Runnable action) {
    job.getBarrier().awaitBarrier(Callback.of(_ -> action.run(), callback::handleFailure));
  }
}
