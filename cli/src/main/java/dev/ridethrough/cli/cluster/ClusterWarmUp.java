package dev.ridethrough.cli.cluster;

import static dev.ridethrough.runtime.security.Credentials.CA_CERTIFICATE_FILE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.Credentials;
import dev.ridethrough.generator.Delivery;
import dev.ridethrough.generator.LoadGenerator;
import dev.ridethrough.generator.Population;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.generator.ReadingSource;
import dev.ridethrough.generator.Workload;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.security.AccessRight;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs a temporary job through the HTTP API, so that every node has loaded and compiled the path
 * from a request to a result before the first real job. See {@code journal/cold-start.md}.
 */
final class ClusterWarmUp {
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(35);
  private static final Duration NODE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The longest window of the job file. */
  private static final long WINDOW_MILLIS = 4_000;

  private static final long EVENT_TIME_SPAN_MILLIS = 2 * WINDOW_MILLIS;
  private static final int BATCH_INTERVAL_MILLIS = 200;
  private static final int READINGS_PER_SECOND_PER_CORE = 25_000;
  private static final int MAX_READINGS_PER_SECOND = 400_000;
  private static final List<BatchFormat> FORMATS =
      List.of(
          BatchFormat.ARROW,
          BatchFormat.ARROW,
          BatchFormat.ARROW,
          BatchFormat.ARROW,
          BatchFormat.CSV,
          BatchFormat.NDJSON);

  private final Credentials credentials;
  private final HttpClient httpClient;
  private final URI localGatewayUrl;
  private final String jobName = "ridethrough.warm-up." + UUID.randomUUID();
  private final String jobPath = "/v1/jobs/" + jobName;

  private ClusterWarmUp(Credentials credentials, URI localGatewayUrl) {
    this.credentials = credentials;
    this.httpClient = credentials.createHttpClient();
    this.localGatewayUrl = localGatewayUrl;
  }

  /**
   * Returns false without a warm-up if the cluster has no worker, or has a job that the load could
   * delay. {@code cluster} must have a gateway. Throws {@link ConfigurationException} on a failure.
   */
  static boolean warmUpCluster(ClusterDescriptor cluster) throws InterruptedException {
    URI gatewayUrl = URI.create(cluster.listNodes(NodeRole.GATEWAY).getFirst().url());
    return warmUpCluster(gatewayUrl, cluster.settings().credentialsDir(), 0);
  }

  /**
   * First waits until the gateway answers, and {@code nodeCount} gateways and workers are active.
   */
  static boolean warmUpCluster(URI gatewayUrl, @Nullable String credentialsDirectory, int nodeCount)
      throws InterruptedException {
    try {
      ClusterWarmUp warmUp = new ClusterWarmUp(loadCredentials(credentialsDirectory), gatewayUrl);
      try {
        if (nodeCount > 0) {
          warmUp.awaitNodes(nodeCount);
        }
        return warmUp.runJob();
      } finally {
        warmUp.httpClient.shutdownNow();
      }
    } catch (IOException e) {
      throw new ConfigurationException(
          "the warm-up is incomplete, so the first results may be late: " + e, e);
    }
  }

  private void awaitNodes(int nodeCount) throws IOException, InterruptedException {
    AtomicReference<String> cause = new AtomicReference<>();
    Polling.Condition condition =
        () -> {
          try {
            JsonNode cluster = fetchJson(localGatewayUrl, "/v1/cluster");
            int activeCount =
                listNodeUrls(cluster, NodeRole.GATEWAY).size()
                    + listNodeUrls(cluster, NodeRole.WORKER).size();
            cause.set(
                "only %d of %d gateways and workers are active".formatted(activeCount, nodeCount));
            return activeCount >= nodeCount;
          } catch (IOException e) {
            cause.set(e.toString());
            return false;
          }
        };
    if (!Polling.waitUntil(NODE_TIMEOUT, condition)) {
      throw new IOException("after %d s: %s".formatted(NODE_TIMEOUT.toSeconds(), cause.get()));
    }
  }

  private boolean runJob() throws IOException, InterruptedException {
    JsonNode cluster = fetchJson(localGatewayUrl, "/v1/cluster");
    List<URI> gatewayUrls = listNodeUrls(cluster, NodeRole.GATEWAY);
    int workerCount = listNodeUrls(cluster, NodeRole.WORKER).size();
    if (!cluster.path("jobs").isEmpty() || workerCount == 0 || gatewayUrls.isEmpty()) {
      return false;
    }
    submitJob();
    try {
      runLoad(gatewayUrls, workerCount);
    } finally {
      sendRequest(createRequest(localGatewayUrl, jobPath).DELETE());
    }
    return true;
  }

  private void submitJob() throws IOException, InterruptedException {
    try (InputStream input = ClusterWarmUp.class.getResourceAsStream("warm-up-job.yaml")) {
      String jobFile = "name: " + jobName + "\n" + new String(input.readAllBytes(), UTF_8);
      sendRequest(
          createRequest(localGatewayUrl, "/v1/jobs")
              .header("Content-Type", "application/yaml")
              .POST(BodyPublishers.ofString(jobFile)));
    }
  }

  /** The event times are recent, so the job is live, and past, so no window waits for the clock. */
  private void runLoad(List<URI> gatewayUrls, int workerCount)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + LOAD_TIMEOUT.toNanos();
    List<String> resultPaths =
        fetchJson(localGatewayUrl, jobPath)
            .path("queries")
            .valueStream()
            .map(query -> jobPath + "/queries/" + query.path("name").asString() + "/results")
            .toList();
    for (URI gatewayUrl : gatewayUrls) {
      resultPaths.forEach(path -> openStream(gatewayUrl, path + "/stream"));
    }
    long endMillis = System.currentTimeMillis() / WINDOW_MILLIS * WINDOW_MILLIS;
    Workload workload = createWorkload(endMillis, gatewayUrls.size(), workerCount);
    Delivery delivery =
        new Delivery(gatewayUrls, credentials, jobName, FORMATS, Double.POSITIVE_INFINITY, 0, 1);
    try (LoadGenerator generator =
        new LoadGenerator(new ReadingSource(workload), delivery, _ -> {})) {
      Future<Void> load = generator.startProducers();
      String lastResultPath = resultPaths.getLast() + "?from=" + (endMillis - WINDOW_MILLIS);
      for (int pollIndex = 0; ; pollIndex++) {
        URI gatewayUrl = gatewayUrls.get(pollIndex % gatewayUrls.size());
        if (!fetchJson(gatewayUrl, lastResultPath).path("results").isEmpty()) {
          return;
        }
        if (load.state() == Future.State.FAILED) {
          throw new IOException(load.exceptionNow());
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("it exceeded %d s".formatted(LOAD_TIMEOUT.toSeconds()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static Workload createWorkload(long endMillis, int gatewayCount, int workerCount) {
    int coreCount = Math.min(workerCount, MachineSize.measureMachine().coreCount());
    int rate = Math.min(MAX_READINGS_PER_SECOND, READINGS_PER_SECOND_PER_CORE * coreCount);
    return new Workload(
        new Population(1, 5 * rate, 2_000, 100, ReadingSchema.INTEGER_IDS, 15),
        RateProfile.ofConstantRate(rate),
        Math.max(FORMATS.size(), gatewayCount),
        endMillis - EVENT_TIME_SPAN_MILLIS,
        BATCH_INTERVAL_MILLIS);
  }

  static Credentials loadCredentials(@Nullable String directory) throws IOException {
    if (directory == null) {
      return Credentials.NONE;
    }
    String token = Files.readString(Path.of(directory, AccessRight.ADMIN.getTokenFileName()));
    return new Credentials(Credentials.parseToken(token), Path.of(directory, CA_CERTIFICATE_FILE));
  }

  private static List<URI> listNodeUrls(JsonNode cluster, NodeRole role) {
    return cluster
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("role").asString().equals(role.getCommandName()))
        .filter(node -> node.path("status").asString().equals("active"))
        .map(node -> URI.create(node.path("url").asString()))
        .toList();
  }

  /** The stream is discarded, and ends with the HTTP client. */
  private void openStream(URI gatewayUrl, String path) {
    var _ =
        httpClient.sendAsync(createRequest(gatewayUrl, path).build(), BodyHandlers.discarding());
  }

  private JsonNode fetchJson(URI gatewayUrl, String path) throws IOException, InterruptedException {
    return JsonMapper.shared().readTree(sendRequest(createRequest(gatewayUrl, path)));
  }

  private HttpRequest.Builder createRequest(URI gatewayUrl, String path) {
    return credentials.createRequest(gatewayUrl.resolve(path));
  }

  private String sendRequest(HttpRequest.Builder builder) throws IOException, InterruptedException {
    HttpRequest request = builder.timeout(REQUEST_TIMEOUT).build();
    HttpResponse<String> response = httpClient.send(request, BodyHandlers.ofString());
    if (response.statusCode() >= 300) {
      throw new IOException(
          "%s failed with status=%d: %s"
              .formatted(request, response.statusCode(), response.body()));
    }
    return response.body();
  }
}
