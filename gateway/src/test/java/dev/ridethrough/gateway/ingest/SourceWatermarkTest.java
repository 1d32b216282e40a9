package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.simulator.Scheduler.START_EPOCH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import dev.ridethrough.gateway.ingest.SourceTopicModel.Hold;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "readerCount={0}")
@ValueSource(ints = {1, 3})
class SourceWatermarkTest {
  private static final long DELAY_MILLIS = 500;
  private static final long LONGEST_PAUSE_MILLIS = 599_000;

  /** The delay and two read intervals. */
  private static final long NORMAL_LAG_MILLIS = 700;

  private final int readerCount;
  private SourceTopicModel topic;

  SourceWatermarkTest(int readerCount) {
    this.readerCount = readerCount;
    topic = new SourceTopicModel(readerCount, 3, "");
  }

  @Test
  void excludesTheTimeWithoutLagFromAHold() {
    topic.runProducers(60_000, 100, 100);
    long stopMillis = topic.getClockMillis();
    while (topic.getClockMillis() < stopMillis + 10_000) {
      topic.writeMessages(0, stopMillis, stopMillis + 1, 1);
      topic.runProducers(100, 0, 100);
    }
    assertThat(topic.findHold().partitionIndex()).isZero();
    assertThat(topic.findHold().sinceMillis()).isBetween(stopMillis, stopMillis + 2_000);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "1000, false", "1000, true"})
  void holdsForAPausedBusyPartition(long intervalMillis, boolean restartsReader) {
    topic.runProducers(6_000, intervalMillis, 100);
    long pauseMillis = topic.getClockMillis();
    for (int half = 0; half < 2; half++) {
      topic.runProducers(LONGEST_PAUSE_MILLIS / 2, 0, 100);
      if (restartsReader) {
        topic.restartReader(0);
      }
    }
    topic.readTopic();
    assertThat(topic.findHold()).isEqualTo(new Hold(0, HoldReason.SILENT, pauseMillis + 100));
    topic.writeMessages(0, pauseMillis, topic.getClockMillis(), intervalMillis);
    topic.runProducers(2_000, 100, 100);
    assertThat(topic.getLateCount()).isZero();
    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS);
    assertThat(topic.findHold()).isNull();
  }

  @Test
  void holdsForAPausedTopicOfRarePartitionsWhoseBacklogsArriveApart() {
    topic.runProducers(60_000, 5_000, 6_000, 7_000);
    long pauseMillis = topic.getClockMillis();
    topic.runProducers(LONGEST_PAUSE_MILLIS);
    assertThat(topic.findHold()).isEqualTo(new Hold(0, HoldReason.TOPIC_SILENT, pauseMillis + 100));
    for (int partition = 0; partition < 3; partition++) {
      topic.writeMessages(partition, pauseMillis, topic.getClockMillis(), 5_000);
      topic.runProducers(400);
    }
    assertThat(topic.getLateCount()).isZero();
  }

  @Test
  void recognizesRandomArrivalsOfOneMessageASecond() {
    for (int seed = 0; seed < 50; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      topic = new SourceTopicModel(readerCount, 2, "");
      for (int step = 0; step < 600; step++) {
        topic.runProducers(100, random.nextInt(10) == 0 ? 100 : 0, 100);
      }
      topic.runProducers(30_000, 0, 100);
      assertThat(topic.getLagMillis()).as("seed=%d", seed).isGreaterThan(30_000);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 10_000, 60_000})
  void passesRareAndEmptyPartitions(long intervalMillis) {
    // Reading a long history at once does not make a partition busy.
    topic.writeMessages(1, HISTORY_MILLIS, START_EPOCH_MILLIS, intervalMillis);
    topic.runProducers(11_000, 100, intervalMillis);
    for (int step = 0; step < 2_000; step++) {
      topic.runProducers(100, 100, intervalMillis);
      assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS + 1_000);
    }
  }

  @Test
  void passesABusyPartitionThatHasBecomeRare() {
    topic.runProducers(60_000, 100, 100);
    topic.runProducers(65_000, 100, 10_000);
    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS + 1_000);
  }

  @ParameterizedTest
  @CsvSource({"'', 600000, 0", "'', 600000, 100", "'idle_timeout: 5s', 5000, 0"})
  void stopsHoldingAtTheIdleTimeoutInSpiteOfARestart(
      String setting, long timeoutMillis, long otherIntervalMillis) {
    topic = new SourceTopicModel(readerCount, 2, setting);
    topic.runProducers(6_000, 100, 100);
    topic.runProducers(timeoutMillis - 500, 0, otherIntervalMillis);
    assertThat(topic.getLagMillis()).isGreaterThanOrEqualTo(timeoutMillis - 500);
    topic.restartReader(0);
    topic.runProducers(1_000, 0, otherIntervalMillis);
    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotCountAnOutageAsSilence(boolean restartsReader) {
    topic.runProducers(6_000, 100, 100);
    topic.readTopic();
    long outageMillis = topic.getClockMillis();
    if (restartsReader) {
      topic.restartReader(3_600_000);
    } else {
      topic.advanceClock(3_600_000);
    }
    topic.runProducers(30_000);
    topic.writeMessages(0, outageMillis, topic.getClockMillis(), 1_000);
    topic.readTopic();
    assertThat(topic.getLateCount()).isZero();
  }

  @Test
  void holdsForAnOpenTransactionInAnIdlePartitionBeyondTheTimeout() {
    topic.runProducers(6_000, 100);
    topic.setTransactionOpen(1, true);
    topic.runProducers(100, 100, 100);
    long startMillis = topic.getClockMillis();
    topic.runProducers(900_000, 100);
    assertThat(topic.findHold())
        .isEqualTo(new Hold(1, HoldReason.OPEN_TRANSACTION, startMillis + 100));
    topic.setTransactionOpen(1, false);
    topic.runProducers(11_000, 100);
    assertThat(topic.getLateCount()).isZero();
    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"transaction, 45000", "reader, 45000", "producer, 45000", "reader, 70000"})
  void keepsTheBacklogOfAnOutageOnTimeInSpiteOfFastClocks(String outage, long errorMillis) {
    topic = new SourceTopicModel(readerCount, 1, "");
    topic.setMaxReadCount(777);
    runMeters(5_000, errorMillis);
    long outageMillis = topic.getClockMillis();
    topic.setTransactionOpen(0, outage.equals("transaction"));
    switch (outage) {
      case "transaction" -> runMeters(20_000, errorMillis);
      case "reader" -> topic.restartReader(20_000);
      default -> topic.runProducers(20_000);
    }
    topic.setTransactionOpen(0, false);
    long timeMillis = outage.equals("transaction") ? topic.getClockMillis() : outageMillis;
    for (; timeMillis < topic.getClockMillis(); timeMillis += 200) {
      writeReadings(timeMillis, errorMillis);
      if (outage.equals("producer")) {
        topic.readTopic();
      }
    }
    runMeters(10_000, errorMillis);

    // Only a backlog that is in Kafka can hold windows.
    assertThat(outage.equals("producer") ? topic.getRejectedCount() : topic.getLateCount())
        .isZero();
    assertThat(topic.getLagMillis()).isBetween(DELAY_MILLIS, NORMAL_LAG_MILLIS + 200);
  }

  @Test
  void closesOnTimeAtALowRateInSpiteOfFastClocks() {
    assertOnTimeAtALowRate(0);
  }

  @Test
  void closesOnTimeAtALowRateInSpiteOfFastAndSlowClocks() {
    assertOnTimeAtALowRate(2_000);
  }

  private void assertOnTimeAtALowRate(long slowClockLagMillis) {
    topic = new SourceTopicModel(readerCount, 1, "");
    assertOnTimeFromMessage(0, slowClockLagMillis);
    topic.runProducers(20_000);
    assertOnTimeFromMessage(20, slowClockLagMillis);
  }

  private void assertOnTimeFromMessage(int firstIndex, long slowClockLagMillis) {
    for (int index = 0; index < 200; index++) {
      long timeMillis = topic.getClockMillis() + (index % 20 < 18 ? 0 : 45_000);
      timeMillis -= index % 20 == 5 ? slowClockLagMillis : 0;
      topic.writeMessages(0, timeMillis, timeMillis + 1, 1);
      topic.readTopic();
      if (index >= firstIndex && index % 20 == 10) {
        assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS + 500);
      }
      topic.runProducers(400);
    }
  }

  /** Meters 50 to 53 of 100 are 50, 40, 30 and 20 s fast. The pause starts after each meter. */
  @Test
  void countsTheBacklogOfAPauseInSpiteOfUnequallyFastClocks() {
    for (int pauseIndex = 300; pauseIndex < 400; pauseIndex++) {
      topic = new SourceTopicModel(readerCount, 1, "");
      long startMillis = topic.getClockMillis();
      for (int index = 0; index < 1_400; index++) {
        int meterId = index % 100;
        long skewMillis = meterId >= 50 && meterId < 54 ? (55 - meterId) * 10_000L : 0;
        long timeMillis = startMillis + index * 50L;
        topic.writeMessages(0, timeMillis + skewMillis, timeMillis + skewMillis + 1, 1);
        if (timeMillis >= topic.getClockMillis() || index % 8 == 5) {
          topic.readTopic();
        }
        if (index == pauseIndex) {
          topic.runProducers(40_000);
        }
      }
      assertThat(topic.getRejectedCount()).as("pauseIndex=%d", pauseIndex).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsABacklogThatStartsWithClocksThatAreFastByThePause(boolean restartsReader) {
    topic = new SourceTopicModel(readerCount, 1, "");
    runMeters(5_000, 50_000);
    long pauseMillis = topic.getClockMillis();
    topic.runProducers(20_000);
    if (restartsReader) {
      topic.restartReader(0);
    }
    topic.writeMessages(0, pauseMillis + 20_000, pauseMillis + 20_004, 1);
    topic.readTopic();
    topic.writeMessages(0, pauseMillis, topic.getClockMillis(), 10);
    runMeters(2_000, 50_000);
    assertThat(topic.getRejectedCount()).isZero();
    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS);
  }

  @Test
  void countsABacklogThatStartsWithTheFirstMessageOfAFastClock() {
    topic = new SourceTopicModel(readerCount, 1, "");
    topic.runProducers(6_000, 100);
    long pauseMillis = topic.getClockMillis();
    topic.runProducers(20_000);
    topic.runProducers(100, 100);
    topic.readTopic();
    topic.writeMessages(0, pauseMillis, topic.getClockMillis(), 100);
    topic.readTopic();
    assertThat(topic.getLateCount()).isZero();
  }

  /** No two messages of the fast meter are adjacent until the backlog puts them in one read. */
  @ParameterizedTest
  @CsvSource({"10, 45000", "100, 5000"})
  void countsABacklogInSpiteOfOneFastClock(int meterCount, long errorMillis) {
    topic = new SourceTopicModel(readerCount, 1, "");
    long startMillis = topic.getClockMillis();
    for (int index = 0; index < 1_000; index++) {
      long timeMillis = startMillis + index * 100L;
      long eventTimeMillis = timeMillis + (index % meterCount == 0 ? errorMillis : 0);
      topic.writeMessages(0, eventTimeMillis, eventTimeMillis + 1, 1);
      if (timeMillis >= topic.getClockMillis() || index % 25 == 5) {
        topic.readTopic();
      }
      if (index == 295) {
        topic.runProducers(30_000);
      }
    }
    assertThat(topic.getRejectedCount()).isZero();
    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS);
  }

  @Test
  void countsABacklogWithFastClocksAfterRestartsDuringAPause() {
    topic = new SourceTopicModel(readerCount, 1, "");
    runMeters(5_000, 45_000);
    topic.runProducers(200, 100);
    long timeMillis = topic.getClockMillis();
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      topic.runProducers(30_000);
      topic.restartReader(0);
    }
    for (; timeMillis < topic.getClockMillis(); timeMillis += 1_000) {
      writeReadings(timeMillis, 45_000);
      topic.readTopic();
    }
    assertThat(topic.getRejectedCount()).isZero();
  }

  @Test
  void keepsASparsePartitionCloseToALargeBacklog() {
    topic = new SourceTopicModel(readerCount, 2, "", "max_log_size: 64MiB\n  log_partitions: 1");
    topic.startBackfill();
    topic.setMaxReadCount(10_000);
    topic.writeMessages(0, HISTORY_MILLIS, HISTORY_MILLIS + 5_000_000, 10);
    topic.writeMessages(1, HISTORY_MILLIS, HISTORY_MILLIS + 5_000_000, 1_000);
    for (int step = 0; step < 60; step++) {
      topic.readTopic();
      assertThat(topic.getNextOffset(1) * 100 - topic.getNextOffset(0)).isLessThan(100_000);
    }
    assertThat(topic.getNextOffset(0)).isEqualTo(500_000);
  }

  @Test
  void holdsForAProducerThatPausesDuringAnUpgradeFromFormat1() {
    topic.runProducers(6_000, 100, 100);
    topic.readTopic();
    long pauseMillis = topic.getClockMillis();
    topic.downgradeState();
    topic.runProducers(18_000);
    topic.writeMessages(0, pauseMillis, topic.getClockMillis(), 100);
    topic.readTopic();
    assertThat(topic.getLateCount()).isZero();
  }

  @Test
  void holdsForThePausedProducerOfARecreatedTopic() {
    topic.runProducers(6_000, 100, 100);
    topic.readTopic();
    long pauseMillis = topic.getClockMillis();
    topic.recreateTopic();
    topic.runProducers(15_000);
    topic.writeMessages(0, pauseMillis, topic.getClockMillis(), 100);
    topic.runProducers(15_000, 100);
    topic.writeMessages(1, pauseMillis, topic.getClockMillis(), 100);
    topic.runProducers(2_000, 100, 100);
    assertThat(topic.getLateCount()).isZero();
    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS);
  }

  @Test
  void countsADelayedMessageOfARarePartition() {
    topic.runProducers(65_000, 100, 10_000);
    long eventTimeMillis = topic.getClockMillis();
    topic.runProducers(3_000, 100);
    topic.writeMessages(1, eventTimeMillis, eventTimeMillis + 1, 1);
    topic.readTopic();
    assertThat(topic.getRejectedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void countsAnOverdueMessageOfARarePartitionWithoutAHold(int meterCount) {
    topic.readTopic();
    long startMillis = topic.getClockMillis();
    for (int second = 0; second < 150; second++) {
      if (second % 30 < 4 * meterCount && second % 30 % 4 == 0) {
        topic.writeMessages(1, topic.getClockMillis(), topic.getClockMillis() + 1, 1);
      }
      topic.runProducers(1_000, 100);
      if (second > 0) {
        assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS + 1_000);
      }
    }
    topic.runProducers(100_000, 100);
    Hold hold = topic.findHold();
    topic.writeMessages(1, startMillis + 150_000, topic.getClockMillis(), 30_000);
    topic.readTopic();
    assertThat(topic.getRejectedCount()).isZero();
    assertThat(hold).isNull();
  }

  @Test
  void closesOnTimeAfterAPeriodicSenderStops() {
    topic.runProducers(60_000, 100, 10_000);
    topic.runProducers(30_000, 100);
    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS);
  }

  @Test
  void countsAnOverdueMessageAfterATakeover() {
    topic.runProducers(65_000, 100, 10_000);
    topic.runProducers(10_000, 100);
    topic.restartReader(0);
    topic.runProducers(3_000, 100);
    topic.writeMessages(1, START_EPOCH_MILLIS + 70_000, topic.getClockMillis(), 10_000);
    topic.readTopic();
    assertThat(topic.getRejectedCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 0s, 8000", "true, 0s, 8000", "false, 2m, 300000", "true, 2m, 300000"})
  void holdsForAProducersRetryAfterAnOutageThatTheLatenessDoesNotCover(
      boolean restartsReader, String lateness, long durationMillis) {
    topic = new SourceTopicModel(readerCount, 3, "", "allowed_lateness: " + lateness);
    topic.runProducers(25_000, 100, 10_000);
    long outageMillis = topic.getClockMillis();
    topic.setReadable(1, false);
    topic.runProducers(durationMillis, 100);
    topic.setReadable(1, true);
    if (restartsReader) {
      topic.restartReader(0);
    }
    topic.runProducers(5_000, 100);
    topic.writeMessages(1, outageMillis, outageMillis + 1, 1);
    topic.runProducers(11_000, 100);
    assertThat(topic.getLateCount()).isZero();
    assertThat(topic.getLagMillis()).isLessThanOrEqualTo(NORMAL_LAG_MILLIS);
  }

  @Test
  void followsTheClockWhileTheTopicHasNeverHadAMessage() {
    topic.runProducers(2_000);
    assertThat(topic.getLagMillis()).isEqualTo(DELAY_MILLIS);
  }

  @Test
  void holdsForAPausedReplayOfSparseEventTimes() {
    topic.startBackfill();
    for (int minute = 0; minute < 1_000; minute++) {
      long timeMillis = HISTORY_MILLIS + minute * 60_000L;
      IntStream.range(minute < 60 ? 0 : 1, 3)
          .forEach(partition -> topic.writeMessages(partition, timeMillis, timeMillis + 1, 1));
      topic.readTopic();
    }
    assertThat(topic.getWatermarkMillis()).isEqualTo(HISTORY_MILLIS + 58 * 60_000 - DELAY_MILLIS);
  }

  @Test
  void waitsForAllPartitionsWhenAnIdleBackfillResumes() {
    topic.startBackfill();
    topic.runProducers(20_000);
    topic.writeMessages(0, HISTORY_MILLIS, HISTORY_MILLIS + 2, 1);
    topic.runProducers(9_000);
    assertThat(topic.getWatermarkMillis()).isZero();
    topic.runProducers(2_000);
    assertThat(topic.getWatermarkMillis()).isEqualTo(HISTORY_MILLIS - DELAY_MILLIS);
  }

  @Test
  void listsAllButTheSlowestPartitionAsLeading() {
    topic.writeMessages(0, HISTORY_MILLIS, HISTORY_MILLIS + 60_000, 1_000);
    topic.writeMessages(1, HISTORY_MILLIS, HISTORY_MILLIS + 30_000, 1_000);
    topic.runProducers(2_000);
    assertThat(topic.listLeadingPartitions()).containsExactly(0);
  }

  private void runMeters(long durationMillis, long errorMillis) {
    long endMillis = topic.getClockMillis() + durationMillis;
    while (topic.getClockMillis() < endMillis) {
      writeReadings(topic.getClockMillis(), errorMillis);
      topic.readTopic();
    }
  }

  /** Writes a reading of each of 100 meters, of which 4 have clocks that are fast. */
  private void writeReadings(long timeMillis, long errorMillis) {
    for (int meterId = 0; meterId < 100; meterId++) {
      long eventTimeMillis = timeMillis + (meterId < 96 ? 0 : errorMillis);
      topic.writeMessages(0, eventTimeMillis, eventTimeMillis + 1, 1);
    }
  }
}
