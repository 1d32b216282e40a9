package dev.ridethrough.broker.ordered;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A voter that starts on a damaged blob file. */
final class BlobVerificationTest {
  @Test
  void voterIsReadyOnlyAfterRepairingItsBlobs() throws IOException {
    OrderedCluster cluster = new OrderedCluster(1, 3);
    CheckingClient writer = cluster.startClients(new TopicHistory("results")).getFirst();
    IntStream.range(0, 20).forEach(_ -> writer.appendValue(Log.MAX_RECORD_BYTES));
    cluster.waitUntil("all appends", writer::isIdle);
    cluster.scheduler.runFor(2_000);
    OrderedCluster.Machine voter = cluster.listFollowers().getFirst();
    voter.process.killProcess();
    String name =
        voter.disk.listFiles().stream().filter(file -> file.startsWith("blob-")).toList().getLast();
    voter.disk.writeBytes(name, 100, ByteBuffer.wrap("corruption".getBytes(UTF_8)));

    cluster.startBroker(voter);
    cluster.waitUntil(
        "a ready voter", () -> voter.getStatus().isVoter() && voter.getStatus().isReady());

    assertThat(voter.getStatus().repairedBlobCount()).isOne();
  }

  @Test
  void voterSyncsABlobThatAnEarlierProcessHasOnlyWritten() throws IOException {
    OrderedCluster cluster = new OrderedCluster(1, 3);
    cluster.startClients(new TopicHistory("results")).getFirst().appendValue(Log.MAX_RECORD_BYTES);
    cluster.scheduler.runFor(3_000);
    OrderedCluster.Machine voter = cluster.listFollowers().getFirst();
    voter.process.killProcess();
    String name =
        voter.disk.listFiles().stream().filter(file -> file.startsWith("blob-")).toList().getLast();
    ByteBuffer content = ByteBuffer.allocate((int) voter.disk.getFileSize(name));
    voter.disk.readBytes(name, 0, content);
    voter.disk.deleteFile(name);
    voter.disk.writeBytes(name, 0, content.flip());

    cluster.startBroker(voter);
    cluster.waitUntil(
        "a ready voter", () -> voter.getStatus().isVoter() && voter.getStatus().isReady());
    cluster.cutPower(voter);

    ByteBuffer durableContent = ByteBuffer.allocate(content.capacity());
    voter.disk.readBytes(name, 0, durableContent);
    assertThat(durableContent.flip()).isEqualTo(content.clear());
  }
}
