package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Transport.Channel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The load that the readers of one topic, as of the control topic, put on the brokers. */
class ManyReadersTest {
  private final OrderedCluster cluster = new OrderedCluster(1, 9);
  private final TopicHistory history = new TopicHistory("control");
  private final CheckingClient writer = cluster.startClients(history).getFirst();
  private final List<CheckingClient> readers =
      IntStream.range(0, 150)
          .mapToObj(index -> cluster.startClient("reader" + index, history).getAgent())
          .toList();

  @Test
  void deliversABurstOfSmallRecordsWithoutBulkConnections() {
    cluster.scheduler.runFor(1_000);
    IntStream.range(0, 40).forEach(_ -> writer.appendValue(11_000));

    cluster.waitUntil(
        "all records", () -> readers.stream().allMatch(reader -> reader.nextOffset == 40));

    assertThat(getSentBytes(Channel.ORDERED_BULK_REPLY)).isZero();
  }

  @Test
  void sendsTolerantReadersOneCopyOfEachRecord() {
    readers.forEach(reader -> reader.cursor.setDelayTolerant(true));
    appendEverySecond(2);
    long startBytes = getSentBytes(Channel.ORDERED_REPLY);

    appendEverySecond(10);

    assertThat(readers).allMatch(reader -> reader.nextOffset == 12);
    assertThat(getSentBytes(Channel.ORDERED_REPLY) - startBytes)
        .isLessThan(readers.size() * 10 * 12_000L);
  }

  @Test
  void failsOverTolerantReadersWithoutContactingOtherBrokers() {
    readers.forEach(reader -> reader.cursor.setDelayTolerant(true));
    appendEverySecond(2);
    Set<String> contactedIds = new HashSet<>();
    cluster
        .simulation
        .getNetwork()
        .addPartition(
            (from, to) -> {
              if (from.id().startsWith("reader")) {
                contactedIds.add(to.id());
              }
              return false;
            });

    cluster.cutPower(cluster.getLeader());
    appendEverySecond(2);
    cluster.scheduler.runFor(1_000);

    assertThat(readers).allMatch(reader -> reader.nextOffset == 4);
    assertThat(contactedIds).hasSize(3);
  }

  private void appendEverySecond(int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      writer.appendValue(10_000);
      cluster.scheduler.runFor(1_000);
    }
  }

  private long getSentBytes(Channel channel) {
    return cluster.simulation.getNetwork().getSentBytes(channel);
  }
}
