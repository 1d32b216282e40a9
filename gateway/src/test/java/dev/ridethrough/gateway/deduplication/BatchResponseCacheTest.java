package dev.ridethrough.gateway.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BatchResponse;
import dev.ridethrough.gateway.batch.RowValidity;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BatchResponseCacheTest {
  private static final long PANE_END_MILLIS = 60_000;
  private static final BatchResponse VALID =
      new BatchResponse(AcceptedRange.ALL, new RowValidity(2, 0));
  private static final BatchResponse INVALID =
      new BatchResponse(AcceptedRange.ALL, new RowValidity(2, 1));

  private final BatchResponseCache archive = new BatchResponseCache();
  private long nextBatchId;

  @Test
  void keepsOlderAnswerWithInvalidRowsUntilItsPanesAreFinal() {
    addAnswers(INVALID, 1, 0);
    addAnswers(VALID, 50_000, PANE_END_MILLIS - 1);
    assertThat(archive.findAnswer(0)).isEqualTo(INVALID);
    assertThat(archive.findAnswer(1)).isNull();

    addAnswers(VALID, 1, PANE_END_MILLIS);

    assertThat(archive.findAnswer(0)).isNull();
  }

  @Test
  @ExpectedToFail(value = "the archive is bounded", withExceptions = AssertionError.class)
  void keepsEveryAnswerWithInvalidRowsOfAnOpenPane() {
    addAnswers(
        INVALID,
        BatchResponseCache.MAX_ANSWER_COUNT + BatchResponseCache.MAX_OLDER_ANSWER_COUNT + 1,
        0);

    assertThat(archive.findAnswer(0)).isEqualTo(INVALID);
  }

  private void addAnswers(BatchResponse answer, int count, long finalMillis) {
    for (int index = 0; index < count; index++) {
      archive.addAnswer(nextBatchId++, answer, PANE_END_MILLIS, finalMillis);
    }
  }
}
