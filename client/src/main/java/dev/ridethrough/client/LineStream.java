package dev.ridethrough.client;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The lines of one HTTP response, read with a timeout. One line is buffered at a time. */
final class LineStream implements Flow.Subscriber<String> {
  /** An empty element is the end of the stream. */
  private final BlockingQueue<Optional<String>> lines = new LinkedBlockingQueue<>();

  private volatile Flow.@Nullable Subscription subscription;
  private volatile boolean closed;

  /** Returns the next line, or nothing at the end of the stream or after {@code timeout}. */
  Optional<String> readLine(Duration timeout) {
    try {
      Optional<String> line =
          Objects.requireNonNullElse(
              lines.poll(timeout.toMillis(), TimeUnit.MILLISECONDS), Optional.empty());
      if (line.isPresent()) {
        Objects.requireNonNull(subscription).request(1);
      }
      return line;
    } catch (InterruptedException cause) {
      throw ClientException.fromInterrupt(cause);
    }
  }

  /** Closes the connection, and wakes a blocked reader. */
  void closeStream() {
    closed = true;
    Flow.Subscription current = subscription;
    if (current != null) {
      current.cancel();
    }
    onComplete();
  }

  @Override
  public void onSubscribe(Flow.Subscription newSubscription) {
    subscription = newSubscription;
    if (closed) {
      newSubscription.cancel();
    } else {
      newSubscription.request(1);
    }
  }

  @Override
  public void onNext(String line) {
    lines.add(Optional.of(line));
  }

  @Override
  public void onError(Throwable failure) {
    onComplete();
  }

  @Override
  public void onComplete() {
    lines.add(Optional.empty());
  }
}
