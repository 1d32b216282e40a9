package dev.ridethrough.worker.merge;

import dev.ridethrough.core.merge.MergeMessage.Delivery;
import dev.ridethrough.core.merge.MergeRelay.Route;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The deliveries that a worker has received and not merged. It drops those beyond its limit, and
 * refuses each of them once it has room again. The sender then repeats it without a timeout, and
 * not at the same time as all other senders.
 *
 * <p>It ignores the retry of a queued delivery, whose response is still to come. A merger that is
 * slower than its senders' retries would otherwise fall behind without a limit.
 */
final class DeliveryQueue {
  /** What the response to a delivery needs. */
  record Receipt(Route returnRoute, long sequence, long epoch) {}

  record Entry(Receipt receipt, Delivery delivery) {
    private BatchKey createKey() {
      return new BatchKey(
          receipt.returnRoute().peerAddress(),
          receipt.sequence(),
          receipt.epoch(),
          delivery.batch().inputIndexes());
    }
  }

  /** A first attempt may combine several inputs under the sequence of the first. */
  private record BatchKey(
      String senderAddress, long sequence, long epoch, List<Integer> inputIndexes) {}

  private final Consumer<Receipt> refusalSender;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final Set<BatchKey> queuedKeys = new HashSet<>();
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
    Entry entry = new Entry(receipt, delivery);
    BatchKey key = entry.createKey();
    if (queuedKeys.contains(key)) {
      return;
    }
    if (byteCount <= limitBytes) {
      entries.add(entry);
      queuedKeys.add(key);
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
    queuedKeys.remove(entry.createKey());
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
