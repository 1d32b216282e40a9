package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What frees a store's disk is never blocked by what fills it. */
final class StoreCapacityTest {
  private final StoreCluster cluster = new StoreCluster(1, 3);
  private final BlockClient client = cluster.startClient("s0").getAgent();

  @Test
  void recordOfALaterWindowDoesNotRetainItsBatch() {
    appendRecord(1_000, new byte[10_000]);
    appendRecord(9_000, new byte[100]);
    cluster.scheduler.runFor(1_000);
    cluster.trimTopic(2_000);
    cluster.scheduler.runFor(1_000);
    assertThat(cluster.stores.getFirst().getStatus().storedBytes()).isBetween(100L, 200L);
  }

  @Test
  void fullStoreTakesManifestsButNoBlocks() {
    cluster.stores.forEach(store -> store.disk.setCapacityBytes(store.disk.getUsedBytes() + 3_500));
    cluster.scheduler.runFor(1_000);
    CompletableFuture<Long> usableBytes = new CompletableFuture<>();
    client.getUsableBytes(Callback.of(usableBytes::complete, _ -> {}));
    CompletableFuture<Long> smallBlock = appendRecord(0, new byte[100]);
    cluster.scheduler.runFor(500);
    CompletableFuture<Long> largeBlock = appendRecord(0, new byte[300_000]);
    CompletableFuture<Long> manifest =
        appendRecord(
            0, InputRecordCodec.encodeManifest(new Manifest(0, new Seal(1, 1), new BlockSet(), 0)));
    cluster.scheduler.runFor(500);

    assertThat(usableBytes).isCompletedWithValue(0L);
    assertThat(manifest).isCompleted();
    assertThat(smallBlock).isNotDone();
    assertThat(largeBlock).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quorumHasRoomWithoutOneFullStoreUnlessAnotherIsDead(boolean hasDeadStore) {
    cluster.stores.getFirst().disk.setCapacityBytes(0);
    if (hasDeadStore) {
      cluster.stores.getLast().cutPower();
    }
    cluster.scheduler.runFor(1_000);
    CompletableFuture<Long> usableBytes = new CompletableFuture<>();
    client.getQuorumUsableBytes(Callback.of(usableBytes::complete, _ -> {}));
    cluster.scheduler.runFor(500);
    assertThat(usableBytes)
        .isCompletedWithValueMatching(byteCount -> (byteCount == 0) == hasDeadStore);
  }

  @Test
  void fillingIndexLeavesRoomForHoldersBeforeItReportsNone() {
    cluster.stores.forEach(store -> store.process.getMemoryPool().setCapacityBytes(100_000));
    List<Long> reports = new ArrayList<>();
    for (int count = 0; count < 100 && !reports.contains(0L); count++) {
      LongStream.range(0, 32)
          .forEach(timestampMillis -> appendRecord(timestampMillis, new byte[1]));
      cluster.scheduler.runFor(50);
      client.getQuorumUsableBytes(Callback.of(reports::add, _ -> {}));
      cluster.scheduler.runFor(50);
    }
    assertThat(reports).endsWith(96L << 20, 96L << 20, 0L);
  }

  @Test
  @ExpectedToFail(
      value = "each series of a batch takes its own entry in the index",
      withExceptions = AssertionError.class)
  void indexHoldsAsManyBatchesOverSeveralPanesAsOverOne() {
    cluster.stores.forEach(store -> store.process.getMemoryPool().setCapacityBytes(100_000));
    for (int batchIndex = 0; batchIndex < 400; batchIndex++) {
      LongStream.range(0, 8).forEach(timestampMillis -> appendRecord(timestampMillis, new byte[1]));
      cluster.scheduler.runFor(50);
    }
    CompletableFuture<Long> usableBytes = new CompletableFuture<>();
    client.getQuorumUsableBytes(Callback.of(usableBytes::complete, _ -> {}));
    cluster.scheduler.runFor(500);

    assertThat(usableBytes.getNow(0L)).isGreaterThan(96L << 20);
  }

  @Test
  void startIndexesNoTrimmedEntry() {
    // The retained entries keep every segment alive.
    for (int count = 0; count < 100; count++) {
      LongStream.range(0, 32)
          .forEach(timestampMillis -> appendRecord(timestampMillis, new byte[1]));
      appendRecord(9_000, new byte[4_000]);
      cluster.scheduler.runFor(50);
    }
    cluster.trimTopic(2_000);
    cluster.scheduler.runFor(2_000);
    StoreCluster.StoreNode store = cluster.stores.getFirst();

    long retainedBytes = store.getStatus().storedBytes();
    store.process.killProcess();
    store.disk.setExtraLatencyMillis(20);
    store.restartProcess();
    assertThat(
            cluster.scheduler.runUntil(
                () -> store.getStatus().storedBytes() > retainedBytes, 10_000))
        .isFalse();
    assertThat(store.getStatus().storedBytes()).isEqualTo(retainedBytes);
  }

  private CompletableFuture<Long> appendRecord(long timestampMillis, byte[] value) {
    CompletableFuture<Long> offset = new CompletableFuture<>();
    client.appendRecord(
        new LogPartition(StoreCluster.TOPIC, 0),
        timestampMillis,
        value,
        Callback.of(offset::complete, _ -> {}));
    return offset;
  }
}
