package dev.ridethrough.verification;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.http.ApiClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Runs examples/nexmark.yaml on its sample records. */
class NexmarkExampleIT {
  private record Bid(long auction, long bidder, BigDecimal price, String channel, long timeMillis) {
    static Bid parseLine(String line) {
      String[] fields = line.split(",");
      return new Bid(
          Long.parseLong(fields[0]),
          Long.parseLong(fields[1]),
          new BigDecimal(fields[2]),
          fields[3],
          Instant.parse(fields[4]).toEpochMilli());
    }
  }

  private static final long START_MILLIS = Instant.parse("2025-01-01T12:00:00Z").toEpochMilli();
  private static final long SIZE_MILLIS = 10_000;

  @Test
  void computesEveryQuery() throws IOException {
    Path examples = Commands.findRepositoryRoot().resolve("examples");
    String csv = Files.readString(examples.resolve("nexmark-bids.csv"));
    List<Bid> bids = csv.lines().skip(1).map(Bid::parseLine).toList();
    ApiClient gateway = SharedCluster.getCluster().getGateway(0);

    gateway.submitJob(Files.readString(examples.resolve("nexmark.yaml"))).requireStatus(201);
    gateway
        .sendPost(
            "/v1/jobs/nexmark/tables/side_input/rows",
            "text/csv",
            Files.readString(examples.resolve("nexmark-side-input.csv")))
        .requireStatus(200);
    gateway.postRecords("nexmark", "text/csv", csv).requireStatus(200);
    gateway.postWatermark("nexmark", START_MILLIS + 60_000);

    for (long start = START_MILLIS - 8000; start < START_MILLIS + 30_000; start += 2000) {
      checkHotItems(
          gateway.waitForExactResult("nexmark", "hot_items", start), selectBids(bids, start));
    }
    checkChannels(
        gateway.waitForExactResult("nexmark", "channel_statistics", START_MILLIS),
        selectBids(bids, START_MILLIS));
    checkStandardQueries(gateway, selectBids(bids, START_MILLIS));
    gateway.deleteJob("nexmark");
  }

  private static void checkStandardQueries(ApiClient gateway, List<Bid> bids) {
    Map<Long, Long> counts =
        bids.stream().collect(groupingBy(Bid::auction, TreeMap::new, counting()));
    long maxCount = Collections.max(counts.values());
    BigDecimal maxPrice = bids.stream().map(Bid::price).max(BigDecimal::compareTo).orElseThrow();

    assertThat(gateway.waitForExactResult("nexmark", "q5", START_MILLIS).get("groups").values())
        .map(group -> group.at("/key/auction").asLong())
        .isEqualTo(
            counts.keySet().stream().filter(auction -> counts.get(auction) == maxCount).toList());
    assertThat(
            gateway.waitForExactResult("nexmark", "q7", START_MILLIS).at("/groups/0/rows").values())
        .map(row -> row.get("bidder").asLong())
        .isEqualTo(
            bids.stream().filter(bid -> bid.price.equals(maxPrice)).map(Bid::bidder).toList());
    assertThat(
            gateway
                .waitForExactResult("nexmark", "q13", START_MILLIS)
                .at("/groups/0/rows/0/bid_count")
                .asLong())
        .isEqualTo(bids.stream().filter(bid -> bid.auction % 10 % 3 == 0).count());
  }

  private static List<Bid> selectBids(List<Bid> bids, long startMillis) {
    return bids.stream()
        .filter(bid -> bid.timeMillis >= startMillis && bid.timeMillis < startMillis + SIZE_MILLIS)
        .toList();
  }

  private static void checkHotItems(JsonNode result, List<Bid> bids) {
    var expectedRanking =
        bids.stream()
            .collect(groupingBy(Bid::auction, TreeMap::new, counting()))
            .entrySet()
            .stream()
            .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
            .limit(5)
            .toList();
    assertThat(result.at("/groups/0/rows").values())
        .map(row -> Map.entry(row.get("auction").asLong(), row.get("bid_count").asLong()))
        .isEqualTo(expectedRanking);
  }

  private static void checkChannels(JsonNode result, List<Bid> bids) {
    assertThat(result.get("groups").values())
        .map(group -> group.at("/key/channel").asString())
        .containsExactly("api", "mobile", "web");
    List<Bid> webBids = bids.stream().filter(bid -> bid.channel.equals("web")).toList();
    BigDecimal total = webBids.stream().map(Bid::price).reduce(BigDecimal.ZERO, BigDecimal::add);
    JsonNode row = result.at("/groups/2/rows/0");
    assertThat(row.get("bid_count").asInt()).isEqualTo(webBids.size());
    assertThat(row.get("bidder_count").asLong())
        .isEqualTo(webBids.stream().map(Bid::bidder).distinct().count());
    assertThat(row.get("average_price").decimalValue())
        .isEqualByComparingTo(
            total.divide(BigDecimal.valueOf(webBids.size()), 6, RoundingMode.HALF_UP));
  }
}
