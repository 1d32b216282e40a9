package dev.ridethrough.runtime.result;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A ranking of {@code rowCount} items in each of {@code groupCount} shops, and its JSON. */
public record SampleResult(int groupCount, int rowCount, int itemLength) {
  private static final JobPlan PLAN =
      JobPlanner.planJob(
          """
          name: sales
          source:
            name: sales
            columns: {shop: INT, item: VARCHAR, ts: TIMESTAMP, amount: BIGINT}
            partition_key: item
            event_time: ts
            watermark_delay: 500ms
          error_budget: 0
          queries:
            ranking:
              sql: >
                SELECT window_start, window_end, shop, item, SUM(amount) AS total
                FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                GROUP BY window_start, window_end, shop, item
                QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end, shop
                                           ORDER BY SUM(amount) DESC) <= 10000
          """,
          new ClusterSize(1, 1));

  public ServedResult encodeResult(long version) {
    List<WindowResult.Row> rows =
        IntStream.range(0, rowCount)
            .mapToObj(index -> List.<Object>of(formatItem(index), BigDecimal.valueOf(-index)))
            .map(values -> new WindowResult.Row(values, List.of()))
            .toList();
    List<WindowResult.Group> groups =
        IntStream.range(0, groupCount)
            .mapToObj(shop -> List.<Object>of(BigDecimal.valueOf(shop)))
            .map(key -> new WindowResult.Group(key, ResultStatus.EXACT, rows))
            .toList();
    return encodeGroups(version, groups);
  }

  static ServedResult encodeGroups(long version, List<WindowResult.Group> groups) {
    List<byte[]> records =
        new ResultRecordCodec(PLAN)
            .encodeCandidate(
                new WindowResult(0, 1_000, 2_000, ResultStatus.EXACT, null, groups), 1);
    List<Long> offsets = LongStream.range(0, records.size()).boxed().toList();
    return new ServedResult(
        new QueryHandle(new UUID(0, 0), PLAN, 0),
        new ResultVersion(1_000, version, ResultStatus.EXACT, 2_000, 2_000, offsets, 0),
        records);
  }

  /** Returns the expected JSON of the groups of {@code shops}. */
  public String formatJson(long version, IntStream shops) {
    String rows =
        IntStream.range(0, rowCount)
            .mapToObj(index -> "{\"item\":\"" + formatItem(index) + "\",\"total\":" + -index + "}")
            .collect(Collectors.joining(","));
    String start =
        "{\"query\":\"ranking\",\"window_start\":\"1970-01-01T00:00:00Z\","
            + "\"window_end\":\"1970-01-01T00:00:01Z\",\"version\":"
            + version
            + ",\"status\":\"exact\",\"revision\":0,\"final\":true,"
            + "\"closed_at\":\"1970-01-01T00:00:02Z\",\"groups\":[";
    return shops
        .mapToObj(
            shop ->
                "{\"key\":{\"shop\":" + shop + "},\"status\":\"exact\",\"rows\":[" + rows + "]}")
        .collect(Collectors.joining(",", start, "]}"));
  }

  private String formatItem(int index) {
    return "é" + index + "x".repeat(itemLength);
  }
}
