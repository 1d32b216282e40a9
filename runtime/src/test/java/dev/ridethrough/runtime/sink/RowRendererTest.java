package dev.ridethrough.runtime.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.SinkSubscription;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RowRendererTest {
  private static final JobPlan PLAN =
      JobPlanner.planJob(
          """
          name: sales
          source: {name: sales, columns: {shop: VARCHAR, item: INT, ts: TIMESTAMP}, event_time: ts}
          queries:
            ranking:
              sql: >
                SELECT shop, COUNT(*) AS n FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                GROUP BY window_start, window_end, shop, item
                QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end, shop ORDER BY n) <= 3
          """,
          new ClusterSize(1, 1));

  /** In the order of their UTF-8 bytes, which differs from that of their UTF-16 code units. */
  private static final List<String> SHOPS = Arrays.asList(null, "", "a", "\uFFFD", "\uD83D\uDE00");

  private final List<byte[]> log = new ArrayList<>();
  private final List<ResultVersion> supersededVersions = new ArrayList<>();
  private final Map<String, String> topicRows = new HashMap<>();

  @Test
  void writesAKeyAndAFlatValueForEachRow() {
    renderVersion(
        createRenderer(0), publishVersion(List.of(createGroup("a", 1)), ResultStatus.EXACT));

    String window =
        "\"window_start\":\"1970-01-01T00:00:00Z\",\"window_end\":\"1970-01-01T00:00:01Z\"";
    assertThat(topicRows)
        .isEqualTo(
            Map.of(
                "{\"query\":\"ranking\"," + window + ",\"key\":{\"shop\":\"a\"},\"row\":0}",
                "{"
                    + window
                    + ",\"shop\":\"a\",\"n\":10,\"status\":\"exact\",\"version\":0,\"n_lower\":null,\"n_upper\":null}"));
  }

  /** A version is skipped, or written by the running session or by a new one. */
  @Test
  void leavesExactlyTheRowsOfTheLastVersion() {
    Random random = new Random(1);
    RowRenderer renderer = createRenderer(0);
    long lastWrittenVersion = 0;
    for (int versionIndex = 0; versionIndex < 300; versionIndex++) {
      boolean isUnavailable = random.nextInt(5) == 0;
      List<WindowResult.Group> groups =
          SHOPS.stream()
              .filter(_ -> !isUnavailable && random.nextBoolean())
              .map(shop -> createGroup(shop, random.nextInt(4)))
              .toList();
      ServedResult result =
          publishVersion(
              groups, isUnavailable ? ResultStatus.UNAVAILABLE : ResultStatus.APPROXIMATE);
      if (random.nextInt(3) > 0) {
        boolean isNewSession = random.nextInt(4) == 0;
        renderer = isNewSession ? createRenderer(lastWrittenVersion) : renderer;
        Set<String> earlierKeys = Set.copyOf(topicRows.keySet());
        List<String> deletedKeys = renderVersion(renderer, result);
        lastWrittenVersion = result.version().version();

        assertThat(topicRows)
            .hasSize(
                isUnavailable
                    ? 1
                    : groups.stream().mapToInt(group -> Math.max(1, group.rows().size())).sum());
        assertThat(topicRows.values())
            .allMatch(value -> value.contains("\"version\":" + result.version().version() + ","));
        assertThat(deletedKeys).noneMatch(topicRows::containsKey);
        assertThat(isNewSession || earlierKeys.containsAll(deletedKeys)).isTrue();
      }
      supersededVersions.add(result.version());
    }
  }

  private RowRenderer createRenderer(long reservedVersion) {
    SinkPosition reserved =
        log.isEmpty() ? SinkPosition.START : new SinkPosition(reservedVersion, 0, 1_000);
    return new RowRenderer(
        Map.of("output", new TopicPositions(SinkPosition.START, reserved)),
        Map.of(),
        result -> index -> log.get(result.version().fragmentOffsets().get(index).intValue()));
  }

  /** Returns the deleted keys. */
  private List<String> renderVersion(RowRenderer renderer, ServedResult result) {
    List<String> deletedKeys = new ArrayList<>();
    renderer.renderMessages(
        new SinkSubscription.Write("output", result, List.copyOf(supersededVersions)),
        0,
        message -> {
          String key = new String(message.key(), UTF_8);
          if (message.value() == null) {
            topicRows.remove(key);
            deletedKeys.add(key);
          } else {
            topicRows.put(key, new String(message.value(), UTF_8));
          }
        });
    return deletedKeys;
  }

  private ServedResult publishVersion(List<WindowResult.Group> groups, ResultStatus status) {
    long offset = log.size();
    String reason = status == ResultStatus.UNAVAILABLE ? "no worker" : null;
    log.addAll(
        new ResultRecordCodec(PLAN)
            .encodeCandidate(new WindowResult(0, 1_000, 2_000, status, reason, groups), offset));
    return new ServedResult(
        new QueryHandle(new UUID(0, 0), PLAN, 0),
        new ResultVersion(1_000, offset, status, 2_000, 2_000, List.of(offset), 0),
        List.of());
  }

  private static WindowResult.Group createGroup(String shop, int rowCount) {
    return new WindowResult.Group(
        Collections.singletonList(shop),
        rowCount == 0 ? ResultStatus.UNAVAILABLE : ResultStatus.EXACT,
        Collections.nCopies(rowCount, new WindowResult.Row(List.of(BigDecimal.TEN), List.of())));
  }
}
