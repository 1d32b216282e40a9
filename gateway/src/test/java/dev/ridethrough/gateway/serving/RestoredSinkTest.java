package dev.ridethrough.gateway.serving;

import static dev.ridethrough.core.result.ResultStatus.EXACT;
import static dev.ridethrough.core.result.ResultStatus.UNAVAILABLE;
import static dev.ridethrough.gateway.serving.ResultFixture.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A sink's topic and position outlast a restore of the log, which a second fixture stands for. */
class RestoredSinkTest {
  private static final long DAY_MILLIS = 86_400_000;

  private final List<ResultStatus> writtenStatuses = new ArrayList<>();

  @Test
  @ExpectedToFail(
      value = "a restored log has no record of the versions that the sink wrote after the backup",
      withExceptions = AssertionError.class)
  void writesNoUnavailableVersionAfterAnExactOne() {
    ResultFixture original = new ResultFixture(1, DAY_MILLIS);
    original.publishResult(2 * WINDOW_MILLIS, EXACT, "in the backup");
    original.publishResult(WINDOW_MILLIS, EXACT, "after the backup");
    StreamPosition position =
        copyResults(original, StreamPosition.ofFirstVersion(original.query.jobId()));

    ResultFixture restored = new ResultFixture(1, DAY_MILLIS);
    restored.publishResult(2 * WINDOW_MILLIS, EXACT, "in the backup");
    restored.scheduler.runFor(60_000);
    restored.publishResult(WINDOW_MILLIS, UNAVAILABLE, "");
    var _ = copyResults(restored, position);

    assertThat(writtenStatuses).doesNotContainSubsequence(EXACT, UNAVAILABLE);
  }

  private StreamPosition copyResults(ResultFixture fixture, StreamPosition position) {
    SimulatedProcess<ResultService> gateway = fixture.startGateway("a");
    Subscription subscription =
        fixture.call(
            gateway,
            (service, callback) ->
                service.openSubscription(fixture.query, null, position, callback));
    Subscription.Batch batch =
        fixture.call(
            gateway, (service, callback) -> service.pollSubscription(subscription, callback));
    batch.results().stream()
        .filter(result -> result.version().windowEndMillis() == WINDOW_MILLIS)
        .forEach(result -> writtenStatuses.add(result.version().status()));
    return batch.next().position();
  }
}
