package dev.ridethrough.migration;

import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.node.ProcessExit;
import dev.ridethrough.runtime.transport.NettyTransport;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Requests and replies between the brokers of a migration. Thread-safe. */
final class PeerCalls {
  private static final int VERSION = 1;
  private static final Transport.Channel CHANNEL = Transport.Channel.STATUS;
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_REPLY_TIMEOUT = Duration.ofSeconds(16);

  /** A broker's part in the migration. */
  enum State {
    /** It serves no worker or gateway, also after a restart, until the migration has finished. */
    MIGRATING,
    /** A quorum has confirmed the cut-over to it. */
    FINISHED,
    /** Its disk is from an earlier run of this release, and no quorum has answered it yet. */
    UNCONFIRMED,
    /** It holds the log of a cluster that was not migrated from Kafka. */
    UNRELATED
  }

  /** Asks for the state, and optionally for the inventory or the bytes of one extent. */
  record Request(
      boolean needsInventory, @Nullable LogPartition partition, @Nullable Extent extent) {
    static final Request STATE = new Request(false, null, null);
    static final Request INVENTORY = new Request(true, null, null);
  }

  /** Only a migrating broker fills the requested fields, and {@code bytes} only if it has them. */
  @SuppressWarnings("ArrayRecordComponent")
  record Reply(
      State state, KafkaDirectory.@Nullable Inventory inventory, byte @Nullable [] bytes) {}

  record Message(long callId, @Nullable Request request, @Nullable Reply reply) {}

  /** Answers a request on a thread of its own. A failure ends the process. */
  interface RequestHandler {
    Reply handleRequest(Request request) throws IOException;
  }

  private final NettyTransport transport;
  private final AtomicLong nextCallId = new AtomicLong(new SecureRandom().nextLong());
  private final Map<Long, CompletableFuture<@Nullable Reply>> pendingCalls =
      new ConcurrentHashMap<>();

  PeerCalls(NettyTransport transport) {
    this.transport = transport;
  }

  void startServing(RequestHandler handler) {
    transport.setHandler(
        CHANNEL,
        (sender, bytes) -> handleMessage(sender, bytes, handler),
        Thread::startVirtualThread);
  }

  /** Returns nothing if the broker does not answer in time. */
  Optional<State> fetchState(String address) {
    return callOnce(address, Request.STATE, REPLY_TIMEOUT).map(Reply::state);
  }

  /** Repeats {@code request} until the broker answers with a confirmed state. */
  Reply callUntilAnswered(String address, Request request) {
    Duration timeout = REPLY_TIMEOUT;
    while (true) {
      Optional<Reply> reply = callOnce(address, request, timeout);
      if (reply.isPresent()) {
        if (reply.get().state() != State.UNCONFIRMED) {
          return reply.get();
        }
        Utils.sleep(REPLY_TIMEOUT.toMillis());
      }
      timeout = Collections.min(List.of(timeout.multipliedBy(2), MAX_REPLY_TIMEOUT));
    }
  }

  private Optional<Reply> callOnce(String address, Request request, Duration timeout) {
    long callId = nextCallId.incrementAndGet();
    CompletableFuture<@Nullable Reply> reply = new CompletableFuture<>();
    pendingCalls.put(callId, reply);
    try {
      sendMessage(address, new Message(callId, request, null));
      Reply answer =
          reply.completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS).join();
      if (answer != null && answer.state() == State.UNRELATED) {
        throw new ConfigurationException(
            "a Kafka log awaits migration, but the broker at %s belongs to a cluster that was created without it"
                .formatted(address));
      }
      return Optional.ofNullable(answer);
    } finally {
      pendingCalls.remove(callId);
    }
  }

  private void handleMessage(String senderAddress, byte[] bytes, RequestHandler handler) {
    try {
      Message message = JsonCodec.decodeValue(VERSION, bytes, Message.class);
      CompletableFuture<@Nullable Reply> pendingCall = pendingCalls.get(message.callId());
      if (message.request() != null) {
        sendMessage(
            senderAddress,
            new Message(message.callId(), null, handler.handleRequest(message.request())));
      } else if (pendingCall != null) {
        pendingCall.complete(message.reply());
      }
    } catch (FormatException _) {
      // A broker of release 0.1.0 sends probes on this channel.
    } catch (IOException | RuntimeException cause) {
      ProcessExit.haltAfterFailure(cause);
    }
  }

  private void sendMessage(String address, Message message) {
    transport.sendMessage(address, CHANNEL, JsonCodec.encodeValue(VERSION, message));
  }
}
