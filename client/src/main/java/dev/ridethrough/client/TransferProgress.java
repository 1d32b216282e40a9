package dev.ridethrough.client;

import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/** Records when one exchange last sent or received a part of a body. Thread-safe. */
final class TransferProgress {
  private volatile long lastTransferNanos = System.nanoTime();

  long getLastTransferNanos() {
    return lastTransferNanos;
  }

  /** The connection asks for the next part once the socket has taken the previous ones. */
  HttpRequest.BodyPublisher createPublisher(byte[] body) {
    HttpRequest.BodyPublisher publisher = HttpRequest.BodyPublishers.ofByteArray(body);
    return body.length == 0
        ? publisher
        : HttpRequest.BodyPublishers.fromPublisher(
            subscriber -> publisher.subscribe(new Observer<>(subscriber)), body.length);
  }

  <B> HttpResponse.BodyHandler<B> wrapHandler(HttpResponse.BodyHandler<B> handler) {
    return info -> new BodyObserver<>(handler.apply(info));
  }

  private class Observer<T> implements Flow.Subscriber<T> {
    private final Flow.Subscriber<? super T> target;

    Observer(Flow.Subscriber<? super T> target) {
      this.target = target;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      target.onSubscribe(subscription);
    }

    @Override
    public void onNext(T part) {
      lastTransferNanos = System.nanoTime();
      target.onNext(part);
    }

    @Override
    public void onError(Throwable failure) {
      target.onError(failure);
    }

    @Override
    public void onComplete() {
      target.onComplete();
    }
  }

  private final class BodyObserver<B> extends Observer<List<ByteBuffer>>
      implements HttpResponse.BodySubscriber<B> {
    private final HttpResponse.BodySubscriber<B> subscriber;

    BodyObserver(HttpResponse.BodySubscriber<B> subscriber) {
      super(subscriber);
      this.subscriber = subscriber;
    }

    @Override
    public CompletionStage<B> getBody() {
      return subscriber.getBody();
    }
  }
}
