package dev.ridethrough.broker;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.broker.ordered.StoreSummary;
import dev.ridethrough.broker.store.BlockStore;
import dev.ridethrough.broker.store.StoreEnvironment;
import dev.ridethrough.broker.store.StoreStatus;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.Transport;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A broker's {@link BlockStore}, and the client through which it follows Raft's metadata. */
public final class StoreServer implements Agent {
  private final OrderedClient client;
  private final RaftStoreCoordinator coordinator;
  private final BlockStore store;

  /**
   * @param clusterIdSupplier returns the ID of the disk's cluster. While it returns 0, the store
   *     neither answers nor deletes anything.
   */
  public StoreServer(
      BlockStore.Config config,
      List<String> bootstrapAddresses,
      LongSupplier clusterIdSupplier,
      Clock clock,
      RandomGenerator random,
      Transport transport,
      MemoryPool memory,
      BlockStore.Storage storage) {
    client = new OrderedClient(bootstrapAddresses, clock, random, transport, clusterIdSupplier);
    coordinator = new RaftStoreCoordinator(client);
    store =
        new BlockStore(
            config,
            new StoreEnvironment(
                clock,
                random,
                new ClusterTransport(transport, clusterIdSupplier, true),
                memory,
                coordinator::getMetadata),
            coordinator,
            storage);
  }

  public OrderedClient getOrderedClient() {
    return client;
  }

  /** Is empty until a quorum has confirmed it. */
  public BrokerMetadata getMetadata() {
    return coordinator.getMetadata();
  }

  public StoreStatus getStatus() {
    return store.getStatus();
  }

  public StoreSummary getSummary() {
    return store.getSummary();
  }

  @Override
  public int doWork() {
    coordinator.confirmMetadata();
    return store.doWork() + client.doWork();
  }

  @Override
  public long getIdleIntervalMillis() {
    return store.getIdleIntervalMillis();
  }
}
