package dev.ridethrough.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Delayed messages of a Kafka source, after a producer's pause or a reader's replacement. */
class SourceBacklogTest {
  private static final long PAUSE_MILLIS = 20_000;

  /** The delay and two read intervals. */
  private static final long NORMAL_LAG_MILLIS = 700;

  private SourceTopicModel topic = new SourceTopicModel(1, 1, "");

  @Test
  void countsADelayedMessageThatSharesAFetchWithMuchLaterOnes() {
    SourceTopicModel topic = new SourceTopicModel(1, 1, "", "allowed_lateness: 10s");
    topic.runProducers(20_000, 100);
    long delayedMillis = topic.getClockMillis() - 3_000;
    topic.runProducers(15_000);
    topic.closeWindows();

    topic.writeMessages(0, delayedMillis, delayedMillis + 1, 1);
    topic.writeMessages(0, topic.getClockMillis() - 4, topic.getClockMillis(), 1);
    topic.readTopic();

    assertThat(topic.getRejectedCount()).isZero();
    assertThat(topic.getLagMillis()).isLessThan(1_000);
  }

  @ParameterizedTest
  @CsvSource({"20000, 1", "20000, 4", "10000, 1"})
  void countsABacklogThatStartsWithAFastClock(long errorMillis, int messageCount) {
    long pauseMillis = pauseProducer();
    long fastMillis = pauseMillis + errorMillis;
    topic.writeMessages(0, fastMillis - messageCount, fastMillis, 1);
    topic.runProducers(800);
    for (long timeMillis = pauseMillis; timeMillis < topic.getClockMillis(); timeMillis += 500) {
      topic.writeMessages(0, timeMillis, timeMillis + 500, 100);
      topic.readTopic();
    }
    topic.runProducers(2_000, 100);

    assertThat(topic.getRejectedCount()).isZero();
    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void countsABacklogThatFollowsFastClocksBySeconds(int fastMessageCount) {
    long pauseMillis = pauseProducer();
    topic.runProducers(100L * fastMessageCount, 100);
    topic.runProducers(3_000);

    topic.writeMessages(0, pauseMillis, topic.getClockMillis(), 100);
    topic.readTopic();

    assertThat(topic.getRejectedCount()).isZero();
  }

  @Test
  void keepsUnreadHistoryOnTimeIfAFifthOfItsMessagesIsAnHourAhead() {
    topic.startBackfill();
    topic.setMaxReadCount(1_000);
    long startMillis = topic.getClockMillis() - 86_400_000;
    for (int index = 0; index < 10_000; index++) {
      long timeMillis = startMillis + index * 100L + (index % 5 == 0 ? 3_600_000 : 0);
      topic.writeMessages(0, timeMillis, timeMillis + 1, 1);
    }

    topic.runProducers(900);
    assertThat(topic.getWatermarkMillis()).isGreaterThan(startMillis + 800_000);
    topic.readTopic();

    assertThat(topic.getLateCount()).isZero();
  }

  @Test
  void countsAnUnreadBacklogAfterAReadThatIsAnHourAhead() {
    topic = new SourceTopicModel(1, 1, "", "mode: backfill");
    topic.startBackfill();
    topic.setMaxReadCount(1_000);
    long startMillis = topic.getClockMillis() - 86_400_000;
    topic.writeMessages(0, startMillis, startMillis + 100_000, 100);
    topic.writeMessages(0, startMillis + 3_700_000, startMillis + 3_800_000, 100);
    topic.writeMessages(0, startMillis + 200_000, startMillis + 500_000, 100);

    topic.runProducers(1_000);

    assertThat(topic.getRejectedCount()).isZero();
  }

  /** Each partition has two loads of the same 20 minutes, one after the other. */
  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "1, false", "3, false"})
  void countsEveryMessageOfAnUnorderedBacklog(int partitionCount, boolean isBackfill) {
    topic = new SourceTopicModel(1, partitionCount, "");
    if (isBackfill) {
      topic.startBackfill();
    }
    topic.setMaxReadCount(500);
    long startMillis = topic.getClockMillis() - 1_200_000;
    for (int load = 0; load < 2 * partitionCount; load++) {
      topic.writeMessages(load % partitionCount, startMillis, startMillis + 1_200_000, 400);
    }

    topic.runProducers(5_000);

    assertThat(topic.getLateCount()).isZero();
    assertThat(topic.getWatermarkMillis()).isGreaterThan(startMillis + 1_190_000);
  }

  @Test
  void closesTheWindowsOfAnOrderedBacklogWithGapsAsItIsRead() {
    topic.startBackfill();
    topic.setMaxReadCount(1_000);
    long startMillis = topic.getClockMillis() - 50_000 * 900_000L;
    topic.writeMessages(0, startMillis, topic.getClockMillis(), 900_000);

    topic.runProducers(1_000);

    assertThat(topic.getWatermarkMillis())
        .isBetween(startMillis + 9_990 * 900_000L, startMillis + 10_000 * 900_000L);
    assertThat(topic.getScannedCount()).isEqualTo(49_000);
  }

  @Test
  void holdsWindowsForAnOldUnreadMessageUntilAForcedWatermarkPassesIt() {
    topic.startBackfill();
    topic.setMaxReadCount(1_000);
    long startMillis = topic.getClockMillis() - 86_400_000;
    topic.writeMessages(0, startMillis, startMillis + 1_000_000, 100);
    topic.writeMessages(0, startMillis + 350_000, startMillis + 350_001, 1);
    topic.writeMessages(0, startMillis - 3_600_000, startMillis - 3_599_999, 1);
    topic.runProducers(300);
    assertThat(topic.getWatermarkMillis()).isLessThan(startMillis - 3_600_000);

    topic.forceFloor(startMillis);
    topic.runProducers(300);

    assertThat(topic.getWatermarkMillis()).isEqualTo(startMillis + 349_500);
  }

  @Test
  void scansNothingWhileALiveReaderFallsBehind() {
    topic.runProducers(1_000, 100);
    topic.setMaxReadCount(2);
    for (int step = 0; step < 6_000; step++) {
      topic.writeMessages(0, topic.getClockMillis(), topic.getClockMillis() + 100, 25);
      topic.readTopic();
    }

    assertThat(topic.getScannedCount()).isZero();
    assertThat(topic.getLateCount()).isZero();
  }

  @Test
  void closesWindowsASecondAfterTheOnlyMessageThatFollowsAPause() {
    pauseProducer();
    topic.runProducers(100, 100);
    long timeMillis = topic.getClockMillis();
    topic.runProducers(1_100);

    assertThat(topic.getWatermarkMillis()).isEqualTo(timeMillis - 500);
  }

  @Test
  void closesWindowsAtTheSecondReadThatFollowsAPause() {
    pauseProducer();
    topic.runProducers(300, 100);

    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS);
  }

  /** The new reader finds the message of second 70 at once, or it arrives a second later. */
  @ParameterizedTest
  @ValueSource(longs = {69_000, 70_000})
  void countsADelayedMessageOfARarePartitionAfterATakeover(long takeoverMillis) {
    topic = new SourceTopicModel(1, 2, "");
    long startMillis = topic.getClockMillis();
    topic.runProducers(takeoverMillis, 100, 10_000);
    topic.restartReader(0);
    topic.runProducers(89_000 - takeoverMillis, 100, 10_000);
    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS);

    topic.runProducers(5_000, 100);
    topic.writeMessages(1, startMillis + 90_000, startMillis + 90_001, 1);
    topic.runProducers(8_000, 100, 10_000);

    assertThat(topic.getRejectedCount()).isZero();
    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS);
  }

  /** The messages of seconds 64 and 68 are in one window, and the next is due at second 72. */
  @Test
  void holdsNoWindowForAMessageThatThePreviousReaderHasCommitted() {
    topic = new SourceTopicModel(1, 2, "");
    long timeMillis = topic.getClockMillis() + 68_000;
    topic.runProducers(67_900, 100, 4_000);
    topic.stopPeriodicReports();
    topic.runProducers(400, 100);
    topic.writeMessages(1, timeMillis, timeMillis + 1, 1);
    topic.runProducers(100, 100);
    topic.restartReader(0);
    topic.runProducers(2_600, 100);

    assertThat(topic.getWatermarkMillis()).isGreaterThanOrEqualTo(timeMillis + 2_000);
  }

  /** Returns the start of the pause. */
  private long pauseProducer() {
    topic.runProducers(6_000, 100);
    long pauseMillis = topic.getClockMillis();
    topic.runProducers(PAUSE_MILLIS);
    return pauseMillis;
  }
}
