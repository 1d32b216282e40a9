package dev.ridethrough.runtime.sink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.runtime.kafka.EmbeddedKafka;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SinkSendFailureTest {
  /** A deleted topic leaves the producer without metadata, as a rebootstrap in an outage does. */
  @Test
  void failsAtTheFirstMessageWithoutMetadata(@TempDir Path directory) throws Exception {

    try (EmbeddedKafka kafka = new EmbeddedKafka(directory);
        Admin admin = Admin.create(kafka.createSettings().createAdminProperties());
        SinkTopic topic =
            new SinkTopic(
                kafka.createSettings(),
                List.of("output"),
                new UUID(1, 0),
                SinkTopic.MAX_MESSAGE_BYTES,
                SinkTopic.MIN_TRANSACTION_TIMEOUT)) {
      topic.fenceOtherWriters(Set.of());
      admin.deleteTopics(List.of("output")).all().get();
      while (admin.listTopics().names().get().contains("output")) {
        Thread.sleep(10);
      }

      assertThatThrownBy(
              () ->
                  topic.writeResults(
                      Collections.singletonList(null),
                      Map.of("output", TopicPositions.START),
                      (_, _, _) -> {
                        topic.sendMessage(new ProducerRecord<>("output", new byte[1]));
                        throw new IllegalStateException("sendMessage has ignored its timeout");
                      }))
          .hasCauseInstanceOf(TimeoutException.class);
    }
  }
}
