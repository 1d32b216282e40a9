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
 *
 * <p>A frame is sent again only after a silence, or after replies that have skipped it. Copies
 * would otherwise fill a slow connection, and cause further timeouts. See {@code
 * journal/fleet-stalls.md}.
 */
final class FrameSender {
  private static final long MAX_UNANSWERED_BYTES = 64 << 20;
  private static final long MIN_REPLY_TIMEOUT_MILLIS = 500;
  private static final long MAX_REPLY_TIMEOUT_MILLIS = 2_000;
  private static final long REFUSAL_PAUSE_MILLIS = 100;
  private static final long QUORUM_DELAY_MILLIS = 50;

  private record Transmission(int byteCount, long timeMillis) {}

  private final Transport transport;
  private final String address;
  private final Map<Long, Frame> pendingFrames;
  private final NavigableMap<Long, Frame> unsentFrames = new TreeMap<>();
  private final SequencedMap<Long, Transmission> transmissions = new LinkedHashMap<>();
  private long unansweredBytes;
  private long replyTimeoutMillis = MIN_REPLY_TIMEOUT_MILLIS;

  /** The frames up to this ID may have been sent more than once. */
  private long maxRetriedFrameId = Long.MIN_VALUE;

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
    replyTimeoutMillis = MIN_REPLY_TIMEOUT_MILLIS;
    if (frameId <= maxRetriedFrameId) {
      // It may answer an earlier copy, behind which the present transmissions are still queued.
      progressMillis = nowMillis;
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
    if (isFirstTransmissionOverdue(nowMillis)) {
      while (isFirstTransmissionOverdue(nowMillis)) {
        retryFrame(transmissions.firstEntry().getKey());
      }
      replyTimeoutMillis = Math.min(2 * replyTimeoutMillis, MAX_REPLY_TIMEOUT_MILLIS);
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
      frame.message.sendMessage(transport, address, Channel.STORE_APPEND, () -> {});
    }
  }

  private boolean isFirstTransmissionOverdue(long nowMillis) {
    return !transmissions.isEmpty()
        && nowMillis - Math.max(progressMillis, transmissions.firstEntry().getValue().timeMillis())
            >= replyTimeoutMillis;
  }

  private void retryFrame(long frameId) {
    isSuspected = true;
    maxRetriedFrameId = Math.max(maxRetriedFrameId, frameId);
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
