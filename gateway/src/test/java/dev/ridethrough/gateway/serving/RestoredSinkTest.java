package dev.ridethrough.gateway.serving;

import static dev.ridethrough.core.result.ResultStatus.EXACT;
import static dev.ridethrough.core.result.ResultStatus.UNAVAILABLE;
import static dev.ridethrough.gateway.serving.ResultFixture.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A sink's topic and position outlast a restore of the log, which a second fixture stands for. */
class RestoredSinkTest {
  private static final long DAY_MILLIS = 86_400_000;

  private final SimulatedSinkTopic topic = new SimulatedSinkTopic("output");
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
  @ExpectedToFail("the position has no time, and the log does not know its length at the upgrade")
  void refusesThePositionOfAnEarlierReleaseThatTheLogHasPassed() {
    SimulatedSinkTopic legacyTopic = new SimulatedSinkTopic("legacy");
    legacyTopic.legacyPositions =
        Map.of(0, new StreamPosition(restored.query.jobId(), false, 20, WINDOW_MILLIS));
    IntStream.rangeClosed(3, 50)
        .forEach(number -> restored.publishResult(number * WINDOW_MILLIS, EXACT, "later"));

    assertThatThrownBy(() -> legacyTopic.copyResults(restored)).hasMessageContaining("restore");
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
