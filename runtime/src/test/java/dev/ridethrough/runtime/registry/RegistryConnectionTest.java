package dev.ridethrough.runtime.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.ridethrough.formats.SchemaId;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RegistryConnectionTest extends RegistryFixture {
  @Test
  void asksTheOtherUrlsForASchemaThatOneLacks() throws IOException {
    HttpServer lagging = HttpServer.create(ADDRESS, 0);
    String laggingUrl = startServer("http", lagging) + "/empty";
    assertThat(createRegistry(laggingUrl + "," + url, Map.of()).findSchema(new SchemaId.Numeric(1)))
        .isNotNull();
  }

  @Test
  void usesTheNextUrlWhileOneRefusesConnections() throws IOException {
    String stoppedUrl = startServer("http", HttpServer.create(ADDRESS, 0));
    servers.getLast().stop(0);

    assertThatThrownBy(
            () -> createRegistry(stoppedUrl, Map.of()).findSchema(new SchemaId.Numeric(1)))
        .hasMessageContaining("ConnectException");
    assertThat(
            createRegistry(stoppedUrl + "," + url + "/", Map.of())
                .findSchema(new SchemaId.Numeric(1)))
        .isNotNull();
  }

  @Test
  void sendsCredentialsOnlyToTheRegistryOfTheirFile(@TempDir Path directory) throws IOException {
    String otherUrl = startServer("http", HttpServer.create(ADDRESS, 0));
    Path file =
        Files.write(
            directory.resolve("kafka.properties"),
            List.of(
                "bootstrap.servers=kafka:1",
                "schema.registry.url=" + url,
                "basic.auth.user.info=a:b"));
    EndpointSettings settings = new EndpointSettings("broker:1", List.of(file));

    for (String urls : List.of(url, otherUrl, otherUrl + "," + url)) {
      settings
          .findSchemaRegistry(planSource(urls), schemaBinder)
          .findSchema(new SchemaId.Numeric(1));
    }
    createRegistry(url, Map.of("schema.registry.url", url, "bearer.auth.token", "t"))
        .findSchema(new SchemaId.Numeric(1));

    assertThat(authorizations).containsExactly("Basic YTpi", "null", "null", "Bearer t");
    assertThatThrownBy(() -> createRegistry(url, Map.of("bearer.auth.token", "t")))
        .hasMessageContaining("no schema.registry.url");
  }

  @Test
  void trustsTheConfiguredCertificateOnly(@TempDir Path directory) throws Exception {
    Path store = directory.resolve("registry.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    new ProcessBuilder(
            keytool,
            "-genkeypair",
            "-keyalg",
            "EC",
            "-dname",
            "CN=registry",
            "-ext",
            "san=ip:127.0.0.1",
            "-storepass",
            "secret",
            "-keystore",
            store.toString())
        .start()
        .waitFor();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(store.toFile(), "secret".toCharArray()), "secret".toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    HttpsServer server = HttpsServer.create(ADDRESS, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    String secureUrl = startServer("https", server);
    Map<String, Object> properties =
        Map.of(
            "schema.registry.url",
            secureUrl,
            "schema.registry.ssl.truststore.location",
            store.toString(),
            "schema.registry.ssl.truststore.password",
            "secret");

    assertThatThrownBy(
            () -> createRegistry(secureUrl, Map.of()).findSchema(new SchemaId.Numeric(1)))
        .hasMessageContaining("SSLHandshakeException");
    assertThat(createRegistry(secureUrl, properties).findSchema(new SchemaId.Numeric(1)))
        .isNotNull();
  }

  @Test
  void sendsNoRequestUntilRetryAfterHasElapsed() {
    failureStatus = 429;
    responseHeaders.put("Retry-After", "60");
    SchemaRegistry registry = createRegistry(url, Map.of());
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> registry.findSchema(new SchemaId.Numeric(2)))
          .hasMessageContaining("Retry-After");
      nowNanos += Duration.ofSeconds(1).toNanos();
    }
    assertThat(authorizations).as("requests").hasSize(1);
  }

  @Test
  void readsTheTokenAgainAfterStatus401() {
    Map<String, Object> properties =
        new HashMap<>(Map.of("schema.registry.url", url, "bearer.auth.token", "old"));
    SchemaRegistry registry = createRegistry(url, properties);
    properties.put("bearer.auth.token", "new");
    failureStatus = 401;

    assertThatThrownBy(() -> registry.findSchema(new SchemaId.Numeric(2)))
        .hasMessageContaining("status=401");
    assertThat(authorizations).containsExactly("Bearer old", "Bearer new");
  }
}
