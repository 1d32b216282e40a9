package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.store.StoreMessage.Offer;
import dev.ridethrough.broker.store.StoreMessage.Push;
import dev.ridethrough.broker.store.StoreMessage.Unsubscribe;
import dev.ridethrough.core.log.CursorChecks;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.Transport.Channel;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A client's cursors, and what they share: a memory budget, a timer, and opinions of the stores.
 */
final class CursorTable {
  private static final double MEMORY_SHARE = 0.125;
  private static final int MIN_WINDOW_BYTES = 64 << 10;
  private static final long TIMER_INTERVAL_MILLIS = 5;

  /**
   * A longer interval between two steps is a pause of this node, for which no store is suspected.
   */
  private static final long MAX_STEP_MILLIS = 30;

  private static final long MAX_SKIPPED_MILLIS = 2_000;
  private static final long SUSPICION_MILLIS = 15_000;
  private static final long SILENCE_MILLIS = 500;

  private final StoreEnvironment environment;
  private final MetadataView metadata;
  private final Outbox outbox;
  private final String rack;
  private final MemoryPool.Reservation reservation;
  private final Map<Long, StoreCursor> cursors = new LinkedHashMap<>();

  /**
   * The cursors of the current step subscribe at its end, once their number and so their window is
   * known. A store's credit cannot be withdrawn.
   */
  private final Map<Long, StoreCursor> unstartedCursors = new LinkedHashMap<>();

  private final Map<String, Long> suspicionEndMillis = new HashMap<>();
  private final Map<String, Long> receivedBytesByAddress = new HashMap<>();
  private final CongestionMonitor congestion = new CongestionMonitor();
  private final Map<String, Long> contactMillisByAddress = new HashMap<>();
  private long stepMillis;
  private long nextCursorCheckMillis = Long.MIN_VALUE;
  private long activeMillis;
  private boolean hasSkippedPause;
  private int windowBytes;

  CursorTable(StoreEnvironment environment, MetadataView metadata, Outbox outbox, String rack) {
    this.environment = environment;
    this.metadata = metadata;
    this.outbox = outbox;
    this.rack = rack;
    reservation = environment.memory().createReservation("log reads");
    stepMillis = environment.clock().getMonotonicMillis();
  }

  LogCursor openCursor(
      LogPartition partition,
      InputPosition start,
      long maxTimeMillis,
      boolean isReplay,
      int attempt) {
    long cursorId = environment.random().nextLong();
    StoreCursor cursor =
        new StoreCursor(this, cursorId, partition, start, maxTimeMillis, isReplay, attempt);
    cursors.put(cursorId, cursor);
    updateWindow();
    unstartedCursors.put(cursorId, cursor);
    return cursor;
  }

  void removeCursor(long cursorId) {
    cursors.remove(cursorId);
    unstartedCursors.remove(cursorId);
  }

  void handleMetadataChange() {
    cursors.values().forEach(cursor -> cursor.updateStores(metadata));
  }

  void handleOffer(String address, Offer offer) {
    contactMillisByAddress.put(address, activeMillis);
    routeMessage(address, offer.cursorId(), cursor -> cursor.handleOffer(address, offer));
  }

  void handlePush(String address, Push push) {
    contactMillisByAddress.put(address, activeMillis);
    receivedBytesByAddress.merge(address, (long) Entry.sumBytes(push.entries()), Long::sum);
    routeMessage(address, push.cursorId(), cursor -> cursor.handlePush(address, push));
  }

  void handleDisconnect(String address) {
    cursors.values().forEach(cursor -> cursor.handleDisconnect(address));
  }

  void doWork(long nowMillis) {
    if (!unstartedCursors.isEmpty()) {
      unstartedCursors.values().forEach(cursor -> cursor.updateStores(metadata));
      unstartedCursors.clear();
    }
    long elapsedMillis = nowMillis - stepMillis;
    if (elapsedMillis < TIMER_INTERVAL_MILLIS) {
      return;
    }
    stepMillis = nowMillis;
    // Repeated or very long pauses count, because the leases run meanwhile.
    hasSkippedPause =
        !hasSkippedPause && elapsedMillis > MAX_STEP_MILLIS && elapsedMillis < MAX_SKIPPED_MILLIS;
    activeMillis += hasSkippedPause ? TIMER_INTERVAL_MILLIS : elapsedMillis;
    updateWindow();
    congestion.resetIfCaughtUp(activeMillis);
    if (nowMillis >= nextCursorCheckMillis) {
      nextCursorCheckMillis = nowMillis + CursorChecks.computePauseMillis(cursors.size());
      checkCursors();
    }
  }

  private void checkCursors() {
    long bufferedBytes = 0;
    for (StoreCursor cursor : cursors.values()) {
      cursor.checkTimers();
      bufferedBytes += cursor.getBufferedBytes();
    }
    reservation.forceResize(bufferedBytes);
  }

  /** Returns a monotonic time that leaves out the pauses of this node. */
  long getActiveMillis() {
    return activeMillis;
  }

  /** Returns the bytes that one cursor may hold or have in flight. */
  int getWindowBytes() {
    return windowBytes;
  }

  /** Returns the bytes that the store has pushed to all cursors. */
  long getReceivedBytes(Broker store) {
    return receivedBytesByAddress.getOrDefault(store.address(), 0L);
  }

  CongestionMonitor getCongestion() {
    return congestion;
  }

  /** Offers have a connection of their own, so queued pushes do not make a store look silent. */
  boolean isResponsive(Broker store) {
    return activeMillis
        < contactMillisByAddress.getOrDefault(store.address(), Long.MIN_VALUE) + SILENCE_MILLIS;
  }

  boolean isLocal(Broker store) {
    return store.rack().equals(rack);
  }

  void suspectStore(Broker store) {
    suspicionEndMillis.put(store.address(), activeMillis + SUSPICION_MILLIS);
  }

  /** Returns for how much longer the store is suspected, or 0. */
  long getSuspicionMillis(Broker store) {
    return Math.max(0, suspicionEndMillis.getOrDefault(store.address(), 0L) - activeMillis);
  }

  void sendRequest(String address, StoreMessage request) {
    outbox.addMessage(address, Channel.STORE_REQUEST, request);
  }

  private void updateWindow() {
    long budgetBytes = (long) (environment.memory().getCapacityBytes() * MEMORY_SHARE);
    windowBytes =
        Math.clamp(
            budgetBytes / Math.max(1, cursors.size()),
            MIN_WINDOW_BYTES,
            BlockClient.FETCH_LIMIT_BYTES);
  }

  private void routeMessage(String address, long cursorId, Consumer<StoreCursor> handler) {
    StoreCursor cursor = cursors.get(cursorId);
    if (cursor == null) {
      sendRequest(address, new Unsubscribe(cursorId));
    } else {
      handler.accept(cursor);
    }
  }
}
