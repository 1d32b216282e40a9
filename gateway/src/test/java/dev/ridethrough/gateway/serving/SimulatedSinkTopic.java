package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;

/** A sink's Kafka topic, which outlasts gateways and restores of the log. */
final class SimulatedSinkTopic {
  final String name;
  final List<ResultVersion> messages = new ArrayList<>();
  UUID topicId = new UUID(7, 1);
  SinkPosition groupPosition;
  SinkPosition reservedPosition = SinkPosition.START;
  Map<Integer, StreamPosition> legacyPositions = Map.of();
  List<LegacyMessage> legacyMessages = List.of();
  boolean isReset;
  boolean mayLackMessages;
  boolean mayBeRestored;
  SinkSubscription.Target target;

  SimulatedSinkTopic(String name) {
    this.name = name;
  }

  /** Runs a session on a new gateway until no version is left. */
  void copyResults(ResultFixture fixture) {
    runSession(fixture, Integer.MAX_VALUE, true);
  }

  /** Kills the gateway after {@code maxBatchCount} batches, which Kafka commits or aborts. */
  void runSession(ResultFixture fixture, int maxBatchCount, boolean commitsBatches) {
    SimulatedProcess<ResultService> gateway = fixture.startGateway("sink");
    try {
      SinkPosition messagePosition =
          messages.isEmpty()
              ? SinkPosition.START
              : new SinkPosition(
                  messages.getLast().version(), 0, messages.getLast().windowEndMillis());
      var state =
          new SinkTopicState(
              topicId,
              groupPosition,
              messagePosition,
              reservedPosition,
              legacyPositions,
              mayLackMessages,
              isReset,
              legacyMessages);
      target =
          callFeed(
              fixture,
              gateway,
              (feed, callback) -> feed.openTarget(name, state, mayBeRestored, callback));
      SinkSubscription subscription = SinkSubscription.fromTargets(Map.of(name, target), null);
      for (int batchCount = 0; batchCount < maxBatchCount; batchCount++) {
        SinkSubscription current = subscription;
        SinkSubscription.Batch batch =
            callFeed(
                fixture, gateway, (feed, callback) -> feed.pollSubscription(current, callback));
        subscription = batch.next();
        reservedPosition = reservedPosition.selectLater(subscription.position());
        if (subscription.equals(current) || !commitsBatches) {
          return;
        }
        batch.writes().forEach(write -> messages.add(write.result().version()));
        groupPosition = subscription.position();
      }
    } finally {
      gateway.killProcess();
    }
  }

  /** Returns the windows of the messages, numbered from 1. */
  List<Integer> listWindowNumbers() {
    return messages.stream()
        .map(version -> (int) (version.windowEndMillis() / ResultFixture.WINDOW_MILLIS))
        .toList();
  }

  private static <T> T callFeed(
      ResultFixture fixture,
      SimulatedProcess<ResultService> gateway,
      BiConsumer<SinkFeed, Callback<T>> call) {
    return fixture.call(
        gateway,
        (service, callback) ->
            service.callSinkFeed(
                fixture.query.jobId(), callback, feed -> call.accept(feed, callback)));
  }
}
