package dev.ridethrough.gateway.serving;

import static dev.ridethrough.core.result.ResultStatus.APPROXIMATE;
import static dev.ridethrough.core.result.ResultStatus.EXACT;
import static dev.ridethrough.core.result.ResultStatus.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.WindowResult.Bounds;
import dev.ridethrough.core.result.WindowResult.Group;
import dev.ridethrough.core.result.WindowResult.Row;
import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/**
 * The samples hold, in Base64, the results topic of a job to which an update has added lateness and
 * a row sink, and the snapshot after it. One window has three versions, of which the sink has
 * written the second.
 */
class RowSinkFormatTest {
  private static final Path SAMPLE_DIRECTORY = Path.of("src/test/resources/stored-formats/v4");
  private static final long END_MILLIS = 1_700_000_010_000L;
  private static final JobPlan SUBMITTED_PLAN =
      JobPlanner.planJob(
          """
          name: sales
          source:
            name: sales
            columns: {shop: VARCHAR, ts: TIMESTAMP, amount: BIGINT}
            partition_key: shop
            event_time: ts
          queries:
            totals:
              sql: >
                SELECT window_start, window_end, shop, SUM(amount) AS total
                FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '10' SECOND))
                GROUP BY window_start, window_end, shop
          """,
          new ClusterSize(1, 1));

  @Test
  void readsRecordsOfVersion3() throws IOException {
    ResultRecordCodec codec = new ResultRecordCodec(SUBMITTED_PLAN);
    ResultIndex index = new ResultIndex(SUBMITTED_PLAN);

    for (byte[] record : readSample("row-sink-records.txt")) {
      index.applyRecord(END_MILLIS + 1_000 + index.getNextOffset(), codec.decodeRecord(record));
    }

    checkIndex(index);
  }

  @Test
  void readsSnapshotOfVersion4() throws IOException {
    checkIndex(
        ResultIndex.decodeSnapshot(SUBMITTED_PLAN, readSample("row-sink-snapshot.txt").getFirst()));
  }

  private static void checkIndex(ResultIndex index) throws IOException {
    QueryIndex query = index.getQuery(0);
    ResultVersion current = query.selectWindows(0, Long.MAX_VALUE).get(END_MILLIS);
    List<ResultVersion> superseded = query.getSupersededVersions().listVersions(END_MILLIS);
    SinkPosition written = new SinkPosition(3, 0, END_MILLIS);
    ResultRecord.SinkProgress progress = index.getSinkProgress(SinkFeed.computeTopicKey("output"));

    assertThat(current.version()).isEqualTo(5);
    assertThat(current.revision()).isEqualTo(new Revision(0, 0, false));
    assertThat(readGroups(current))
        .containsExactly(
            new Group(
                List.of("north"), EXACT, List.of(new Row(List.of(BigDecimal.TWO), List.of()))));
    assertThat(superseded)
        .extracting(ResultVersion::version, ResultVersion::status)
        .containsExactly(tuple(2L, UNAVAILABLE), tuple(3L, APPROXIMATE));
    assertThat(readGroups(superseded.getLast()).getFirst().rows())
        .containsExactly(
            new Row(List.of(BigDecimal.TWO), List.of(new Bounds(BigDecimal.ONE, BigDecimal.TEN))));
    assertThat(progress.topicId()).isEqualTo(new UUID(3, 4));
    assertThat(progress.committed()).isEqualTo(written);
    assertThat(progress.reserved()).isEqualTo(new SinkPosition(5, 0, END_MILLIS));
    assertThat(index.getSinkAssignment())
        .isEqualTo(new ResultRecord.SinkAssignment(2, new UUID(1, 2), 60_000));
    assertThat(index.findFirstRequiredOffset()).isEqualTo(2);
    assertThat(index.getNextOffset()).isEqualTo(7);
  }

  private static List<Group> readGroups(ResultVersion version) throws IOException {
    List<byte[]> log = readSample("row-sink-records.txt");
    List<byte[]> records =
        version.fragmentOffsets().stream().map(offset -> log.get(offset.intValue())).toList();
    return new ServedResult(new QueryHandle(new UUID(0, 0), SUBMITTED_PLAN, 0), version, records)
        .decodeResult()
        .groups();
  }

  private static List<byte[]> readSample(String fileName) throws IOException {
    return Files.readAllLines(SAMPLE_DIRECTORY.resolve(fileName)).stream()
        .map(Base64.getDecoder()::decode)
        .toList();
  }
}
