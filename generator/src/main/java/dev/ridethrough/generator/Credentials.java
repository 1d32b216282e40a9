package dev.ridethrough.generator;

import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.HttpClients;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bearer token and the PEM certificate authority that a client needs off loopback. */
public record Credentials(@Nullable String token, @Nullable Path caFile) {
  public static final Credentials NONE = new Credentials(null, null);

  /** Returns the text of a token file without its byte order mark and surrounding whitespace. */
  public static String parseToken(String fileText) {
    return fileText.replaceFirst("^\\x{FEFF}", "").strip();
  }

  /** Creates an HTTP/1.1 client that trusts {@code caFile}, or the JDK's trust store without it. */
  public HttpClient createHttpClient() {
    return HttpClients.createBuilder(caFile)
        .proxy(HttpClient.Builder.NO_PROXY)
        .connectTimeout(Duration.ofSeconds(2))
        .build();
  }

  /** Starts a request that carries the token. */
  public HttpRequest.Builder createRequest(URI uri) {
    HttpRequest.Builder builder = HttpRequest.newBuilder(uri);
    return token == null ? builder : builder.header("Authorization", "Bearer " + token);
  }

  @Override
  public String toString() {
    return "Credentials[caFile=" + caFile + "]";
  }

  public ClientOptions createClientOptions(List<URI> gatewayUrls) {
    ClientOptions options = new ClientOptions(gatewayUrls);
    if (token != null) {
      options.setToken(token);
    }
    return caFile == null ? options : options.setCaFile(caFile);
  }
}
