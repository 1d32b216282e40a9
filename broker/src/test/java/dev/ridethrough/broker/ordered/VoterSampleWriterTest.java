package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Writes a sample for {@link StoredVoterTest}. See docs/stored-formats.md. */
@EnabledIfSystemProperty(named = "samples.version", matches = "v\\d+(-final)?")
class VoterSampleWriterTest {
  /** With the reader's seed, both clients would have the same ID. */
  private final OrderedCluster cluster = new OrderedCluster(2, 1);

  @Test
  void writesSnapshotEntriesAndBlobs() throws IOException {
    fillTopics(cluster.startClient("writer0", new TopicHistory("unused")).getAgent().client);
    cluster.scheduler.runFor(1_000);
    OrderedCluster.Machine machine = cluster.getLeader();
    cluster.cutPower(machine);
    assertThat(machine.disk.listFiles()).anyMatch(name -> name.startsWith("blob-"));
    Path file =
        Path.of("src/test/resources/voter-disk-" + System.getProperty("samples.version") + ".zip");
    try (ZipOutputStream zip =
        new ZipOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW))) {
      for (String name : machine.disk.listFiles()) {
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(machine.disk.getFileSize(name)));
        machine.disk.readBytes(name, 0, content);
        zip.putNextEntry(new ZipEntry(name));
        zip.write(content.array());
      }
    }
  }

  private void fillTopics(OrderedClient client) {
    List<TopicSpec> topics =
        List.of(
            new TopicSpec("results", 1, true),
            new TopicSpec("job.input", 2, false),
            new TopicSpec("copy", 1, true));
    cluster.<Integer>awaitCall(callback -> client.createTopics(topics, callback));
    cluster.<Long>awaitCall(callback -> client.trimInput("job.input", 77, callback));
    for (int offset = 0; offset < 1_100; offset++) {
      byte[] value = new byte[offset % 350 == 0 ? 40_000 : offset];
      cluster.<Long>awaitCall(callback -> client.appendRecord("results", 0, value, callback));
    }
    cluster.<Long>awaitCall(callback -> client.trimBefore("results", 5, callback));
    List<LogRecord> records = List.of(new LogRecord(9, 123, new byte[1]));
    cluster.<Long>awaitCall(callback -> client.importRecords("copy", records, callback));
  }
}
