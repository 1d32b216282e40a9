package dev.ridethrough.verification.serving;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import dev.ridethrough.verification.http.EventStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Reads and streams. Records go to the first gateway, and most reads to the second. */
class ResultsContractIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ApiClient first = SharedCluster.getCluster().getGateway(0);
  private final ApiClient second = SharedCluster.getCluster().getGateway(1);
  private final SalesJob job = SalesJob.submitJob(first, SharedCluster.createJobName("sales"), "");

  @AfterEach
  void deleteJob() {
    job.close();
  }

  @Test
  void servesOneContentOnEveryGatewayAsSoonAsOneHasServedIt() {
    assertProblem(second.sendGet(job.getResultsPath("/latest")), 404, "no result");

    for (int windowIndex = 0; windowIndex < 5; windowIndex++) {
      JsonNode result = job.publishWindow(windowIndex, 3);
      assertThat(getJson("/latest")).isEqualTo(result);
    }
  }

  @Test
  void pagesThroughAHalfOpenRangeWithTheCursorAlone() {
    job.postLines(
        IntStream.range(0, 10)
            .mapToObj(index -> SalesJob.formatItems(SalesJob.getStartMillis(index), 3))
            .collect(Collectors.joining()));
    job.finishWindow(9);
    IntStream.range(0, 9).forEach(job::finishWindow);

    List<JsonNode> results = new ArrayList<>();
    JsonNode page =
        getJson(
            "?limit=3&key.item_id=2&from=2023-11-14T23:13:21+01:00&to="
                + SalesJob.getStartMillis(8));
    for (; !page.get("next").isNull(); page = getJson("?cursor=" + page.get("next").asString())) {
      assertThat(page.get("results")).hasSize(3);
      page.get("results").forEach(results::add);
    }
    page.get("results").forEach(results::add);

    assertThat(results)
        .allSatisfy(result -> assertThat(result.get("groups")).hasSize(1))
        .map(SalesJob::parseStartMillis)
        .isEqualTo(IntStream.range(1, 8).mapToObj(SalesJob::getStartMillis).toList());
  }

  @Test
  void preservesTextAndDigitsAndFiltersByThem() {
    String shop = "Zoë \"A\", B & C=+%\ndata: x";
    String quotedShop = '"' + shop.replace("\"", "\"\"") + '"';
    String line =
        "%s,%d,%d,%d\n"
            .formatted(quotedShop, Long.MIN_VALUE, SalesJob.HISTORY_MILLIS, Long.MAX_VALUE);
    job.postLines(line + line + ",5," + SalesJob.HISTORY_MILLIS + ",1\n");
    job.publishWindow(0, 3);

    String filter = "key.shop=" + URLEncoder.encode(shop, UTF_8);
    try (EventStream stream =
        second.openEventStream(job.getResultsPath("/stream?from=0&" + filter))) {
      JsonNode groups = stream.takeEvent(TIMEOUT).parseJson().get("groups");
      assertThat(groups).hasSize(1);
      assertThat(groups.at("/0/key/shop").asString()).isEqualTo(shop);
      assertThat(groups.at("/0/key/item_id").asLong()).isEqualTo(Long.MIN_VALUE);
      assertThat(groups.at("/0/rows/0/total").asBigInteger())
          .isEqualTo(BigInteger.valueOf(Long.MAX_VALUE).shiftLeft(1));
    }
    assertThat(listItemIds("key.shop=")).containsExactly(5L);
    assertThat(listItemIds("key.shop=main&key.item_id=0&key.item_id=2&key.item_id=5"))
        .containsExactly(0L, 2L);
    assertThat(listItemIds("key.shop=absent")).isEmpty();
  }

  @Test
  void startsStreamWithNewVersionsAndResumesOnAnotherGateway() {
    job.publishWindow(0, 1);
    String eventId;
    try (EventStream stream = first.openEventStream(job.getResultsPath("/stream"))) {
      JsonNode result = job.publishWindow(1, 1);
      EventStream.Event event = stream.takeEvent(TIMEOUT);
      assertThat(event.parseJson()).isEqualTo(result);
      eventId = event.id();
    }
    JsonNode missed = job.publishWindow(2, 1);

    try (EventStream stream =
        second.openEventStream(job.getResultsPath("/stream"), "Last-Event-ID", eventId)) {
      assertThat(stream.takeEvent(TIMEOUT).parseJson()).isEqualTo(missed);
    }
  }

  @Test
  void deliversEventsBetweenFrequentKeepAlives() {
    try (EventStream stream =
        second.openEventStream(job.getResultsPath("/stream"), "Keep-Alive-Millis", "50")) {
      assertThat(stream.pollEvent(Duration.ofMillis(1_500))).isEmpty();
      assertThat(stream.getIdleTime()).isLessThan(Duration.ofMillis(1_400));

      JsonNode result = job.publishWindow(0, 1);
      assertThat(stream.takeEvent(TIMEOUT).parseJson()).isEqualTo(result);
    }
  }

  @Test
  void servesOthersWhileASubscriberStopsReading() throws IOException {
    URI url = second.getBaseUrl();
    try (Socket stalled = new Socket();
        EventStream stream = second.openEventStream(job.getResultsPath("/stream"))) {
      stalled.setReceiveBufferSize(4_096);
      stalled.connect(new InetSocketAddress(url.getHost(), url.getPort()));
      String request = "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n";
      stalled
          .getOutputStream()
          .write(
              request
                  .formatted(job.getResultsPath("/stream?from=0"), url.getAuthority())
                  .getBytes(UTF_8));

      // Together the results exceed the socket buffers, and each takes several log records.
      for (int windowIndex = 0; windowIndex < 3; windowIndex++) {
        job.postLines(SalesJob.formatItems(SalesJob.getStartMillis(windowIndex), 50_000));
        first.postWatermark(job.name(), SalesJob.getStartMillis(windowIndex + 1));
        assertThat(stream.takeEvent(TIMEOUT).parseJson().get("groups").size()).isEqualTo(50_000);
      }
    }
  }

  @Test
  void keepsNothingOfADeletedJob() {
    job.publishWindow(0, 1);
    job.publishWindow(1, 1);
    String cursor = getJson("?limit=1").get("next").asString();
    String eventId;
    try (EventStream stream = second.openEventStream(job.getResultsPath("/stream?from=0"))) {
      stream.takeEvent(TIMEOUT);
      eventId = stream.takeEvent(TIMEOUT).id();
      first.deleteJob(job.name()).requireStatus(204);
      assertThatThrownBy(() -> stream.pollEvent(TIMEOUT)).isInstanceOf(UncheckedIOException.class);
    }
    assertProblem(second.sendGet(job.getResultsPath("")), 404, job.name());

    SalesJob.submitJob(first, job.name(), "");
    assertThat(getJson("").get("results")).isEmpty();
    assertProblem(second.sendGet(job.getResultsPath("?cursor=" + cursor)), 400, "deleted job");
    JsonNode result = job.selectGateway(second).publishWindow(0, 2);
    try (EventStream stream =
        second.openEventStream(job.getResultsPath("/stream"), "Last-Event-ID", eventId)) {
      assertThat(stream.takeEvent(TIMEOUT).parseJson()).isEqualTo(result);
    }
  }

  @Test
  void answersHeadLikeGetWithoutABody() throws IOException {
    job.publishWindow(0, 1);
    assertThat(sendHead("/healthz")).startsWith("HTTP/1.1 200");
    assertThat(sendHead("/")).startsWith("HTTP/1.1 200").contains("text/html");
    assertThat(sendHead(job.getResultsPath("/latest"))).startsWith("HTTP/1.1 200");
    assertThat(sendHead(job.getResultsPath("/stream"))).contains("text/event-stream");
    assertThat(sendHead("/v1/jobs/absent")).startsWith("HTTP/1.1 404");
  }

  @Test
  void namesTheCauseOfEachError() {
    assertProblem(second.submitJob(SalesJob.formatYaml(job.name(), "")), 409, job.name());
    assertProblem(second.submitJob(SalesJob.formatYaml("other", "colour: red")), 400, "colour");
    assertProblem(second.submitJob(""), 400, "line");
    byte[] latin1File =
        SalesJob.formatYaml("other", "# München").getBytes(StandardCharsets.ISO_8859_1);
    assertProblem(
        second.sendRequest("POST", "/v1/jobs", latin1File, "Content-Type", "application/yaml"),
        400,
        "UTF-8");
    assertProblem(second.submitJob("#".repeat(300_000)), 413, "bytes");
    assertProblem(second.deleteJob("absent"), 404, "absent");
    assertProblem(second.sendGet(ApiClient.getResultsPath(job.name(), "absent")), 404, "totals");
    assertProblem(second.sendGet("/v2/jobs"), 404, "/v2/jobs");
    assertProblem(second.sendGet(job.getResultsPath("?from=yesterday")), 400, "from=yesterday");
    assertProblem(second.sendGet(job.getResultsPath("?limit=0")), 400, "limit=0");
    assertProblem(second.sendGet(job.getResultsPath("?cursor=AAAA")), 400, "cursor");
    assertProblem(second.sendGet(job.getResultsPath("?key.total=1")), 400, "item_id");
    assertProblem(second.sendGet(job.getResultsPath("?key.item_id=x")), 400, "BIGINT");
    assertProblem(
        second.sendGet(job.getResultsPath("/stream"), "Last-Event-ID", "7"), 400, "Last-Event-ID");
    assertProblem(
        second.sendGet(job.getResultsPath("/stream"), "Keep-Alive-Millis", "1"), 400, "50..2000");
  }

  /** Uses a socket, because an HTTP client would hide a body. */
  private String sendHead(String path) throws IOException {
    URI url = second.getBaseUrl();
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      socket.setSoTimeout(30_000);
      String request =
          "HEAD %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".formatted(path);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      socket.shutdownOutput();
      String response =
          new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
      assertThat(response).containsOnlyOnce("\r\n\r\n").endsWith("\r\n\r\n");
      return response;
    }
  }

  private JsonNode getJson(String suffix) {
    return second.sendGet(job.getResultsPath(suffix)).requireStatus(200).parseJson();
  }

  private List<Long> listItemIds(String filter) {
    return getJson("/latest?" + filter)
        .get("groups")
        .valueStream()
        .map(group -> group.at("/key/item_id").asLong())
        .toList();
  }

  static void assertProblem(ApiResponse response, int expectedStatus, String expectedText) {
    response.requireStatus(expectedStatus);
    assertThat(response.getHeader("Content-Type")).isEqualTo("application/problem+json");
    assertThat(response.parseJson().get("detail").asString()).contains(expectedText);
  }
}
