package dev.ridethrough.runtime.node;

import dev.ridethrough.broker.BrokerLog;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.runtime.transport.NettyTransport;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Connects one agent to the log, TCP and the system clock, and runs it on an event loop. */
public final class NodeRuntime implements AutoCloseable {
  private final EventLoop eventLoop = new EventLoop("event-loop");
  private final NettyTransport transport;
  private final BrokerLog log;
  private final NodeEnvironment environment;

  /** Binds the transport's port. The log need not be reachable yet. */
  public NodeRuntime(NodeConfig config, NodeIdentity.Role role) {
    this(config, role, 0);
  }

  /** Other nodes reach the transport at {@code advertisedPort}, or for 0 at the bound port. */
  public NodeRuntime(NodeConfig config, NodeIdentity.Role role, int advertisedPort) {
    this(config, role, advertisedPort, Runtime.getRuntime().maxMemory());
  }

  /** {@code heapBytes} is this node's share of the process's heap. */
  public NodeRuntime(
      NodeConfig config, NodeIdentity.Role role, int advertisedPort, long heapBytes) {
    transport =
        new NettyTransport(
            config.listen().withPort(config.transportPort()),
            config.advertise().withPort(advertisedPort),
            config.credentials(),
            eventLoop,
            eventLoop.getIoLoop(),
            heapBytes);
    SecureRandom seeds = new SecureRandom();
    NodeIdentity identity =
        new NodeIdentity(
            config.id(),
            seeds.nextLong(),
            role,
            config.rack(),
            transport.getAddress(),
            config.getUrl());
    MemoryPool memory = new MemoryPool(MemoryPool.computeCapacityBytes(heapBytes));
    log = new MeteredBrokerLog(config, new SplittableRandom(seeds.nextLong()), transport, memory);
    environment =
        new NodeEnvironment(
            identity,
            new SystemClock(),
            new SplittableRandom(seeds.nextLong()),
            log,
            transport,
            new BackgroundTaskRunner(eventLoop, heapBytes),
            memory);
  }

  /** Returns the environment, for one thread: the caller's until the agent starts. */
  public NodeEnvironment getEnvironment() {
    return environment;
  }

  /** Returns the log client, which is confined to the event loop. */
  public BrokerLog getBrokerLog() {
    return log;
  }

  /** Runs {@code agent} on the event loop. An uncaught exception there halts the process. */
  public void startAgent(Agent agent) {
    eventLoop.startAgent(
        new Agent() {
          @Override
          public int doWork() {
            return agent.doWork() + log.doWork();
          }

          @Override
          public long getIdleIntervalMillis() {
            return agent.getIdleIntervalMillis();
          }
        });
  }

  /** Runs {@code call} on the event loop. The future completes on that thread. */
  public <T> CompletableFuture<T> callAsync(Consumer<Callback<T>> call) {
    CompletableFuture<T> future = new CompletableFuture<>();
    eventLoop.execute(
        () -> call.accept(Callback.of(future::complete, future::completeExceptionally)));
    return future;
  }

  /** Evaluates {@code supplier} on the event loop. */
  public <T> CompletableFuture<T> supplyAsync(Supplier<T> supplier) {
    return callAsync(callback -> callback.handleSuccess(supplier.get()));
  }

  @Override
  public void close() {
    eventLoop.stopAgent();
    transport.close();
  }
}
