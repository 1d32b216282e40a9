package dev.ridethrough.gateway.serving;

import static dev.ridethrough.core.result.ResultStatus.EXACT;
import static dev.ridethrough.gateway.serving.ResultFixture.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.core.result.codec.SinkPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SinkFeedTest {
  private final ResultFixture fixture = new ResultFixture(1, 86_400_000);
  private final SimulatedSinkTopic topic = new SimulatedSinkTopic("output");

  @Test
  void repeatsNothingAfterKafkaHasExpiredThePositionAndTheMessages() {
    publishWindow(1);
    topic.copyResults(fixture);
    topic.groupPosition = null;
    topic.messages.clear();
    topic.mayLackMessages = true;
    publishWindow(2);

    topic.copyResults(fixture);

    assertThat(topic.listWindowNumbers()).containsExactly(2);
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,true"})
  void stopsWithoutEvidenceOfTheLastTransactionOrOfARestore(int batchCount, boolean mayBeRestored) {
    publishWindow(1);
    topic.runSession(fixture, batchCount, true);
    topic.groupPosition = null;
    topic.messages.clear();
    topic.mayLackMessages = true;
    topic.mayBeRestored = mayBeRestored;

    assertThatThrownBy(() -> topic.copyResults(fixture))
        .hasMessageContainingAll("cannot tell", fixture.query.jobId() + ".sink.v3");

    assertThat(topic.messages).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void writesEachVersionOnceIfTheGatewayFailsInATransaction(
      boolean isCommitted, boolean hasGroupExpired) {
    publishWindow(1);
    topic.copyResults(fixture);
    publishWindow(2);
    topic.runSession(fixture, 1, isCommitted);
    topic.groupPosition = hasGroupExpired ? null : topic.groupPosition;
    publishWindow(3);

    topic.copyResults(fixture);

    assertThat(topic.listWindowNumbers()).containsExactly(1, 2, 3);
  }

  @Test
  void writesTheRetainedResultsToARecreatedTopic() {
    publishWindow(1);
    topic.copyResults(fixture);
    SimulatedSinkTopic recreated = new SimulatedSinkTopic(topic.name);
    recreated.topicId = new UUID(7, 2);
    publishWindow(2);

    recreated.runSession(fixture, 1, false);
    recreated.copyResults(fixture);

    assertThat(recreated.listWindowNumbers()).containsExactly(1, 2);
  }

  /** The cluster of an earlier backup has written fewer versions to the recreated topic. */
  @Test
  void stopsAtAPositionInATopicThatTheLogHasNotRecorded() {
    publishWindow(1);
    topic.copyResults(fixture);
    SinkPosition earlierPosition = topic.groupPosition;
    publishWindow(2);
    topic.copyResults(fixture);
    topic.topicId = new UUID(7, 2);
    topic.groupPosition = earlierPosition;

    assertThatThrownBy(() -> topic.copyResults(fixture))
        .hasMessageContaining("a restore from a backup has discarded");
  }

  /** The log has only the later topic's ID, as an earlier release leaves it after a move. */
  @Test
  @ExpectedToFail(
      value = "an unrecorded topic ID looks like that of a discarded history",
      withExceptions = AssertionError.class)
  void continuesInATopicThatAnEarlierReleaseHasLeft() {
    publishWindow(1);
    topic.copyResults(fixture);
    topic.topicId = new UUID(7, 2);

    assertThatCode(() -> topic.copyResults(fixture)).doesNotThrowAnyException();
  }

  /** Two Kafka clusters have a topic of one name. */
  @Test
  void continuesInATopicToWhichItReturns() {
    publishWindow(1);
    topic.copyResults(fixture);
    SimulatedSinkTopic other = new SimulatedSinkTopic(topic.name);
    other.topicId = new UUID(7, 2);
    publishWindow(2);
    other.copyResults(fixture);
    publishWindow(3);

    topic.copyResults(fixture);
    other.copyResults(fixture);

    assertThat(topic.listWindowNumbers()).containsExactly(1, 2, 3);
    assertThat(other.listWindowNumbers()).containsExactly(1, 2, 3);
  }

  /** A session stores the position that it has found in a mirror's messages. */
  @Test
  void continuesInAMirrorOfTheTopicAfterASessionWithoutATransaction() {
    publishWindow(1);
    topic.copyResults(fixture);
    topic.topicId = new UUID(7, 2);
    topic.groupPosition = null;
    topic.runSession(fixture, 0, true);
    topic.groupPosition = topic.target.startPosition();
    publishWindow(2);

    topic.copyResults(fixture);

    assertThat(topic.listWindowNumbers()).containsExactly(1, 2);
  }

  @Test
  void repeatsATransactionThatKafkaHasLost() {
    publishWindow(1);
    topic.copyResults(fixture);
    SinkPosition earlierPosition = topic.groupPosition;
    publishWindow(2);
    topic.copyResults(fixture);
    assertThat(topic.target.hasLostTransaction()).isFalse();
    topic.messages.removeLast();
    topic.groupPosition = earlierPosition;

    topic.copyResults(fixture);

    assertThat(topic.listWindowNumbers()).containsExactly(1, 2);
    assertThat(topic.target.hasLostTransaction()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "without the job's age or Kafka's retention, an old backup looks the same",
      withExceptions = AssertionError.class)
  void startsInATopicWithDeletedMessagesAfterARestartBeforeItsFirstTransaction() {
    publishWindow(1);
    topic.mayLackMessages = true;
    topic.mayBeRestored = true;

    assertThatCode(() -> topic.copyResults(fixture)).doesNotThrowAnyException();
  }

  @Test
  void resumesAfterThePositionOfAnEarlierRelease() {
    IntStream.rangeClosed(1, 3).forEach(this::publishWindow);
    topic.legacyPositions =
        Map.of(0, new StreamPosition(fixture.query.jobId(), false, 1, 2 * WINDOW_MILLIS));
    topic.legacyMessages =
        List.of(
            new LegacyMessage(
                new SinkPosition(1, 0, 2 * WINDOW_MILLIS), ResultStatus.EXACT, true, 0, 0));

    topic.copyResults(fixture);

    assertThat(topic.listWindowNumbers()).containsExactly(3);
  }

  @Test
  void dividesTheVersionsOfOneRecordAmongBatches() {
    publishUnavailableRange(
        new ResultRecord.WindowRange(0, WINDOW_MILLIS, WINDOW_MILLIS, 10_000, 1));

    topic.runSession(fixture, 1, true);
    assertThat(topic.messages).hasSizeBetween(1, 9_999);
    topic.copyResults(fixture);

    assertThat(topic.listWindowNumbers())
        .isEqualTo(IntStream.rangeClosed(1, 10_000).boxed().toList());
  }

  @Test
  void waitsAtAVersionOfAQueryThatThePlanLacks() {
    publishWindow(1);
    publishUnavailableRange(new ResultRecord.WindowRange(1, WINDOW_MILLIS, 0, 1, 1));
    publishWindow(2);

    topic.copyResults(fixture);

    assertThat(topic.listWindowNumbers()).containsExactly(1);
  }

  @Test
  void resumesAtEveryPositionAmongQueriesThatOneRecordHasChanged() {
    List<QueryIndex> queries = Stream.generate(() -> new QueryIndex(false)).limit(3).toList();
    List<SinkPosition> positions = new ArrayList<>(List.of(SinkPosition.START));
    for (int offset = 0; offset < 2; offset++) {
      for (int queryIndex = 0; queryIndex < queries.size(); queryIndex++) {
        long endMillis = 100 - 50L * offset;
        queries
            .get(queryIndex)
            .applyUnavailableRange(
                offset, 1, new ResultRecord.WindowRange(queryIndex, endMillis, 10, 2, 1), 1);
        positions.add(new SinkPosition(offset, queryIndex, endMillis));
        positions.add(new SinkPosition(offset, queryIndex, endMillis + 10));
      }
    }

    for (int index = 0; index < positions.size(); index++) {
      ChangeCursor cursor = new ChangeCursor(queries, positions.get(index));
      assertThat(
              Stream.generate(cursor::pollChange)
                  .takeWhile(Objects::nonNull)
                  .map(ChangeCursor.Change::position))
          .containsExactlyElementsOf(positions.subList(index + 1, positions.size()));
    }
  }

  private void publishWindow(int number) {
    fixture.publishResult(number * WINDOW_MILLIS, EXACT, "value");
  }

  private void publishUnavailableRange(ResultRecord.WindowRange range) {
    fixture.appendRecord(
        ResultRecordCodec.encodeUnavailableWindows(
            new ResultRecord.UnavailableWindows("no worker", List.of(range))));
  }
}
