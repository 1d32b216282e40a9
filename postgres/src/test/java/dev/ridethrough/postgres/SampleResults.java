package dev.ridethrough.postgres;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.WindowResult.Bounds;
import dev.ridethrough.core.result.WindowResult.Group;
import dev.ridethrough.core.result.WindowResult.Row;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Versions of the query {@code grid.feeder_load}, whose windows of 10 s follow {@link #START}. */
final class SampleResults {
  static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
  static final QueryHandle QUERY = createQuery("");

  private SampleResults() {}

  static QueryHandle createQuery(String sourceSetting) {
    return new QueryHandle(
        new UUID(sourceSetting.hashCode(), 1),
        JobPlanner.planJob(
            """
            name: grid
            source:
              name: readings
              columns: {feeder_id: INT, district: VARCHAR, ts: TIMESTAMP, energy_wh: BIGINT}
              partition_key: feeder_id
              event_time: ts
              %s
            error_budget: 1%%
            queries:
              feeder_load:
                sql: >
                  SELECT window_start, window_end, feeder_id, district, SUM(energy_wh) AS energy_wh
                  FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
                  GROUP BY window_start, window_end, feeder_id, district
              total_load:
                sql: >
                  SELECT window_start, window_end, SUM(energy_wh) AS energy_wh
                  FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
                  GROUP BY window_start, window_end
            """
                .formatted(sourceSetting),
            new ClusterSize(1, 1)),
        0);
  }

  /** Feeder f has the energy {@code 1000 * windowIndex + f}. */
  static ServedResult createExactVersion(int windowIndex, int feederCount) {
    return createVersion(
        windowIndex,
        ResultStatus.EXACT,
        IntStream.range(0, feederCount)
            .mapToObj(
                feeder ->
                    createExactGroup(
                        feeder, "d" + feeder % 3, BigDecimal.valueOf(1000L * windowIndex + feeder)))
            .toList());
  }

  static Group createExactGroup(int feeder, String district, BigDecimal energy) {
    return new Group(
        List.of(BigDecimal.valueOf(feeder), district),
        ResultStatus.EXACT,
        List.of(new Row(List.of(energy), List.of())));
  }

  /** Feeder 7 is approximate, and feeder 8 unavailable. */
  static ServedResult createApproximateVersion(int windowIndex) {
    Row row =
        new Row(
            List.of(BigDecimal.valueOf(100)),
            List.of(new Bounds(BigDecimal.valueOf(99), BigDecimal.valueOf(101))));
    return createVersion(
        windowIndex,
        ResultStatus.APPROXIMATE,
        List.of(
            new Group(List.of(BigDecimal.valueOf(7), "d1"), ResultStatus.APPROXIMATE, List.of(row)),
            new Group(List.of(BigDecimal.valueOf(8), "d2"), ResultStatus.UNAVAILABLE, List.of())));
  }

  static ServedResult createVersion(int windowIndex, ResultStatus status, List<Group> groups) {
    long endMillis = START.toEpochMilli() + 10_000L * (windowIndex + 1);
    List<byte[]> records =
        new ResultRecordCodec(QUERY.plan())
            .encodeCandidate(new WindowResult(0, endMillis, endMillis, status, null, groups), 1);
    return new ServedResult(
        QUERY,
        new ResultVersion(
            endMillis,
            100 + windowIndex,
            status,
            endMillis,
            endMillis,
            LongStream.range(0, records.size())
                .mapToObj(index -> 100L * windowIndex + index)
                .toList(),
            records.stream().mapToLong(record -> record.length).sum()),
        records);
  }
}
