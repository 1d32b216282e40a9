package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.CommittedSourceOffset.Truncation;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.runtime.kafka.SourcePosition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceCursorTest {
  private static final List<Truncation> EARLIER =
      List.of(new Truncation(1, 300), new Truncation(2, 150));

  private final SourceCursor cursor =
      createCursor(new CommittedSourceOffset(1, 200, 3, 0, EARLIER, false, false));

  /** A new leader lacks an epoch that has had no message. */
  @ParameterizedTest
  @CsvSource({"199, true", "200, false", "250, false"})
  void pausesBeforeTheFirstMessageOnlyIfAnEarlierOffsetIsLost(long commonEnd, boolean needsReset) {
    SourceCursor unread = createCursor(CommittedSourceOffset.fromLookup(0, 200, 3));

    unread.handleDivergence(new SourcePosition(commonEnd, 2), 4);
    cursor.handleDivergence(new SourcePosition(commonEnd, 2), 4);

    assertThat(unread.needsReset()).isEqualTo(needsReset);
    assertThat(unread.getPosition()).isEqualTo(new SourcePosition(Math.min(200, commonEnd), 2));
    assertThat(cursor.needsReset()).isTrue();
  }

  @Test
  void keepsAnEpochOnceRetentionHasEmptiedThePartition() {
    cursor.handleOffsetOutOfRange(200, 4);
    cursor.handleDivergence(new SourcePosition(150, 4), 5);

    assertThat(cursor.listTruncations()).contains(new Truncation(4, 200));
  }

  @Test
  void pausesAtAGapBeforeTheFirstMessage() {
    SourceCursor unread = createCursor(new CommittedSourceOffset(0, 0, null, 0));

    unread.handleOffsetOutOfRange(200, 0);

    assertThat(unread.findFailure()).contains("waits at offset=0", "before offset=200");
    assertThat(unread.needsCommit()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2, true", "3, false", "4, false"})
  void needsAResetAtAnExistingOffsetOnlyIfTheLeaderEpochWentBack(int epoch, boolean needsReset) {
    cursor.handleOffsetOutOfRange(200, epoch);

    assertThat(cursor.needsReset()).isEqualTo(needsReset);
  }

  @Test
  void fetchesNothingAfterACommittedTruncation() {
    SourceCursor truncated =
        createCursor(new CommittedSourceOffset(1, 100, 3, 0, EARLIER, true, false));

    assertThat(truncated.isFetchDue(System.nanoTime(), 1)).isFalse();
    assertThat(truncated.findFailure()).contains("truncated", "reset-source");
  }

  @Test
  void remembersHowFarItHadReadBeforeATruncation() {
    cursor.handleTruncation(new SourcePosition(100, 3), 4);
    assertThat(cursor.listTruncations())
        .containsExactly(new Truncation(1, 300), new Truncation(3, 200));
  }

  @Test
  void remembersNoTruncationIfNewMessagesCanHaveTheSameEpoch() {
    cursor.handleTruncation(new SourcePosition(0, null), 3);
    assertThat(cursor.listTruncations()).isEqualTo(EARLIER);
  }

  private static SourceCursor createCursor(CommittedSourceOffset offset) {
    return new SourceCursor(
        0,
        new SourceProgress.Partition(offset, TopicRanges.UNBOUNDED_OFFSET, null, 0),
        new CompactionPolicy(false, () -> false));
  }
}
