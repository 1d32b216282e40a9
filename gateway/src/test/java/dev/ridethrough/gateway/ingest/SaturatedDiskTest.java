package dev.ridethrough.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.ForwardingLog;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.gateway.ingest.IngestFixture.Batch;
import dev.ridethrough.simulator.Scheduler;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers hedge every slow request, and all gateways append to one disk. */
final class SaturatedDiskTest {
  private static final int FIRST_GATEWAY_INDEX = 2;
  private static final int GATEWAY_COUNT = 3;
  private static final int PRODUCER_COUNT = 6;
  private static final int ROWS_PER_BATCH = 200;
  private static final long BATCH_INTERVAL_MILLIS = 50;
  private static final long HEDGE_DELAY_MILLIS = 200;
  private static final double UTILIZATION = 0.85;

  private final IngestFixture fixture = new IngestFixture(1, IngestFixture.planJob("", 60));
  private final Scheduler scheduler = fixture.scheduler;

  /** By the time at which the request was sent. */
  private final NavigableMap<Long, Long> latenciesMillis = new TreeMap<>();

  private double microsPerByte;
  private long diskLatencyMicros;
  private long diskIdleMicros;
  private long writtenBytes;
  private boolean isSending = true;

  @ParameterizedTest
  @ValueSource(longs = {300, 1_000})
  void hedgesDoNotProlongAStall(long stallMillis) {
    startProducers();
    long startBytes = writtenBytes;
    scheduler.runFor(2_000);
    double bytesPerMilli = (writtenBytes - startBytes) / 2_000.0;
    microsPerByte = UTILIZATION * 1_000 / bytesPerMilli;
    scheduler.runFor(1_000);

    startBytes = writtenBytes;
    long stallStartMillis = scheduler.getElapsedMillis();
    diskIdleMicros = scheduler.getNowMicros() + stallMillis * 1_000;
    scheduler.runFor(12_000);

    assertThat((writtenBytes - startBytes) / bytesPerMilli / 12_000)
        .as("copies of each batch")
        .isLessThan(1.05);
    assertThat(findMaxLatency(stallStartMillis)).isLessThan(stallMillis + 200);
    assertThat(findMaxLatency(stallStartMillis + 9_000)).isLessThan(HEDGE_DELAY_MILLIS);
    assertCountedOnce();
  }

  @Test
  void hedgeReplacesAStoppedGatewayOnASlowLog() {
    diskLatencyMicros = 160_000;
    startProducers();
    long stopMillis = scheduler.getElapsedMillis();
    fixture.getGateway(FIRST_GATEWAY_INDEX).cutPower();
    scheduler.runFor(3_000);

    assertThat(findMaxLatency(stopMillis)).isLessThan(HEDGE_DELAY_MILLIS + 500);
    assertThat(findMaxLatency(stopMillis + 1_000)).isLessThan(HEDGE_DELAY_MILLIS + 300);
    assertCountedOnce();
  }

  private long findMaxLatency(long fromMillis) {
    return latenciesMillis.tailMap(fromMillis).values().stream().max(Long::compare).orElseThrow();
  }

  private void assertCountedOnce() {
    isSending = false;
    scheduler.runFor(2_000);
    assertThat(fixture.listCountedKeys())
        .doesNotHaveDuplicates()
        .hasSize(latenciesMillis.size() * ROWS_PER_BATCH);
  }

  private void startProducers() {
    IntStream.range(0, GATEWAY_COUNT)
        .forEach(index -> fixture.startGateway(FIRST_GATEWAY_INDEX + index, this::addDisk));
    scheduler.runFor(2_000);
    IntStream.range(0, PRODUCER_COUNT)
        .forEach(index -> scheduler.scheduleMillis(8L * index, () -> sendBatches(index, 0)));
    scheduler.runFor(1_000);
  }

  private void sendBatches(int producerIndex, long sequence) {
    if (!isSending) {
      return;
    }
    Batch batch =
        fixture.createBatch(
            IngestFixture.createHeaders("producer-" + producerIndex, sequence),
            LongStream.range(0, ROWS_PER_BATCH)
                .map(row -> IngestFixture.HISTORY_MILLIS + row)
                .toArray());
    long sendMillis = scheduler.getElapsedMillis();
    latenciesMillis.put(sendMillis, 0L);
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    sendAttempt(producerIndex, batch, sendMillis, answer);
    scheduler.scheduleMillis(
        HEDGE_DELAY_MILLIS,
        () -> {
          if (!answer.isDone()) {
            sendAttempt(producerIndex + 1, batch, sendMillis, answer);
          }
        });
    scheduler.scheduleMillis(BATCH_INTERVAL_MILLIS, () -> sendBatches(producerIndex, sequence + 1));
  }

  private void sendAttempt(
      int gatewayNumber, Batch batch, long sendMillis, CompletableFuture<Boolean> answer) {
    var _ =
        fixture
            .sendBatch(FIRST_GATEWAY_INDEX + gatewayNumber % GATEWAY_COUNT, batch)
            .thenRun(
                () -> {
                  if (answer.complete(true)) {
                    latenciesMillis.put(sendMillis, scheduler.getElapsedMillis() - sendMillis);
                  }
                });
  }

  private NodeEnvironment addDisk(NodeEnvironment environment) {
    ForwardingLog log =
        new ForwardingLog(environment.log()) {
          @Override
          protected LogCursor wrapCursor(
              LogPartition partition, ReadClass readClass, LogCursor cursor) {
            return cursor;
          }

          @Override
          public void appendRecord(
              LogPartition partition,
              long timestampMillis,
              byte[] value,
              AppendMode mode,
              Callback<Long> callback) {
            Runnable append =
                () -> super.appendRecord(partition, timestampMillis, value, mode, callback);
            if (Topics.isInputTopic(partition.topic())) {
              writeToDisk(value.length, append);
            } else {
              append.run();
            }
          }
        };
    return new NodeEnvironment(
        environment.identity(),
        environment.clock(),
        environment.random(),
        log,
        environment.transport(),
        environment.tasks(),
        environment.memory());
  }

  private void writeToDisk(int byteCount, Runnable continuation) {
    writtenBytes += byteCount;
    diskIdleMicros =
        Math.max(diskIdleMicros, scheduler.getNowMicros()) + (long) (byteCount * microsPerByte);
    scheduler.scheduleMicros(
        diskIdleMicros + diskLatencyMicros - scheduler.getNowMicros(), continuation);
  }
}
