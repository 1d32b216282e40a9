package dev.ridethrough.worker.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.merge.MergeMessage.Delivery;
import dev.ridethrough.core.merge.MergeRelay.Route;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.merge.WindowPartial;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DeliveryQueueTest {
  private static final Route DIRECT = new Route("sender.invalid:1", null);
  private static final Route RELAYED = new Route("sender.invalid:1", "relay.invalid:1");
  private static final long LIMIT_BYTES = 1 << 20;

  private final List<DeliveryQueue.Receipt> refusals = new ArrayList<>();
  private final DeliveryQueue queue = new DeliveryQueue(refusals::add);

  @Test
  void queuesEachBatchOnceWhileRetriesOutpaceTheMerger() {
    List<Long> mergedSequences = new ArrayList<>();
    for (int attempt = 0; attempt < 10; attempt++) {
      for (long sequence = mergedSequences.size(); sequence < 100; sequence++) {
        Route route = attempt % 3 == 0 ? DIRECT : RELAYED;
        queue.addDelivery(route, createDelivery(sequence, 1, 0), false, LIMIT_BYTES);
      }
      for (int count = 0; count < 10; count++) {
        mergedSequences.add(queue.pollEntry(1).delivery().sequence());
      }
    }

    assertThat(mergedSequences).hasSize(100).doesNotHaveDuplicates();
    assertThat(queue.getByteCount()).isZero();
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void queuesRetryOfDeliveryThatHasLeftTheQueue() {
    queue.addDelivery(DIRECT, createDelivery(1, 1, 0), false, LIMIT_BYTES);
    assertThat(countPolledEntries()).isOne();

    queue.addDelivery(RELAYED, createDelivery(1, 1, 0), false, LIMIT_BYTES);

    assertThat(queue.pollEntry(1).receipt().returnRoute()).isEqualTo(RELAYED);
  }

  @Test
  void queuesSameSequenceOfAnotherSenderEpochOrCombination() {
    Route otherSender = new Route("other.invalid:1", null);
    queue.addDelivery(DIRECT, createDelivery(1, 1, 0, 1), false, LIMIT_BYTES);
    queue.addDelivery(otherSender, createDelivery(1, 1, 0, 1), false, LIMIT_BYTES);
    queue.addDelivery(DIRECT, createDelivery(1, 2, 0, 1), false, LIMIT_BYTES);
    queue.addDelivery(DIRECT, createDelivery(1, 1, 0), false, LIMIT_BYTES);

    assertThat(countPolledEntries()).isEqualTo(4);
  }

  @Test
  void refusesOnlyDroppedDeliveriesThatAreNotQueued() {
    queue.addDelivery(DIRECT, createDelivery(1, 1, 0), false, 0);
    queue.addDelivery(DIRECT, createDelivery(1, 1, 0), false, 0);
    queue.addDelivery(DIRECT, createDelivery(2, 1, 0), false, 0);

    assertThat(countPolledEntries()).isOne();
    assertThat(refusals).containsExactly(new DeliveryQueue.Receipt(DIRECT, 2, 1));
  }

  private int countPolledEntries() {
    int count = 0;
    while (queue.pollEntry(1) != null) {
      count++;
    }
    return count;
  }

  private static Delivery createDelivery(long sequence, long epoch, Integer... inputIndexes) {
    WindowPartial partial = new WindowPartial(1, 1, List.of(new byte[8]));
    PartialBatch batch =
        new PartialBatch(0, List.of(inputIndexes), TimeRanges.of(1, 2), true, List.of(partial), 0);
    return new Delivery(new UUID(0, 1), sequence, epoch, 1, new MergerId(0, 0), batch);
  }
}
