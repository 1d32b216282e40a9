package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Log.AppendMode;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Brokers create a missing topic with their default settings, which do not sync an append. */
@Timeout(120)
class DeletedTopicTest {
  @Test
  void failsAnAppendInsteadOfRecreatingItsTopic(@TempDir Path directory) throws Exception {
    try (EmbeddedKafka kafka = new EmbeddedKafka(directory, "auto.create.topics.enable=true");
        Admin admin = Admin.create(kafka.createSettings().createAdminProperties());
        LogAppender appender = new LogAppender(kafka.createSettings())) {
      kafka.createTopic("deleted", 0);
      waitForTopicCount(admin, 1);
      admin.deleteTopics(List.of("deleted")).all().get();
      waitForTopicCount(admin, 0);

      CompletableFuture<Long> offset =
          appender.appendRecord(
              new LogPartition("deleted", 0), 0, new byte[1], AppendMode.IMMEDIATE);

      assertThatThrownBy(offset::get).hasCauseInstanceOf(RetriableException.class);
      assertThat(admin.listTopics().names().get()).isEmpty();
    }
  }

  private static void waitForTopicCount(Admin admin, int expectedCount) throws Exception {
    while (admin.listTopics().names().get().size() != expectedCount) {
      Thread.sleep(10);
    }
  }
}
