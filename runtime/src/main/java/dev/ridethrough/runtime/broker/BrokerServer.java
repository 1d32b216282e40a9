package dev.ridethrough.runtime.broker;

import dev.ridethrough.broker.StoreServer;
import dev.ridethrough.broker.disk.FileDisk;
import dev.ridethrough.broker.disk.PrivateDirectories;
import dev.ridethrough.broker.disk.ThreadDiskQueue;
import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.OrderedServer;
import dev.ridethrough.broker.ordered.StoreSummary;
import dev.ridethrough.broker.store.BlockStore;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.http.server.NodeRouting;
import dev.ridethrough.runtime.node.EventLoop;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.node.SystemClock;
import dev.ridethrough.runtime.transport.NettyTransport;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs an {@link OrderedServer} and a {@link BlockStore}, and serves their metrics and health
 * probes. Each has its own event loop, so that no input frame delays Raft.
 */
public final class BrokerServer {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  private final NodeConfig config;
  private final BrokerFiles files;
  private final int faultTolerance;
  private final EventLoop raftLoop = new EventLoop("raft");
  private final EventLoop storeLoop = new EventLoop("store");
  private final NettyTransport transport;

  /** Locked for the life of the process, as release 0.1.0 does. */
  private final FileChannel lockFile;

  private volatile BrokerMetadata metadata = BrokerMetadata.EMPTY;
  private volatile StoreSummary storeSummary = StoreSummary.STARTING;

  /** Locks the data directory, and binds the transport's port. */
  public BrokerServer(NodeConfig config, BrokerFiles files, int faultTolerance) throws IOException {
    this.faultTolerance = faultTolerance;
    this.config = config;
    this.files = files;
    lockFile =
        FileChannel.open(
            PrivateDirectories.createDurableDirectory(files.dataDirectory()).resolve(".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      throw new ConfigurationException("another broker uses data-dir=" + files.dataDirectory());
    }
    transport =
        new NettyTransport(
            BrokerPorts.getTransportEndpoint(config.listen()),
            BrokerPorts.getTransportEndpoint(config.advertise()),
            config.credentials(),
            storeLoop,
            storeLoop.getIoLoop());
  }

  public NettyTransport getTransport() {
    return transport;
  }

  /** Returns a copy that may be stale. Callable from any thread. */
  public BrokerMetadata getMetadata() {
    return metadata;
  }

  /** Returns once the HTTP server is listening. The broker then runs until the process exits. */
  public void startServer(SenderFilter senderFilter) throws IOException {
    Path witness = WitnessDirectory.openDirectory(files.witnessFile(), transport.getAddress());
    OrderedServer orderedServer =
        createOrderedServer(new LoopTransport(transport, raftLoop, senderFilter), witness);
    StoreServer store =
        createStore(new LoopTransport(transport, storeLoop, senderFilter), orderedServer, witness);
    raftLoop.startAgent(orderedServer);
    storeLoop.startAgent(
        new Agent() {
          @Override
          public int doWork() {
            int workCount = store.doWork();
            metadata = store.getMetadata();
            storeSummary = store.getSummary();
            return workCount;
          }

          @Override
          public long getIdleIntervalMillis() {
            return store.getIdleIntervalMillis();
          }
        });

    Supplier<BrokerStatus> statusSupplier =
        () ->
            new BrokerStatus(
                config.id(),
                readState(raftLoop, orderedServer::getStatus),
                readState(storeLoop, store::getStatus),
                metadata);
    PrometheusRegistry.defaultRegistry.register(
        (MultiCollector) () -> statusSupplier.get().createMetrics());
    NodeRouting routing =
        new NodeRouting(
            config, () -> statusSupplier.get().isReady() && senderFilter.admitsAll(), List::of);
    routing.startServer();
  }

  private OrderedServer createOrderedServer(Transport raftTransport, @Nullable Path witness)
      throws IOException {
    Disk disk = new FileDisk(BrokerFiles.getOrderedDirectory(files.dataDirectory()));
    return new OrderedServer(
        new OrderedServer.Config(
            config.id(),
            transport.getAddress(),
            config.rack(),
            BrokerPorts.listTransportAddresses(config.bootstrapServers()),
            files.trustsDisk(),
            faultTolerance),
        new SystemClock(),
        createRandom(),
        raftTransport,
        new OrderedServer.Storage(
            new ThreadDiskQueue("raft-journal", disk, raftLoop),
            new ThreadDiskQueue("raft-blobs", disk, raftLoop),
            witness == null ? null : new FileDisk(witness),
            () -> storeSummary));
  }

  private StoreServer createStore(
      Transport storeTransport, OrderedServer orderedServer, @Nullable Path witness)
      throws IOException {
    Path directory = files.dataDirectory().resolve("blocks");
    boolean isNewDisk = !Files.exists(directory);
    Disk disk = new FileDisk(directory);
    return new StoreServer(
        BlockStore.Config.createDefault(config.id()),
        BrokerPorts.listTransportAddresses(config.bootstrapServers()),
        orderedServer::getConfirmedClusterId,
        new SystemClock(),
        createRandom(),
        storeTransport,
        new MemoryPool(MemoryPool.computeCapacityBytes(Runtime.getRuntime().maxMemory())),
        new BlockStore.Storage(
            threadName -> new ThreadDiskQueue(threadName, disk, storeLoop),
            witness == null ? null : new FileDisk(witness),
            isNewDisk));
  }

  private static <T> T readState(EventLoop eventLoop, Supplier<T> reader) {
    return CompletableFuture.supplyAsync(reader, eventLoop)
        .orTimeout(STATUS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private static RandomGenerator createRandom() {
    return new SplittableRandom(new SecureRandom().nextLong());
  }
}
