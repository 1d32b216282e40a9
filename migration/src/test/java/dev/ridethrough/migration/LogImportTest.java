package dev.ridethrough.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.runtime.broker.BrokerFiles;
import dev.ridethrough.runtime.broker.BrokerServer;
import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.node.NodeRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports a stored sample into a real broker, which runs in this JVM until it exits. */
class LogImportTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static NodeRuntime runtime;
  private static TargetLog target;

  private SampleLog log;
  private LogImport.GatewayState gatewayState = LogImport.GatewayState.STOPPED;

  private static final class SimulatedKillException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @BeforeAll
  static void startBrokerAndClient() throws IOException {
    // The broker outlives a @TempDir.
    Path directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "broker-");
    String address = startBroker(directory);
    Endpoint client = new Endpoint("127.0.0.1", 0);
    runtime =
        new NodeRuntime(
            new NodeConfig("import", "rack", client, client, 0, address, null),
            NodeIdentity.Role.GATEWAY);
    runtime.startAgent(() -> 0);
    target = new TargetLog(runtime, TIMEOUT);
  }

  @AfterAll
  static void stopClient() {
    runtime.close();
  }

  @BeforeEach
  void loadSample() throws IOException {
    log = new SampleLog("stored-kafka-log/v5/snapshots.txt");
    deleteAllTopics();
  }

  @ParameterizedTest
  @ValueSource(strings = {"stored-kafka-log/v5/snapshots.txt", "stored-formats/v1/records.txt"})
  void completesAfterAKillThatFollowsAnyRequest(String name) throws IOException {
    log = new SampleLog(name);
    AtomicInteger totalCount = new AtomicInteger();
    runImport(totalCount::incrementAndGet);
    assertCopied();

    for (int requestCount = 1; requestCount <= totalCount.get(); requestCount++) {
      deleteAllTopics();
      AtomicInteger remainingCount = new AtomicInteger(requestCount);
      killImport(() -> remainingCount.decrementAndGet() <= 0);
      List<String> topics = target.listTopics();
      assertThat(Topics.hasUnfinishedImport(topics))
          .isEqualTo(!topics.isEmpty() && requestCount < totalCount.get());

      runImport(() -> {});
      assertCopied();
    }
  }

  @Test
  void keepsNodesWaitingUntilTheImportIsComplete() {
    killImport(() -> target.listTopics().contains(Topics.CONTROL.topic()));
    ControlClient node = new ControlClient(runtime.getEnvironment());

    assertThat(runUntilReady(node, Duration.ofSeconds(1))).isFalse();

    runImport(() -> {});
    assertCopied();
    assertThat(runUntilReady(node, TIMEOUT)).isTrue();
    assertThat(node.getState().findJob(log.getJobId())).isNotNull();
  }

  @Test
  void refusesBrokersThatANodeHasUsedAndLeavesThemUnchanged() {
    target.createTopic(Topics.CONTROL.topic(), 1);

    assertThatThrownBy(() -> runImport(() -> {}))
        .hasMessageContaining("already used these brokers");
    assertThat(target.listTopics()).containsExactly(Topics.CONTROL.topic());
  }

  @Test
  void writesNothingWhileAnOldGatewayRuns() {
    gatewayState = LogImport.GatewayState.RUNNING;

    assertThatThrownBy(() -> runImport(() -> {})).hasMessageContaining("is running");
    assertThat(target.listTopics()).isEmpty();
  }

  @Test
  void writesNothingWhileAnOldGatewayIsUnreachable() {
    gatewayState = LogImport.GatewayState.UNKNOWN;

    assertThatThrownBy(() -> runImport(() -> {})).hasMessageContaining("--stopped-gateways");
    assertThat(target.listTopics()).isEmpty();
  }

  /** A socket that never accepts stands for a paused gateway, or a firewall that drops packets. */
  @Test
  void countsASilentGatewayAsStoppedOnlyOnTheOperatorsWord() throws IOException {
    Endpoint client = new Endpoint("127.0.0.1", 0);
    NodeConfig config = new NodeConfig("import", "rack", client, client, 0, "127.0.0.1:1", null);
    try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Endpoint gateway = client.withPort(silent.getLocalPort());

      assertThat(LogImport.probeGateway(config, gateway, List.of()))
          .isEqualTo(LogImport.GatewayState.UNKNOWN);
      assertThat(LogImport.probeGateway(config, gateway, List.of(gateway)))
          .isEqualTo(LogImport.GatewayState.STOPPED);
    }
  }

  @Test
  void neverCompletesIfKafkaIsWrittenDuringTheCopy() {
    AtomicBoolean isWritten = new AtomicBoolean();
    Runnable writer =
        () -> {
          if (target.listTopics().size() > 1 && !isWritten.getAndSet(true)) {
            log.repeatLastRecord(Topics.getLedger(log.getJobId()));
          }
        };

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> runImport(writer))
          .hasMessageContaining("import again into empty brokers");
      assertThat(Topics.hasUnfinishedImport(target.listTopics())).isTrue();
    }
  }

  @Test
  void reportsThatKafkaWasWrittenAfterACompleteImport() {
    runImport(() -> {});
    log.repeatLastRecord(Topics.CONTROL);

    assertThatThrownBy(() -> runImport(() -> {}))
        .hasMessageContaining("the completed import lacks");
  }

  private void killImport(BooleanSupplier isKillDue) {
    assertThatThrownBy(
            () ->
                runImport(
                    () -> {
                      if (isKillDue.getAsBoolean()) {
                        throw new SimulatedKillException();
                      }
                    }))
        .isInstanceOf(SimulatedKillException.class);
  }

  /**
   * Runs {@code requestListener} after each request. Once it has thrown, no thread sends another.
   */
  private void runImport(Runnable requestListener) {
    TargetLog observed =
        new TargetLog(runtime, TIMEOUT) {
          private boolean isKilled;

          @Override
          synchronized <T> T callUntilSuccess(Consumer<Callback<T>> call) {
            if (isKilled) {
              throw new SimulatedKillException();
            }
            T result = super.callUntilSuccess(call);
            isKilled = true;
            requestListener.run();
            isKilled = false;
            return result;
          }
        };
    new LogImport(
            log, observed, new EndpointSettings("broker.invalid:1", List.of()), _ -> gatewayState)
        .runImport();
  }

  private void assertCopied() {
    assertThat(target.listTopics()).contains(Topics.IMPORT_END);
    Log copy = runtime.getBrokerLog();
    for (LogPartition partition : log.getPartitions()) {
      List<LogRecord> expected = log.getRecords(partition);
      if (TargetLog.isInput(partition)
          && expected.stream().noneMatch(record -> record.value()[0] == 1)) {
        assertThat(
                readRecords(partition, (cursor, _) -> cursor.hasReachedEnd()).stream()
                    .map(LogImportTest::formatContent))
            .hasSameElementsAs(expected.stream().map(LogImportTest::formatContent).toList());
      } else {
        LogPartition ordered = new LogPartition(TargetLog.getOrderedTopic(partition), 0);
        Log.OffsetRange range =
            target.callUntilSuccess(callback -> copy.getOffsetRange(ordered, callback));
        assertThat(range.endOffset())
            .isEqualTo(expected.isEmpty() ? 0 : expected.getLast().offset() + 1);
        assertThat(range.endOffset() - range.startOffset()).isEqualTo(expected.size());
        assertThat(
                readRecords(ordered, (_, count) -> count == expected.size()).stream()
                    .map(LogImportTest::formatContent))
            .containsExactlyElementsOf(
                expected.stream().map(LogImportTest::formatContent).toList());
      }
    }
  }

  private static String formatContent(LogRecord record) {
    return record.timestampMillis() + " " + HexFormat.of().formatHex(record.value());
  }

  private static List<LogRecord> readRecords(
      LogPartition partition, BiPredicate<LogCursor, Integer> isComplete) {
    LogCursor cursor =
        runtime
            .supplyAsync(
                () -> runtime.getBrokerLog().openCursor(partition, 0, Log.ReadClass.REPLAY))
            .join();
    List<LogRecord> records = new ArrayList<>();
    BooleanSupplier step =
        () -> {
          Stream.generate(cursor::pollRecord).takeWhile(Objects::nonNull).forEach(records::add);
          if (!isComplete.test(cursor, records.size())) {
            return false;
          }
          cursor.close();
          return true;
        };
    assertThat(pollOnEventLoop(step, TIMEOUT)).as("end of %s", partition).isTrue();
    return records;
  }

  private static boolean runUntilReady(ControlClient node, Duration timeout) {
    return pollOnEventLoop(() -> node.doWork() == 0 && node.isReady(), timeout);
  }

  private static boolean pollOnEventLoop(BooleanSupplier condition, Duration timeout) {
    long startNanos = System.nanoTime();
    while (!runtime.supplyAsync(condition::getAsBoolean).join()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(1_000_000);
    }
    return true;
  }

  private static void deleteAllTopics() {
    List<String> topics = target.listTopics();
    target.<Integer>callUntilSuccess(
        callback -> runtime.getBrokerLog().deleteTopics(topics, callback));
  }

  /**
   * Returns the broker's address. Its ports are below the ephemeral ones, which any connection may
   * take.
   */
  private static String startBroker(Path directory) throws IOException {
    Endpoint address =
        ThreadLocalRandom.current()
            .ints(100, 32_000, 32_700)
            .mapToObj(port -> new Endpoint("127.0.0.1", port))
            .filter(
                broker ->
                    BrokerPorts.listEndpoints(broker).stream().allMatch(LogImportTest::isFree))
            .findFirst()
            .orElseThrow();
    NodeConfig config =
        new NodeConfig("broker", "rack", address, address, 0, address.toString(), null);
    BrokerServer server =
        new BrokerServer(
            config, new BrokerFiles(directory, directory.resolve("witness.json"), false), 1);
    server.startServer(Migration.attachToServer(config, directory, server));
    return address.toString();
  }

  private static boolean isFree(Endpoint endpoint) {
    try (ServerSocket _ = new ServerSocket(endpoint.port(), 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
