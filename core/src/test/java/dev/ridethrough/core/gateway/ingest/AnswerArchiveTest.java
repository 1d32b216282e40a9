package dev.ridethrough.core.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AnswerArchiveTest {
  private static final long PANE_END_MILLIS = 60_000;
  private static final BatchAnswer VALID =
      new BatchAnswer(AcceptedRange.ALL, new RowValidity(2, 0));
  private static final BatchAnswer INVALID =
      new BatchAnswer(AcceptedRange.ALL, new RowValidity(2, 1));

  private final AnswerArchive archive = new AnswerArchive();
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
        INVALID, AnswerArchive.MAX_ANSWER_COUNT + AnswerArchive.MAX_OLDER_ANSWER_COUNT + 1, 0);

    assertThat(archive.findAnswer(0)).isEqualTo(INVALID);
  }

  private void addAnswers(BatchAnswer answer, int count, long finalMillis) {
    for (int index = 0; index < count; index++) {
      archive.addAnswer(nextBatchId++, answer, PANE_END_MILLIS, finalMillis);
    }
  }
}
