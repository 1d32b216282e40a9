package dev.ridethrough.runtime.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log.AppendMode;
import dev.ridethrough.core.node.Log.OffsetRange;
import dev.ridethrough.core.node.Log.ReadClass;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The contract of the log, on an unmodified Kafka broker in this process. */
@Timeout(120)
class KafkaLogTest {
  private static final Semaphore WAKE_UPS = new Semaphore(0);

  @TempDir private static Path dataDirectory;
  private static EmbeddedKafka kafka;
  private static KafkaLog log;
  private static String bootstrapServers;

  @BeforeAll
  static void startBroker() throws Exception {
    kafka = new EmbeddedKafka(dataDirectory);
    bootstrapServers = kafka.getBootstrapServers();
    log =
        new KafkaLog(
            KafkaClientSettings.fromConnection(bootstrapServers, null),
            Runnable::run,
            WAKE_UPS::release);
  }

  @AfterAll
  static void stopBroker() {
    log.close();
    kafka.close();
  }

  @Test
  void feedsSeveralCursorsOfOnePartitionBeyondTheirPrefetch() throws Exception {
    LogPartition partition = createTopic();
    int recordCount = 40;
    LongStream.range(0, recordCount)
        .mapToObj(_ -> appendRecord(partition, 0, new byte[KafkaLog.MAX_RECORD_BYTES]))
        .toList()
        .forEach(CompletableFuture::join);
    LogCursor unread = log.openCursor(partition, 0, ReadClass.LIVE);
    LogCursor late = log.openCursor(partition, 30, ReadClass.LIVE);

    for (long offset = 30; offset < recordCount; offset++) {
      assertThat(takeRecord(late).offset()).isEqualTo(offset);
    }
    for (long offset = 0; offset < recordCount; offset++) {
      assertThat(takeRecord(unread).offset()).isEqualTo(offset);
    }
    unread.close();
    assertThat(takeRecord(log.openCursor(partition, 5, ReadClass.LIVE)).offset()).isEqualTo(5);
    assertThat(KafkaLogTest.<Long>awaitCall(done -> log.getTopicBytes(partition.topic(), done)))
        .isGreaterThan((long) recordCount * KafkaLog.MAX_RECORD_BYTES);
  }

  @Test
  void findsOffsetsAndSkipsTrimmedRecords() throws Exception {
    LogPartition partition = createTopic();
    for (long timestampMillis : new long[] {100, 300, 200, 400}) {
      appendRecord(partition, timestampMillis, new byte[1]).join();
    }

    assertThat(KafkaLogTest.<Long>awaitCall(done -> log.trimBefore(partition, 2, done)))
        .isEqualTo(2);

    assertThat(KafkaLogTest.<OffsetRange>awaitCall(done -> log.getOffsetRange(partition, done)))
        .isEqualTo(new OffsetRange(2, 4));
    LogRecord first = takeRecord(log.openCursor(partition, 0, ReadClass.REPLAY));
    assertThat(List.of(first.offset(), first.timestampMillis())).containsExactly(2L, 200L);
  }

  @Test
  void keepsInputThatIsNewerThanAnOutdatedTrim() {
    LogPartition partition = createTopic();
    for (long timestampMillis : new long[] {999, 1_999, 2_999, 2_999}) {
      appendRecord(partition, timestampMillis, new byte[1]).join();
    }
    assertThat(
            KafkaLogTest.<Long>awaitCall(
                done -> log.trimInput(partition, new InputPosition(3, 1_000), done)))
        .isEqualTo(1);
    assertThat(
            KafkaLogTest.<Long>awaitCall(
                done -> log.trimInput(partition, new InputPosition(3, 3_000), done)))
        .isEqualTo(3);
  }

  @Test
  void omitsTrimmedRecordsFromTheSizeBeforeKafkaDeletesThem() {
    LogPartition partition = createTopic();
    assertThat(KafkaLogTest.<Long>awaitCall(done -> log.getTopicBytes(partition.topic(), done)))
        .isZero();
    for (int index = 0; index < 10; index++) {
      appendRecord(partition, 0, new byte[10_000]).join();
    }
    KafkaLogTest.<Long>awaitCall(done -> log.trimBefore(partition, 8, done));
    assertThat(KafkaLogTest.<Long>awaitCall(done -> log.getTopicBytes(partition.topic(), done)))
        .isBetween(20_000L, 21_000L);
  }

  @Test
  void omitsTrimmedRecordsFromTheFirstMeasuredSize() {
    LogPartition partition = createTopic();
    appendRecord(partition, 0, new byte[80_000]).join();
    appendRecord(partition, 0, new byte[20_000]).join();
    KafkaLogTest.<Long>awaitCall(done -> log.trimBefore(partition, 1, done));

    long topicBytes =
        KafkaLogTest.<Long>awaitCall(done -> log.getTopicBytes(partition.topic(), done));

    assertThat(topicBytes).isBetween(20_000L, 21_000L);
  }

  @Test
  void replacesAnAppendTimeOfResultsThatIsFarBehindAConfirmedClock() throws Exception {
    LogPartition results = Topics.getResults(UUID.randomUUID());
    KafkaLogTest.<Integer>awaitCall(
        done -> log.createTopics(List.of(new TopicSpec(results.topic(), 1, true)), done));
    long confirmedMillis = System.currentTimeMillis() + 86_400_000;
    appendRecord(results, confirmedMillis, new byte[1]).join();
    log.markClockConfirmed();
    appendRecord(results, confirmedMillis, new byte[1]).join();
    LogCursor cursor = log.openCursor(results, 0, ReadClass.CONTROL);
    assertThat(takeRecord(cursor).timestampMillis())
        .isLessThanOrEqualTo(System.currentTimeMillis() + 1_000);
    assertThat(takeRecord(cursor).timestampMillis()).isEqualTo(confirmedMillis);
  }

  @Test
  void trimsOnlyAtBatchBoundaries() {
    LogPartition partition = createTopic();
    var settings = KafkaClientSettings.fromConnection(bootstrapServers, null);
    Map<String, Object> properties = settings.createProducerProperties();
    properties.put("linger.ms", 60_000);
    try (var producer = new KafkaProducer<byte[], byte[]>(properties)) {
      for (int offset = 0; offset < 6; offset++) {
        var _ =
            producer.send(
                new ProducerRecord<>(partition.topic(), partition.index(), null, new byte[1]));
        if (offset == 2) {
          producer.flush();
        }
      }
    }

    try (KafkaLog externalLog = new KafkaLog(settings, Runnable::run, () -> {})) {
      LongStream startOffsets =
          LongStream.of(-1, 2, 3, 5, 1, 7, 6)
              .map(
                  offset ->
                      KafkaLogTest.<Long>awaitCall(
                          done -> externalLog.trimBefore(partition, offset, done)));
      assertThat(startOffsets).containsExactly(0L, 0L, 3L, 3L, 3L, 3L, 6L);
    }
  }

  @Test
  void neverReturnsRecordBeforeCursorThatStartsBeyondTheEnd() throws Exception {
    LogPartition partition = createTopic();
    appendRecord(partition, 0, new byte[1]).join();
    LogCursor cursor = log.openCursor(partition, 3, ReadClass.CONTROL);
    for (int index = 0; index < 3; index++) {
      appendRecord(partition, 0, new byte[1]).join();
    }
    assertThat(takeRecord(cursor).offset()).isEqualTo(3);
  }

  @Test
  void failsAppendToDeletedTopicAndServesTheOthers() throws Exception {
    LogPartition deleted = createTopic();
    LogPartition kept = createTopic();
    LogCursor deletedCursor = log.openCursor(deleted, 0, ReadClass.CONTROL);
    List<String> names = List.of(deleted.topic(), "never-created");
    assertThat(KafkaLogTest.<Integer>awaitCall(done -> log.deleteTopics(names, done))).isEqualTo(1);

    CompletableFuture<Long> failedAppend =
        appendRecord(new LogPartition("never-created", 0), 0, new byte[1]);
    assertThat(appendRecord(kept, 0, new byte[1]).join()).isZero();
    assertThat(takeRecord(log.openCursor(kept, 0, ReadClass.CONTROL)).offset()).isZero();
    assertThat(failedAppend.handle((_, failure) -> failure).join()).isNotNull();
    deletedCursor.close();
  }

  private static LogPartition createTopic() {
    List<TopicSpec> topics = List.of(new TopicSpec(UUID.randomUUID().toString(), 2, false));
    assertThat(KafkaLogTest.<Integer>awaitCall(done -> log.createTopics(topics, done))).isOne();
    assertThat(KafkaLogTest.<Integer>awaitCall(done -> log.createTopics(topics, done))).isZero();
    return new LogPartition(topics.getFirst().name(), 1);
  }

  private static CompletableFuture<Long> appendRecord(
      LogPartition partition, long timestampMillis, byte[] value) {
    return startCall(
        done -> log.appendRecord(partition, timestampMillis, value, AppendMode.BATCHED, done));
  }

  private static LogRecord takeRecord(LogCursor cursor) throws InterruptedException {
    LogRecord record = cursor.pollRecord();
    while (record == null) {
      WAKE_UPS.acquire();
      record = cursor.pollRecord();
    }
    return record;
  }

  private static <T> T awaitCall(Consumer<Callback<T>> call) {
    return startCall(call).join();
  }

  private static <T> CompletableFuture<T> startCall(Consumer<Callback<T>> call) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    call.accept(Callback.of(outcome::complete, outcome::completeExceptionally));
    return outcome;
  }
}
