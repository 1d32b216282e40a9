package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.node.Callback;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/** Asks the voters whether they have applied a given commit, until one answers. */
final class HistoryChecker {
  private static final long RETRY_DELAY_MILLIS = 200;

  private record Call(HistoryPosition position, Callback<Boolean> callback, long deadlineMillis) {}

  private final MessageLink link;
  private final MetadataCache view;
  private final List<Call> calls = new ArrayList<>();
  private long retryMillis = Long.MIN_VALUE;

  HistoryChecker(MessageLink link, MetadataCache view) {
    this.link = link;
    this.view = view;
  }

  void addQuery(HistoryPosition position, Callback<Boolean> callback, long nowMillis) {
    calls.add(new Call(position, callback, nowMillis + RequestSender.TIMEOUT_MILLIS));
    retryMillis = Long.MIN_VALUE;
  }

  void handleAnswer(Message.HistoryAnswer answer) {
    takeCalls(call -> call.position.equals(answer.position()))
        .forEach(call -> call.callback.handleSuccess(answer.isCommitted()));
  }

  void sendQueries(long nowMillis) {
    if (calls.isEmpty() || nowMillis < retryMillis) {
      return;
    }
    retryMillis = nowMillis + RETRY_DELAY_MILLIS;
    for (Call call : takeCalls(call -> nowMillis >= call.deadlineMillis)) {
      call.callback.handleFailure(
          new TimeoutException(
              "none of the voters %s checked %s".formatted(view.listVoters(), call.position)));
    }
    calls.forEach(
        call -> link.sendMessage(view.listVoters(), new Message.HistoryQuery(call.position)));
  }

  private List<Call> takeCalls(Predicate<Call> predicate) {
    List<Call> taken = calls.stream().filter(predicate).toList();
    calls.removeIf(predicate);
    return taken;
  }
}
