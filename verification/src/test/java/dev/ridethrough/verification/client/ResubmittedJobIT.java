package dev.ridethrough.verification.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.ApiClient;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Requests for a deleted job that arrive after another job has taken its name. */
class ResubmittedJobIT {
  private record Request(String method, String path, String body) {}

  @AutoClose private static LocalCluster cluster;

  private final ApiClient gateway = cluster.getGateway(0);
  private final String job = SharedCluster.createJobName("resubmitted");
  private final String jobFile = SampleJob.formatJobFile(job);
  private final String jobPath = "/v1/jobs/" + job;
  private final List<Request> writes =
      List.of(
          new Request("POST", jobPath + "/records", "id,site,ts,amount\n1,a,1700000000000,1\n"),
          new Request("POST", jobPath + "/watermark", "{\"timestamp\":1700000010000}"),
          new Request("DELETE", jobPath + "/producers/p", ""),
          new Request("PUT", jobPath, jobFile + "results: {retention: 1h}\n"),
          new Request("DELETE", jobPath, ""));

  @BeforeAll
  static void startCluster() {
    cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 1, 1, 1));
  }

  @AfterEach
  void deleteJob() {
    gateway.deleteJob(job);
  }

  @Test
  void acceptsWritesOnlyWithCurrentJobId() {
    String deletedId = submitJob();
    deleteJob();
    String currentId = submitJob();

    for (Request request : writes) {
      assertThat(sendRequest(request, "no-uuid")).as("%s", request).isEqualTo(400);
      assertThat(sendRequest(request, deletedId)).as("%s", request).isEqualTo(404);
      assertThat(sendRequest(request, currentId)).as("%s", request).isBetween(200, 204);
    }
  }

  @Test
  void refusesAbandonedWritesOnlyOnceNameIsReused() throws IOException {
    submitJob();
    assertThat(abandonRequests(writes.subList(0, 1))).containsOnly("HTTP/1.1 200");
    deleteJob();
    assertThat(abandonRequests(List.of(new Request("POST", "/v1/jobs", jobFile))))
        .containsOnly("HTTP/1.1 408");
    submitJob();

    assertThat(abandonRequests(writes)).containsOnly("HTTP/1.1 408");
  }

  private String submitJob() {
    return gateway.submitJob(jobFile).requireStatus(201).parseJson().path("id").asString();
  }

  private int sendRequest(Request request, String jobId) {
    byte[] body = request.body.getBytes(UTF_8);
    return gateway
        .sendRequest(
            request.method, request.path, body, "Job-Id", jobId, "Content-Type", "text/csv")
        .status();
  }

  /** Sends each request and a FIN to the paused gateway, and returns the start of each response. */
  private List<String> abandonRequests(List<Request> requests) throws IOException {
    List<Socket> sockets = new ArrayList<>();
    cluster.pauseNode("gateway-0");
    try {
      for (Request request : requests) {
        Socket socket = new Socket(gateway.getBaseUrl().getHost(), gateway.getBaseUrl().getPort());
        sockets.add(socket);
        String text =
            "%s %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(request.method, request.path, request.body.length(), request.body);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        socket.shutdownOutput();
      }
    } finally {
      cluster.resumeNode("gateway-0");
    }
    List<String> statusLines = new ArrayList<>();
    for (Socket socket : sockets) {
      try (socket) {
        socket.setSoTimeout(60_000);
        statusLines.add(new String(socket.getInputStream().readNBytes(12), UTF_8));
      }
    }
    return statusLines;
  }
}
