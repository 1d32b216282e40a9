package dev.ridethrough.core.control;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Limits a repeated asynchronous call to one attempt at a time, with a delay after a failure. */
public final class RetryingCall {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetryingCall.class);

  private final Clock clock;
  private final long retryDelayMillis;
  private long nextAttemptMillis = Long.MIN_VALUE;

  public RetryingCall(Clock clock, long retryDelayMillis) {
    this.clock = clock;
    this.retryDelayMillis = retryDelayMillis;
  }

  public boolean isDue() {
    return clock.getMonotonicMillis() >= nextAttemptMillis;
  }

  /** Returns the callback of the attempt, until whose completion no other attempt is due. */
  public <T> Callback<T> startAttempt(Consumer<T> successHandler) {
    nextAttemptMillis = Long.MAX_VALUE;
    return Callback.of(
        value -> {
          nextAttemptMillis = Long.MIN_VALUE;
          successHandler.accept(value);
        },
        cause -> {
          LOGGER.info(
              "A request for the control topic failed and will be retried: {}", cause.toString());
          delayNextAttempt();
        });
  }

  void delayNextAttempt() {
    nextAttemptMillis = clock.getMonotonicMillis() + retryDelayMillis;
  }
}
