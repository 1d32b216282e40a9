package dev.ridethrough.generator;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The bearer token and the PEM certificate authority that a client needs off loopback. */
public record Credentials(@Nullable String token, @Nullable Path caFile) {
  public static final Credentials NONE = new Credentials(null, null);

  /** Creates an HTTP/1.1 client that trusts {@code caFile}, or the JDK's trust store without it. */
  public HttpClient createHttpClient() {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(Duration.ofSeconds(2));
    return caFile == null ? builder.build() : builder.sslContext(createSslContext(caFile)).build();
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

  private static SSLContext createSslContext(Path caFile) {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException exception) {
      throw new IllegalArgumentException(
          "caFile=" + caFile + " is not a readable PEM certificate: " + exception, exception);
    }
  }
}
