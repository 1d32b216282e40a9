package dev.ridethrough.runtime.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ridethrough.core.node.Transport.Channel;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The sockets of one thread, which polls them between its other work, so that a message costs no
 * thread hop. Confined to that thread unless a method says otherwise. See {@code
 * journal/sockets-on-the-event-loop.md}.
 */
public final class IoLoop {
  /** The precision of the connections' timers, which never wake the thread themselves. */
  public static final long TIMER_INTERVAL_NANOS = 250_000_000;

  /** Keeps a burst of new connections from delaying the thread's other work. */
  private static final long TASK_TIMEOUT_NANOS = 4_000_000;

  record ConnectionKey(String address, Channel channel) {}

  /** A connection with timeouts. */
  interface TimedConnection {
    void checkTimers(long nowNanos);
  }

  final ManualIoEventLoop executor;
  final Map<ConnectionKey, OutboundConnection> outboundConnections = new HashMap<>();
  final Set<TimedConnection> timedConnections = new LinkedHashSet<>();
  private final Queue<OutboundConnection> unflushedConnections = new ArrayDeque<>();
  private long timerCheckNanos = System.nanoTime();

  /** {@code isIdle} is false from the first {@link #wakeUp} until the thread has done that work. */
  public IoLoop(Thread thread, BooleanSupplier isIdle) {
    executor =
        new ManualIoEventLoop(thread, NioIoHandler.newFactory()) {
          @Override
          protected boolean canBlock() {
            return unflushedConnections.isEmpty() && isIdle.getAsBoolean();
          }
        };
  }

  /** Reads the sockets, after waiting at most {@code timeoutNanos} for an event. */
  public void pollSockets(long timeoutNanos) {
    executor.run(timeoutNanos > 0 ? timeoutNanos : -1, TASK_TIMEOUT_NANOS);
    long nowNanos = System.nanoTime();
    if (nowNanos - timerCheckNanos >= TIMER_INTERVAL_NANOS) {
      timerCheckNanos = nowNanos;
      // A pause since the poll is not the peers' silence.
      executor.runNow(TASK_TIMEOUT_NANOS);
      List.copyOf(timedConnections).forEach(connection -> connection.checkTimers(nowNanos));
    }
  }

  /** Writes the messages since the previous call, those of one connection together. */
  public void flushMessages() {
    for (int count = unflushedConnections.size(); count > 0; count--) {
      unflushedConnections.remove().flushMessages();
    }
  }

  /** Runs {@code task} in a later {@link #pollSockets}. Callable from any thread. */
  public void submitTask(Runnable task) {
    executor.execute(task);
  }

  /** Ends the wait in {@link #pollSockets}. Callable from any thread. */
  public void wakeUp() {
    executor.wakeup();
  }

  public boolean isClosed() {
    return executor.isTerminated();
  }

  /** Closes all sockets, and waits for that. Callable only from another thread. */
  void close() {
    executor.shutdownGracefully(0, 1000, MILLISECONDS).awaitUninterruptibly();
  }

  void scheduleFlush(OutboundConnection connection) {
    unflushedConnections.add(connection);
  }
}
