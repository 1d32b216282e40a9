package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Sends each of a client's requests to one voter, and to all of them if the reply is late. */
final class RequestSender {
  static final long TIMEOUT_MILLIS = 5_000;
  private static final long HEDGE_DELAY_MILLIS = 50;
  private static final long MAX_RETRY_DELAY_MILLIS = 400;

  private static final class Call {
    final Request request;
    final Callback<List<Long>> callback;
    final long firstEpoch;
    final int voterCount;
    final long deadlineMillis;
    long retryMillis;
    long retryDelayMillis = HEDGE_DELAY_MILLIS;

    Call(
        Request request,
        Callback<List<Long>> callback,
        long firstEpoch,
        int voterCount,
        long nowMillis) {
      this.request = request;
      this.callback = callback;
      this.firstEpoch = firstEpoch;
      this.voterCount = voterCount;
      deadlineMillis = nowMillis + TIMEOUT_MILLIS;
      retryMillis = nowMillis + HEDGE_DELAY_MILLIS;
    }
  }

  private final long clientId;
  private final Clock clock;
  private final MessageLink link;
  private final MetadataCache view;
  private final NavigableMap<Long, Call> calls = new TreeMap<>();

  /** The leader if it answers, or else the voter that answered first. Null selects all voters. */
  private @Nullable String preferredAddress;

  private long nextSequence;
  private long checkMillis = Long.MAX_VALUE;

  RequestSender(long clientId, Clock clock, MessageLink link, MetadataCache view) {
    this.clientId = clientId;
    this.clock = clock;
    this.link = link;
    this.view = view;
  }

  void submitCommand(Command command, Callback<List<Long>> callback) {
    long sequence = nextSequence++;
    Request request =
        new Request(
            new Request.Id(clientId, sequence),
            calls.isEmpty() ? sequence : calls.firstKey(),
            command);
    Call call =
        new Call(
            request,
            callback,
            view.getEpoch(),
            view.listVoters().size(),
            clock.getMonotonicMillis());
    calls.put(sequence, call);
    checkMillis = Math.min(checkMillis, call.retryMillis);
    link.sendMessage(
        preferredAddress == null ? view.listVoters() : List.of(preferredAddress),
        createSubmit(call));
  }

  /** A call is shorter than an epoch, which also bounds it if the client's epoch was stale. */
  private Message.Submit createSubmit(Call call) {
    return new Message.Submit(
        call.request, Math.max(call.firstEpoch, view.getEpoch() - 1), call.voterCount);
  }

  void handleReply(String address, Message.Reply reply) {
    if (reply.id().clientId() != clientId) {
      return;
    }
    Call call = calls.remove(reply.id().sequence());
    if (reply.isFromLeader() || (call != null && call.retryDelayMillis > HEDGE_DELAY_MILLIS)) {
      preferredAddress = address;
    }
    if (call != null) {
      reply
          .outcome()
          .error()
          .ifPresentOrElse(
              error -> call.callback.handleFailure(new RefusedCommandException(error)),
              () -> call.callback.handleSuccess(reply.outcome().values()));
    }
  }

  void handleLeaderContact(String address) {
    preferredAddress = address;
  }

  void handleDisconnect(String address) {
    if (address.equals(preferredAddress)) {
      preferredAddress = null;
      retryAtOnce();
    }
  }

  void retryAtOnce() {
    checkMillis = Long.MIN_VALUE;
    calls.values().forEach(call -> call.retryMillis = Long.MIN_VALUE);
  }

  void retryRequests(long nowMillis) {
    if (nowMillis < checkMillis) {
      return;
    }
    while (!calls.isEmpty() && nowMillis >= calls.firstEntry().getValue().deadlineMillis) {
      calls
          .pollFirstEntry()
          .getValue()
          .callback
          .handleFailure(
              new TimeoutException(
                  "no majority of the voters %s answered within %d ms"
                      .formatted(view.listVoters(), TIMEOUT_MILLIS)));
    }
    checkMillis = Long.MAX_VALUE;
    for (Call call : calls.values()) {
      if (nowMillis >= call.retryMillis) {
        call.retryDelayMillis = Math.min(MAX_RETRY_DELAY_MILLIS, 3 * call.retryDelayMillis);
        call.retryMillis = nowMillis + call.retryDelayMillis;
        preferredAddress = null;
        link.sendMessage(view.listVoters(), createSubmit(call));
      }
      checkMillis = Math.min(checkMillis, call.retryMillis);
    }
  }
}
