package dev.ridethrough.worker.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.table.ShardReader;
import dev.ridethrough.core.table.TableRecord;
import dev.ridethrough.core.table.TableShards;
import dev.ridethrough.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log drops the overwritten changes of a table. */
class ShardCompactorTest {
  private static final UUID JOB_ID = new UUID(0, 0);
  private static final List<Integer> PARTITIONS = List.of(TableShards.COPIED_PARTITION);

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final TableFixture fixture = new TableFixture("");
  private final TableShards shards = TableShards.fromPlan(fixture.plan);
  private final LogPartition topic = Topics.getTableShard(JOB_ID, shards.getCopiedShard());

  /** Has {@code freeMemoryRatio} times the size of its table as free memory. */
  private final class CompactingAgent implements Agent {
    final Log log;
    final ShardReader<TablePartition> reader;
    final ShardCompactor compactor;
    final double freeMemoryRatio;

    CompactingAgent(NodeEnvironment environment, double freeMemoryRatio) {
      this.freeMemoryRatio = freeMemoryRatio;
      log = environment.log();
      IntFunction<TablePartition> factory =
          partition -> new TablePartition(() -> fixture.plan, partition, _ -> true);
      reader =
          new ShardReader<>(
              log, topic, Log.ReadClass.LIVE, () -> fixture.plan, PARTITIONS, factory);
      compactor = new ShardCompactor(environment, topic, PARTITIONS, () -> fixture.plan, factory);
    }

    @Override
    public int doWork() {
      if (compactor.isEncoding()) {
        return compactor.runStep() ? 1 : 0;
      }
      if (reader.runStep()) {
        return 1;
      }
      long tableBytes = reader.getSink(TableShards.COPIED_PARTITION).getRetainedBytes();
      compactor.compactIfDue(reader, PARTITIONS, bytes -> bytes <= freeMemoryRatio * tableBytes);
      return 0;
    }
  }

  @Test
  void trimsTheLogWithRoomForCopiesOfTheTable() {
    assertLogIsTrimmed(3);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.9, 1.5})
  void trimsTheLogWithoutRoomForASecondCopyOfTheTable(double freeMemoryRatio) {
    assertLogIsTrimmed(freeMemoryRatio);
  }

  private void assertLogIsTrimmed(double freeMemoryRatio) {
    List<Log> logs = new ArrayList<>();
    cluster.startProcess(
        "gateway",
        NodeIdentity.Role.GATEWAY,
        "rack",
        environment -> {
          logs.add(environment.log());
          return (Agent) () -> 0;
        });
    Log log = logs.getFirst();
    this.<Integer>awaitCall(callback -> log.createTopics(shards.listTopics(JOB_ID), callback));
    int versionCount = 4;
    for (int version = 1; version <= versionCount; version++) {
      appendChange(log, version);
    }

    CompactingAgent agent = runAgent("worker", freeMemoryRatio);

    assertThat(agent.reader.getVersion(TableShards.COPIED_PARTITION)).isEqualTo(versionCount);
    Log.OffsetRange range = awaitCall(callback -> agent.log.getOffsetRange(topic, callback));
    assertThat(range.startOffset()).as("startOffset of %s", range).isPositive();
    assertThat(agent.reader.getLatestSnapshots().get(TableShards.COPIED_PARTITION).generation())
        .isOne();
    assertThat(encodeTable(runAgent("later worker", freeMemoryRatio)))
        .containsExactlyElementsOf(encodeTable(agent));
  }

  private CompactingAgent runAgent(String id, double freeMemoryRatio) {
    CompactingAgent agent =
        cluster
            .startProcess(
                id,
                NodeIdentity.Role.WORKER,
                "rack",
                environment -> new CompactingAgent(environment, freeMemoryRatio))
            .getAgent();
    cluster.getScheduler().runFor(60_000);
    return agent;
  }

  private static List<byte[]> encodeTable(CompactingAgent agent) {
    VersionedTable table = agent.reader.getSink(TableShards.COPIED_PARTITION).openTable(0);
    assertThat(table.getKeyCount()).isEqualTo(20_000);
    return table.encodeKeys(0, table.getKeyCount());
  }

  /** Overwrites every row of the table. */
  private void appendChange(Log log, int version) {
    List<Long> offsets =
        fixture.encodeRows(0, 20_000, key -> version + ":" + key).stream()
            .map(record -> appendRecord(log, record))
            .toList();
    List<TableRecord.Change> changes = List.of(new TableRecord.Change(version, 0, offsets));
    appendRecord(
        log,
        new TableRecord.Publication(version - 1, version, offsets.getLast() + 1, 0, changes)
            .encodeRecord());
  }

  private long appendRecord(Log log, byte[] record) {
    return this.<Long>awaitCall(
        callback -> log.appendRecord(topic, 0, record, Log.AppendMode.IMMEDIATE, callback));
  }

  private <T> T awaitCall(Consumer<Callback<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    call.accept(Callback.of(result::complete, result::completeExceptionally));
    assertThat(cluster.getScheduler().runUntil(result::isDone, 10_000)).isTrue();
    return result.join();
  }
}
