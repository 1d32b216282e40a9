package dev.ridethrough.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.client.ClientException;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.gateway.entry.LoadSummary;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OverlappingLoadTest extends LoadFixture {
  @Test
  void refusesGrownFileAfterUnansweredFirstBatch() {
    answeredBatchLimit = 0;
    assertThatThrownBy(() -> loadFiles(writeCsv("a", "1,5,"))).isInstanceOf(ClientException.class);
    answeredBatchLimit = Integer.MAX_VALUE;

    assertThatThrownBy(() -> loadFiles(writeCsv("a", "1,5,\n2,6,")))
        .hasMessageContaining("counted twice");
  }

  @Test
  void refusesGrownInputUnderAnotherNameButNotOtherRecords() throws IOException {
    loadFiles(writeCsv("a", "1,5,"));

    assertThatThrownBy(() -> loadFiles(writeCsv("b", "1,5,\n2,5,")))
        .hasMessageContaining("counted twice");
    loadFiles(writeCsv("b", "2,5,"));
    assertThat(listStoredRecords()).containsExactly("1,5,", "2,5,");
  }

  @Test
  void refusesFileTogetherWithLinkToIt() throws IOException {
    Path file = writeCsv("a", "1,5,");
    Path link = Files.createSymbolicLink(directory.resolve("link.csv"), file);

    assertThatThrownBy(() -> loadFiles(file, link)).hasMessageContaining("counted twice");
  }

  @ParameterizedTest
  @CsvSource({"0, 400, ''", "800, 1200, ''", "500, 501, ''", "0, 400, '400,4,'"})
  void refusesFileTogetherWithOneThatIncludesIt(int startId, int endId, String incompleteLine)
      throws IOException {
    Path part = writeCsv("part", formatRecords(startId, endId) + incompleteLine);
    Path whole = writeCsv("whole", formatRecords(0, 1200));
    Path other = writeCsv("other", formatRecords(1200, 1300));

    for (Path[] paths : new Path[][] {{part, other, whole}, {whole, part}}) {
      assertThatThrownBy(() -> loadFiles(paths))
          .hasMessageContainingAll(whole + ", line", part + ", line", "counted twice");
    }
    assertThat(batches).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 399})
  void loadsFilesThatShareSomeRecordsOnlyIfOverlapIsAllowed(int startId) throws IOException {
    Path first = writeCsv("first", formatRecords(0, 400));
    Path second = writeCsv("second", formatRecords(startId, startId + 400));

    assertThatThrownBy(() -> loadFiles(first, second)).hasMessageContaining("--allow-overlap");
    assertThat(batches).isEmpty();
    allowsOverlap = true;
    assertThat(loadFiles(first, second).progress().acceptedCount()).isEqualTo(800);
  }

  @Test
  void countsEqualRecordsOfOneFileAsSeparateEvents() throws IOException {
    loadFiles(writeCsv("a", "1,5,\n1,5,"), writeCsv("b", "2,5,"));

    assertThat(listStoredRecords()).hasSize(3);
  }

  /** With these counts, the summary has the records, only their keys, and only their times. */
  @ParameterizedTest
  @CsvSource({"1000, other", "5000, other", "40000, other", "40000, state"})
  void refusesOneRecordOfAnEarlierLoadInAnyNotation(int recordCount, String secondStateName)
      throws IOException {
    loadFiles(writeCsv("a", formatRecords(0, recordCount)));
    stateName = secondStateName;
    Path file = writeCsv("b", "-1,5,\n+0777,1970-01-02T00:00:00.777Z,undeclared");

    assertThatThrownBy(() -> loadFiles(file))
        .hasMessageContainingAll(file + ", line 3", "counted twice");
    assertThat(listStoredRecords()).hasSize(recordCount);
  }

  @ParameterizedTest
  @CsvSource({"1000, other, 5", "5000, other, -1", "40000, state, 5"})
  void loadsOtherRecordsOfTheSamePeriod(int recordCount, String secondStateName, int id)
      throws IOException {
    loadFiles(writeCsv("a", formatRecords(0, recordCount)));
    stateName = secondStateName;

    loadFiles(writeCsv("b", id + ",86400777,"));

    assertThat(listStoredRecords()).hasSize(recordCount + 1);
  }

  @Test
  void refusesALoadThatOverlapsOneWhichRegistersDuringItsComparison() throws IOException {
    loadFiles(writeCsv("a", "1,5,"));
    concurrentSummaries.add(summaries.removeFirst());
    stateName = "other";

    assertThatThrownBy(() -> loadFiles(writeCsv("b", "1,5,\n2,5,")))
        .hasMessageContaining("counted twice");
  }

  @Test
  void ignoresSharedRecordsOnlyWhileTheyAreFinal() throws IOException {
    finalMillis = 10_000;
    loadFiles(writeCsv("a", "1,5,\n2,5,\n1,10000,"));
    assertThatCode(() -> loadFiles(writeCsv("b", "1,5,\n2,10000,"))).doesNotThrowAnyException();

    finalMillis = 0;
    assertThatThrownBy(() -> loadFiles(writeCsv("c", "2,5,")))
        .hasMessageContaining("counted twice");
  }

  @Test
  void refusesOnlyNewLoadsWithinTheTimesOfUnknownOnes() throws IOException {
    loadFiles(writeCsv("a", "1,5,"));
    summaries.set(0, new LoadSummary("", new TimeRange(0, 10_000), LongList.of(), LongList.of()));

    assertThatThrownBy(() -> loadFiles(writeCsv("b", "2,5,")))
        .hasMessageContaining("from 1970-01-01T00:00:10Z on");
    loadFiles(writeCsv("b", "2,10000,"));
    try (Stream<Path> files = Files.list(directory.resolve(stateName))) {
      assertThat(files.filter(file -> file.toString().endsWith(".hashes"))).hasSize(1);
    }
    assertThat(loadFiles(writeCsv("a", "1,5,")).resumedCount()).isEqualTo(1);
  }
}
