package dev.ridethrough.gateway.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerTime;
import dev.ridethrough.gateway.entry.LoadSummary;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadTableTest {
  private final LedgerTime time = new LedgerTime();
  private LoadTable table = new LoadTable(time);

  @Test
  void connectsReorderedAndRepeatedSequencesAcrossSnapshot() {
    for (long sequence : new long[] {0, 3, 0, 2}) {
      addCommit("file-a", sequence);
    }
    ByteWriter writer = new ByteWriter();
    table.writeTo(writer);
    table = new LoadTable(time);
    table.readFrom(new ByteReader(writer.toByteArray()));
    assertThat(table.getLoad("file-a").nextSequence()).isEqualTo(1);
    assertThat(table.getLoad("file-a").computeEndSequence()).isEqualTo(4);

    addCommit("file-a", 1);

    assertThat(table.getLoad("file-a").nextSequence()).isEqualTo(4);
  }

  @Test
  void forgetsOldestLoadAndReportsItsTime() {
    for (int index = 0; index <= LoadTable.MAX_LOAD_COUNT; index++) {
      time.advanceTime(1_000 + index);
      addCommit("file-" + index, 0);
      addCommit("meter-" + index, 0);
    }

    assertThat(table.getLoad("file-0")).isEqualTo(new StoredLoad(0, 0, 0, 1_000));
    assertThat(table.getLoad("file-1").nextSequence()).isEqualTo(1);
  }

  @Test
  void registersOnlyAfterTheComparedLoadsAndKeepsSummariesUntilTheyAreFinal() {
    table.registerLoad(0, createSummary(0, 1));
    ByteWriter writer = new ByteWriter();
    table.writeSummaries(writer);
    table = new LoadTable(time);
    table.readSummaries(new ByteReader(writer.toByteArray()));
    table.registerLoad(0, createSummary(1, 1));
    table.registerLoad(1, createSummary(2, 1));
    assertThat(table.getRegisteredLoads(0).summaries())
        .containsExactly(createSummary(0, 1), createSummary(2, 1));

    table.removeFinalSummaries(2);

    assertThat(table.getRegisteredLoads(2).summaries()).containsExactly(createSummary(2, 1));
  }

  @Test
  void ignoresARegistrationThatWasNotComparedWithUnknownLoads() {
    table.addUnknownLoads(10);
    table.registerLoad(0, createSummary(0, 1));

    assertThat(table.getRegisteredLoads(0).listProducerIds()).containsExactly("");
  }

  @ParameterizedTest
  @CsvSource({"100, 4096", "16400, 1"})
  void coversEveryRecordWithinItsSizeLimits(int loadCount, int hashCount) {
    IntStream.range(0, loadCount)
        .forEach(index -> table.registerLoad(index, createSummary(index, hashCount)));

    List<LoadSummary> summaries = table.getRegisteredLoads(0).summaries();

    assertThat(summaries.size()).isLessThanOrEqualTo(LoadTable.MAX_LOAD_COUNT);
    assertThat(summaries.stream().mapToInt(LoadSummary::countHashes).sum())
        .isLessThanOrEqualTo(LoadTable.MAX_HASH_COUNT);
    assertThat(summaries.getLast()).isEqualTo(createSummary(loadCount - 1, hashCount));
    assertThat(IntStream.range(0, 100))
        .allMatch(
            index -> summaries.stream().anyMatch(summary -> summary.mayContainRecord(index, 0, 0)));
  }

  private static LoadSummary createSummary(long timeMillis, int hashCount) {
    LongList hashes = LongArrayList.toList(LongStream.range(0, hashCount));
    return new LoadSummary(
        "file-" + timeMillis, new TimeRange(timeMillis, timeMillis + 1), hashes, hashes);
  }

  private void addCommit(String producerId, long sequence) {
    table.addCommit(
        new LedgerCommand.Commit(
            sequence,
            AcceptedRange.ALL,
            TimeRanges.EMPTY,
            null,
            new ProducerHeaders(producerId, sequence, null),
            false,
            new BlockRanges(),
            0,
            0,
            null,
            null));
  }
}
