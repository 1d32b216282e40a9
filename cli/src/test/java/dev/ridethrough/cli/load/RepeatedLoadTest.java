package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ridethrough.client.ClientException;
import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.deduplication.StoredLoad;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Loads input repeatedly into a server that deduplicates batches as a gateway does. */
class RepeatedLoadTest {

  private static final String JOB_FILE = PreparedInputTest.JOB_FILE.replace(", note: VARCHAR", "");
  private static final JobPlan PLAN = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
  private static final Path ARROW_FILE =
      Path.of("../formats/src/test/resources/arrow/invalid-values.arrows");

  private record Reply(int statusCode, String body, Duration delay) {}

  private record StoredBatch(String producerId, String sequence, String body) {}

  private final Set<StoredBatch> batches = new CopyOnWriteArraySet<>();
  private final HttpServer server;
  private volatile int answeredBatchLimit = Integer.MAX_VALUE;
  private final Queue<Reply> scriptedReplies = new ConcurrentLinkedQueue<>();
  private volatile Instant currentTime = Instant.parse("2030-01-01T00:00:00Z");
  private Duration retryTimeout = Duration.ZERO;
  private volatile String contentType;
  private JobPlan plan = PLAN;
  private String stateName = "state";

  @TempDir Path directory;

  RepeatedLoadTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::storeBatch);
    server.createContext("/v1/jobs/job/load", this::sendLoad);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void repeatsBatchesWhateverOrderAndNamesOfFiles() throws IOException {
    loadFiles(writeCsv("a", "1,5,\n3,9,"), writeCsv("b", "2,5,"), writeCsv("c", "1,5,\n4,9,"));
    stateName = "other-state";
    loadFiles(writeCsv("a", "1,5,\n4,9,"), writeCsv("c", "2,5,"), writeCsv("b", "1,5,\n3,9,"));

    assertThat(listStoredRecords()).hasSize(5);
  }

  @Test
  void repeatsTextBatchesAfterAddedColumnMakesRecordsInvalid() throws IOException {
    Path file = writeCsv("a", "1,5,2\n2,5,n/a\n3,20000,n/a");
    loadFiles(file);
    addPriceColumn(10_000);
    stateName = "other-state";
    loadFiles(file);

    assertThat(listStoredRecords()).hasSize(3);
  }

  @Test
  void repeatsArrowBatchesAfterAddedColumn() throws IOException {
    loadFiles(ARROW_FILE);
    addPriceColumn(1_900_000_000_000L);
    stateName = "other-state";
    loadFiles(ARROW_FILE);

    assertThat(batches).hasSize(1);
  }

  @Test
  void recognizesArrowFileWhoseLaterRecordsGainColumn() throws IOException {
    loadFiles(ARROW_FILE);
    plan = updatePlan("price: 'DECIMAL(18,4)'", 10_000);
    loadFiles(ARROW_FILE);

    assertThat(batches).hasSize(1);
  }

  @Test
  void recognizesArrowFileWhoseLaterRecordsGainColumnWithoutProgress() throws IOException {
    Path file = ARROW_FILE.resolveSibling("many-panes.arrows");
    answeredBatchLimit = 0;
    assertThatThrownBy(() -> loadFiles(file)).isInstanceOf(ClientException.class);
    answeredBatchLimit = Integer.MAX_VALUE;
    // The boundary follows the stored batch, which has 256 of the file's 258 panes.
    addPriceColumn(2_560_000);
    stateName = "other-state";

    loadFiles(file);

    assertThat(batches.stream().map(StoredBatch::producerId).distinct()).hasSize(1);
    assertThat(batches.stream().flatMap(batch -> batch.body.lines()))
        .hasSize(258)
        .filteredOn(line -> line.contains("price"))
        .hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"1, late", "11, unconfirmed"})
  void reportsLateRetryAsUnconfirmedOnceItsFirstAnswerMayHaveExpired(
      int pauseMinutes, String expectedReason) throws IOException {
    retryTimeout = Duration.ofMinutes(1);
    scriptedReplies.add(new Reply(503, "{}", Duration.ofMinutes(pauseMinutes)));
    scriptedReplies.add(
        new Reply(
            422,
            "{\"accepted\":0,\"rejected\":[{\"index\":0,\"reason\":\"late\",\"message\":\"\"}]}",
            Duration.ZERO));

    assertThat(loadFiles(writeCsv("a", "1,5,")).rejections().counts())
        .containsOnlyKeys(expectedReason);
  }

  @Test
  void reportsLateRecordAsUnconfirmedIfJobHasItsBatchFromAnotherStateDirectory()
      throws IOException {
    Path file = writeCsv("a", "1,5,");
    loadFiles(file);
    stateName = "other-state";
    scriptedReplies.add(
        new Reply(
            422,
            "{\"accepted\":0,\"rejected\":[{\"index\":0,\"reason\":\"late\",\"message\":\"\"}]}",
            Duration.ZERO));

    assertThat(loadFiles(file).rejections().counts()).containsOnlyKeys("unconfirmed");
  }

  /** The two batches lie in one pane of the submitted plan, and in several of the updated one. */
  @Test
  void resumesGroupInFlightAfterAddedQueryHasShortenedPanes() throws IOException {
    StringBuilder records = new StringBuilder();
    for (int id = 0; id < 150; id++) {
      records.append("%d,%d,%s\n".formatted(id, id * 60, "1".repeat(40_000)));
    }
    Path file = writeCsv("a", records.toString());
    answeredBatchLimit = 0;
    assertThatThrownBy(() -> loadFiles(file)).isInstanceOf(ClientException.class);
    answeredBatchLimit = Integer.MAX_VALUE;
    String addedQuery =
        """
          per_second:
            sql: >
              SELECT window_start, window_end, COUNT(*) AS row_count
              FROM TABLE(TUMBLE(TABLE %s, DESCRIPTOR(ts), INTERVAL '1' SECOND))
              GROUP BY window_start, window_end
        """
            .formatted(PLAN.source().name());
    plan =
        UpdatePlanner.planUpdate(JOB_FILE, PLAN, JOB_FILE + addedQuery, Set.of())
            .createPlan(PLAN, new JobUpdate.Position(0, 0, 0, 0));

    assertThat(loadFiles(file).progress().acceptedCount()).isEqualTo(150);
    assertThat(batches).extracting(StoredBatch::sequence).containsExactly("0", "1");
    try (PreparedInput input = new PreparedInput(PLAN, plan, directory)) {
      input.readFiles(List.of(InputFile.fromPath(file, null)));
      input.forEachGroup(group -> assertThat(input.isWithinOnePane(group)).isFalse());
    }
  }

  @Test
  void acceptsBadValueOfAddedColumnBeforeItsBoundary() throws IOException {
    addPriceColumn(10_000);

    FileLoader.Report report = loadFiles(writeCsv("a", "1,5,2\n2,5,n/a"));

    assertThat(report.rejections().counts()).isEmpty();
    assertThat(report.progress().acceptedCount()).isEqualTo(2);
  }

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
          .hasMessageContaining("%s has all or most records of %s", whole, part);
    }
    assertThat(batches).isEmpty();
  }

  /** Equal lines may be separate events, as at the boundary of a rotated log. */
  @ParameterizedTest
  @CsvSource({"400, 0", "399, 1", "200, 1"})
  void loadsFilesThatShareSomeRecordsWithWarning(int startId, int expectedWarningCount)
      throws IOException {
    Path first = writeCsv("first", formatRecords(0, 400));
    Path second = writeCsv("second", formatRecords(startId, startId + 400));

    assertThat(loadFiles(first, second).progress().acceptedCount()).isEqualTo(800);
    try (PreparedInput input = new PreparedInput(PLAN, PLAN, directory)) {
      input.readFiles(List.of(InputFile.fromPath(first, null), InputFile.fromPath(second, null)));
      assertThat(input.listWarnings()).hasSize(expectedWarningCount);
    }
  }

  /** The first batch ends between two records of equal time, so the order of the files matters. */
  @Test
  void resumesLoadOfFormatVersion1InOrderOfCommandLine() throws IOException {
    String first =
        IntStream.range(0, 256)
            .mapToObj(pane -> "2,%d,".formatted(pane * 10_000))
            .collect(Collectors.joining("\n"));
    String second = "1,2550000,";
    answeredBatchLimit = 1;
    assertThatThrownBy(() -> loadFiles(writeCsv("joined", first + "\n" + second)))
        .isInstanceOf(ClientException.class);
    answeredBatchLimit = Integer.MAX_VALUE;
    Files.writeString(
        directory.resolve(stateName, batches.iterator().next().producerId + ".json"),
        """
        {"format_version": 1, "paths": [], "next_sequence": 1, "in_flight": true,
         "accepted_count": 256, "accepted_range": {"start_millis": 0, "end_millis": 2550001},
         "rejections": {"counts": {}, "examples": []}}
        """);

    FileLoader.Report report = loadFiles(writeCsv("a", first), writeCsv("b", second));

    assertThat(report.resumedCount()).isEqualTo(256);
    assertThat(listStoredRecords()).hasSize(257).doesNotHaveDuplicates();
  }

  @Test
  void reportsRejectionOfResumedLoad() throws IOException {
    Path file = writeCsv("a", "1,5,");
    scriptedReplies.add(new Reply(503, "{}", Duration.ZERO));
    assertThatThrownBy(() -> loadFiles(file)).isInstanceOf(ClientException.class);
    scriptedReplies.add(
        new Reply(
            422,
            "{\"accepted\":0,\"rejected\":[{\"index\":0,\"reason\":\"future\",\"message\":\"\"}]}",
            Duration.ZERO));

    assertThat(loadFiles(file).rejections().counts()).containsOnlyKeys("future");
  }

  @Test
  void refusesArrowBatchInFlightWhoseRecordsGainColumn() throws IOException {
    scriptedReplies.add(new Reply(503, "{}", Duration.ZERO));
    assertThatThrownBy(() -> loadFiles(ARROW_FILE)).isInstanceOf(ClientException.class);
    plan = updatePlan("price: 'DECIMAL(18,4)'", 10_000);

    assertThatThrownBy(() -> loadFiles(ARROW_FILE)).hasMessageContaining("counted twice");
    assertThat(batches).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "the added column changes the body of the batch in flight, so the load is refused",
      withExceptions = AssertionError.class)
  void resumesArrowBatchInFlightWhoseRecordsGainColumn() {
    scriptedReplies.add(new Reply(503, "{}", Duration.ZERO));
    assertThatThrownBy(() -> loadFiles(ARROW_FILE)).isInstanceOf(ClientException.class);
    plan = updatePlan("price: 'DECIMAL(18,4)'", 10_000);

    assertThatCode(() -> loadFiles(ARROW_FILE)).doesNotThrowAnyException();
  }

  @Test
  void resumesArrowLoadThatAnAddedColumnHasInterrupted() throws IOException {
    scriptedReplies.add(new Reply(412, "{}", Duration.ZERO));
    assertThatThrownBy(() -> loadFiles(ARROW_FILE)).hasMessageContaining("run the same command");
    assertThat(contentType).endsWith("source-columns=2");
    plan = updatePlan("price: 'DECIMAL(18,4)'", 10_000);

    loadFiles(ARROW_FILE);

    assertThat(contentType).endsWith("source-columns=3");
    assertThat(batches).singleElement().extracting(StoredBatch::body).asString().contains("price");
  }

  @Test
  void refusesRepeatOfStoredBatchThatReachesBeyondBoundaryOfAddedColumn() throws IOException {
    Path file = ARROW_FILE.resolveSibling("many-panes.arrows");
    loadFiles(file);
    // A ledger chooses this boundary if it has rejected the last record.
    addPriceColumn(2_570_000);
    stateName = "other-state";

    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> loadFiles(file)).hasMessageContaining("counted twice");
    }
    assertThat(batches).hasSize(2);
  }

  @Test
  void loadsInputAgainOnlyAfterRestoreHasDiscardedIt() throws IOException {
    Path file = writeCsv("a", "1,5,");
    loadFiles(file);
    assertThat(loadFiles(file).resumedCount()).isEqualTo(1);
    batches.clear();

    FileLoader.Report report = loadFiles(file);

    assertThat(listStoredRecords()).containsExactly("1,5,");
    assertThat(report.resumedCount()).isZero();
    assertThat(report.progress().acceptedCount()).isEqualTo(1);
  }

  private void addPriceColumn(long boundaryMillis) {
    plan = updatePlan("price: 'DECIMAL(10,2)'", boundaryMillis);
  }

  private static JobPlan updatePlan(String column, long boundaryMillis) {
    String text = JOB_FILE.replace("ts: TIMESTAMP", "ts: TIMESTAMP, " + column);
    return UpdatePlanner.planUpdate(JOB_FILE, PLAN, text, Set.of())
        .createPlan(PLAN, new JobUpdate.Position(boundaryMillis, 0, 0, 0));
  }

  private static String formatRecords(int startId, int endId) {
    return IntStream.range(startId, endId)
        .mapToObj(id -> "%d,%d,\n".formatted(id, 86_400_000 + id))
        .collect(Collectors.joining());
  }

  private Path writeCsv(String name, String records) throws IOException {
    return Files.writeString(directory.resolve(name + ".csv"), "id,ts,price\n" + records);
  }

  private List<String> listStoredRecords() {
    return batches.stream().flatMap(batch -> batch.body.lines().skip(1)).toList();
  }

  private FileLoader.Report loadFiles(Path... paths) throws IOException {
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    RidethroughClient client =
        new RidethroughClient(
            new ClientOptions(List.of(url))
                .setRetryTimeout(retryTimeout)
                .setRequestTimeout(Duration.ofMinutes(1)));
    List<InputFile> files = Stream.of(paths).map(path -> InputFile.fromPath(path, null)).toList();
    try (PreparedInput input = new PreparedInput(PLAN, plan, directory)) {
      var state = new ProgressDirectory(directory.resolve(stateName));
      input.readFiles(files, state::hasProgress);
      FileLoader loader =
          new FileLoader(client.withJobId(new UUID(1, 2)), "job", input, files, state);
      loader.setClock(() -> currentTime);
      loader.checkOverlap();
      return loader.loadInput();
    }
  }

  private void sendLoad(HttpExchange exchange) throws IOException {
    try (exchange) {
      String query = exchange.getRequestURI().getQuery();
      long batchCount = batches.stream().filter(batch -> query.endsWith(batch.producerId)).count();
      String load =
          Base64.getEncoder().encodeToString(new StoredLoad(batchCount, 0, 0, 0).encodeLoad());
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write("{\"load\":\"%s\"}".formatted(load).getBytes(UTF_8));
    }
  }

  private void storeBatch(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      if (!body.isEmpty()) {
        contentType = exchange.getRequestHeaders().getFirst("Content-Type");
      }
      if (!body.isEmpty() && scriptedReplies.stream().noneMatch(each -> each.statusCode == 412)) {
        batches.add(
            new StoredBatch(
                exchange.getRequestHeaders().getFirst("Producer-Id"),
                exchange.getRequestHeaders().getFirst("Producer-Sequence"),
                body));
      }
      long recordCount = body.lines().filter(line -> !line.startsWith("id,")).count();
      Reply reply = scriptedReplies.poll();
      if (reply == null) {
        reply =
            new Reply(
                batches.size() > answeredBatchLimit ? 503 : 200,
                "{\"accepted\":" + recordCount + "}",
                Duration.ZERO);
      }
      currentTime = currentTime.plus(reply.delay);
      exchange.sendResponseHeaders(reply.statusCode, 0);
      exchange.getResponseBody().write(reply.body.getBytes(UTF_8));
    }
  }
}
