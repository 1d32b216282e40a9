package dev.ridethrough.broker.store;

import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.node.Transport.Channel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * Sends frames to one store, with a limit on the unanswered bytes. A frame that becomes durable on
 * the other stores before its turn is left to repair. A store that has stopped answering gets one
 * frame at a time, and those that the other stores have not made durable soon.
 */
final class FrameSender {
  private static final long MAX_UNANSWERED_BYTES = 64 << 20;
  private static final long REPLY_TIMEOUT_MILLIS = 500;
  private static final long REFUSAL_PAUSE_MILLIS = 100;
  private static final long QUORUM_DELAY_MILLIS = 50;

  private record Transmission(int byteCount, long timeMillis) {}

  private final Transport transport;
  private final String address;
  private final Map<Long, Frame> pendingFrames;
  private final NavigableMap<Long, Frame> unsentFrames = new TreeMap<>();
  private final SequencedMap<Long, Transmission> transmissions = new LinkedHashMap<>();
  private long unansweredBytes;
  private long progressMillis = Long.MIN_VALUE;
  private long resumeMillis = Long.MIN_VALUE;
  private boolean isSuspected;

  /** {@code pendingFrames} is a view of the client's frames without an outcome, by ID. */
  FrameSender(Transport transport, String address, Map<Long, Frame> pendingFrames) {
    this.transport = transport;
    this.address = address;
    this.pendingFrames = pendingFrames;
  }

  void addFrame(Frame frame) {
    unsentFrames.put(frame.id, frame);
  }

  void removeFrame(Frame frame) {
    unsentFrames.remove(frame.id);
  }

  void handleReply(long frameId, boolean isSynced, long nowMillis) {
    if (isSynced) {
      unsentFrames.remove(frameId);
    }
    if (!transmissions.containsKey(frameId)) {
      return;
    }
    if (isSynced) {
      isSuspected = false;
      progressMillis = transmissions.firstEntry().getKey() == frameId ? nowMillis : progressMillis;
      removeTransmission(frameId);
    } else {
      resumeMillis = nowMillis + REFUSAL_PAUSE_MILLIS;
      retryFrame(frameId);
    }
  }

  void handleDisconnect(long nowMillis) {
    resumeMillis = nowMillis + REFUSAL_PAUSE_MILLIS;
    List.copyOf(transmissions.keySet()).forEach(this::retryFrame);
  }

  void sendFrames(long nowMillis) {
    while (!transmissions.isEmpty()
        && nowMillis - Math.max(progressMillis, transmissions.firstEntry().getValue().timeMillis())
            >= REPLY_TIMEOUT_MILLIS) {
      retryFrame(transmissions.firstEntry().getKey());
    }
    while (!unsentFrames.isEmpty()
        && nowMillis >= resumeMillis
        && unansweredBytes < MAX_UNANSWERED_BYTES) {
      Frame frame = unsentFrames.firstEntry().getValue();
      if (isSuspected
          && !transmissions.isEmpty()
          && nowMillis - frame.creationMillis < QUORUM_DELAY_MILLIS) {
        return;
      }
      unsentFrames.remove(frame.id);
      transmissions.put(frame.id, new Transmission(frame.message.getByteCount(), nowMillis));
      unansweredBytes += frame.message.getByteCount();
      transport.sendParts(address, Channel.STORE_APPEND, frame.message.listParts());
    }
  }

  private void retryFrame(long frameId) {
    isSuspected = true;
    removeTransmission(frameId);
    Frame frame = pendingFrames.get(frameId);
    if (frame != null) {
      addFrame(frame);
    }
  }

  private void removeTransmission(long frameId) {
    unansweredBytes -= Objects.requireNonNull(transmissions.remove(frameId)).byteCount();
  }
}
