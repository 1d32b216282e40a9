package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Log.AppendMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class LogAppenderTest {
  private record Send(
      ManualProducer producer, String topic, CompletableFuture<RecordMetadata> outcome) {
    void reportOffset(long offset) {
      outcome.complete(new RecordMetadata(new TopicPartition(topic, 0), offset, 0, 0, 0, 0));
    }

    void reportTimeout() {
      outcome.completeExceptionally(new TimeoutException("simulated"));
    }
  }

  /** Leaves each outcome to the test. Like Kafka's producer, it aborts its sends when it closes. */
  private final class ManualProducer extends MockProducer<byte[], byte[]> {
    private final List<CompletableFuture<RecordMetadata>> outcomes = new ArrayList<>();

    @Override
    public synchronized Future<RecordMetadata> send(
        ProducerRecord<byte[], byte[]> record, Callback callback) {
      CompletableFuture<RecordMetadata> outcome = new CompletableFuture<>();
      outcomes.add(outcome);
      sends.add(new Send(this, record.topic(), outcome));
      return outcome.whenComplete(
          (metadata, failure) -> callback.onCompletion(metadata, (Exception) failure));
    }

    @Override
    public synchronized void close(Duration timeout) {
      super.close(timeout);
      outcomes.forEach(outcome -> outcome.completeExceptionally(new KafkaException("closed")));
    }
  }

  private final BlockingQueue<Send> sends = new LinkedBlockingQueue<>();
  private final AtomicLong nowNanos = new AtomicLong();
  private final LogAppender appender = new LogAppender(_ -> new ManualProducer(), nowNanos::get);

  @AfterEach
  void closeAppender() {
    appender.close();
  }

  @Test
  void resendsNextAppendThroughNewProducerAfterBatchExpiresDuringPause() throws Exception {
    CompletableFuture<Long> expiredOffset = appendRecord("expired");
    Send expired = sends.take();
    nowNanos.addAndGet(Duration.ofSeconds(11).toNanos());
    CompletableFuture<Long> nextOffset = appendRecord("next");
    assertThat(sends.take().producer()).isSameAs(expired.producer());

    expired.reportTimeout();

    assertThatThrownBy(expiredOffset::get).hasCauseInstanceOf(TimeoutException.class);
    assertThat(expired.producer().closed()).isTrue();
    Send resent = sends.take();
    assertThat(resent.topic()).isEqualTo("next");
    assertThat(resent.producer()).isNotSameAs(expired.producer());
    resent.reportOffset(7);
    assertThat(nextOffset.get()).isEqualTo(7);
  }

  @Test
  void retriesThroughSameProducerAfterImmediateTimeout() throws Exception {
    CompletableFuture<Long> offset = appendRecord("without-metadata");
    Send first = sends.take();

    first.reportTimeout();

    Send second = sends.take();
    assertThat(second.producer()).isSameAs(first.producer());
    second.reportOffset(3);
    assertThat(offset.get()).isEqualTo(3);
  }

  private CompletableFuture<Long> appendRecord(String topic) {
    return appender.appendRecord(new LogPartition(topic, 0), 0, new byte[1], AppendMode.IMMEDIATE);
  }
}
