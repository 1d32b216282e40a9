package dev.ridethrough.simulator;

import dev.ridethrough.core.node.Transport.Channel;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/** The link to or from one node. Its connections share the bandwidth equally, and lose nothing. */
public final class SlowLink {
  private record Connection(String peerAddress, Channel channel) {}

  private static final class Message {
    final Runnable delivery;
    long remainingBytes;

    Message(long byteCount, Runnable delivery) {
      remainingBytes = byteCount;
      this.delivery = delivery;
    }
  }

  private final Scheduler scheduler;
  private final Map<Connection, Queue<Message>> queues = new LinkedHashMap<>();
  private long bytesPerMilli;
  private long maxQueuedBytes;

  public SlowLink(Scheduler scheduler, long bytesPerMilli) {
    this.scheduler = scheduler;
    this.bytesPerMilli = bytesPerMilli;
    transmitBytes();
  }

  public void setBytesPerMilli(long byteCount) {
    bytesPerMilli = byteCount;
  }

  /** Returns the most bytes that one connection has held. */
  public long getMaxQueuedBytes() {
    return maxQueuedBytes;
  }

  public void addMessage(String peerAddress, Channel channel, long byteCount, Runnable delivery) {
    Queue<Message> queue =
        queues.computeIfAbsent(new Connection(peerAddress, channel), _ -> new ArrayDeque<>());
    queue.add(new Message(byteCount, delivery));
    maxQueuedBytes =
        Math.max(maxQueuedBytes, queue.stream().mapToLong(message -> message.remainingBytes).sum());
  }

  private void transmitBytes() {
    for (Queue<Message> queue : queues.values()) {
      long shareBytes = bytesPerMilli / queues.size();
      while (!queue.isEmpty() && shareBytes >= queue.element().remainingBytes) {
        shareBytes -= queue.element().remainingBytes;
        queue.remove().delivery.run();
      }
      if (!queue.isEmpty()) {
        queue.element().remainingBytes -= shareBytes;
      }
    }
    queues.values().removeIf(Queue::isEmpty);
    scheduler.scheduleMillis(1, this::transmitBytes);
  }
}
