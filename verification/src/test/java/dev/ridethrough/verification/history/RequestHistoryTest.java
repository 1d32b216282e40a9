package dev.ridethrough.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RequestHistoryTest {
  private final RequestHistory history = new RequestHistory();

  @Test
  void excusesFailureOnlyIfFaultOverlapsIt() {
    history.recordRead("gateway-0", 1_000, 2_000, "status=503");

    assertThat(checkRequests(false, createFault(2_000, 3_000, false))).isEmpty();
    assertThat(checkRequests(false, createFault(0, 999, false), createFault(2_001, 3_000, false)))
        .containsExactly(Promise.REQUEST_IS_ANSWERED);
  }

  @Test
  void detectsGatewayThatFailsMostReadsOnSharedMachine() {
    for (int index = 0; index < 100; index++) {
      history.recordRead("gateway-0", index, index, null);
      history.recordRead("gateway-1", index, index, index % 2 == 0 ? null : "status=503");
    }
    assertThat(checkRequests(true)).isEmpty();

    history.recordRead("gateway-1", 100, 100, "status=503");
    assertThat(checkRequests(true)).containsExactly(Promise.REQUEST_IS_ANSWERED);
  }

  @Test
  void limitsOutageOfAllGatewaysUnlessFaultExceedsOneRack() {
    history.recordRead("gateway-0", 0, 0, null);
    history.recordRead("gateway-1", 15_000, 15_001, null);

    assertThat(checkRequests(true, createFault(1, 20_000, true))).isEmpty();
    assertThat(checkRequests(true, createFault(1, 20_000, false)))
        .containsExactly(Promise.REQUEST_IS_ANSWERED);
  }

  private static FaultPeriod createFault(long startMillis, long endMillis, boolean stopsIngest) {
    return new FaultPeriod("fault", startMillis, startMillis, endMillis, stopsIngest);
  }

  private Set<Promise> checkRequests(boolean isMachineShared, FaultPeriod... faults) {
    Violations violations = new Violations(_ -> {});
    history.checkRequests(List.of(faults), isMachineShared, violations);
    return violations.getCounts().keySet();
  }
}
