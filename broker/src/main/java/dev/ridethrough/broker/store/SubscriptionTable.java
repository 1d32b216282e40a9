package dev.ridethrough.broker.store;

import dev.ridethrough.broker.store.StoreMessage.Offer;
import dev.ridethrough.broker.store.StoreMessage.Push;
import dev.ridethrough.broker.store.StoreMessage.Subscribe;
import dev.ridethrough.core.node.Transport.Channel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Predicate;

/**
 * A store's side of the cursors. It pushes entries to a cursor that has granted credit, and tells
 * every cursor which entries it holds. An idle subscription costs nothing but its lease.
 */
final class SubscriptionTable implements EntryIndex.Listener {
  static final long LEASE_MILLIS = 30_000;

  private static final long OFFER_INTERVAL_MILLIS = 40;

  /** The interval of pushes to a lingering subscription. It gets offers half as often. */
  static final long LINGER_MILLIS = 250;

  /** Shorter than the transport's idle timeout, so that a change of source needs no handshake. */
  private static final long KEEP_ALIVE_INTERVAL_MILLIS = 20_000;

  private static final int PUSH_BYTES = 256 << 10;

  /**
   * Each read costs two wake-ups, so those of a cursor that is far behind double up to this size.
   * They start small, and halve while the connection or the other readers make the cursor wait,
   * since it replaces a source that is slow.
   */
  private static final int MAX_READ_BYTES = 2 << 20;

  /** A cursor whose reads finish further apart waits for its turn or its connection. */
  private static final long MAX_READ_INTERVAL_MILLIS = 60;

  private static final int MAX_PENDING_READ_COUNT = 4;

  /**
   * No push starts while this multiple of its read size waits for the connection. A queued push
   * cannot be withdrawn, so a change of source sends the whole queue a second time.
   */
  private static final int QUEUED_READ_COUNT = 2;

  static final int MAX_QUEUED_BYTES = QUEUED_READ_COUNT * MAX_READ_BYTES;

  /** A connection that drains causes no step. */
  private static final long QUEUE_POLL_MILLIS = 2;

  private static final class Subscription {
    final String address;
    final Subscribe request;
    final EntryIds offeredIds;

    /** The offered entries that remain to be pushed. Empty without credit in this epoch. */
    final EntryIds pendingIds = new EntryIds();

    /** Entries that count as sent, and wait for the end of the linger. */
    final List<Entry> heldEntries = new ArrayList<>();

    long heldBytes;
    long pushMillis;
    long readMillis;
    long offerMillis;
    long keepAliveMillis = Long.MIN_VALUE;
    boolean lingers;
    long sentBytes;
    long limitBytes;
    long expiryMillis;
    boolean isReading;
    int readBytes = PUSH_BYTES;

    Subscription(String address, Subscribe request, EntryIds offeredIds) {
      this.address = address;
      this.request = request;
      this.offeredIds = offeredIds;
      sentBytes = request.receivedBytes();
      if (request.limitBytes() > 0) {
        pendingIds.addAll(offeredIds);
      }
    }

    void releaseHeldEntries() {
      heldEntries.forEach(entry -> entry.buffer().releaseBuffer());
      heldEntries.clear();
      heldBytes = 0;
    }

    Channel getChannel() {
      return request.isReplay() ? Channel.STORE_REPLAY : Channel.STORE_LIVE;
    }

    boolean canPush() {
      return !isReading && sentBytes < limitBytes && !pendingIds.isEmpty();
    }
  }

  /** The subscriptions of one read class that wait for the disk, served in turn. */
  private record ReadQueue(EntryReader reader, SequencedSet<Subscription> subscriptions) {}

  private final EntryIndex index;
  private final Outbox outbox;
  private final CatchUpMonitor catchUp;
  private final ReadQueue liveQueue;
  private final ReadQueue replayQueue;
  private final Map<Long, Subscription> subscriptionsByCursor = new LinkedHashMap<>();
  private final Map<PartitionKey, List<Subscription>> subscriptionsByPartition = new HashMap<>();
  private final SequencedSet<Subscription> changedSubscriptions = new LinkedHashSet<>();
  private final SequencedSet<Subscription> dueOffers = new LinkedHashSet<>();
  private final SequencedSet<Subscription> lingeringPushes = new LinkedHashSet<>();
  private final SequencedSet<Subscription> lingeringOffers = new LinkedHashSet<>();
  private final SequencedSet<Subscription> blockedSubscriptions = new LinkedHashSet<>();
  private long nextOfferMillis = Long.MIN_VALUE;
  private long nowMillis;
  private long nextExpiryMillis = Long.MIN_VALUE;

  SubscriptionTable(
      EntryIndex index,
      Outbox outbox,
      CatchUpMonitor catchUp,
      EntryReader liveReader,
      EntryReader replayReader) {
    this.index = index;
    this.outbox = outbox;
    this.catchUp = catchUp;
    liveQueue = new ReadQueue(liveReader, new LinkedHashSet<>());
    replayQueue = new ReadQueue(replayReader, new LinkedHashSet<>());
  }

  void handleSubscribe(String address, Subscribe request, long nowMillis) {
    Subscription subscription = subscriptionsByCursor.get(request.cursorId());
    if (subscription == null || request.epoch() > subscription.request.epoch()) {
      EntryIds offeredIds =
          subscription == null
              ? index
                  .getPartition(request.partition())
                  .selectIds(request.start(), request.maxTimeMillis())
              : subscription.offeredIds;
      removeSubscription(request.cursorId());
      subscription = new Subscription(address, request, offeredIds);
      subscriptionsByCursor.put(request.cursorId(), subscription);
      subscriptionsByPartition
          .computeIfAbsent(request.partition(), _ -> new ArrayList<>())
          .add(subscription);
      sendOffer(subscription);
    } else if (request.epoch() == subscription.request.epoch()) {
      dueOffers.add(subscription);
    } else {
      return;
    }
    subscription.pendingIds.removeAll(request.receivedIds());
    subscription.limitBytes = Math.max(subscription.limitBytes, request.limitBytes());
    subscription.expiryMillis = nowMillis + LEASE_MILLIS;
    subscription.lingers = request.lingers();
    if (!request.lingers()) {
      flushPush(subscription);
    }
    changedSubscriptions.add(subscription);
    if (request.limitBytes() == 0
        && !request.isReplay()
        && nowMillis >= subscription.keepAliveMillis) {
      subscription.keepAliveMillis = nowMillis + KEEP_ALIVE_INTERVAL_MILLIS;
      outbox.addMessage(
          address, Channel.STORE_LIVE, new Push(request.cursorId(), request.epoch(), 0, List.of()));
    }
  }

  void removeSubscription(long cursorId) {
    Subscription subscription = subscriptionsByCursor.remove(cursorId);
    if (subscription != null) {
      subscription.limitBytes = 0;
      subscription.releaseHeldEntries();
      subscriptionsByPartition.computeIfPresent(
          subscription.request.partition(),
          (_, siblings) -> siblings.remove(subscription) && siblings.isEmpty() ? null : siblings);
      changedSubscriptions.remove(subscription);
      blockedSubscriptions.remove(subscription);
      dueOffers.remove(subscription);
      lingeringPushes.remove(subscription);
      lingeringOffers.remove(subscription);
      getReadQueue(subscription).subscriptions().remove(subscription);
    }
  }

  @Override
  public void handleChange(StoredEntry entry, boolean isAdded) {
    EntryHeader header = entry.header();
    for (Subscription subscription :
        subscriptionsByPartition.getOrDefault(header.partition(), List.of())) {
      if (!isAdded) {
        subscription.offeredIds.removeEntry(header);
        subscription.pendingIds.removeEntry(header);
        dueOffers.add(subscription);
      } else if (entry.isSelected(subscription.request.start())
          && header.timestampMillis() <= subscription.request.maxTimeMillis()) {
        subscription.offeredIds.addEntry(header);
        if (subscription.limitBytes == 0) {
          scheduleOffer(subscription);
        } else if (!subscription.request.receivedIds().containsEntry(header)) {
          subscription.pendingIds.addEntry(header);
          changedSubscriptions.add(subscription);
        }
      }
    }
  }

  void doWork(long timeMillis) {
    nowMillis = timeMillis;
    resumeBlockedSubscriptions();
    while (!changedSubscriptions.isEmpty()) {
      pushFromMemory(changedSubscriptions.removeFirst());
    }
    while (!lingeringPushes.isEmpty() && nowMillis >= lingeringPushes.getFirst().pushMillis) {
      flushPush(lingeringPushes.getFirst());
    }
    while (!lingeringOffers.isEmpty() && nowMillis >= lingeringOffers.getFirst().offerMillis) {
      dueOffers.add(lingeringOffers.removeFirst());
    }
    startReads(liveQueue);
    startReads(replayQueue);
    if (nowMillis >= nextOfferMillis && !dueOffers.isEmpty()) {
      nextOfferMillis = nowMillis + OFFER_INTERVAL_MILLIS;
      while (!dueOffers.isEmpty()) {
        sendOffer(dueOffers.removeFirst());
      }
    }
    if (nowMillis >= nextExpiryMillis) {
      nextExpiryMillis = nowMillis + LEASE_MILLIS / 4;
      for (Subscription subscription : List.copyOf(subscriptionsByCursor.values())) {
        if (nowMillis >= subscription.expiryMillis) {
          removeSubscription(subscription.request.cursorId());
        }
      }
    }
  }

  /** They go first, in the order in which they were blocked. */
  private void resumeBlockedSubscriptions() {
    if (!blockedSubscriptions.isEmpty()) {
      for (Subscription subscription : List.copyOf(blockedSubscriptions)) {
        if (!isQueueFull(subscription)) {
          blockedSubscriptions.remove(subscription);
          pushFromMemory(subscription);
        }
      }
    }
  }

  private boolean blockIfQueueIsFull(Subscription subscription) {
    boolean isFull = isQueueFull(subscription);
    if (isFull) {
      blockedSubscriptions.add(subscription);
    }
    return isFull;
  }

  private boolean isQueueFull(Subscription subscription) {
    return getQueuedBytes(subscription) >= QUEUED_READ_COUNT * subscription.readBytes;
  }

  private long getQueuedBytes(Subscription subscription) {
    return outbox.getQueuedBytes(subscription.address, subscription.getChannel());
  }

  /** Returns when the next offer or push may be due. */
  long getDeadlineMillis() {
    if (!blockedSubscriptions.isEmpty()) {
      return nowMillis + QUEUE_POLL_MILLIS;
    }
    long offerMillis =
        lingeringOffers.isEmpty() ? Long.MAX_VALUE : lingeringOffers.getFirst().offerMillis;
    return Math.min(
        dueOffers.isEmpty() ? offerMillis : nextOfferMillis,
        lingeringPushes.isEmpty() ? Long.MAX_VALUE : lingeringPushes.getFirst().pushMillis);
  }

  private void pushFromMemory(Subscription subscription) {
    while (subscription.canPush() && !blockIfQueueIsFull(subscription)) {
      List<Entry> entries = new ArrayList<>();
      for (StoredEntry location :
          takeEntries(subscription, PUSH_BYTES, entry -> entry.findInMemory() != null)) {
        entries.add(Objects.requireNonNull(location.findInMemory()));
      }
      if (entries.isEmpty()) {
        getReadQueue(subscription).subscriptions().add(subscription);
        break;
      }
      entries.forEach(entry -> holdEntry(subscription, entry));
      finishPush(subscription);
    }
    if (!subscription.pendingIds.isEmpty()) {
      dueOffers.add(subscription);
    }
  }

  private void startReads(ReadQueue queue) {
    while (queue.reader().getPendingCount() < MAX_PENDING_READ_COUNT
        && !queue.subscriptions().isEmpty()) {
      Subscription subscription = queue.subscriptions().removeFirst();
      if (subscription.canPush() && !blockIfQueueIsFull(subscription)) {
        subscription.isReading = true;
        queue
            .reader()
            .readEntries(
                takeEntries(subscription, subscription.readBytes, _ -> true),
                entries -> finishRead(subscription, List.copyOf(entries.values())));
      }
    }
  }

  private void finishRead(Subscription subscription, List<Entry> entries) {
    subscription.isReading = false;
    if (subscription.limitBytes > 0) {
      adaptReadSize(subscription);
      entries.forEach(entry -> holdEntry(subscription, entry));
      finishPush(subscription);
      changedSubscriptions.add(subscription);
    }
  }

  private void adaptReadSize(Subscription subscription) {
    if (subscription.pendingIds.isEmpty()) {
      subscription.readBytes = PUSH_BYTES;
    } else if (nowMillis - subscription.readMillis > MAX_READ_INTERVAL_MILLIS) {
      subscription.readBytes = Math.max(subscription.readBytes / 2, PUSH_BYTES);
    } else if (getQueuedBytes(subscription) == 0) {
      subscription.readBytes = Math.min(2 * subscription.readBytes, MAX_READ_BYTES);
    }
    subscription.readMillis = nowMillis;
  }

  private List<StoredEntry> takeEntries(
      Subscription subscription, int maxBytes, Predicate<StoredEntry> condition) {
    long limitBytes = Math.min(maxBytes, subscription.limitBytes - subscription.sentBytes);
    return index
        .getPartition(subscription.request.partition())
        .takeEntries(subscription.pendingIds, limitBytes, condition);
  }

  private ReadQueue getReadQueue(Subscription subscription) {
    return subscription.request.isReplay() ? replayQueue : liveQueue;
  }

  private void scheduleOffer(Subscription subscription) {
    if (!subscription.lingers) {
      dueOffers.add(subscription);
    } else if (lingeringOffers.add(subscription)) {
      subscription.offerMillis = nowMillis + 2 * LINGER_MILLIS;
    }
  }

  private void holdEntry(Subscription subscription, Entry entry) {
    subscription.heldEntries.add(entry);
    entry.buffer().retainBuffer();
    subscription.heldBytes += entry.header().byteCount();
    subscription.sentBytes += entry.header().byteCount();
    if (subscription.heldBytes >= PUSH_BYTES) {
      flushPush(subscription);
    }
  }

  private void finishPush(Subscription subscription) {
    if (subscription.heldEntries.isEmpty()) {
      return;
    }
    if (!subscription.lingers || subscription.sentBytes >= subscription.limitBytes) {
      flushPush(subscription);
    } else if (lingeringPushes.add(subscription)) {
      subscription.pushMillis = nowMillis + LINGER_MILLIS;
    }
  }

  private void flushPush(Subscription subscription) {
    lingeringPushes.remove(subscription);
    if (subscription.heldEntries.isEmpty()) {
      return;
    }
    Subscribe request = subscription.request;
    outbox.addMessage(
        subscription.address,
        subscription.getChannel(),
        new Push(
            request.cursorId(),
            request.epoch(),
            subscription.sentBytes - subscription.heldBytes,
            List.copyOf(subscription.heldEntries)));
    subscription.releaseHeldEntries();
  }

  private void sendOffer(Subscription subscription) {
    Subscribe request = subscription.request;
    outbox.addMessage(
        subscription.address,
        Channel.STORE_REPLY,
        new Offer(
            request.cursorId(), request.epoch(), catchUp.hasCaughtUp(), subscription.offeredIds));
  }
}
