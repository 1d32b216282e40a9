package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.broker.ordered.HistoryPosition;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedClock;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedDisk;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.simulator.SlowLink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Block stores and their clients on simulated disks. The test stands in for Raft's metadata. */
final class StoreCluster {
  static final String TOPIC = "first.input";
  static final String OTHER_TOPIC = "second.input";
  static final int PARTITION_COUNT = 2;

  private static final int SEGMENT_BYTES = 32 << 10;
  private static final long RESERVED_DISK_BYTES = 4 << 10;

  /** One store's disk, and its latest process. */
  final class StoreNode implements StoreCoordinator {
    final String id;
    SimulatedDisk disk;
    SimulatedDisk memory = new SimulatedDisk(scheduler);

    SimulatedProcess<BlockStore> process;
    boolean hasLeaderContact = true;

    /** The ID that the next process reports. Its address always follows {@code id}. */
    String configuredId;

    private final Supplier<BrokerMetadata> view;

    StoreNode(String id, SimulatedDisk disk, Supplier<BrokerMetadata> view) {
      this.id = id;
      configuredId = id;
      this.disk = disk;
      this.view = view;
      startProcess();
    }

    /** Starts a process, unless one runs. */
    void restartProcess() {
      if (!process.isAlive()) {
        startProcess();
      }
    }

    void cutPower() {
      process.cutPower();
      disk.cutPower();
      memory = new SimulatedDisk(scheduler);
    }

    StoreStatus getStatus() {
      return process.getAgent().getStatus();
    }

    @Override
    public List<String> listLiveBrokers() {
      return stores.stream()
          .filter(store -> hasLeaderContact && store.process.isAlive())
          .map(store -> store.id)
          .toList();
    }

    /** There is no Raft group, so only the metadata decides on a frame for one store. */
    @Override
    public int getVoterCount() {
      return 1;
    }

    @Override
    public void readPosition(Callback<HistoryPosition> callback) {
      if (!confirmsPositions) {
        callback.handleFailure(new TimeoutException("no quorum"));
        return;
      }
      history.add(new HistoryPosition(termId, history.size()));
      callback.handleSuccess(history.getLast());
    }

    @Override
    public void checkPosition(HistoryPosition position, Callback<Boolean> callback) {
      callback.handleSuccess(history.contains(position));
    }

    @Override
    public void releaseEarlierStores(String topic, int partitionIndex, StoreSet expected) {
      StoreCluster.this.releaseEarlierStores(topic, partitionIndex, expected);
    }

    private void startProcess() {
      BlockStore.Config config =
          new BlockStore.Config(configuredId, SEGMENT_BYTES, RESERVED_DISK_BYTES);
      process =
          simulation.startProcess(
              id,
              NodeIdentity.Role.WORKER,
              id,
              node ->
                  new BlockStore(
                      config,
                      createEnvironment(
                          node, () -> hasLeaderContact ? view.get() : BrokerMetadata.EMPTY),
                      this,
                      new BlockStore.Storage(
                          _ -> disk.createQueue((SimulatedProcess<?>) node.transport()),
                          memory,
                          false)));
    }
  }

  final SimulatedCluster simulation;
  final Scheduler scheduler;
  final List<StoreNode> stores = new ArrayList<>();

  private final NavigableMap<Long, BrokerMetadata> metadataByTime = new TreeMap<>();
  private final List<HistoryPosition> history = new ArrayList<>();
  private final Map<String, SlowLink> linksByAddress = new HashMap<>();
  boolean confirmsPositions = true;
  private long termId = 1;
  private int processCount;

  /** Each store is in a rack of its own name. The first three hold all partitions. */
  StoreCluster(long seed, int storeCount) {
    simulation = new SimulatedCluster(seed);
    scheduler = simulation.getScheduler();
    List<String> ids = IntStream.range(0, storeCount).mapToObj(index -> "s" + index).toList();
    metadataByTime.put(Long.MIN_VALUE, createMetadata(ids));
    ids.forEach(id -> stores.add(new StoreNode(id, new SimulatedDisk(scheduler), createView())));
    scheduler.runFor(100);
  }

  SimulatedProcess<BlockClient> startClient(String rack) {
    return startClient(rack, createView());
  }

  BrokerMetadata getMetadata() {
    return metadataByTime.lastEntry().getValue();
  }

  void changeTopic(String name, Function<Topic, Stream<Topic>> change) {
    publishMetadata(
        getMetadata().brokers(),
        getMetadata().topics().stream()
            .flatMap(topic -> topic.name().equals(name) ? change.apply(topic) : Stream.of(topic))
            .toList());
  }

  void publishMetadata(List<Broker> brokers, List<Topic> topics) {
    metadataByTime.put(
        scheduler.getElapsedMillis(),
        new BrokerMetadata(
            getMetadata().version() + 1,
            brokers,
            topics,
            false,
            getMetadata().faultTolerance(),
            false,
            0));
  }

  /** Returns an action that discards the Raft commits from now on, as a restore does. */
  Runnable backUpHistory() {
    int size = history.size();
    return () -> {
      history.subList(size, history.size()).clear();
      termId++;
    };
  }

  void trimTopic(long timeMillis) {
    changeTopic(
        TOPIC, topic -> Stream.of(new Topic(TOPIC, topic.id(), topic.partitions(), timeMillis)));
  }

  void setStores(int partitionIndex, StoreSet storeSet) {
    changeTopic(
        TOPIC,
        topic -> {
          List<StoreSet> partitions = new ArrayList<>(topic.partitions());
          partitions.set(partitionIndex, storeSet);
          return Stream.of(new Topic(TOPIC, topic.id(), partitions, topic.trimTimeMillis()));
        });
  }

  List<StoreSet> listStoreSets() {
    return getMetadata().findTopic(TOPIC).orElseThrow().partitions();
  }

  /**
   * Returns the records that a store would serve alone after a power loss. It reads a copy of the
   * disk, so it triggers no repair.
   */
  Set<Long> auditDisk(StoreNode store, String topic) {
    String id = "audit" + processCount++;
    BrokerMetadata metadata = createMetadata(List.of(id));
    SimulatedDisk disk = store.disk.copyDisk();
    disk.cutPower();
    StoreNode auditor = new StoreNode(id, disk, () -> metadata);
    SimulatedProcess<BlockClient> client = startClient(id, () -> metadata);
    RecordReader reader =
        new RecordReader(scheduler, client, topic, new InputPosition(0, 0), ReadClass.REPLAY, 0);
    assertThat(scheduler.runUntil(reader::hasReachedEnd, 10_000)).isTrue();
    auditor.process.cutPower();
    client.cutPower();
    return reader.getRecordIds();
  }

  /** Waits until each of {@code holders} has synced all of {@code recordIds}. */
  void awaitCopies(List<StoreNode> holders, Set<Long> recordIds) {
    long deadlineMillis = scheduler.getElapsedMillis() + 200_000;
    for (StoreNode store : holders) {
      while (!auditDisk(store, TOPIC).containsAll(recordIds)) {
        assertThat(scheduler.getElapsedMillis())
            .as("time at which %s still lacks records, with %s", store.id, store.getStatus())
            .isLessThan(deadlineMillis);
        scheduler.runFor(5_000);
      }
    }
  }

  /** Limits the bandwidth towards {@code process}. */
  SlowLink addSlowLink(SimulatedProcess<?> process, long bytesPerMilli) {
    SlowLink link = new SlowLink(scheduler, bytesPerMilli);
    linksByAddress.put(process.getIdentity().address(), link);
    return link;
  }

  Runnable cutLink(String rack, String otherRack) {
    Set<String> racks = Set.of(rack, otherRack);
    return simulation
        .getNetwork()
        .addPartition(
            (from, to) ->
                !from.rack().equals(to.rack())
                    && racks.contains(from.rack())
                    && racks.contains(to.rack()));
  }

  private void releaseEarlierStores(String topic, int partitionIndex, StoreSet expected) {
    if (topic.equals(TOPIC) && listStoreSets().get(partitionIndex).equals(expected)) {
      setStores(partitionIndex, new StoreSet(expected.currentStores(), List.of()));
    }
  }

  SimulatedProcess<BlockClient> startClient(String rack, Supplier<BrokerMetadata> view) {
    return simulation.startProcess(
        "client" + processCount++,
        NodeIdentity.Role.GATEWAY,
        rack,
        node -> new BlockClient(createEnvironment(node, view), rack));
  }

  /** Returns a view that lags by a random time. */
  private Supplier<BrokerMetadata> createView() {
    long lagMillis = scheduler.getRandom().nextLong(300);
    return () -> metadataByTime.floorEntry(scheduler.getElapsedMillis() - lagMillis).getValue();
  }

  /** Every wall clock is wrong by up to an hour. */
  private StoreEnvironment createEnvironment(NodeEnvironment node, Supplier<BrokerMetadata> view) {
    ((SimulatedClock) node.clock()).setSkewMillis(node.random().nextLong(-3_600_000, 3_600_000));
    return new StoreEnvironment(
        node.clock(),
        node.random(),
        new BufferedTransport((SimulatedProcess<?>) node.transport(), scheduler, linksByAddress),
        node.memory(),
        view);
  }

  private static BrokerMetadata createMetadata(List<String> ids) {
    StoreSet storeSet = new StoreSet(ids.subList(0, Math.min(3, ids.size())), List.of());
    List<StoreSet> partitions = Collections.nCopies(PARTITION_COUNT, storeSet);
    return new BrokerMetadata(
        2,
        ids.stream()
            .map(id -> new Broker(id, id + ".invalid:1", id, BrokerState.ACTIVE, true))
            .toList(),
        List.of(new Topic(TOPIC, 1, partitions, 0), new Topic(OTHER_TOPIC, 2, partitions, 0)),
        false,
        FaultTolerance.DEFAULT,
        false,
        0);
  }
}
