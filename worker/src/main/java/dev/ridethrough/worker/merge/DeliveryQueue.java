package dev.ridethrough.worker.merge;

import dev.ridethrough.core.merge.MergeMessage.Delivery;
import dev.ridethrough.core.merge.MergeRelay.Route;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The deliveries that a worker has received and not merged. It drops those beyond its limit, and
 * refuses each of them once it has room again. The sender then repeats it without a timeout, and
 * not at the same time as all other senders.
 */
final class DeliveryQueue {
  /** What the response to a delivery needs. */
  record Receipt(Route returnRoute, long sequence, long epoch) {}

  record Entry(Receipt receipt, Delivery delivery) {}

  private final Consumer<Receipt> refusalSender;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final SequencedMap<Receipt, Integer> droppedBytes = new LinkedHashMap<>();
  private long byteCount;

  /** While any delivery is dropped, the bytes that have left the queue less those refused. */
  private long creditBytes;

  DeliveryQueue(Consumer<Receipt> refusalSender) {
    this.refusalSender = refusalSender;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  long getByteCount() {
    return byteCount;
  }

  /** A dropped hedge gets no refusal, because its sender repeats only unanswered ones. */
  void addDelivery(Route returnRoute, Delivery delivery, boolean isHedge, long limitBytes) {
    Receipt receipt = new Receipt(returnRoute, delivery.sequence(), delivery.epoch());
    if (byteCount <= limitBytes) {
      entries.add(new Entry(receipt, delivery));
      byteCount += delivery.batch().countBytes();
      droppedBytes.remove(receipt);
    } else if (!isHedge) {
      droppedBytes.put(receipt, delivery.batch().countBytes());
    }
  }

  /** Returns null if it is empty, or the next delivery needs a plan after {@code planVersion}. */
  @Nullable Entry pollEntry(int planVersion) {
    Entry entry = entries.peekFirst();
    if (entry == null || entry.delivery.planVersion() > planVersion) {
      return null;
    }
    entries.removeFirst();
    byteCount -= entry.delivery.batch().countBytes();
    creditBytes += entry.delivery.batch().countBytes();
    while (creditBytes > 0 && !droppedBytes.isEmpty()) {
      var dropped = droppedBytes.pollFirstEntry();
      creditBytes -= dropped.getValue();
      refusalSender.accept(dropped.getKey());
    }
    creditBytes = droppedBytes.isEmpty() ? 0 : creditBytes;
    return entry;
  }
}
