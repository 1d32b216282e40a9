package dev.ridethrough.worker;

import static dev.ridethrough.simulator.StoredPartition.LEADER_INDEX;
import static dev.ridethrough.simulator.StoredPartition.REPLICA_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.CommitNotice;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.block.Series;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.ForwardingCursor;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.ForwardingLog;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.simulator.RecordDefect;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedBroker;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.table.WorkerTables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two panes. Each batch has another power of two as its row count, so a sum identifies a set. */
class LogScanTest {
  private static final JobPlan PLAN = CountingPlan.PLAN;
  private static final InputRecordCodec CODEC = new InputRecordCodec(PLAN);
  private static final UUID JOB_ID = new UUID(1, 2);
  private static final LogPartition INPUT = Topics.getInput(JOB_ID, 0);
  private static final long PANE_MILLIS = 1_000;

  private static final byte[] FIRST = encodeBlock(0, 1, 0, 1);
  private static final byte[] UNCOMMITTED = encodeBlock(0, 1, 1, 2);
  private static final byte[] UNNOTICED = encodeBlock(0, 1, 2, 4);
  private static final byte[] RETRY_OF_FIRST = encodeBlock(0, 2, 0, 1);
  private static final byte[] AFTER_CLOSE = encodeBlock(0, 2, 1, 8);
  private static final byte[] EARLY = encodeBlock(1, 1, 0, 16);
  private static final byte[] LAST = encodeBlock(1, 1, 1, 32);
  private static final int COMMITTED_ROW_COUNT = 1 + 4 + 16 + 32;
  private static final List<byte[]> RECORDS =
      List.of(
          FIRST,
          encodeNotice(FIRST),
          UNCOMMITTED,
          UNNOTICED,
          EARLY,
          RETRY_OF_FIRST,
          encodeManifest(0, FIRST, UNNOTICED, RETRY_OF_FIRST),
          AFTER_CLOSE,
          encodeNotice(EARLY),
          LAST,
          encodeManifest(1, EARLY, LAST));

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final SimulatedBroker broker = cluster.getBroker();
  private final PartitionState state =
      new PartitionState(PLAN, OperatorPlan.listOperators(PLAN), 0, 0, _ -> {});
  private NodeEnvironment environment;
  private ControlClient control;
  private LogScan scan;
  private boolean isCursorBehind;
  private int cursorCount;

  LogScanTest() {
    Topics.listJobTopics(JOB_ID, 1).forEach(broker::createTopic);
    cluster.startProcess(
        "worker",
        Role.WORKER,
        "rack-0",
        processEnvironment -> {
          environment = observeCursors(processEnvironment);
          control = new ControlClient(processEnvironment);
          return () ->
              control.doWork()
                  + (scan == null
                      ? 0
                      : scan.readRecords(environment.clock().getNanos(), () -> true));
        });
    scheduler.runFor(100);
    appendControlRecord(new ControlRecord.JobSubmitted(JOB_ID, "", PLAN));
    openScan();
  }

  static IntStream listOffsets() {
    return IntStream.range(0, RECORDS.size());
  }

  @Test
  void reportsPaneAsLostIfItsManifestOmitsNoticedBlock() {
    appendRecords(List.of(encodeNotice(UNCOMMITTED)));
    appendRecords(RECORDS);

    assertSealed(16 + 32, TimeRanges.of(0, PANE_MILLIS));
  }

  @Test
  void aggregatesOnlyNoticedBlocksBeforeManifest() {
    appendRecords(RECORDS.subList(0, RECORDS.indexOf(RETRY_OF_FIRST)));
    scheduler.runFor(1_000);

    assertThat(state.countLiveRows()).isEqualTo(1);
    assertThat(scan.getSealedTimeMillis()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listOffsets")
  void resumesWithNewScanWithoutRepair(int offset) {
    for (int replicaIndex = LEADER_INDEX + 1; replicaIndex < REPLICA_COUNT; replicaIndex++) {
      for (int skippedOffset = 0; skippedOffset < RECORDS.size(); skippedOffset++) {
        setDefect(replicaIndex, skippedOffset, RecordDefect.SKIPPED);
      }
    }
    appendRecords(RECORDS.subList(0, offset));
    scheduler.runFor(100);

    scan.close();
    openScan();
    appendRecords(RECORDS.subList(offset, RECORDS.size()));

    assertSealed(COMMITTED_ROW_COUNT, TimeRanges.EMPTY);
  }

  @ParameterizedTest
  @MethodSource("listOffsets")
  void acceptsRepeatedRecordsInAnyOrder(int seed) {
    List<byte[]> records = new ArrayList<>(RECORDS);
    records.addAll(RECORDS);
    Collections.shuffle(records, new Random(seed));
    appendRecords(records);

    assertSealed(COMMITTED_ROW_COUNT, TimeRanges.EMPTY);
  }

  @ParameterizedTest
  @MethodSource("listOffsets")
  void readsRecordThatLeaderSkipsFromAnotherReplica(int offset) {
    setDefect(LEADER_INDEX, offset, RecordDefect.SKIPPED);
    appendRecords(RECORDS);

    assertSealed(COMMITTED_ROW_COUNT, TimeRanges.EMPTY);
  }

  @Test
  void readsTheOnlyIntactCopyOfEveryRecord() {
    for (int offset = 0; offset < RECORDS.size(); offset++) {
      setDefect(offset % REPLICA_COUNT, offset, RecordDefect.CORRUPT);
      setDefect((offset + 1) % REPLICA_COUNT, offset, RecordDefect.SKIPPED);
    }
    appendRecords(RECORDS);

    assertSealed(COMMITTED_ROW_COUNT, TimeRanges.EMPTY);
  }

  @Test
  void discardsOnlyPaneOfLostBlock() {
    appendRecords(RECORDS.stream().filter(record -> record != UNNOTICED).toList());

    assertSealed(16 + 32, TimeRanges.of(0, PANE_MILLIS));
  }

  @Test
  void opensNoFurtherCursorWhileItsCursorIsBehind() {
    isCursorBehind = true;
    appendControlRecord(new ControlRecord.JobClosed(JOB_ID, PANE_MILLIS, false, null));

    scheduler.runFor(5_000);
    assertThat(cursorCount).isOne();

    isCursorBehind = false;
    scheduler.runFor(1_000);
    assertThat(cursorCount).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsNoPaneWhileItsCursorIsBehind(boolean doesBlockArrive) {
    isCursorBehind = true;
    appendRecords(RECORDS.stream().filter(record -> record != UNNOTICED).toList());
    scheduler.runFor(30_000);
    assertThat(scan.getSealedTimeMillis()).isZero();

    if (doesBlockArrive) {
      appendRecords(List.of(UNNOTICED));
      scheduler.runFor(100);
    }
    isCursorBehind = false;

    assertSealed(
        doesBlockArrive ? COMMITTED_ROW_COUNT : 16 + 32,
        doesBlockArrive ? TimeRanges.EMPTY : TimeRanges.of(0, PANE_MILLIS));
  }

  private NodeEnvironment observeCursors(NodeEnvironment node) {
    ForwardingLog log =
        new ForwardingLog(node.log()) {
          @Override
          protected LogCursor wrapCursor(
              LogPartition partition, ReadClass readClass, LogCursor cursor) {
            cursorCount++;
            return new ForwardingCursor(cursor) {
              @Override
              public boolean isBehind() {
                return isCursorBehind;
              }
            };
          }
        };
    return new NodeEnvironment(
        node.identity(),
        node.clock(),
        node.random(),
        log,
        node.transport(),
        node.tasks(),
        node.memory());
  }

  private void assertSealed(long expectedRowCount, TimeRanges expectedLostPanes) {
    appendControlRecord(
        new ControlRecord.JobClosed(
            JOB_ID, 2 * PANE_MILLIS, false, List.of((long) RECORDS.size())));
    scheduler.runUntil(() -> scan.getSealedTimeMillis() == 2 * PANE_MILLIS, 120_000);
    assertThat(scan.getSealedTimeMillis()).isEqualTo(2 * PANE_MILLIS);
    assertThat(state.getBacklog().findLostPanes()).isEqualTo(expectedLostPanes);
    assertThat(state.countLiveRows()).isEqualTo(expectedRowCount);
  }

  private void openScan() {
    JobState job = control.getState().findJob(JOB_ID);
    scan =
        new LogScan(
            environment,
            job,
            CODEC,
            new WorkerTables(environment, job),
            0,
            ReadClass.LIVE,
            new ReadCounters(),
            List.of(state.getLiveAssembler()));
  }

  private void setDefect(int replicaIndex, long offset, RecordDefect defect) {
    broker.findPartition(INPUT).setDefect(replicaIndex, offset, defect);
  }

  private void appendRecords(List<byte[]> records) {
    records.forEach(record -> broker.appendRecord(INPUT, 0, record));
  }

  private void appendControlRecord(ControlRecord record) {
    broker.appendRecord(Topics.CONTROL, 0, record.encodeRecord());
    scheduler.runFor(100);
  }

  /** The row count is also the batch ID. */
  private static byte[] encodeBlock(int paneIndex, long writerId, long sequence, int rowCount) {
    long startMillis = paneIndex * PANE_MILLIS;
    RowBatch rows =
        RowBatch.fromRows(PLAN, Collections.nCopies(rowCount, List.of(0L, startMillis)));
    byte[] block =
        new BlockEncoder(PLAN).encodeBlocks(rows, rowCount, Long.MAX_VALUE).getFirst().bytes();
    InputRecordCodec.labelBlock(
        block, new Series(startMillis, startMillis + PANE_MILLIS, writerId), sequence);
    return block;
  }

  private static byte[] encodeNotice(byte[]... blocks) {
    return InputRecordCodec.encodeNotice(new CommitNotice(createBlockSet(blocks)));
  }

  private static byte[] encodeManifest(int paneIndex, byte[]... blocks) {
    Seal seal = new Seal((paneIndex + 1) * PANE_MILLIS, 0);
    return InputRecordCodec.encodeManifest(
        new Manifest(paneIndex * PANE_MILLIS, seal, createBlockSet(blocks), 0));
  }

  private static BlockSet createBlockSet(byte[]... blocks) {
    BlockSet blockSet = new BlockSet();
    for (byte[] block : blocks) {
      blockSet.addBlock((Block) CODEC.decodeRecord(block));
    }
    return blockSet;
  }
}
