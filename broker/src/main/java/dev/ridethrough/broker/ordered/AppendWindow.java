package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Limits a client's appends in flight for each topic, so that no topic delays another. */
final class AppendWindow {
  private static final long WINDOW_BYTES = 8 << 20;

  /** Inline values pass through Raft, which all topics share, so they count this many times. */
  private static final int INLINE_WEIGHT = 16;

  private record Append(
      long cost, long queueMillis, Consumer<Callback<Long>> starter, Callback<Long> callback) {}

  private static final class TopicQueue {
    final Queue<Append> appends = new ArrayDeque<>();
    long costInFlight;
    long successMillis = Long.MIN_VALUE;
  }

  private final Clock clock;
  private final MetadataCache view;
  private final Map<String, TopicQueue> queues = new LinkedHashMap<>();

  AppendWindow(Clock clock, MetadataCache view) {
    this.clock = clock;
    this.view = view;
  }

  /** Runs {@code starter} once the topic's window has room, and the epoch is known. */
  void addAppend(
      String topic, int byteCount, Consumer<Callback<Long>> starter, Callback<Long> callback) {
    long cost =
        byteCount <= StoredRecord.MAX_INLINE_BYTES ? INLINE_WEIGHT * (long) byteCount : byteCount;
    TopicQueue queue = queues.computeIfAbsent(topic, _ -> new TopicQueue());
    queue.appends.add(new Append(cost, clock.getMonotonicMillis(), starter, callback));
    startAppends(queue);
  }

  private void startAppends(TopicQueue queue) {
    while (!queue.appends.isEmpty()
        && queue.costInFlight < WINDOW_BYTES
        && view.findStatus().isPresent()) {
      Append append = queue.appends.remove();
      queue.costInFlight += append.cost;
      append.starter.accept(
          Callback.of(
              offset -> {
                queue.costInFlight -= append.cost;
                queue.successMillis = clock.getMonotonicMillis();
                append.callback.handleSuccess(offset);
              },
              cause -> {
                queue.costInFlight -= append.cost;
                append.callback.handleFailure(cause);
              }));
    }
  }

  void advanceQueues(long nowMillis) {
    queues.values().removeIf(queue -> queue.appends.isEmpty() && queue.costInFlight == 0);
    for (TopicQueue queue : List.copyOf(queues.values())) {
      while (!queue.appends.isEmpty()
          && nowMillis
              >= Math.max(queue.appends.element().queueMillis, queue.successMillis)
                  + RequestSender.TIMEOUT_MILLIS) {
        queue
            .appends
            .remove()
            .callback
            .handleFailure(
                new TimeoutException(
                    "the voters %s completed no append within %d ms"
                        .formatted(view.listVoters(), RequestSender.TIMEOUT_MILLIS)));
      }
      startAppends(queue);
    }
  }
}
