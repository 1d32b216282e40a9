package dev.ridethrough.simulation.ingest;

import static dev.ridethrough.simulation.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.simulation.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.gateway.ingest.IngestReply;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What `ridethrough ingest` sends when it repeats a load without its progress directory. */
class ExpiredAnswerTest {
  private final IngestFixture fixture = new IngestFixture();

  @Test
  @ExpectedToFail(
      value = "a counted batch is answered as late once its first answer has expired",
      withExceptions = AssertionError.class)
  void repeatsAnswerOfCountedBatchAfterItsWindowHasClosed() {
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("file-a", 0), HISTORY_MILLIS);
    IngestReply firstReply = fixture.postBatch(0, batch);
    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS + 3_600_000));
    expireAnswers();

    assertThat(fixture.postBatch(0, batch)).isEqualTo(firstReply);
  }

  @Test
  void countsBatchOfOpenWindowOnceAfterItsAnswerHasExpired() {
    IngestFixture.Batch batch =
        fixture.createBatch(createHeaders("file-a", 0), HISTORY_MILLIS + 3_601_000);
    IngestReply firstReply = fixture.postBatch(0, batch);
    expireAnswers();

    assertThat(fixture.postBatch(1, batch)).isEqualTo(firstReply);
    assertThat(fixture.listCountedKeys()).containsOnlyOnce(batch.firstKey());
  }

  private void expireAnswers() {
    // Only the time in which the ledger takes entries counts towards the 10 minutes.
    for (int step = 0; step < 1_400; step++) {
      fixture.postHistory(null, 3_601);
      fixture.scheduler.runFor(500);
    }
  }
}
