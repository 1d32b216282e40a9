package dev.ridethrough.gateway.serving;

import static dev.ridethrough.core.result.ResultStatus.APPROXIMATE;
import static dev.ridethrough.core.result.ResultStatus.EXACT;
import static dev.ridethrough.core.result.ResultStatus.UNAVAILABLE;
import static dev.ridethrough.gateway.serving.ResultFixture.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.SinkPosition;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink's topic and position outlast a restore of the log, which a second fixture stands for. */
class RestoredSinkTest {
  private static final long DAY_MILLIS = 86_400_000;

  private final SimulatedSinkTopic topic = new SimulatedSinkTopic("output");
  private final SimulatedSinkTopic referenceTopic = new SimulatedSinkTopic("reference");
  private final ResultFixture original = createBackupState(topic);
  private final ResultFixture restored = createBackupState(new SimulatedSinkTopic("output"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesNoUnavailableVersionAfterAnExactOne(boolean hasGroupExpired) {
    divergeHistories();
    topic.groupPosition = hasGroupExpired ? null : topic.groupPosition;

    assertThatThrownBy(() -> topic.copyResults(restored))
        .hasMessageContainingAll("restore", "results.kafka.topic");

    assertThat(topic.messages).map(ResultVersion::status).containsExactly(EXACT, EXACT);
  }

  @Test
  void stopsIfEveryTransactionSinceTheBackupWasAborted() {
    original.publishResult(WINDOW_MILLIS, EXACT, "after the backup");
    topic.runSession(original, 1, /* commitsBatches= */ false);
    restored.publishResult(WINDOW_MILLIS, UNAVAILABLE, "");

    assertThatThrownBy(() -> topic.copyResults(restored)).hasMessageContaining("restore");
  }

  @Test
  void writesAllResultsToANewTopicAndStillRefusesTheEarlierOne() {
    divergeHistories();
    IntStream.rangeClosed(3, 50)
        .forEach(number -> restored.publishResult(number * WINDOW_MILLIS, EXACT, "later"));
    SimulatedSinkTopic newTopic = new SimulatedSinkTopic("output-2");

    newTopic.copyResults(restored);

    assertThat(newTopic.listWindowNumbers()).hasSize(50).doesNotHaveDuplicates();
    assertThatThrownBy(() -> topic.copyResults(restored)).hasMessageContaining("restore");
  }

  @Test
  void continuesIfNothingWasWrittenAfterTheBackup() {
    topic.copyResults(original);
    restored.publishResult(WINDOW_MILLIS, EXACT, "after the restore");

    topic.copyResults(restored);

    assertThat(topic.listWindowNumbers()).containsExactly(2, 1);
  }

  @Test
  void refusesThePositionOfAnEarlierReleaseThatTheLogLacks() {
    SimulatedSinkTopic legacyTopic = new SimulatedSinkTopic("legacy");
    legacyTopic.legacyPositions =
        Map.of(0, new StreamPosition(restored.query.jobId(), false, 1_000, WINDOW_MILLIS));

    assertThatThrownBy(() -> legacyTopic.copyResults(restored)).hasMessageContaining("restore");
  }

  @Test
  void refusesThePositionOfAnEarlierReleaseThatTheLogHasPassed() {
    SimulatedSinkTopic legacyTopic = new SimulatedSinkTopic("legacy");
    legacyTopic.legacyPositions =
        Map.of(0, new StreamPosition(restored.query.jobId(), false, 20, WINDOW_MILLIS));
    IntStream.rangeClosed(3, 50)
        .forEach(number -> restored.publishResult(number * WINDOW_MILLIS, EXACT, "later"));

    assertThatThrownBy(() -> legacyTopic.copyResults(restored)).hasMessageContaining("restore");
  }

  @Test
  void refusesAReusedPositionOfAnEarlierReleaseWhoseMessageKafkaHasDeleted() {
    SimulatedSinkTopic legacyTopic = createLegacyTopic(20, 22, EXACT, 1, 0);
    legacyTopic.legacyMessages = List.of();

    assertThatThrownBy(() -> legacyTopic.copyResults(restored)).hasMessageContaining("restore");

    legacyTopic.isReset = true;
    legacyTopic.copyResults(restored);
    assertThat(legacyTopic.listWindowNumbers()).hasSize(28);
  }

  @Test
  void refusesTheLastMessageOfAnEarlierReleaseWhoseRewrittenWindowHasExpired() {
    SimulatedSinkTopic legacyTopic = createLegacyTopic(20, 22, EXACT, 1, 0);
    var expired = new ResultFixture(1, 1_000);
    IntStream.rangeClosed(2, 50)
        .forEach(number -> expired.publishResult(number * WINDOW_MILLIS, EXACT, "later"));
    expired.scheduler.runFor(120_000);
    expired.publishResult(51 * WINDOW_MILLIS, EXACT, "later");

    assertThatThrownBy(() -> legacyTopic.copyResults(expired)).hasMessageContaining("restore");

    legacyTopic.isReset = true;
    legacyTopic.copyResults(expired);
    assertThat(legacyTopic.listWindowNumbers()).endsWith(51);
  }

  /** The log has an exact version of window 22, which the topic lacks. */
  @Test
  void refusesAnInexactLastMessageOfAnEarlierReleaseThatWouldSkipAnExactOne() {
    SimulatedSinkTopic legacyTopic =
        createLegacyTopic(20, 23, APPROXIMATE, 0, restored.scheduler.getEpochMillis());
    legacyTopic.legacyMessages =
        List.of(createExactMessage(19), legacyTopic.legacyMessages.getLast());

    assertThatThrownBy(() -> legacyTopic.copyResults(restored)).hasMessageContaining("restore");
  }

  /** The version at index 20 is that of window 22, with a closing time of 0. */
  @ParameterizedTest
  @CsvSource({
    "20, 21, EXACT, 0",
    "20, 23, EXACT, 0",
    "20, 22, EXACT, 1",
    "20, 21, APPROXIMATE, 0",
    "20, 23, UNAVAILABLE, 0"
  })
  void refusesTheLastMessageOfAnEarlierReleaseThatTheLogContradicts(
      int versionIndex, int windowNumber, ResultStatus status, long closedAtMillis) {
    long timestampMillis = restored.scheduler.getEpochMillis();
    restored.scheduler.runFor(120_000);
    SimulatedSinkTopic legacyTopic =
        createLegacyTopic(versionIndex, windowNumber, status, closedAtMillis, timestampMillis);

    assertThatThrownBy(() -> legacyTopic.copyResults(restored)).hasMessageContaining("restore");
  }

  @ParameterizedTest
  @CsvSource({"22, EXACT, 28", "23, APPROXIMATE, 28", "23, UNAVAILABLE, 28"})
  void continuesAfterTheLastMessageOfAnEarlierReleaseThatTheLogHas(
      int windowNumber, ResultStatus status, int expectedCount) {
    SimulatedSinkTopic legacyTopic =
        createLegacyTopic(20, windowNumber, status, 0, restored.scheduler.getEpochMillis());

    legacyTopic.copyResults(restored);

    assertThat(legacyTopic.listWindowNumbers()).hasSize(expectedCount).endsWith(50);
  }

  /** Lets the log pass the topic's position, which has the version at {@code versionIndex}. */
  private SimulatedSinkTopic createLegacyTopic(
      int versionIndex,
      int windowNumber,
      ResultStatus status,
      long closedAtMillis,
      long timestampMillis) {
    IntStream.rangeClosed(3, 50)
        .forEach(number -> restored.publishResult(number * WINDOW_MILLIS, EXACT, "later"));
    referenceTopic.copyResults(restored);
    long version = referenceTopic.messages.get(versionIndex).version();
    long endMillis = windowNumber * WINDOW_MILLIS;
    SimulatedSinkTopic legacyTopic = new SimulatedSinkTopic("legacy");
    legacyTopic.legacyPositions =
        Map.of(0, new StreamPosition(restored.query.jobId(), false, version, endMillis));
    LegacyMessage last =
        new LegacyMessage(
            new SinkPosition(version, 0, endMillis),
            status,
            status == EXACT,
            closedAtMillis,
            timestampMillis);
    legacyTopic.legacyMessages =
        status == EXACT ? List.of(last) : List.of(createExactMessage(versionIndex), last);
    return legacyTopic;
  }

  private LegacyMessage createExactMessage(int versionIndex) {
    ResultVersion version = referenceTopic.messages.get(versionIndex);
    return new LegacyMessage(
        new SinkPosition(version.version(), 0, version.windowEndMillis()), EXACT, true, 0, 0);
  }

  private void divergeHistories() {
    original.publishResult(WINDOW_MILLIS, EXACT, "after the backup");
    topic.copyResults(original);
    restored.scheduler.runFor(60_000);
    restored.publishResult(WINDOW_MILLIS, UNAVAILABLE, "");
  }

  private static ResultFixture createBackupState(SimulatedSinkTopic topic) {
    ResultFixture fixture = new ResultFixture(1, DAY_MILLIS);
    fixture.publishResult(2 * WINDOW_MILLIS, EXACT, "in the backup");
    topic.copyResults(fixture);
    return fixture;
  }
}
