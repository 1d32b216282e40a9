package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.table.TableStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the status shows of a table that is behind its topic. */
class TableLagTest extends TableTopicFixture {
  /** Longer than the age at which the reader looks behind an open transaction. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(3);

  @BeforeEach
  void createTopic() throws Exception {
    admin.createTopics(List.of(new NewTopic(name, 2, (short) 1))).all().get();
    sendRow(0, 1, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesAnOpenTransactionThatHidesACommittedChange(boolean isTransactional) throws Exception {
    table.readUntilRows(Map.of(1L, 1L));
    try (var open = openTransaction("open", 2);
        var other = openTransaction("aborted", 3)) {
      other.abortTransaction();
      if (isTransactional) {
        other.beginTransaction();
        other.send(createMessage(0, 1, formatRow(1, 2)));
        other.commitTransaction();
      } else {
        sendRow(0, 1, 2);
      }

      table.readUntil(() -> table.reader.hasFailure());
      assertThat(table.reader.describeFailure(table.topic))
          .contains("open transaction", "partition=0 at offset=1", "committed message at offset=");

      table.restartReader();
      table.readUntil(() -> table.reader.hasFailure() || table.reader.isHealthy());
      assertThat(table.reader.isHealthy()).isFalse();

      open.abortTransaction();
    }
    table.readUntilRows(Map.of(1L, 2L));
    table.readUntil(() -> table.reader.isHealthy() && countUnreadOffsets() == 0);
  }

  /** Each subtask of a Flink sink begins its next transaction before it commits the last. */
  @Test
  void countsButDoesNotReportTheOverlappingTransactionsOfAParallelSink() throws Exception {
    table.readUntilRows(Map.of(1L, 1L));
    try (var first = openTransaction("first", 2);
        var second = openTransaction("second", 3);
        var next = openTransaction("next", 4)) {
      second.send(createMessage(0, 5, formatRow(5, 1))).get();
      first.commitTransaction();
      second.commitTransaction();
      table.readUntilRows(Map.of(1L, 1L, 2L, 1L, 3L, 1L));
      table.readUntil(() -> countUnreadOffsets() == 4);
      next.send(createMessage(0, 6, formatRow(6, 1))).get();
      table.readUntil(() -> countUnreadOffsets() == 5);

      long deadlineNanos = System.nanoTime() + OBSERVATION_PERIOD.toNanos();
      table.readUntil(() -> table.reader.hasFailure() || System.nanoTime() - deadlineNanos > 0);
      assertThat(table.reader.hasFailure()).isFalse();

      table.restartReader();
      next.commitTransaction();
    }
    table.readUntil(() -> table.getRows().size() == 6 && table.reader.isHealthy());
  }

  @Test
  void becomesHealthyAtAnOpenTransactionThatHidesNothing() throws Exception {
    table.readUntilRows(Map.of(1L, 1L));
    try (var _ = openTransaction("open", 2)) {
      table.restartReader();

      table.readUntil(() -> table.reader.isHealthy() && countUnreadOffsets() == 1);
    }
  }

  @Test
  void namesAnOpenTransactionThatHoldsTheFirstLoad() throws Exception {
    try (var open = openTransaction("open", 2)) {
      table.readUntil(() -> table.reader.hasFailure());

      assertThat(table.reader.describeFailure(table.topic))
          .startsWith(TableStatus.LOAD_HOLD_PREFIX + " in partition=0 at offset=1");
      assertThat(table.topic.isLoaded()).isFalse();
      open.commitTransaction();
    }
    table.readUntilRows(Map.of(1L, 1L, 2L, 1L));
  }

  @Test
  void countsTheWholeTopicDuringAReload() throws Exception {
    table.readUntilRows(Map.of(1L, 1L));
    table.restartReader();
    sendValue(0, 1, null);
    sendRow(0, 2, 1);
    deleteMessagesBefore(2);

    try (var open = openTransaction("open", 3)) {
      table.readUntil(() -> table.getStagedRows().containsKey(2L));

      assertThat(countUnreadOffsets()).isEqualTo(2);
      open.commitTransaction();
    }
    table.readUntilRows(Map.of(2L, 1L, 3L, 1L));
  }

  /** A key in two partitions makes each new reader replay the topic before it reads on. */
  @Test
  void countsTheChangesThatWaitForAReplay() throws Exception {
    sendRow(1, 1, 2);
    table.readUntilRows(Map.of(1L, 2L));
    table.restartReader();
    sendRow(0, 2, 1);
    sendRow(1, 3, 1);

    table.readUntil(() -> countUnreadOffsets() > 0 || table.getRows().size() > 1);

    assertThat(countUnreadOffsets()).isEqualTo(2);
    table.readUntilRows(Map.of(1L, 2L, 2L, 1L, 3L, 1L));
  }

  private long countUnreadOffsets() {
    return table.topic.countOffsetsBefore(table.topic.endOffsets());
  }

  /** Returns a producer whose open transaction has one row, in partition 0. */
  private KafkaProducer<byte[], byte[]> openTransaction(String suffix, long meterId)
      throws Exception {
    return openTransaction(name + suffix, meterId, formatRow(meterId, 1));
  }
}
