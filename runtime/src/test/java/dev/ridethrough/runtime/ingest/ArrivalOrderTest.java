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
    assertThat(third.start()).isNotDone();
    assertThat(order.takeTurn(JOB_ID, false).start()).isDone();
    assertThat(order.takeTurn(new UUID(2, 2), true).start()).isDone();
    first.endTurn();
    assertThat(third.start()).isDone();
  }
}
