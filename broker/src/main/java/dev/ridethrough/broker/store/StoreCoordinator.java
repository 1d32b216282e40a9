package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.HistoryPosition;
import dev.ridethrough.core.node.Callback;
import java.util.List;

/** What a store needs from the Raft group, apart from the metadata. */
public interface StoreCoordinator {
  /** Returns the IDs of the live brokers, or none while this store has no contact with a leader. */
  List<String> listLiveBrokers();

  /** Returns the number of Raft voters, which may exceed that of the registered brokers. */
  int getVoterCount();

  /** Reports a position that follows every commit before this call. */
  void readPosition(Callback<HistoryPosition> callback);

  /** Reports whether the Raft log still includes {@code position}, which a restore can discard. */
  void checkPosition(HistoryPosition position, Callback<Boolean> callback);

  /** Learns, once a second, that a partition's current stores hold all that its earlier ones do. */
  void releaseEarlierStores(String topic, int partitionIndex, StoreSet stores);
}
