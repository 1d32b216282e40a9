package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.simulator.SimulatedBroker;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The results after the log has lost the end of the ledger while no gateway ran. */
class TruncatedLedgerTest {
  @ParameterizedTest
  @CsvSource({"LIVE, false", "LIVE, true", "BACKFILL, false", "BACKFILL, true"})
  void publishesOnlyTheWindowOfLostCommitsAsUnavailable(
      InputFaultFixture.Mode mode, boolean restartsWorker) {
    InputFaultFixture fixture =
        new InputFaultFixture(mode, SimulatedBroker::declareSilentTruncation);
    List<Long> ledgerOffsets = new ArrayList<>();
    fixture.addBlockListener(
        _ -> ledgerOffsets.add(fixture.getLedger().getOffsetRange().endOffset()));
    fixture.postWindow();
    long endMillis = fixture.getLastWindowEnd();

    fixture.restartGateway(() -> fixture.getLedger().truncateTail(ledgerOffsets.getLast()));
    if (restartsWorker) {
      fixture.restartWorker();
    }
    fixture.postAndCloseWindows(5);

    fixture.runFor(60_000);
    fixture.assertExactWithin(0, endMillis);
    assertThat(fixture.readResults().get(endMillis).status()).isEqualTo(ResultStatus.UNAVAILABLE);
  }

  @ParameterizedTest
  @EnumSource
  void findsNoLossInAnIntactLedger(InputFaultFixture.Mode mode) {
    InputFaultFixture fixture =
        new InputFaultFixture(mode, SimulatedBroker::declareSilentTruncation);
    fixture.postWindow();
    fixture.restartGateway(() -> {});
    fixture.postAndCloseWindows(2);
    fixture.assertExactWithin(5_000);
  }
}
