package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.CSV_HEADER;
import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static dev.ridethrough.verification.ingest.CountingJob.createHeaders;
import static dev.ridethrough.verification.ingest.CountingJob.formatCsv;
import static dev.ridethrough.verification.ingest.CountingJob.formatHistory;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.faults.StalledSubscribers;
import dev.ridethrough.verification.http.ApiResponse;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One gateway with the smallest heap that the launcher gives. */
class IngestOverloadIT {
  private static final int MAX_BODY_BYTES = 64 << 20;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.startCluster(
            ClusterOptions.ofSize(1, 1, 1, 1)
                .withExtraArguments("--gateway-java-options=-Xmx512m"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesAFloodAndCountsItsRetriesOnce() throws InterruptedException, ExecutionException {
    int producerCount = 40;
    int rowCount = 300_000;
    byte[] body =
        formatCsv(LongStream.generate(() -> HISTORY_MILLIS).limit(rowCount).toArray())
            .getBytes(StandardCharsets.UTF_8);
    AtomicInteger refusalCount = new AtomicInteger();
    try (CountingJob job = CountingJob.submitJob(cluster.getGateway(0), "flood");
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> refusals =
          IntStream.range(0, producerCount)
              .mapToObj(index -> executor.submit(() -> postUntilAccepted(job, body, "p" + index)))
              .toList();
      for (Future<Integer> producerRefusals : refusals) {
        refusalCount.addAndGet(producerRefusals.get());
      }
      assertThat(refusalCount).hasPositiveValue();
      job.closeWindows(HISTORY_MILLIS + 2_000);
      assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo((long) producerCount * rowCount);
    }
  }

  @Test
  void acceptsTheLargestBodyAndSurvivesOneOfTinyRecords() {
    String record = "1,%d,1\n".formatted(HISTORY_MILLIS);
    int rowCount = (MAX_BODY_BYTES - CSV_HEADER.length()) / record.length();
    try (CountingJob job = CountingJob.submitJob(cluster.getGateway(0), "large")) {
      assertThat(job.postCsv(CSV_HEADER + "x\n".repeat(MAX_BODY_BYTES / 2 - 16)).status())
          .isIn(400, 413);
      job.postCsv(CSV_HEADER + record.repeat(rowCount)).requireStatus(200);
      job.closeWindows(HISTORY_MILLIS + 2_000);
      assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo(rowCount);
    }
  }

  @Test
  void reclaimsTheMemoryOfAStalledUpload() throws IOException {
    URI url = cluster.getGateway(0).getBaseUrl();
    String body = formatCsv(HISTORY_MILLIS) + "\n".repeat(MAX_BODY_BYTES / 2);
    try (CountingJob job = CountingJob.submitJob(cluster.getGateway(0), "stalled");
        Socket socket = new Socket(url.getHost(), url.getPort())) {
      String head =
          "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: text/csv\r\nContent-Length: %d\r\n\r\nid"
              .formatted(job.getPath("/records"), url.getAuthority(), MAX_BODY_BYTES);
      socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
      job.postCsv(formatCsv(HISTORY_MILLIS)).requireStatus(200);
      socket.setSoTimeout(60_000);
      assertThat(socket.getInputStream().read()).as("end of the connection").isNegative();
      postUntilAccepted(job, body.getBytes(StandardCharsets.US_ASCII), "p");
    }
  }

  @Test
  void acceptsTheRetryOfARefusedAnonymousBatchAfterALaterOne() throws IOException {
    URI url = cluster.getGateway(0).getBaseUrl();
    String body = formatHistory(10_000, 10_001) + "\n".repeat(MAX_BODY_BYTES / 2);
    try (CountingJob job =
            CountingJob.submitJob(cluster.getGateway(0), "anonymous", "producer_timeout: 5m");
        CountingJob other = CountingJob.submitJob(cluster.getGateway(0), "uploading")) {
      job.postCsv(formatHistory(0, 1)).requireStatus(200);
      try (Socket socket = new Socket(url.getHost(), url.getPort())) {
        String head =
            "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n"
                .formatted(other.getPath("/records"), url.getAuthority(), MAX_BODY_BYTES);
        socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
        assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");
        job.postCsv(body).requireStatus(429);
      }
      job.postCsv(formatHistory(20_000, 20_001)).requireStatus(200);

      Waits.waitUntil(
          "the acceptance of the retry",
          Duration.ofSeconds(30),
          () -> job.postCsv(body).status() != 429);

      job.closeWindows(HISTORY_MILLIS + 12_000);
      assertThat(job.listRejected()).isEmpty();
      assertThat(job.waitForRowCount(HISTORY_MILLIS + 10_000)).isEqualTo(2);
    }
  }

  @Test
  void acceptsASlowAnonymousBatchAfterALaterOneHasPassedIt() throws IOException {
    URI url = cluster.getGateway(0).getBaseUrl();
    byte[] body = formatHistory(10_000, 10_001).getBytes(StandardCharsets.US_ASCII);
    try (CountingJob job =
            CountingJob.submitJob(cluster.getGateway(0), "overtaken", "producer_timeout: 5m");
        Socket socket = new Socket(url.getHost(), url.getPort())) {
      job.postCsv(formatHistory(0, 1)).requireStatus(200);
      String head =
          ("POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: text/csv\r\nContent-Length: %d\r\n"
                  + "Expect: 100-continue\r\n\r\n")
              .formatted(job.getPath("/records"), url.getAuthority(), body.length);
      socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
      var reader =
          new BufferedReader(
              new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
      assertThat(reader.readLine()).startsWith("HTTP/1.1 100");
      job.postCsv(formatHistory(20_000, 20_001)).requireStatus(200);

      socket.getOutputStream().write(body);

      assertThat(reader.lines().filter(line -> line.startsWith("HTTP/")).findFirst().orElseThrow())
          .startsWith("HTTP/1.1 200");
      assertThat(job.waitForRowCount(HISTORY_MILLIS + 10_000)).isEqualTo(2);
    }
  }

  @Test
  void refusesOneChunkLargerThanTheHeap() throws IOException {
    URI url = cluster.getGateway(0).getBaseUrl();
    try (CountingJob job = CountingJob.submitJob(cluster.getGateway(0), "chunk");
        Socket socket = new Socket(url.getHost(), url.getPort())) {
      String head =
          "POST %s HTTP/1.1\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n"
              .formatted(job.getPath("/records"), url.getAuthority(), 600 << 20);
      socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
      for (int index = 0; index < 600; index++) {
        socket.getOutputStream().write(new byte[1 << 20]);
      }

      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 413");
      job.postCsv(formatCsv(HISTORY_MILLIS)).requireStatus(200);
    }
  }

  @Test
  void servesAnotherJobWhileSubscribersAreStalled() {
    try (CountingJob job = CountingJob.submitJob(cluster.getGateway(0), "healthy")) {
      StalledSubscribers.runWhileStalled(
          job.gateway(),
          () -> {
            job.postCsv(formatCsv(HISTORY_MILLIS)).requireStatus(200);
            job.closeWindows(HISTORY_MILLIS + 2_000);
            assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo(1);
          });
    }
  }

  @Test
  void refusesARequestWhoseExpressionsExceedTheHeap() {
    String sums =
        IntStream.range(0, 48)
            .mapToObj("SUM(id + %d)"::formatted)
            .collect(Collectors.joining(", "));
    try (CountingJob job = submitTextJob("expressions", sums)) {
      job.postCsv("id,ts,name\n" + "1,1000,a\n".repeat(1_500_000)).requireStatus(413);

      job.postCsv("id,ts,name\n1,1000,a\n").requireStatus(200);
    }
  }

  @Test
  void refusesAnArrowRequestWhoseStringsExceedTheHeap() throws IOException {
    try (CountingJob job = submitTextJob("strings", "COUNT(name)");
        InputStream body =
            new GZIPInputStream(getClass().getResourceAsStream("/long-dictionary.arrows.gz"))) {
      job.gateway()
          .sendPost(
              job.getPath("/records"), "application/vnd.apache.arrow.stream", body.readAllBytes())
          .requireStatus(413);

      job.postCsv("id,ts,name\n1,1000,a\n").requireStatus(200);
    }
  }

  private static CountingJob submitTextJob(String name, String aggregates) {
    String yaml =
        """
        name: %s
        source:
          {name: t, columns: {id: BIGINT, ts: TIMESTAMP, name: VARCHAR}, partition_key: id, event_time: ts}
        queries:
          totals:
            sql: SELECT %s FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '2' SECOND)) GROUP BY window_end
        """;
    cluster.getGateway(0).submitJob(yaml.formatted(name, aggregates)).requireStatus(201);
    return new CountingJob(cluster.getGateway(0), name);
  }

  /** Returns the number of refusals. */
  private static int postUntilAccepted(CountingJob job, byte[] body, String producerId) {
    for (int refusalCount = 0; ; refusalCount++) {
      ApiResponse response =
          job.gateway()
              .sendPost(job.getPath("/records"), "text/csv", body, createHeaders(producerId, 0));
      if (response.status() == 200) {
        return refusalCount;
      }
      response.requireStatus(429);
      Waits.sleepFor(Duration.ofSeconds(Long.parseLong(response.getHeader("Retry-After"))));
    }
  }
}
