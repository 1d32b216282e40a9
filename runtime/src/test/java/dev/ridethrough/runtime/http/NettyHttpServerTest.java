package dev.ridethrough.runtime.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.runtime.security.Credentials;
import dev.ridethrough.runtime.security.CredentialsGenerator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The route {@code /echo} answers with the first 8 bytes of its body. */
@Timeout(60)
class NettyHttpServerTest {
  private static final String HEAD =
      "POST /echo HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n";
  private static final String NEXT_REQUEST = HEAD + "4\r\nnext\r\n0\r\n\r\n";

  private final CompletableFuture<Long> writtenByteCount = new CompletableFuture<>();
  private final CompletableFuture<Void> testEnd = new CompletableFuture<>();
  private final Router router =
      new Router()
          .addRoute(POST, "/echo", NettyHttpServerTest::echoBody)
          .addRoute(POST, "/copy", NettyHttpServerTest::copyBody)
          .addRoute(POST, "/direct", this::readIntoDirectBuffer)
          .addRoute(GET, "/endless", (_, response) -> writeUntilFailure(response))
          .addRoute(GET, "/bursts", (_, response) -> writeTwoBursts(response))
          .addRoute(GET, "/paused", (_, response) -> writeFirstRow(response))
          .addRoute(GET, "/names/{+name}", NettyHttpServerTest::echoTarget);
  private final NettyHttpServer server =
      new NettyHttpServer(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
          null,
          new NettyHttpServer.Limits(2, 10),
          this::handleRequest);
  private final Socket socket = new Socket();
  private final ByteBuffer directBuffer = ByteBuffer.allocateDirect(1 << 21);
  private BufferedReader responses;

  @BeforeEach
  void openSocket() throws IOException {
    socket.setReceiveBufferSize(4 << 10);
    socket.setSoTimeout(20_000);
    socket.connect(server.getAddress());
    responses = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  @AfterEach
  void stopServer() throws IOException {
    socket.close();
    server.close();
  }

  @Test
  void deliversStartOf600MibChunkBeforeItsEnd() throws IOException {
    sendText(HEAD + Integer.toHexString(600 << 20) + "\r\n12345678");

    assertThat(readLineWith("body=")).isEqualTo("body=12345678");
  }

  @ParameterizedTest
  @MethodSource
  void keepsConnectionUsable(String firstRequest) throws IOException {
    sendText(firstRequest + NEXT_REQUEST);

    assertThat(readLineWith("body=n")).isEqualTo("body=next");
  }

  static Stream<String> keepsConnectionUsable() {
    return Stream.of(
        HEAD + "0\r\n\r\n",
        HEAD + "1\r\na\r\n0A\r\n0123456789\r\n2\r\nbc\r\n0\r\n\r\n",
        HEAD + "1;extension\r\na\r\n0\r\nTrailer-Name: b\r\n\r\n",
        HEAD + "30000\r\n" + "x".repeat(0x30000) + "\r\n0\r\n\r\n",
        HEAD.replace("/echo", "/absent") + "2\r\nab\r\n0\r\n\r\n",
        (HEAD + "0\r\n\r\n").repeat(100));
  }

  @Test
  void closesConnectionWhoseExpectedBodyWasRefused() throws IOException {
    sendText(HEAD.replace("/echo", "/absent").replace("Host:", "Expect: 100-continue\r\nHost:"));

    assertThat(responses.readLine()).contains("404");
    assertThat(responses.lines().toList()).contains("Connection: close");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x\r\n", "-1\r\n", "2\nab", "\r\n", "2\r\nabc\r\n"})
  void refusesMalformedBodyAndClosesConnection(String body) throws IOException {
    sendText(HEAD + body + NEXT_REQUEST);

    assertThat(responses.readLine()).contains("400");
    assertThat(responses.lines()).noneMatch(line -> line.contains("body="));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Content-Length: 8\r\n\r\n123", "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n"})
  void takesNoTruncatedBodyAsComplete(String tail) throws IOException {
    sendText("POST /echo HTTP/1.1\r\nHost: localhost\r\n" + tail);
    socket.shutdownOutput();

    assertThat(responses.lines()).noneMatch(line -> line.contains("body="));
  }

  @Test
  void answersClientThatHasClosedItsOutput() throws IOException {
    sendText(NEXT_REQUEST);
    socket.shutdownOutput();

    assertThat(responses.lines().toList()).contains("body=next");
  }

  @Test
  void answersHeadWithoutBodyAndDecodesTarget() throws IOException {
    String request = " /names/a%2Fb+c?key=ä;%C3%B6+x HTTP/1.1\r\nHost: localhost\r\n\r\n";
    sendText("HEAD" + request + "GET" + request);
    socket.shutdownOutput();

    assertThat(responses.lines().toList())
        .containsOnlyOnce("a/b+c ä;ö x")
        .filteredOn("Content-Length: 13"::equals)
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8_192, 20_000_001})
  void transfersBodyInBothDirections(int byteCount) throws Exception {
    byte[] body = new byte[byteCount];
    new Random(1).nextBytes(body);
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://localhost:%d/copy".formatted(server.getAddress().getPort())))
            .expectContinue(true)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      for (int repeat = 0; repeat < 3; repeat++) {
        assertThat(client.send(request, HttpResponse.BodyHandlers.ofByteArray()).body())
            .isEqualTo(body);
      }
    }
  }

  @Test
  void endsStreamedBodyOfHttp10WithTheConnection() throws IOException {
    String body = "x".repeat(100_000);
    sendText("POST /copy HTTP/1.0\r\nContent-Length: 100000\r\n\r\n" + body);

    assertThat(responses.lines().toList()).contains("Connection: close").endsWith("", body);
  }

  @Test
  void resetsConnectionOfIncompleteHttp10BodyAtShutdown() throws IOException {
    sendText("GET /paused HTTP/1.0\r\n\r\n");
    assertThat(responses.readLine()).contains("200");

    server.close();

    assertThatThrownBy(() -> socket.getInputStream().readAllBytes())
        .isInstanceOf(SocketException.class)
        .hasMessageContaining("reset");
    testEnd.complete(null);
  }

  @Test
  void sendsChunksToHttp10ProxyUnderTls(@TempDir Path directory) throws Exception {
    CredentialsGenerator.createCredentials(directory.resolve("tls"), List.of());
    SSLContext tls = Credentials.loadCredentials(directory.resolve("tls")).getSslContext();
    InetAddress host = InetAddress.getLoopbackAddress();
    try (NettyHttpServer tlsServer =
            new NettyHttpServer(
                new InetSocketAddress(host, 0),
                tls,
                new NettyHttpServer.Limits(1, 10),
                this::handleRequest);
        Socket client =
            tls.getSocketFactory().createSocket(host, tlsServer.getAddress().getPort())) {
      testEnd.complete(null);
      client.getOutputStream().write("GET /paused HTTP/1.0\r\n\r\n".getBytes(UTF_8));

      assertThat(new String(client.getInputStream().readAllBytes(), UTF_8))
          .containsIgnoringCase("transfer-encoding: chunked")
          .endsWith("first row\n\r\n");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, body=12341234", "1, gzip member 2 is truncated", "20, gzip member 2"})
  void decompressesEveryGzipMemberOrRefusesBody(int missingBytes, String expectedText)
      throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (int member = 0; member < 2; member++) {
      try (OutputStream output = new GZIPOutputStream(body)) {
        output.write((member == 0 ? "body=1234" : "1234").getBytes(UTF_8));
      }
    }
    int length = body.size() - missingBytes;
    sendText(
        "POST /copy HTTP/1.0\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n"
            .formatted(length));
    socket.getOutputStream().write(body.toByteArray(), 0, length);

    assertThat(responses.readLine()).contains(missingBytes == 0 ? "200" : "400");
    assertThat(responses.lines().toList().getLast()).contains(expectedText);
  }

  @Test
  void buffersLittleForStalledClientAndResetsItsConnection() throws Exception {
    sendText("GET /endless HTTP/1.1\r\nHost: test\r\n\r\n");

    assertThat(writtenByteCount.get()).isBetween(1L, 128L << 10);
    assertThatThrownBy(() -> socket.getInputStream().readAllBytes())
        .isInstanceOf(SocketException.class)
        .hasMessageContaining("reset");
  }

  @Test
  void keepsLargeChunksOverPauseForClientThatHasRead() throws IOException {
    sendText("GET /bursts HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n");

    assertThat(responses.lines().filter(line -> line.startsWith("z")).map(String::length))
        .containsExactly(64 << 10, 64 << 10, 64 << 10, 64 << 10);
  }

  @Test
  void readsPipelinedBodiesIntoOneDirectBuffer() throws IOException {
    Random random = new Random(1);
    List<String> expectedLines = new ArrayList<>();
    for (int count = 0; count < 40; count++) {
      byte[] body = new byte[1 + random.nextInt(1 << 2 + random.nextInt(20))];
      random.nextBytes(body);
      sendText(
          "POST /direct HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n".formatted(body.length));
      for (int start = 0, length; start < body.length; start += length) {
        length = 1 + random.nextInt(body.length - start);
        socket.getOutputStream().write(body, start, length);
      }
      CRC32C checksum = new CRC32C();
      checksum.update(body);
      expectedLines.add("chunks=%1$d buffer=%1$d".formatted(checksum.getValue()));
    }

    assertThat(expectedLines)
        .allSatisfy(line -> assertThat(readLineWith("chunks=")).isEqualTo(line));
  }

  @Test
  void failsDirectReadOfTruncatedBody() throws IOException {
    sendText(
        "POST /direct HTTP/1.1\r\nHost: a\r\nContent-Length: 90000\r\n\r\n" + "x".repeat(89_999));
    socket.shutdownOutput();

    assertThat(responses.lines()).isEmpty();
  }

  private static void writeTwoBursts(ServerResponse response) {
    try (OutputStream output =
        response.openBody(HttpResponseStatus.OK, "text/plain", () -> false)) {
      output.write("y".repeat(2 << 20).getBytes(UTF_8));
      output.flush();
      Thread.sleep(300);
      output.write("z".repeat(256 << 10).getBytes(UTF_8));
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private void readIntoDirectBuffer(ServerRequest request, ServerResponse response)
      throws IOException {
    CRC32C chunkChecksum = new CRC32C();
    request.readBody(
        directBuffer.clear().limit((int) request.findContentLength().orElseThrow()),
        chunkChecksum::update);
    CRC32C bufferChecksum = new CRC32C();
    bufferChecksum.update(directBuffer.flip());
    String text =
        "chunks=%d buffer=%d\n".formatted(chunkChecksum.getValue(), bufferChecksum.getValue());
    response.sendBody(OK, "text/plain", text.getBytes(UTF_8));
  }

  private void handleRequest(ServerRequest request, ServerResponse response) throws IOException {
    try {
      router.handle(request, response);
    } catch (ProblemException problem) {
      JsonResponses.sendProblem(response, problem.getStatus(), problem.getMessage());
    }
  }

  private static void echoBody(ServerRequest request, ServerResponse response) throws IOException {
    String text = "body=" + new String(request.openBody().readNBytes(8), UTF_8) + "\n";
    response.sendBody(OK, "text/plain", text.getBytes(UTF_8));
  }

  private static void copyBody(ServerRequest request, ServerResponse response) throws IOException {
    byte[] body = request.openBody().readAllBytes();
    try (OutputStream output = response.openBody(OK, "application/octet-stream", () -> false)) {
      output.write(body);
    }
  }

  private static void echoTarget(ServerRequest request, ServerResponse response)
      throws IOException {
    String text =
        request.getPathParameter("name") + " " + request.parseParameters().findText("key");
    try (OutputStream output = response.openBody(OK, "text/plain", () -> false)) {
      output.write(text.getBytes(UTF_8));
    }
  }

  private void writeFirstRow(ServerResponse response) throws IOException {
    OutputStream body = response.openBody(OK, "text/csv", () -> false);
    body.write("first row\n".getBytes(UTF_8));
    body.flush();
    testEnd.join();
  }

  private void writeUntilFailure(ServerResponse response) throws IOException {
    OutputStream output = response.openBody(OK, "text/plain", () -> true);
    byte[] chunk = new byte[8_000];
    long byteCount = 0;
    try {
      while (true) {
        output.write(chunk);
        byteCount += chunk.length;
      }
    } finally {
      writtenByteCount.complete(byteCount);
    }
  }

  private void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  private String readLineWith(String text) {
    return responses.lines().filter(line -> line.contains(text)).findFirst().orElseThrow();
  }
}
