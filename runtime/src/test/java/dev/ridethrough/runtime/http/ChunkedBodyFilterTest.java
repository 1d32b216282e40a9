package dev.ridethrough.runtime.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.runtime.http.server.ProblemHandler;
import io.helidon.webserver.WebServer;
import io.helidon.webserver.http.Handler;
import io.helidon.webserver.http.HttpRouting;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The route {@code /echo} answers with the first 8 bytes of its body. */
class ChunkedBodyFilterTest {
  private static final String HEAD =
      "POST /echo HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n";
  private static final String NEXT_REQUEST = HEAD + "4\r\nnext\r\n0\r\n\r\n";

  private static WebServer server;
  private Socket socket;
  private BufferedReader responses;

  @BeforeAll
  static void startServer() {
    Handler handler =
        (request, response) -> {
          byte[] body = request.content().inputStream().readNBytes(8);
          response.send("body=" + new String(body, US_ASCII) + "\n");
        };
    server =
        WebServer.builder()
            .address(InetAddress.getLoopbackAddress())
            .routing(
                HttpRouting.builder()
                    .addFilter(new ChunkedBodyFilter())
                    .error(Throwable.class, new ProblemHandler())
                    .post("/echo", handler))
            .build()
            .start();
  }

  @AfterAll
  static void stopServer() {
    server.stop();
  }

  @BeforeEach
  void openSocket() throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    socket.setSoTimeout(20_000);
    responses = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
  }

  @AfterEach
  void closeSocket() throws IOException {
    socket.close();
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
        HEAD + "30000\r\n" + "x".repeat(0x30000) + "\r\n0\r\n\r\n",
        HEAD.replace("/echo", "/absent") + "2\r\nab\r\n0\r\n\r\n",
        HEAD.replace("/echo", "/absent").replace("Host:", "Expect: 100-continue\r\nHost:"));
  }

  @ParameterizedTest
  @MethodSource
  void refusesMalformedBodyAndClosesConnection(String body) throws IOException {
    sendText(HEAD + body + NEXT_REQUEST);

    assertThat(responses.readLine()).contains("400");
    assertThat(responses.lines()).noneMatch(line -> line.contains("body="));
  }

  static Stream<String> refusesMalformedBodyAndClosesConnection() {
    return Stream.of(
        "0".repeat(100), "-1\r\n", "2\nab", "\r\n", "2\r\nabc\r\n", "0\r\nA: b\r\n\r\n");
  }

  private void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
  }

  private String readLineWith(String text) {
    return responses.lines().filter(line -> line.contains(text)).findFirst().orElseThrow();
  }
}
