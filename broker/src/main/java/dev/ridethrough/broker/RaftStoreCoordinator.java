package dev.ridethrough.broker;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.HistoryPosition;
import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.broker.store.StoreCoordinator;
import dev.ridethrough.core.node.Callback;
import java.util.List;

/** A store's contact with the Raft group. */
final class RaftStoreCoordinator implements StoreCoordinator {
  private final OrderedClient client;
  private boolean isMetadataConfirmed;
  private boolean isReadInFlight;

  RaftStoreCoordinator(OrderedClient client) {
    this.client = client;
  }

  /** Is empty until a linearizable read has completed, as the first copy may be an old disk's. */
  BrokerMetadata getMetadata() {
    return isMetadataConfirmed ? client.getMetadata() : BrokerMetadata.EMPTY;
  }

  void confirmMetadata() {
    if (!isMetadataConfirmed && !isReadInFlight && client.getLeaderAddress() != null) {
      isReadInFlight = true;
      client.listTopics(Callback.of(_ -> isMetadataConfirmed = true, _ -> isReadInFlight = false));
    }
  }

  @Override
  public List<String> listLiveBrokers() {
    return isMetadataConfirmed && client.getLeaderAddress() != null
        ? client.listLiveBrokers()
        : List.of();
  }

  @Override
  public int getVoterCount() {
    return client.getVoterCount();
  }

  @Override
  public void readPosition(Callback<HistoryPosition> callback) {
    client.listTopics(
        Callback.of(
            _ -> callback.handleSuccess(client.getHistoryPosition()), callback::handleFailure));
  }

  @Override
  public void checkPosition(HistoryPosition position, Callback<Boolean> callback) {
    client.checkHistory(position, callback);
  }

  @Override
  public void releaseEarlierStores(String topic, int partitionIndex, StoreSet stores) {
    client.releaseEarlierStores(topic, partitionIndex, stores, Callback.ignoreOutcome());
  }
}
