package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.benchmarks.support.Tasks;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.job.QueryKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Times a live job's results on a gateway with a small heap, while thousands of other subscribers
 * request megabytes of old results and read nothing. They connect anew just before each close.
 */
record StalledSubscriberCase(ClusterOptions options, CaseReport report) {
  private static final int STALLED_COUNT = 4_000;
  private static final int HEALTHY_COUNT = 10;
  private static final long SPAN_MILLIS = 50_000;
  private static final Query STALLED_QUERY =
      new Query(QueryKind.FEEDER_LOAD, CheckedJob.SHORT_WINDOW_MILLIS);

  /** Stands for a remote client, whose receive buffer is not in this machine's memory. */
  private static final int RECEIVE_BUFFER_BYTES = 4 << 10;

  void measureStalledSubscribers() {
    InputSize size = new InputSize(InputSize.FULL_POPULATION, 25_000, 1, 1_000, 200_000);
    try (LocalCluster cluster =
            LocalCluster.startCluster(
                options.withExtraArguments("--gateway-java-options=-Xmx512m"));
        CheckedJob otherJob = CheckedJob.submitBackfill(cluster, size, Map.of())) {
      otherJob.postBatches(BatchFormat.ARROW, 4);
      otherJob.waitForExactResults();
      measureDelays("stalled_4000_other_job", cluster, _ -> otherJob);
      measureDelays("stalled_4000_same_job", cluster, job -> job);
    }
  }

  private void measureDelays(
      String name, LocalCluster cluster, UnaryOperator<CheckedJob> stalledJobSelector) {
    try (CheckedJob job = SubscriberCase.submitLiveJob(cluster, SPAN_MILLIS)) {
      Stopwatch stopwatch = new Stopwatch(cluster);
      CompletableFuture<Void> load = Tasks.startTask(job::runGenerator);
      CompletableFuture<Void> stalls =
          Tasks.startTask(() -> stallBeforeEachClose(job, stalledJobSelector.apply(job)));
      TimedSubscribers subscribers = new TimedSubscribers(job);
      subscribers.followJob(HEALTHY_COUNT, false);
      load.join();
      stalls.join();
      job.waitForExactResults();
      Map<String, Long> figures = stopwatch.listTimes();
      report.addViolations(subscribers.checkEvents(figures));
      report.addCase(name, figures);
    }
  }

  private static void stallBeforeEachClose(CheckedJob liveJob, CheckedJob stalledJob) {
    URI url = stalledJob.getGateway().getBaseUrl();
    byte[] request =
        "GET %s/stream?from=0 HTTP/1.1\r\nHost: %s\r\n\r\n"
            .formatted(
                ApiClient.getResultsPath(stalledJob.getName(), STALLED_QUERY.getName()),
                url.getAuthority())
            .getBytes(StandardCharsets.US_ASCII);
    long windowMillis = CheckedJob.SHORT_WINDOW_MILLIS;
    long firstEndMillis = (liveJob.getWorkload().startMillis() / windowMillis + 1) * windowMillis;
    try {
      for (long endMillis = firstEndMillis;
          endMillis <= liveJob.getEndMillis();
          endMillis += windowMillis) {
        Waits.sleepUntil(endMillis - 500);
        List<Socket> sockets = new ArrayList<>();
        while (sockets.size() < STALLED_COUNT) {
          Socket socket = new Socket();
          sockets.add(socket);
          socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
          socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
          socket.getOutputStream().write(request);
        }
        Waits.sleepUntil(endMillis + windowMillis - 2_000);
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
