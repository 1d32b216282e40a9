package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.Transport.Channel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's calls on a cluster without faults. */
class OrderedTopicsTest {
  private final OrderedCluster cluster = new OrderedCluster(1, 3);
  private final TopicHistory history = new TopicHistory("results");
  private final CheckingClient writer = cluster.startClients(history).getFirst();
  private final OrderedClient client = writer.client;

  private void appendValues(int count, int byteCount) {
    IntStream.range(0, count).forEach(_ -> writer.appendValue(byteCount));
    cluster.waitUntil("all appends", writer::isIdle);
    assertThat(writer.failureCount).isZero();
  }

  @Test
  void trimsAndFreesTheDisks() {
    appendValues(40, 20_000);
    appendValues(10, Log.MAX_RECORD_BYTES);
    history.requestedTrimOffset = 49;
    assertThat(cluster.<Long>awaitCall(callback -> client.trimBefore("results", 49, callback)))
        .isEqualTo(49);
    assertThat(
            cluster.<Log.OffsetRange>awaitCall(
                callback -> client.getOffsetRange("results", callback)))
        .isEqualTo(new Log.OffsetRange(49, 50));
    assertThat(cluster.<Long>awaitCall(callback -> client.getTopicBytes("results", callback)) >> 10)
        .isEqualTo(1024);
    assertThat(cluster.awaitRecord(client.openCursor("results", 3)).offset()).isEqualTo(49);
    cluster.scheduler.runFor(70_000);
    assertThat(cluster.machines)
        .allSatisfy(
            machine ->
                assertThat(machine.disk.listFiles())
                    .filteredOn(name -> name.startsWith("blob-"))
                    .hasSize(1));
  }

  @Test
  void repliesToTrimsWithoutListingAllTopics() {
    List<TopicSpec> topics =
        IntStream.range(0, 100)
            .mapToObj(index -> new TopicSpec("job" + index + ".input", 6, false))
            .toList();
    cluster.<Integer>awaitCall(callback -> client.createTopics(topics, callback));
    cluster.scheduler.runFor(5_000);
    long startBytes = cluster.simulation.getNetwork().getSentBytes(Channel.ORDERED_REPLY);

    for (TopicSpec topic : topics) {
      cluster.<Long>awaitCall(callback -> client.trimInput(topic.name(), 77, callback));
    }
    cluster.scheduler.runFor(5_000);

    assertThat(cluster.simulation.getNetwork().getSentBytes(Channel.ORDERED_REPLY) - startBytes)
        .isLessThan(300_000);
    assertThat(client.getMetadata().topics())
        .filteredOn(topic -> topic.trimTimeMillis() == 77)
        .hasSameSizeAs(topics);
  }

  @Test
  void rejectsAppendsToADeletedTopic() {
    assertThat(cluster.<List<String>>awaitCall(client::listTopics)).containsExactly("results");
    assertThat(
            cluster.<Integer>awaitCall(
                callback -> client.deleteTopics(List.of("results", "other"), callback)))
        .isOne();
    assertThatThrownBy(
            () ->
                cluster.<Long>awaitCall(
                    callback -> client.appendRecord("results", 0, new byte[1], callback)))
        .hasMessageContaining("topic results does not exist");
  }

  @Test
  void importsOffsetsAndTimestampsOnceAndRejectsGaps() {
    cluster.<Integer>awaitCall(
        callback -> client.createTopics(List.of(new TopicSpec("copy", 1, true)), callback));
    List<LogRecord> records =
        IntStream.range(0, 9)
            .mapToObj(index -> new LogRecord(700 + index, 5 * index, new byte[index * 7_000]))
            .toList();
    cluster.<Long>awaitCall(
        callback -> client.importRecords("copy", records.subList(0, 3), callback));
    assertThatThrownBy(
            () ->
                cluster.<Long>awaitCall(
                    callback -> client.importRecords("copy", records.subList(4, 5), callback)))
        .hasMessageContaining("firstOffset=704 exceeds endOffset=703");
    assertThat(cluster.<Long>awaitCall(callback -> client.importRecords("copy", records, callback)))
        .isEqualTo(709);
    LogCursor cursor = client.openCursor("copy", 0);
    records.forEach(
        expected ->
            assertThat(cluster.awaitRecord(cursor))
                .extracting(LogRecord::offset, LogRecord::timestampMillis, LogRecord::value)
                .containsExactly(expected.offset(), expected.timestampMillis(), expected.value()));
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void stampsRecordsWithTheMedianClock(long skewMillis) {
    cluster.getLeader().process.getClock().setSkewMillis(skewMillis);
    appendValues(1, 100);
    assertThat(cluster.scheduler.getEpochMillis() - writer.lastTimestampMillis).isBetween(0L, 100L);
    cluster.listFollowers().getFirst().process.getClock().setSkewMillis(skewMillis);
    cluster.scheduler.runFor(200);
    appendValues(1, 100);
    assertThat(cluster.scheduler.getEpochMillis() + skewMillis - writer.lastTimestampMillis)
        .isBetween(0L, 100L);
  }

  @Test
  void servesAThousandReadersWithoutAnElection() {
    int term = cluster.getLeader().getStatus().term();
    List<CheckingClient> readers =
        IntStream.range(0, 1_000)
            .mapToObj(index -> cluster.startClient("worker" + index, history).getAgent())
            .toList();
    writer.startAppends(50, 300);
    cluster.scheduler.runFor(2_000);
    writer.stopAppends();
    cluster.scheduler.runFor(250);
    assertThat(readers).allMatch(reader -> reader.nextOffset >= 40 && reader.isIdle());
    assertThat(cluster.getLeader().getStatus().term()).isEqualTo(term);
  }
}
