package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.junit.jupiter.api.Test;

class ArrivalOrderTest {
  private static final UUID JOB_ID = new UUID(1, 1);

  private final ArrivalOrder order = new ArrivalOrder();

  @Test
  void keepsTheOrderWhenAMiddleRequestFails() {
    ArrivalOrder.Turn first = order.takeTurn(JOB_ID, true);
    order.takeTurn(JOB_ID, true).endTurn();
    ArrivalOrder.Turn third = order.takeTurn(JOB_ID, true);
    assertThat(third.hasStarted()).isFalse();
    assertThat(order.takeTurn(JOB_ID, false).hasStarted()).isTrue();
    assertThat(order.takeTurn(new UUID(2, 2), true).hasStarted()).isTrue();
    first.endTurn();
    assertThat(third.hasStarted()).isTrue();
  }

  @Test
  void marksOnlyUnfinishedEarlierTurnsAsOvertaken() {
    ArrivalOrder.Turn first = order.takeTurn(JOB_ID, true);
    ArrivalOrder.Turn second = order.takeTurn(JOB_ID, true);
    ArrivalOrder.Turn third = order.takeTurn(JOB_ID, true);
    assertThat(first.overtakeEarlierTurns()).isEmpty();
    assertThat(order.takeTurn(JOB_ID, false).overtakeEarlierTurns()).isEmpty();

    assertThat(second.overtakeEarlierTurns()).containsExactly(first.getRequestId());
    second.endTurn();
    first.endTurn();

    assertThat(first.isOvertaken()).isTrue();
    assertThat(third.overtakeEarlierTurns()).isEmpty();
    assertThat(second.isOvertaken()).isFalse();
  }
}
