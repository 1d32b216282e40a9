package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import java.util.List;

/** What a store needs from the Raft group, apart from the metadata. */
public interface StoreCoordinator {
  /** Returns the IDs of the live brokers, or none while this store has no contact with a leader. */
  List<String> listLiveBrokers();

  /** Learns, once a second, that a partition's current stores hold all that its earlier ones do. */
  void releaseEarlierStores(String topic, int partitionIndex, StoreSet stores);
}
