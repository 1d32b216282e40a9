package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.CommittedSourceOffset.Truncation;
import dev.ridethrough.runtime.kafka.SourcePosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceCursorTest {
  private static final List<Truncation> EARLIER =
      List.of(new Truncation(1, 300), new Truncation(2, 150));

  private final SourceCursor cursor =
      new SourceCursor(0, new CommittedSourceOffset(1, 200, 3, 0, EARLIER));

  @Test
  void reportsAGapBeforeTheFirstMessage() {
    SourceCursor unread = new SourceCursor(0, new CommittedSourceOffset(0, 0, null, 0));
    unread.skipLostOffsets("topic", new SourcePosition(200, null), 0);
    assertThat(unread).extracting("gap").asString().contains("lost offset=0", "at offset=200");
  }

  @Test
  void remembersHowFarItHadReadBeforeATruncation() {
    cursor.skipLostOffsets("topic", new SourcePosition(100, 3), 4);
    assertThat(cursor.listTruncations())
        .containsExactly(new Truncation(1, 300), new Truncation(3, 200));
  }

  @Test
  void remembersNoTruncationIfNewMessagesCanHaveTheSameEpoch() {
    cursor.skipLostOffsets("topic", new SourcePosition(0, null), 3);
    assertThat(cursor.listTruncations()).isEqualTo(EARLIER);
  }
}
