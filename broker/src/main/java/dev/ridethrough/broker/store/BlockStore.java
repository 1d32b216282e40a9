package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.StoreSummary;
import dev.ridethrough.broker.store.StoreMessage.Append;
import dev.ridethrough.broker.store.StoreMessage.AppendReply;
import dev.ridethrough.broker.store.StoreMessage.Fetch;
import dev.ridethrough.broker.store.StoreMessage.FetchReply;
import dev.ridethrough.broker.store.StoreMessage.Inventory;
import dev.ridethrough.broker.store.StoreMessage.RelayedInventory;
import dev.ridethrough.broker.store.StoreMessage.Subscribe;
import dev.ridethrough.broker.store.StoreMessage.Unsubscribe;
import dev.ridethrough.broker.store.StoreMessage.UsageReply;
import dev.ridethrough.broker.store.StoreMessage.UsageRequest;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.DiskQueue;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.core.node.Transport.Channel;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A broker's replica of input partitions. It holds an unordered set of immutable entries, so it has
 * no leader, fencing or truncation, and an empty, old or damaged disk only lacks entries.
 */
public final class BlockStore implements Agent {
  /** Beyond this share of the index's memory, the store reports at most {@link #LOW_ROOM_BYTES}. */
  private static final double INDEX_SOFT_LIMIT_SHARE = 0.8;

  /** With this little room, gateways serve only the producers that hold the oldest window. */
  private static final long LOW_ROOM_BYTES = 96L << 20;

  /** Beyond this share, the store reports no room, but still takes manifests. */
  private static final double INDEX_LIMIT_SHARE = 0.92;

  /** Trimming is repeated, because a scan or a late copy can bring trimmed entries back. */
  private static final long TRIM_INTERVAL_MILLIS = 5_000;

  /** The precision of the timers that have no deadline of their own. */
  private static final long MAX_IDLE_INTERVAL_MILLIS = 100;

  /**
   * The settings of a store.
   *
   * @param segmentBytes the size at which a segment is closed
   * @param reservedDiskBytes the free space that appends leave, so that Raft can commit a trim
   */
  public record Config(String brokerId, int segmentBytes, long reservedDiskBytes) {
    public Config {
      if (segmentBytes <= 0 || segmentBytes > Log.MAX_SEGMENT_BYTES) {
        throw new IllegalArgumentException(
            "segmentBytes=%d is outside 1..%d".formatted(segmentBytes, Log.MAX_SEGMENT_BYTES));
      }
    }

    public static Config createDefault(String brokerId) {
      return new Config(brokerId, Log.MAX_SEGMENT_BYTES, 256 << 20);
    }
  }

  /**
   * Where a store keeps its files.
   *
   * @param queueFactory returns a new queue on the store's disk, given a name for its thread
   * @param witness a directory in volatile memory; see {@link StoreWitness}
   * @param isNewDisk whether the store's directory did not exist before this process
   */
  public record Storage(
      Function<String, DiskQueue> queueFactory, @Nullable Disk witness, boolean isNewDisk) {}

  private final Config config;
  private final Clock clock;
  private final OffsetClock offsetClock;
  private final MetadataView metadata;
  private final Outbox outbox;
  private final BufferPool pool;
  private final EntryIndex index;
  private final SegmentTable segments;
  private final SegmentWriter writer;
  private final RaftPositionMarkerWriter positionMarkers;
  private final Scrubber scrubber;
  private final SegmentCleaner cleaner;
  private final SubscriptionTable subscriptions;
  private final InventoryLink inventoryLink;
  private final PeerInventories inventories;
  private final ReplicaRepair repair;
  private final CatchUpMonitor catchUp;
  private final RedundancyMonitor redundancy;
  private final StoreCoordinator coordinator;
  private final SequencedSet<PartitionKey> untrimmedPartitions = new LinkedHashSet<>();
  private long nextTrimMillis = Long.MIN_VALUE;

  /** Starts loading the disk. */
  public BlockStore(
      Config config, StoreEnvironment environment, StoreCoordinator coordinator, Storage storage) {
    Function<String, DiskQueue> queueFactory = storage.queueFactory();
    this.config = config;
    this.coordinator = coordinator;
    clock = environment.clock();
    offsetClock = new OffsetClock(clock);
    metadata = new MetadataView(environment.metadata());
    outbox = new Outbox(environment.transport());
    pool = new BufferPool(environment.memory());
    index = new EntryIndex(environment.memory());
    DiskQueue maintenanceQueue = queueFactory.apply("store-maintenance");
    DiskQueue replayQueue = queueFactory.apply("store-replay");
    StoreWitness witness = new StoreWitness(storage.witness(), storage.isNewDisk());
    segments =
        new SegmentTable(
            maintenanceQueue, index, environment.random(), coordinator, witness, metadata);
    writer =
        new SegmentWriter(
            config, queueFactory.apply("store-write"), segments, index, environment.memory());
    positionMarkers = new RaftPositionMarkerWriter(segments, writer, coordinator);
    scrubber = new Scrubber(maintenanceQueue, segments, writer, index);
    cleaner =
        new SegmentCleaner(clock, maintenanceQueue, segments, writer, index, positionMarkers, pool);
    inventoryLink = new InventoryLink(outbox);
    inventories =
        new PeerInventories(config.brokerId(), metadata, index, writer, inventoryLink, coordinator);
    catchUp =
        new CatchUpMonitor(
            config.brokerId(), metadata, inventories, writer, index, coordinator, witness);
    subscriptions =
        new SubscriptionTable(
            index,
            outbox,
            catchUp,
            new EntryReader(queueFactory.apply("store-live"), index, pool),
            new EntryReader(replayQueue, index, pool));
    redundancy = new RedundancyMonitor(config.brokerId(), metadata, index);
    repair =
        new ReplicaRepair(
            environment,
            metadata,
            index,
            writer,
            new EntryReader(replayQueue, index, pool),
            outbox);
    index.setListener(subscriptions);
    for (Channel channel :
        List.of(Channel.STORE_APPEND, Channel.STORE_REQUEST, Channel.STORE_REPAIR)) {
      environment.transport().setHandler(channel, new PooledReceiver(pool, this::handleMessages));
    }
    segments.startLoading();
  }

  public StoreStatus getStatus() {
    return new StoreStatus(
        catchUp.isCaughtUp(clock.getMonotonicMillis()),
        inventories.countMissingEntries(),
        index.getStoredBytes(),
        repair.getRepairedEntryCount(),
        index.getCorruptEntryCount());
  }

  int countUsedBuffers() {
    return pool.countUsedBuffers();
  }

  public StoreSummary getSummary() {
    return new StoreSummary(
        redundancy.getConfirmedFaultTolerance(),
        catchUp.isCaughtUp(clock.getMonotonicMillis()),
        catchUp.getIntegrity(),
        segments.isLoaded());
  }

  @Override
  public int doWork() {
    long nowMillis = clock.getMonotonicMillis();
    if (metadata.refreshView()) {
      catchUp.handleMetadataChange(nowMillis);
      segments.resumeLoading();
      nextTrimMillis = Long.MIN_VALUE;
    }
    positionMarkers.doWork(nowMillis);
    writer.doWork(nowMillis);
    subscriptions.doWork(nowMillis);
    outbox.flushMessages();
    if (segments.isLoaded()) {
      trimPartitions(nowMillis);
      catchUp.updateIntegrity();
      inventories.doWork(nowMillis, catchUp.getIntegrity(), catchUp.isCaughtUp(nowMillis));
      redundancy.doWork();
      repair.doWork(inventories, nowMillis);
      scrubber.doWork(nowMillis);
      cleaner.doWork(nowMillis);
      if (scrubber.hasVerifiedDisk()) {
        catchUp.doWork(nowMillis);
      }
      outbox.flushMessages();
    }
    return untrimmedPartitions.size();
  }

  @Override
  public long getIdleIntervalMillis() {
    long deadlineMillis =
        segments.isLoaded()
            ? Math.min(
                Math.min(subscriptions.getDeadlineMillis(), inventories.getDeadlineMillis()),
                Math.min(repair.getDeadlineMillis(), cleaner.getDeadlineMillis()))
            : Long.MAX_VALUE;
    long nowMillis = clock.getMonotonicMillis();
    return Math.clamp(deadlineMillis, nowMillis + 1, nowMillis + MAX_IDLE_INTERVAL_MILLIS)
        - nowMillis;
  }

  private void trimPartitions(long nowMillis) {
    if (nowMillis >= nextTrimMillis) {
      nextTrimMillis = nowMillis + TRIM_INTERVAL_MILLIS;
      untrimmedPartitions.addAll(index.listPartitions());
    }
    if (!untrimmedPartitions.isEmpty()) {
      StepDeadline.startStep(clock).repeatAction(this::trimNextPartition);
    }
  }

  private boolean trimNextPartition() {
    PartitionKey partition = untrimmedPartitions.getFirst();
    if (index.trimPartition(partition, metadata.getTrimTimeMillis(partition))) {
      untrimmedPartitions.removeFirst();
    }
    return !untrimmedPartitions.isEmpty();
  }

  private void handleMessages(String address, SharedBuffer buffer) {
    for (StoreMessage message : MessageCodec.decodeMessages(address, buffer)) {
      if (message instanceof Append append) {
        handleAppend(address, append);
      } else if (segments.isLoaded()) {
        handleMessage(address, message, clock.getMonotonicMillis());
      }
    }
  }

  private void handleMessage(String address, StoreMessage message, long nowMillis) {
    switch (message) {
      case Subscribe request -> subscriptions.handleSubscribe(address, request, nowMillis);
      case Unsubscribe request -> subscriptions.removeSubscription(request.cursorId());
      case Inventory received -> {
        inventoryLink.recordContact(address, nowMillis);
        handleInventory(address, verifyStoreId(address, received), nowMillis);
      }
      case RelayedInventory relayed -> {
        Inventory inventory = verifyStoreId(relayed.peerAddress(), relayed.inventory());
        if (inventoryLink.handleRelayed(address, relayed, nowMillis)
            && !inventories.isRepeated(inventory, nowMillis)) {
          handleInventory(address, inventory, nowMillis);
        }
      }
      case Fetch fetch -> repair.handleFetch(address, fetch);
      case FetchReply reply -> repair.handleReply(address, reply, nowMillis);
      case UsageRequest request -> reportUsage(address, request);
      default -> {}
    }
  }

  private void handleInventory(String address, Inventory inventory, long nowMillis) {
    redundancy.handleInventory(inventory);
    if (inventories.addInventory(address, inventory, nowMillis)) {
      repair.requestRepair();
    }
  }

  /**
   * A sender whose ID is registered at another address may supply copies, but must not answer for
   * that store. So its address replaces its ID.
   */
  private Inventory verifyStoreId(String address, Inventory inventory) {
    return metadata.findBrokers(List.of(inventory.storeId())).stream()
            .allMatch(broker -> broker.address().equals(address))
        ? inventory
        : new Inventory(
            address,
            inventory.metadataVersion(),
            inventory.partition(),
            inventory.ids(),
            inventory.integrity());
  }

  private void handleAppend(String address, Append append) {
    long frameId = append.frameId();
    Consumer<Boolean> handler =
        isSynced ->
            outbox.addMessage(
                address,
                Channel.STORE_REPLY,
                new AppendReply(frameId, isSynced, offsetClock.readOffset()));
    List<Entry> entries = new ArrayList<>(append.entries().size());
    long latestOffset = 0;
    for (Entry entry : append.entries()) {
      PartitionKey partition = entry.header().partition();
      boolean isTrimmed = entry.header().timestampMillis() < metadata.getTrimTimeMillis(partition);
      if (!entry.isIntact() || (isMisdirected(append, partition) && !isTrimmed)) {
        handler.accept(false);
        return;
      }
      if (!isTrimmed) {
        entries.add(entry);
        latestOffset = Math.max(latestOffset, entry.header().offset());
      }
    }
    // A reader's position may come from a clock that was ahead, which only the disk remembers.
    offsetClock.advanceTo(Math.max(latestOffset, index.getMaxOffset()));
    long arrivalOffset = segments.isLoaded() ? offsetClock.readOffset() : Long.MAX_VALUE;
    repair.recordLiveAppend(clock.getMonotonicMillis());
    writer.appendEntries(entries, arrivalOffset, handler);
  }

  /**
   * A store without metadata cannot tell how many copies the partition needs. Beside other voters
   * it must not be the only store, even if they are not registered, as when they have its ID.
   */
  private boolean isMisdirected(Append append, PartitionKey partition) {
    if (metadata.getVersion() == 0
        || (append.otherCopyCount() == 0 && coordinator.getVoterCount() > 1)) {
      return true;
    }
    if (append.metadataVersion() >= metadata.getVersion()) {
      return false;
    }
    List<String> storeIds = metadata.getStoreSet(partition).currentStores();
    return !storeIds.contains(config.brokerId())
        || append.otherCopyCount()
            < Math.min(metadata.getFaultTolerance().target(), storeIds.size() - 1);
  }

  /**
   * A store that has a broken disk, or learns of no trim, stays silent like a dead one, or it would
   * stop all ingest.
   */
  private void reportUsage(String address, UsageRequest request) {
    if (writer.isHealthy() && !coordinator.listLiveBrokers().isEmpty()) {
      List<Long> partitionBytes =
          IntStream.range(0, request.partitionCount())
              .mapToObj(partitionIndex -> new PartitionKey(request.topicId(), partitionIndex))
              .map(partition -> index.getPartition(partition).getStoredBytes())
              .toList();
      long usableBytes = writer.getUsableBytes();
      if (index.exceedsMemoryShare(INDEX_SOFT_LIMIT_SHARE)) {
        usableBytes =
            index.exceedsMemoryShare(INDEX_LIMIT_SHARE) ? 0 : Math.min(usableBytes, LOW_ROOM_BYTES);
      }
      outbox.addMessage(
          address,
          Channel.STORE_REPLY,
          new UsageReply(request.requestId(), usableBytes, partitionBytes));
    }
  }
}
