package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Results that exceed the voters' disks. */
final class FullDiskTest {
  private static final long RESERVED_BYTES = 128L << 20;

  @Test
  void controlTopicTakesMoreChunksWithinTheReserveThanRaftHolds() {
    OrderedCluster cluster = new OrderedCluster(1, 3);
    CheckingClient writer = cluster.startClients(new TopicHistory("results")).getFirst();
    String topic = Topics.CONTROL.topic();
    cluster.<Integer>awaitCall(
        callback -> writer.client.createTopics(List.of(new TopicSpec(topic, 1, true)), callback));
    cluster.machines.forEach(machine -> machine.disk.setCapacityBytes(RESERVED_BYTES));

    for (long offset = 0; offset < 700; offset++) {
      assertThat(
              cluster.<Long>awaitCall(
                  callback -> writer.client.appendRecord(topic, 0, new byte[30_000], callback)))
          .isEqualTo(offset);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 500_000})
  void resultsLeaveRoomForRaftAndTheControlTopic(int valueBytes) {
    OrderedCluster cluster = new OrderedCluster(1, 3);
    CheckingClient writer = cluster.startClients(new TopicHistory("results")).getFirst();
    OrderedClient client = writer.client;
    String controlTopic = Topics.CONTROL.topic();
    cluster.<Integer>awaitCall(
        callback ->
            client.createTopics(
                List.of(new TopicSpec(controlTopic, 1, true), new TopicSpec("other", 1, true)),
                callback));
    cluster.machines.forEach(machine -> machine.disk.setCapacityBytes(RESERVED_BYTES + 4_000_000));
    cluster.scheduler.runFor(2_000);

    IntStream.range(0, 20_000_000 / valueBytes).forEach(_ -> writer.appendValue(valueBytes));
    cluster.waitUntil("all outcomes", writer::isIdle);

    assertThat(writer.failureCount).isPositive();
    assertThat(cluster.machines)
        .allMatch(machine -> machine.disk.getUsableBytes() > RESERVED_BYTES - 2_000_000);
    cluster.<Long>awaitCall(
        callback -> client.appendRecord(controlTopic, 0, new byte[500_000], callback));
    cluster.<Integer>awaitCall(callback -> client.deleteTopics(List.of("results"), callback));
    cluster.scheduler.runFor(70_000);
    assertThat(
            cluster.<Long>awaitCall(
                callback -> client.appendRecord("other", 0, new byte[valueBytes], callback)))
        .isZero();
  }

  @Test
  void resultsTopicTakesAReadMarkerWithinTheReserve() {
    OrderedCluster cluster = new OrderedCluster(1, 3);
    CheckingClient writer = cluster.startClients(new TopicHistory("results")).getFirst();
    cluster.machines.forEach(machine -> machine.disk.setCapacityBytes(100L << 20));
    cluster.scheduler.runFor(5_000);

    writer.appendValue(40);
    cluster.waitUntil("the outcome", writer::isIdle);

    assertThat(writer.failureCount).isZero();
  }
}
