package dev.ridethrough.simulation.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.Topics;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LostCommitTest {
  @Test
  @ExpectedToFail(
      value = "nothing lists the blocks of a commit that a user's Kafka has lost",
      withExceptions = AssertionError.class)
  void countsABatchWhoseCommitIsLostWhileAllGatewaysRestart() {
    IngestFixture fixture = new IngestFixture();
    var ledger = fixture.cluster.getBroker().findPartition(Topics.getLedger(IngestFixture.JOB_ID));
    long endOffset = ledger.getOffsetRange().endOffset();
    fixture.postHistory(null, 1);
    fixture.getGateway(0).killProcess();
    fixture.getGateway(1).killProcess();
    ledger.truncateTail(endOffset);
    fixture.startGateway(0);
    fixture.scheduler.runFor(2_000);
    fixture.postHistory(null, 2);
    fixture.awaitResult(fixture.closeWindows(0, IngestFixture.HISTORY_MILLIS + 10_000));
    assertThat(fixture.listCountedKeys()).containsExactlyInAnyOrder(0L, 1L);
  }
}
