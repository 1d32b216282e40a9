package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.store.StoreCluster.StoreNode;
import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.CommitNotice;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log.ReadClass;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store's disk that is newer than the restored Raft log. */
final class StoreRestoreTest {
  private static final LogPartition PARTITION = new LogPartition(StoreCluster.TOPIC, 0);

  private final StoreCluster cluster = new StoreCluster(1, 3);
  private final BlockClient client = cluster.startClient("s0").getAgent();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesManifestsAndNoticesOnlyOfThePresentHistory(boolean restoresRaftLog) {
    appendPane(1);
    Runnable restore = cluster.backUpHistory();
    appendPane(2);
    cluster.stores.forEach(StoreNode::cutPower);
    if (restoresRaftLog) {
      restore.run();
    }

    // One store returns only after the log has passed its old position.
    cluster.stores.subList(0, 2).forEach(StoreNode::restartProcess);
    appendPane(3);
    appendPane(4);
    List<String> expected = new ArrayList<>();
    for (int pane = 1; pane <= 4; pane++) {
      expected.add("block " + pane);
      expected.addAll(Collections.nCopies(restoresRaftLog && pane == 2 ? 0 : 2, "derived " + pane));
    }
    for (int startCount = 0; startCount < 2; startCount++) {
      cluster.stores.forEach(StoreNode::restartProcess);
      cluster.scheduler.runFor(20_000);
      assertThat(readRecords()).containsExactlyInAnyOrderElementsOf(expected);
      cluster.stores.forEach(StoreNode::cutPower);
    }
  }

  @Test
  void crashAfterACompactionDropsNoManifest() {
    client.appendRecord(
        new LogPartition(StoreCluster.OTHER_TOPIC, 0),
        0,
        new byte[20_000],
        Callback.ignoreOutcome());
    appendPane(1);
    StoreNode store = cluster.stores.getFirst();
    String name = store.disk.listFiles().getFirst();
    cluster.changeTopic(StoreCluster.OTHER_TOPIC, _ -> Stream.of());
    cluster.scheduler.runFor(1_000);
    cluster.confirmsPositions = false;
    cluster.scheduler.runFor(60_000);
    cluster.stores.forEach(each -> each.process.killProcess());
    cluster.confirmsPositions = true;
    cluster.stores.forEach(StoreNode::restartProcess);
    cluster.scheduler.runFor(5_000);
    assertThat(readRecords()).containsExactlyInAnyOrder("block 1", "derived 1", "derived 1");
    assertThat(cluster.scheduler.runUntil(() -> !store.disk.listFiles().contains(name), 40_000))
        .isTrue();
  }

  private void appendPane(long timestampMillis) {
    for (byte[] value :
        List.of(
            new byte[100],
            InputRecordCodec.encodeNotice(new CommitNotice(new BlockSet())),
            InputRecordCodec.encodeManifest(
                new Manifest(
                    timestampMillis, new Seal(timestampMillis + 1, 1), new BlockSet(), 0)))) {
      client.appendRecord(PARTITION, timestampMillis, value, Callback.ignoreOutcome());
    }
    cluster.scheduler.runFor(3_000);
  }

  private List<String> readRecords() {
    LogCursor cursor = client.openCursor(PARTITION, new InputPosition(0, 0), ReadClass.REPLAY, 0);
    cluster.scheduler.runFor(1_000);
    List<String> records = new ArrayList<>();
    for (LogRecord record = cursor.pollRecord(); record != null; record = cursor.pollRecord()) {
      records.add((record.byteCount() == 100 ? "block " : "derived ") + record.timestampMillis());
    }
    cursor.close();
    return records;
  }
}
