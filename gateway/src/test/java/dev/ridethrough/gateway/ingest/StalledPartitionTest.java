package dev.ridethrough.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A busy partition is silent for 6 s, and then gets one message whose time matches the clock. */
class StalledPartitionTest {
  private final SourceTopicModel topic = new SourceTopicModel(1, 2, "");
  private long stallMillis;

  @BeforeEach
  void writeMessageAfterStall() {
    topic.runProducers(6_000, 100, 100);
    stallMillis = topic.getClockMillis();
    topic.runProducers(6_000, 0, 100);
    topic.writeMessages(0, topic.getClockMillis(), topic.getClockMillis() + 1, 1);
  }

  @Test
  void holdsWindowsForBacklogThatFollows() {
    topic.runProducers(700, 0, 100);
    topic.writeMessages(0, stallMillis, topic.getClockMillis(), 100);
    topic.runProducers(1_000, 100, 100);

    assertThat(topic.getLateCount()).isZero();
    assertThat(topic.getLagMillis()).isLessThan(1_000);
  }

  @Test
  void advancesToMessageIfNoBacklogFollows() {
    topic.runProducers(1_200, 0, 100);

    assertThat(topic.getWatermarkMillis()).isGreaterThan(stallMillis + 5_000);
  }
}
