package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class FrameSenderTest {
  private static final int PENDING_FRAME_COUNT = 50;
  private static final int FRAME_MILLIS = 20;

  /** The frame IDs in a connection that loses nothing. */
  private final Queue<Long> connection = new ArrayDeque<>();

  private final Map<Long, Frame> pendingFrames = new HashMap<>();
  private final FrameSender sender = new FrameSender(new QueueTransport(), "store", pendingFrames);
  private long nextFrameId;

  @Test
  void regainsTheThroughputOfASlowConnectionAfterAStall() {
    runConnection(0, 1_500, false);
    runConnection(1_500, 10_000, true);
    long startFrameId = nextFrameId;

    runConnection(10_000, 20_000, true);

    assertThat(nextFrameId - startFrameId).isEqualTo(10_000 / FRAME_MILLIS);
    assertThat(connection).hasSizeLessThanOrEqualTo(PENDING_FRAME_COUNT);
  }

  private void runConnection(long startMillis, long endMillis, boolean isDelivering) {
    for (long nowMillis = startMillis; nowMillis < endMillis; nowMillis += FRAME_MILLIS) {
      if (isDelivering) {
        long frameId = connection.remove();
        sender.handleReply(frameId, true, nowMillis);
        pendingFrames.remove(frameId);
      }
      while (pendingFrames.size() < PENDING_FRAME_COUNT) {
        addFrame(nowMillis);
      }
      sender.sendFrames(nowMillis);
    }
  }

  private void addFrame(long nowMillis) {
    PendingRecord record =
        new PendingRecord(
            new LogPartition("input", 0), 0, new byte[0], Long.MAX_VALUE, Callback.ignoreOutcome());
    MessageParts message =
        new MessageParts(ByteBuffer.allocate(Long.BYTES).putLong(nextFrameId).array(), List.of());
    Frame frame = new Frame(nextFrameId, message, List.of(), List.of(record), 1, nowMillis);
    pendingFrames.put(nextFrameId++, frame);
    sender.addFrame(frame);
  }

  private final class QueueTransport implements Transport {
    @Override
    public void setHandler(Channel channel, Handler handler) {}

    @Override
    public void sendMessage(String address, Channel channel, byte[] message) {
      connection.add(ByteBuffer.wrap(message).getLong());
    }
  }
}
