package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Result delay and progress while workers are silent for longer than the eviction timeout. */
class UnresponsiveWorkerTest {
  private static final long STEP_MILLIS = 10_000;
  private static final int STEP_COUNT = 6;

  private final LiveJobFixture fixture = new LiveJobFixture(12);
  private final long startMillis = fixture.selectWindowEnd() - LiveJobFixture.WINDOW_MILLIS;

  @ParameterizedTest
  @CsvSource({"rack-0,-100", "rack-0,10", "rack-1,-100", "rack-1,10", "rack-2,-100", "rack-2,10"})
  void publishesOnTimeBeforeAndAfterEvictionOfSilentRack(String rack, long offsetMillis) {
    long endMillis = fixture.selectWindowEnd();
    fixture.workers.stream()
        .filter(worker -> worker.getIdentity().rack().equals(rack))
        .forEach(worker -> fixture.scheduleAtClose(endMillis, offsetMillis, worker::cutPower));

    for (int index = 0; index < 8; index++) {
      assertThat(fixture.measureDelayMillis(endMillis + index * LiveJobFixture.WINDOW_MILLIS))
          .as("delay of the window at index=%d after the failure", index)
          .isLessThan(600);
    }
    assertThat(fixture.job.listRecoveries()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6, 9})
  void publishesExactResultsWhileStepsAreSlow(int slowWorkerCount) {
    runSlowSteps(fixture.workers.subList(0, slowWorkerCount));

    assertExactResults((STEP_COUNT - 2) * STEP_MILLIS);
  }

  @Test
  void publishesAllExactResultsAfterSlowStepsOfAllWorkers() {
    runSlowSteps(fixture.workers);
    fixture.scheduler.runFor(STEP_MILLIS + 15_000);

    assertExactResults((STEP_COUNT + 1) * STEP_MILLIS);
  }

  /** Runs {@link #STEP_COUNT} slow steps, and returns at the start of one more. */
  private void runSlowSteps(List<SimulatedProcess<WorkerNode>> workers) {
    workers.forEach(worker -> worker.pauseProcess(STEP_MILLIS));
    for (int step = 0; step < STEP_COUNT; step++) {
      fixture.scheduler.runFor(STEP_MILLIS + 300);
      workers.forEach(worker -> worker.pauseProcess(STEP_MILLIS));
    }
  }

  /** Checks the status and value of every window in {@code durationMillis} from the start. */
  private void assertExactResults(long durationMillis) {
    CompletableFuture<List<ServedResult>> results = new CompletableFuture<>();
    fixture
        .gateway
        .getResultService()
        .listResults(
            new QueryHandle(fixture.job.getId(), fixture.job.getPlan(), 0),
            startMillis,
            startMillis + durationMillis,
            1_000,
            Callback.of(page -> results.complete(page.results()), results::completeExceptionally));
    fixture.scheduler.runUntil(results::isDone, 1_000);
    assertThat(results.resultNow())
        .hasSize((int) (durationMillis / LiveJobFixture.WINDOW_MILLIS))
        .extracting(ServedResult::decodeResult)
        .allMatch(result -> result.status() == ResultStatus.EXACT, "status=EXACT")
        .extracting(result -> result.groups().getFirst().rows().getFirst().values().getLast())
        .containsOnly(BigDecimal.valueOf(4));
  }
}
