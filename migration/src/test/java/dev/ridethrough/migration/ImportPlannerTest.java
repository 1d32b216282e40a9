package dev.ridethrough.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.broker.store.BlockClient;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ImportPlannerTest {
  private final SampleLog log = new SampleLog("stored-kafka-log/v5/records.txt");
  private final List<LogRecord> ledger = log.getRecords(Topics.getLedger(log.getJobId()));

  ImportPlannerTest() throws IOException {}

  /** Omits the logs that a release of ledger version 6 has continued, as it kept none in Kafka. */
  static List<String> listSamples() throws IOException {
    try (Stream<Path> files = Files.walk(SampleLog.DIRECTORY)) {
      return files
          .map(file -> SampleLog.DIRECTORY.relativize(file).toString())
          .filter(name -> name.matches("stored-.*/v[1-5](-final|-rejected-v3)?/.*\\.txt"))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void acceptsEachSampleAndOrdersOnlyInputOfVersion1(String name, @TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("kafka"),
            "bootstrap.servers=kafka.invalid:1\nridethrough.default=true");

    ImportPlan plan = createPlan(new SampleLog(name), file);

    assertThat(plan.inputRanges()).isNotEmpty();
    assertThat(plan.orderedRanges())
        .hasSize(4 + (name.contains("/v1/") ? plan.inputRanges().size() : 0));
  }

  @Test
  void refusesASourceWithoutServersOrADefaultCluster() {
    assertThatThrownBy(() -> createPlan(new SampleLog("stored-source/v5/records.txt")))
        .hasMessageContaining("ridethrough.default=true");
  }

  @Test
  void refusesEveryLedgerThatLacksACommit() {
    int commitCount = countCommits();
    while (countCommits() == commitCount) {
      ledger.removeLast();
    }
    assertRefused("Kafka has lost the commit");

    while (!ledger.isEmpty()) {
      ledger.removeLast();
      assertRefused("Kafka has lost the");
    }
    assertRefused("Kafka has lost the close");
  }

  /** After Kafka has lost a trim, a former leader serves its unreplicated entries again. */
  @Test
  void refusesEntriesThatContradictALaterSnapshot() throws IOException {
    SampleLog trimmed = new SampleLog("stored-kafka-log/v5/snapshots.txt");
    List<LogRecord> records = trimmed.getRecords(Topics.getLedger(trimmed.getJobId()));
    for (long offset = records.getFirst().offset() - 1; offset >= 0; offset--) {
      records.addFirst(
          new LogRecord(offset, ledger.getFirst().timestampMillis(), ledger.getFirst().value()));
    }

    assertThatThrownBy(() -> createPlan(trimmed)).hasMessageContaining("contradict the snapshot");
  }

  @Test
  void refusesALedgerOrControlTopicThatWasTrimmedWithoutASnapshot() {
    ledger.removeFirst();
    assertRefused("ledger-0 starts at offset=1 and has no snapshot");

    log.getRecords(Topics.CONTROL).removeFirst();
    assertRefused("control-0 starts at offset=1 and has no snapshot");
  }

  @Test
  void refusesAnInputOffsetBeyondThatOfTheBlockStores() {
    List<LogRecord> input = log.getRecords(Topics.getInput(log.getJobId(), 0));
    input.add(new LogRecord(BlockClient.APPEND_OFFSET, 0, input.getLast().value()));

    assertRefused("which exceeds " + BlockClient.APPEND_OFFSET);
  }

  @Test
  void refusesAMissingTopic() {
    log.getPartitions().remove(Topics.getResults(log.getJobId()));
    assertRefused("results has 0 partitions");

    log.getPartitions().remove(Topics.CONTROL);
    assertRefused("holds no log");
  }

  @Test
  void refusesAnInvalidLedgerRecord() {
    ledger.set(1, new LogRecord(1, 0, new byte[] {5}));

    assertRefused("a record is invalid");
  }

  private int countCommits() {
    return (int)
        ledger.stream()
            .flatMap(
                record ->
                    LedgerCodec.decodeRecord(record.value()) instanceof LedgerRecord.Entry entry
                        ? entry.commands().stream()
                        : Stream.empty())
            .filter(
                command ->
                    command.findCommit() != null && command.findCommit().storedPanes().hasAny())
            .count();
  }

  private void assertRefused(String expectedText) {
    assertThatThrownBy(() -> createPlan(log))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedText);
  }

  private static ImportPlan createPlan(SourceLog source, Path... kafkaFiles) {
    return new ImportPlanner(source, new EndpointSettings("broker.invalid:1", List.of(kafkaFiles)))
        .createPlan(_ -> {});
  }
}
