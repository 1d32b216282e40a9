package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Log.ReadClass;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The last batch of the control topic's leader has a corrupt length, and its follower is intact.
 */
@Timeout(120)
class CorruptLastBatchTest {
  private static final String TOPIC = Topics.CONTROL.topic();
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  @Test
  @ExpectedToFail(
      value = "Readers of the control topic stop after a last batch with a corrupt length",
      withExceptions = AssertionError.class)
  void readsRecordThatWasAcknowledgedAfterTheCorruption(@TempDir Path directory) throws Exception {
    try (EmbeddedKafka kafka = new EmbeddedKafka(directory)) {
      kafka.startBroker(1);
      kafka.createTopic(TOPIC, 0, 1);
      KafkaClientSettings settings = kafka.createSettings();
      try (var producer = new KafkaProducer<byte[], byte[]>(settings.createProducerProperties())) {
        producer.send(new ProducerRecord<>(TOPIC, new byte[1])).get();
        Path segmentFile = directory.resolve("log-0", TOPIC + "-0", "00000000000000000000.log");
        long lastBatchPosition = Files.size(segmentFile);
        producer.send(new ProducerRecord<>(TOPIC, new byte[2])).get();
        try (var segment = FileChannel.open(segmentFile, StandardOpenOption.WRITE)) {
          segment.write(ByteBuffer.wrap(new byte[] {16}), lastBatchPosition + Long.BYTES + 1);
        }
        producer.send(new ProducerRecord<>(TOPIC, new byte[3])).get();
      }

      assertThat(readOffsets(settings)).containsExactly(0L, 1L, 2L);
    }
  }

  private static List<Long> readOffsets(KafkaClientSettings settings) throws InterruptedException {
    List<Long> offsets = new ArrayList<>();
    try (KafkaLog log = new KafkaLog(settings, Runnable::run, () -> {})) {
      LogCursor cursor = log.openCursor(Topics.CONTROL, 0, ReadClass.CONTROL);
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < READ_TIMEOUT.toNanos()) {
        LogRecord record = cursor.pollRecord();
        if (record == null) {
          Thread.sleep(50);
        } else {
          offsets.add(record.offset());
        }
      }
    }
    return offsets;
  }
}
