package dev.ridethrough.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Creates the JDK clients that talk to a cluster's nodes. */
public final class HttpClients {
  private HttpClients() {}

  /** Returns an HTTP/1.1 client that trusts {@code caFile}, or the JVM's authorities if null. */
  public static HttpClient.Builder createBuilder(@Nullable Path caFile) {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    return caFile == null ? builder : builder.sslContext(createSslContext(caFile));
  }

  private static SSLContext createSslContext(Path caFile) {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("ca-" + store.size(), certificate);
      }
      if (store.size() == 0) {
        throw new CertificateException("the file has no certificate");
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException cause) {
      throw new IllegalArgumentException(
          "caFile=" + caFile + " is not a readable PEM certificate: " + cause, cause);
    }
  }
}
