package dev.ridethrough.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.InputRecord;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.simulator.SimulatedBroker;
import dev.ridethrough.simulator.StoredPartition;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A user's Kafka loses acknowledged records right after an answer, and all gateways restart. */
class LostCommitTest {
  private static final long END_MILLIS = IngestFixture.HISTORY_MILLIS + 10_000;

  private final IngestFixture fixture = new IngestFixture();
  private final SimulatedBroker broker = fixture.cluster.getBroker();
  private final StoredPartition ledger =
      broker.findPartition(Topics.getLedger(IngestFixture.JOB_ID));
  private final long endOffset = ledger.getOffsetRange().endOffset();

  LostCommitTest() {
    broker.declareSilentTruncation();
  }

  @Test
  void detectsALostCommit() {
    fixture.postHistory(null, 1);
    restartWithTruncatedLedger();
    assertWindowCannotBeExact();
  }

  @Test
  @ExpectedToFail(
      value = "the window of a commit that a user's Kafka has lost is unavailable",
      withExceptions = AssertionError.class)
  void countsABatchWhoseCommitIsLostWhileAllGatewaysRestart() {
    fixture.postHistory(null, 1);
    restartWithTruncatedLedger();
    fixture.postHistory(null, 2);
    fixture.awaitResult(fixture.closeWindows(0, END_MILLIS));
    assertThat(fixture.listCountedKeys()).containsExactlyInAnyOrder(0L, 1L);
  }

  @Test
  void detectsALostCommitThatOnlyARepeatHasAcknowledged() {
    var batch = fixture.createBatch(IngestFixture.createHeaders("producer", 0), END_MILLIS - 1);
    var gateway = fixture.getGateway(0);
    Runnable removeListener =
        broker.addAppendListener(
            (partition, _) -> {
              if (SimulatedBroker.isInputPartition(partition)) {
                gateway.getLog().setBlockedRequestPartitions(SimulatedBroker::isInputPartition);
              }
            });
    var firstReply = fixture.sendBatch(0, batch);
    fixture.scheduler.runFor(1_000);
    removeListener.run();
    assertThat(firstReply).isNotDone();

    fixture.postBatch(1, batch);
    restartWithTruncatedLedger();
    assertWindowCannotBeExact();
  }

  @Test
  void acknowledgesNoRowOfASealedPaneAfterItsCloseIsLost() {
    fixture.postHistory(null, 1);
    fixture.awaitResult(fixture.closeWindows(0, END_MILLIS));
    assertThat(fixture.runAndGetSealed(500)).isEqualTo(END_MILLIS);
    restartWithTruncatedLedger();
    assertThat(fixture.postHistory(null, 2)).containsExactly(Rejection.Reason.LATE);
  }

  @Test
  @ExpectedToFail(
      value = "the log equals one that never received the batch",
      withExceptions = AssertionError.class)
  void detectsThatLedgerAndInputHaveBothLostABatch() {
    fixture.postHistory(null, 1);
    broker.listPartitions().stream()
        .filter(SimulatedBroker::isInputPartition)
        .forEach(partition -> broker.findPartition(partition).truncateTail(0));
    restartWithTruncatedLedger();
    assertWindowCannotBeExact();
  }

  private void restartWithTruncatedLedger() {
    fixture.getGateway(0).killProcess();
    fixture.getGateway(1).killProcess();
    ledger.truncateTail(endOffset);
    fixture.startGateway(0);
    fixture.scheduler.runFor(2_000);
  }

  private void assertWindowCannotBeExact() {
    fixture.postHistory(null, 2);
    fixture.awaitResult(fixture.closeWindows(0, END_MILLIS));
    assertThat(fixture.runAndGetSealed(500)).isEqualTo(END_MILLIS);
    assertThat(IntStream.range(0, fixture.plan.layout().logPartitionCount()))
        .as("log partitions")
        .anyMatch(this::listsMissingBlock);
  }

  private boolean listsMissingBlock(int logPartition) {
    BlockSet listed = new BlockSet();
    BlockSet stored = new BlockSet();
    for (InputRecord record : fixture.listInputRecords(logPartition)) {
      if (record instanceof Manifest manifest) {
        listed.addAll(manifest.blocks());
      } else if (record instanceof Block block) {
        stored.addBlock(block);
      }
    }
    return listed.findPanesMissingFrom(stored).containsTime(END_MILLIS - 1);
  }
}
