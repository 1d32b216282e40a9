package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.plan.KafkaEnd;
import dev.ridethrough.core.plan.KafkaStart;
import dev.ridethrough.runtime.kafka.EmbeddedKafka;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SourceTopicTest {
  @Test
  void startsAtTheEndsInSpiteOfAFutureTimestamp(@TempDir Path directory) throws Exception {
    try (EmbeddedKafka kafka = new EmbeddedKafka(directory);
        var producer =
            new KafkaProducer<byte[], byte[]>(
                kafka.createSettings().createProducerProperties(Map.of()));
        SourceTopic topic = new SourceTopic(kafka.createSettings(), "input")) {
      kafka.createTopic("input", 0);
      long timestamp = System.currentTimeMillis() + 1_800_000;
      producer.send(new ProducerRecord<>("input", 0, timestamp, null, new byte[1])).get();

      assertThat(topic.fetchStartOffsets(1, KafkaStart.LATEST, false)).containsExactly(1L);
    }
  }

  @Test
  void findsStartOffsetsAfterADeletionAndBeyondAnOpenTransaction(@TempDir Path directory)
      throws Exception {
    try (EmbeddedKafka kafka = new EmbeddedKafka(directory)) {
      var settings = kafka.createSettings();
      try (Admin admin = Admin.create(settings.createAdminProperties());
          var producer =
              new KafkaProducer<byte[], byte[]>(
                  settings.createProducerProperties(Map.of("transactional.id", "open")));
          SourceTopic topic = new SourceTopic(settings, "input")) {
        kafka.createTopic("input", 0);
        producer.initTransactions();
        long startMillis = System.currentTimeMillis();
        for (int index = 0; index < 10; index++) {
          if (index == 0 || index == 3) {
            producer.beginTransaction();
          }
          producer
              .send(new ProducerRecord<>("input", 0, startMillis - 10 + index, null, new byte[1]))
              .get();
          if (index == 2) {
            producer.commitTransaction();
          }
        }
        // The first transaction and its marker have the offsets 0 to 3.
        admin
            .deleteRecords(Map.of(new TopicPartition("input", 0), RecordsToDelete.beforeOffset(4)))
            .all()
            .get();

        assertThat(topic.fetchStartOffsets(1, null, false)).containsExactly(4L);
        assertThat(topic.fetchStartOffsets(1, new KafkaStart(null), false)).containsExactly(11L);
        producer.commitTransaction();
        assertThat(topic.fetchStartOffsets(1, new KafkaStart(startMillis - 3), false))
            .containsExactly(8L);
        byte[] stored = JsonCodec.encodeValue(1, Map.of("submissionMillis", startMillis - 60_000));
        assertThat(
                topic.fetchStartOffsets(
                    1, JsonCodec.decodeValue(1, stored, KafkaStart.class), false))
            .as("start: latest, a minute after its submission to an earlier release")
            .containsExactly(4L);
        assertThat(topic.fetchStartOffsets(1, new KafkaStart(null, startMillis - 3), false))
            .as("submissionMillis after the earliest retained message")
            .containsExactly(8L);
      }
    }
  }

  @Test
  void waitsForAnOpenTransactionInALookupByTime(@TempDir Path directory) throws Exception {
    try (EmbeddedKafka kafka = new EmbeddedKafka(directory);
        var producer =
            new KafkaProducer<byte[], byte[]>(kafka.createSettings().createProducerProperties());
        var transactionalProducer =
            new KafkaProducer<byte[], byte[]>(
                kafka.createSettings().createProducerProperties(Map.of("transactional.id", "a")));
        SourceTopic topic = new SourceTopic(kafka.createSettings(), "input");
        var executor = Executors.newSingleThreadExecutor()) {
      kafka.createTopic("input", 0);
      long timestamp = System.currentTimeMillis();
      var message = new ProducerRecord<byte[], byte[]>("input", 0, timestamp, null, new byte[1]);
      transactionalProducer.initTransactions();
      transactionalProducer.beginTransaction();
      transactionalProducer.send(message).get();
      producer.send(message).get();

      var lookup =
          executor.submit(() -> topic.fetchStartOffsets(1, new KafkaStart(timestamp), false));
      assertThatThrownBy(() -> lookup.get(2, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      transactionalProducer.abortTransaction();

      assertThat(lookup.get()).as("the offset after the aborted message").containsExactly(1L);
    }
  }

  @Test
  void takesNoMarkerOrAbortedMessageForTheFirstMessageAtATime(@TempDir Path directory)
      throws Exception {
    try (EmbeddedKafka kafka = new EmbeddedKafka(directory);
        var producer =
            new KafkaProducer<byte[], byte[]>(
                kafka.createSettings().createProducerProperties(Map.of("transactional.id", "a")));
        SourceTopic topic = new SourceTopic(kafka.createSettings(), "input")) {
      kafka.createTopic("input", 0);
      producer.initTransactions();
      long startMillis = System.currentTimeMillis() - 3_600_000;
      // Each message is followed by a marker with the current time.
      for (int seconds : new int[] {0, 9, 1, 2, 3}) {
        producer.beginTransaction();
        long timestamp = startMillis + 1_000L * seconds;
        producer.send(new ProducerRecord<>("input", 0, timestamp, null, new byte[1])).get();
        if (seconds == 9) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }

      assertThat(topic.fetchStopOffsets(1, new KafkaEnd(startMillis + 2_000), false))
          .containsExactly(6L);
      assertThat(topic.fetchStartOffsets(1, new KafkaStart(startMillis + 4_000), false).getFirst())
          .isGreaterThanOrEqualTo(9L);
    }
  }
}
