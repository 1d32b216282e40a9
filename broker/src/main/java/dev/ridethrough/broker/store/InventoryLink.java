package dev.ridethrough.broker.store;

import dev.ridethrough.broker.store.StoreMessage.Inventory;
import dev.ridethrough.broker.store.StoreMessage.RelayedInventory;
import dev.ridethrough.core.node.Transport.Channel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries inventories between stores. A store that is not caught up needs those of every live peer,
 * so a third store relays them between two that do not hear each other.
 */
final class InventoryLink {
  private final Outbox outbox;

  /** When an inventory last arrived without a relay. */
  private final Map<String, Long> contactMillisByAddress = new HashMap<>();

  /** When a peer last asked for relayed inventories. */
  private final Map<String, Long> requestMillisByAddress = new HashMap<>();

  InventoryLink(Outbox outbox) {
    this.outbox = outbox;
  }

  void recordContact(String address, long nowMillis) {
    contactMillisByAddress.put(address, nowMillis);
  }

  void sendInventory(
      List<String> addresses, Inventory inventory, boolean isCaughtUp, long nowMillis) {
    for (String address : addresses) {
      outbox.addMessage(address, Channel.STORE_REPAIR, inventory);
      boolean requestsRelay = !isCaughtUp && !isRecent(contactMillisByAddress, address, nowMillis);
      if (requestsRelay || isRecent(requestMillisByAddress, address, nowMillis)) {
        RelayedInventory relayed = new RelayedInventory(address, false, requestsRelay, inventory);
        addresses.stream()
            .filter(relay -> !relay.equals(address))
            .filter(relay -> isRecent(contactMillisByAddress, relay, nowMillis))
            .forEach(relay -> outbox.addMessage(relay, Channel.STORE_REPAIR, relayed));
      }
    }
  }

  /** Returns whether the inventory is for this store, which does not get it directly. */
  boolean handleRelayed(String address, RelayedInventory relayed, long nowMillis) {
    if (!relayed.isForwarded()) {
      outbox.addMessage(
          relayed.peerAddress(),
          Channel.STORE_REPAIR,
          new RelayedInventory(address, true, relayed.requestsRelay(), relayed.inventory()));
      return false;
    }
    if (relayed.requestsRelay()) {
      requestMillisByAddress.put(relayed.peerAddress(), nowMillis);
    }
    return !isRecent(contactMillisByAddress, relayed.peerAddress(), nowMillis);
  }

  private static boolean isRecent(Map<String, Long> timesMillis, String address, long nowMillis) {
    return timesMillis.getOrDefault(address, Long.MIN_VALUE)
        > nowMillis - PeerInventories.MAX_AGE_MILLIS;
  }
}
