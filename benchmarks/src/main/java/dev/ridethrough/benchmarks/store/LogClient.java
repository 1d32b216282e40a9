package dev.ridethrough.benchmarks.store;

import dev.ridethrough.broker.BrokerLog;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.node.EventLoop;
import dev.ridethrough.runtime.node.SystemClock;
import dev.ridethrough.runtime.transport.NettyTransport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The log client of a node, on an event loop of its own. It reads all the cursors that it opens.
 */
final class LogClient implements AutoCloseable {
  private final EventLoop eventLoop = new EventLoop("log-client");
  private final NettyTransport transport =
      new NettyTransport(
          new Endpoint("127.0.0.1", 0),
          new Endpoint("127.0.0.1", 0),
          null,
          eventLoop,
          eventLoop.getIoLoop());
  private final Map<LogCursor, Consumer<LogRecord>> handlersByCursor = new LinkedHashMap<>();
  private final BrokerLog log;

  LogClient(String bootstrapServers, String rack) {
    List<String> addresses =
        Endpoint.parseEndpoints(bootstrapServers).stream()
            .map(broker -> BrokerPorts.getTransportEndpoint(broker).toString())
            .toList();
    log =
        new BrokerLog(
            addresses,
            rack,
            new SystemClock(),
            new SplittableRandom(),
            transport,
            new MemoryPool(1L << 30));
    eventLoop.startAgent(
        () -> {
          handlersByCursor.forEach(LogClient::readRecords);
          return log.doWork();
        });
  }

  void submitCall(Consumer<Log> call) {
    eventLoop.execute(() -> call.accept(log));
  }

  void readPartition(LogPartition partition, long startMillis, Consumer<LogRecord> handler) {
    InputPosition start = new InputPosition(0, startMillis);
    submitCall(
        _ ->
            handlersByCursor.put(
                log.openInputCursor(partition, start, ReadClass.LIVE, 0), handler));
  }

  void closeCursors() {
    submitCall(
        _ -> {
          handlersByCursor.keySet().forEach(LogCursor::close);
          handlersByCursor.clear();
        });
  }

  @Override
  public void close() {
    CompletableFuture.runAsync(eventLoop::stopAgent, eventLoop).join();
    transport.close();
  }

  private static void readRecords(LogCursor cursor, Consumer<LogRecord> handler) {
    for (LogRecord record = cursor.pollRecord(); record != null; record = cursor.pollRecord()) {
      handler.accept(record);
    }
  }
}
