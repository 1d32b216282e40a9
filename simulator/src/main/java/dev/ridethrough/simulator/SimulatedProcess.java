package dev.ridethrough.simulator;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.TaskRunner;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.simulator.SimulatedCluster.LogClient;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a node: an agent, its event loop and its environment. Log records and messages take
 * processing time, in which the loop runs nothing else. Reserving more than the heap is a failure.
 */
public final class SimulatedProcess<A extends Agent> implements Transport, TaskRunner {
  private static final long TASK_DURATION_MILLIS = 50;
  private static final long IDLE_INTERVAL_MICROS = Agent.IDLE_INTERVAL_MILLIS * 1_000;
  private static final long BUSY_INTERVAL_MICROS = 200;
  private static final long MESSAGE_NANOS = 10_000;
  private static final long BYTE_NANOS = 20;

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final NodeIdentity identity;
  private final SimulatedClock clock;
  private final SimulatedLog log;
  private final Map<Channel, Handler> handlers = new EnumMap<>(Channel.class);
  private final Queue<Runnable> inbox = new ArrayDeque<>();
  private final MemoryPool memory = new MemoryPool(MemoryPool.computeCapacityBytes(Long.MAX_VALUE));
  private final Map<String, Long> byteCountsByKind = new HashMap<>();
  private final @Nullable LogClient logClient;
  private final A agent;
  private @Nullable SlowLink uplink;
  private boolean alive = true;
  private boolean stepScheduled;
  private long idleStepMicros = Long.MAX_VALUE;
  private long resumeMicros;
  private long backgroundTaskCount;
  private long inputRecordNanos = MESSAGE_NANOS;
  private long messageByteNanos = BYTE_NANOS;
  private long heapBytes = Long.MAX_VALUE;

  /** With no {@code logClientFactory}, the agent uses the model of the log. */
  SimulatedProcess(
      SimulatedCluster cluster,
      NodeIdentity identity,
      @Nullable Function<NodeEnvironment, LogClient> logClientFactory,
      Function<NodeEnvironment, A> agentFactory) {
    this.scheduler = cluster.getScheduler();
    this.network = cluster.getNetwork();
    this.identity = identity;
    clock = new SimulatedClock(scheduler);
    log = new SimulatedLog(scheduler, cluster.getBroker(), this);
    logClient = logClientFactory == null ? null : logClientFactory.apply(createEnvironment(log));
    Log agentLog =
        logClient == null ? log : new ObservedBrokerLog(logClient.log(), this, cluster.getBroker());
    agent = agentFactory.apply(createEnvironment(agentLog));
    // The retry of a suspended job would hide the defect from the checkers.
    agent.setJobFailureListener(
        failure -> {
          throw new IllegalStateException(
              "a job failed on " + identity.id() + ": " + failure, failure);
        });
    scheduleIdleStep(scheduler.getRandom().nextLong(IDLE_INTERVAL_MICROS));
  }

  private NodeEnvironment createEnvironment(Log nodeLog) {
    return new NodeEnvironment(
        identity, clock, scheduler.getRandom().split(), nodeLog, this, this, memory);
  }

  public A getAgent() {
    return agent;
  }

  public NodeIdentity getIdentity() {
    return identity;
  }

  public SimulatedClock getClock() {
    return clock;
  }

  public SimulatedLog getLog() {
    return log;
  }

  public boolean isAlive() {
    return alive;
  }

  /** Ends the process like SIGKILL, so that its peers see their connections close. */
  public void killProcess() {
    cutPower();
    network.closeConnections(this);
  }

  /** Ends the process without any sign to its peers. Its appends in flight may still be stored. */
  public void cutPower() {
    alive = false;
    inbox.clear();
  }

  /** Suspends the event loop like SIGSTOP. Messages and callbacks wait. */
  public void pauseProcess(long durationMillis) {
    resumeMicros = Math.max(resumeMicros, scheduler.getNowMicros() + durationMillis * 1_000);
  }

  public void resumeProcess() {
    resumeMicros = 0;
  }

  /** Runs {@code task} on the event loop, unless the process ends first. */
  public void submitTask(Runnable task) {
    if (alive) {
      inbox.add(task);
      requestStep(0);
    }
  }

  /** Sets the time that a record of an input topic takes, so that few rows can stand for many. */
  public void setInputRecordNanos(long durationNanos) {
    inputRecordNanos = durationNanos;
  }

  /**
   * Sets the time that each byte of a message takes, so that small partials can stand for large.
   */
  public void setMessageByteNanos(long durationNanos) {
    messageByteNanos = durationNanos;
  }

  /** Limits the total bandwidth of {@link #sendParts}, which carries the block store's messages. */
  public void limitUplink(long bytesPerMilli) {
    uplink = new SlowLink(scheduler, bytesPerMilli);
  }

  /** Returns the bytes sent and received since the previous call, by channel or kind of topic. */
  public Map<String, Long> takeByteCounts() {
    Map<String, Long> byteCounts = new TreeMap<>(byteCountsByKind);
    byteCountsByKind.clear();
    return byteCounts;
  }

  public MemoryPool getMemoryPool() {
    return memory;
  }

  /** Sets the heap size, and the capacity of the memory pool that follows from it. */
  public void setHeapBytes(long byteCount) {
    heapBytes = byteCount;
    memory.setCapacityBytes(MemoryPool.computeCapacityBytes(byteCount));
  }

  @Override
  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the number of calls of {@link #runTask}. */
  public long getBackgroundTaskCount() {
    return backgroundTaskCount;
  }

  @Override
  public <T> void runTask(Supplier<T> task, Consumer<T> resultHandler) {
    backgroundTaskCount++;
    scheduler.scheduleMillis(
        TASK_DURATION_MILLIS, () -> submitTask(() -> resultHandler.accept(task.get())));
  }

  @Override
  public void setHandler(Channel channel, Handler handler) {
    handlers.put(channel, handler);
  }

  @Override
  public void sendMessage(String address, Channel channel, byte[] message) {
    chargeMessage(channel, message);
    countBytes(channel.name(), message.length);
    network.sendMessage(this, address, channel, message);
  }

  @Override
  public void sendParts(
      String address, Channel channel, List<ByteBuffer> parts, Runnable releaseListener) {
    Runnable delivery = () -> Transport.super.sendParts(address, channel, parts, releaseListener);
    if (uplink == null) {
      delivery.run();
    } else {
      uplink.addMessage(
          address, channel, parts.stream().mapToLong(ByteBuffer::remaining).sum(), delivery);
    }
  }

  void receiveMessage(String senderAddress, Channel channel, byte[] message) {
    countBytes(channel.name(), message.length);
    @Nullable Handler handler = handlers.get(channel);
    if (handler == null) {
      return;
    }
    if (!handler.requiresStep() && isRunning() && clock.getRemainingWorkMicros() == 0) {
      handler.handleMessage(senderAddress, message);
    } else {
      submitTask(
          () -> {
            chargeMessage(channel, message);
            handler.handleMessage(senderAddress, message);
          });
    }
  }

  void receiveDisconnect(String address) {
    submitTask(() -> handlers.values().forEach(handler -> handler.handleDisconnect(address)));
  }

  void requestStep(long delayMicros) {
    if (!stepScheduled && isRunning()) {
      stepScheduled = true;
      scheduler.scheduleMicros(
          delayMicros,
          () -> {
            stepScheduled = false;
            runStep();
          });
    }
  }

  void chargeRecord(LogPartition partition, LogRecord record) {
    countBytes(
        partition.equals(Topics.CONTROL) ? "CONTROL_TOPIC" : "JOB_TOPICS", record.byteCount());
    long baseNanos = partition.topic().endsWith(".input") ? inputRecordNanos : MESSAGE_NANOS;
    clock.chargeWork(baseNanos + BYTE_NANOS * record.byteCount());
  }

  private void chargeMessage(Channel channel, byte[] message) {
    clock.chargeWork(
        channel == Channel.HEARTBEAT ? 0 : MESSAGE_NANOS + messageByteNanos * message.length);
  }

  private void countBytes(String kind, long byteCount) {
    byteCountsByKind.merge(kind, byteCount, Long::sum);
  }

  private boolean isRunning() {
    return alive && scheduler.getNowMicros() >= resumeMicros;
  }

  /** Does nothing if an earlier idle step is scheduled. */
  private void scheduleIdleStep(long delayMicros) {
    long dueMicros = scheduler.getNowMicros() + delayMicros;
    if (dueMicros < idleStepMicros) {
      idleStepMicros = dueMicros;
      scheduler.scheduleMicros(delayMicros, () -> runIdleStep(dueMicros));
    }
  }

  private void runIdleStep(long dueMicros) {
    if (alive && dueMicros == idleStepMicros) {
      runStep();
      idleStepMicros = Long.MAX_VALUE;
      scheduleIdleStep(agent.getIdleIntervalMillis() * 1_000);
    }
  }

  private int runDutyCycle() {
    return agent.doWork() + (logClient == null ? 0 : logClient.agent().doWork());
  }

  private void runStep() {
    if (clock.getRemainingWorkMicros() > 0) {
      requestStep(clock.getRemainingWorkMicros());
      return;
    }
    // A pause can begin anywhere in the loop, so a resumed process may step before it receives.
    if (resumeMicros != 0 && isRunning()) {
      resumeMicros = 0;
      if (scheduler.drawBoolean(0.5)) {
        runDutyCycle();
      }
    }
    while (isRunning() && !inbox.isEmpty()) {
      inbox.remove().run();
    }
    if (isRunning() && runDutyCycle() > 0) {
      requestStep(BUSY_INTERVAL_MICROS);
    } else if (isRunning()) {
      scheduleIdleStep(agent.getIdleIntervalMillis() * 1_000);
    }
    if (memory.getReservedBytes() > heapBytes) {
      throw new IllegalStateException(
          "%s is out of memory: heapBytes=%d, reservations=%s"
              .formatted(identity.id(), heapBytes, memory.getReservedBytesByOwner()));
    }
  }
}
