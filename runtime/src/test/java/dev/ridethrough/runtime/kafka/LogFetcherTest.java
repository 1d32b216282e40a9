package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Log.ReadClass;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class LogFetcherTest {
  /** A worker reports missing input if its repair's cursors are idle and await no quorum. */
  @Test
  @ExpectedToFail(
      value = "a Kafka cursor does not track which replicas have answered",
      withExceptions = AssertionError.class)
  void awaitsQuorumWhileNoReplicaAnswers(@TempDir Path directory) throws Exception {
    try (EmbeddedKafka kafka = new EmbeddedKafka(directory)) {
      kafka.startBroker(1);
      kafka.createTopic("input", 1);
      kafka.stopBroker(1);
      try (LogFetcher fetcher =
          new LogFetcher(
              kafka.createSettings(),
              kafka::getBootstrapServers,
              ReadClass.LIVE,
              () -> {},
              _ -> {})) {
        var cursor = fetcher.openCursor(new TopicPartition("input", 0), new OrderedReader(0), 0);

        assertThat(cursor.isAwaitingQuorum()).isTrue();
      }
    }
  }

  @Test
  void replacesBootstrapServersThatHaveFailed(@TempDir Path directory) throws Exception {
    try (EmbeddedKafka kafka = new EmbeddedKafka(directory);
        ServerSocket frozenServer = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        var producer =
            new KafkaProducer<byte[], byte[]>(kafka.createSettings().createProducerProperties())) {
      kafka.createTopic("ledger", 0);
      producer.send(new ProducerRecord<>("ledger", new byte[1])).get();
      var liveServers = new AtomicReference<>("127.0.0.1:" + frozenServer.getLocalPort());
      CountDownLatch recordLatch = new CountDownLatch(1);
      try (LogFetcher fetcher =
          new LogFetcher(
              kafka.createSettings(),
              () -> liveServers.getAndSet(kafka.getBootstrapServers()),
              ReadClass.LIVE,
              recordLatch::countDown,
              _ -> {})) {
        fetcher.openCursor(new TopicPartition("ledger", 0), new OrderedReader(0), 0);

        assertThat(recordLatch.await(45, TimeUnit.SECONDS)).isTrue();
      }
    }
  }
}
