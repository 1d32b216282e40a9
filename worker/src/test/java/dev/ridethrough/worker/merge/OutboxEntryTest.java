package dev.ridethrough.worker.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboxEntryTest {
  @Test
  void sendsEachAlternateOneCopyHoweverOftenTheyTakeTurns() {
    NodeIdentity first = createWorker("first");
    NodeIdentity second = createWorker("second");
    OutboxEntry entry =
        new OutboxEntry(
            1,
            null,
            new MergerId(0, 0),
            new PartialBatch(0, 0, TimeRanges.of(1, 2), true, List.of()));
    entry.startAttempt(1, false, 0);
    entry.startHedge(first, 100);
    assertThat(entry.isHedgeDue(second, 200)).isTrue();
    entry.startHedge(second, 200);
    assertThat(entry.isHedgeDue(first, 300)).isFalse();

    entry.recordHedgeResponse(first.address(), true);
    assertThat(entry.isHedgeDue(first, 60_000)).isFalse();
    assertThat(entry.isHedgeDue(second, 60_000)).as("the copy without a response is due").isTrue();
  }

  private static NodeIdentity createWorker(String id) {
    return new NodeIdentity(id, 1, NodeIdentity.Role.WORKER, id, id + ".invalid:1", "");
  }
}
