package dev.ridethrough.verification.serving;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A reverse proxy from Debian's package, with no setting but its paths and its upstream. */
record Nginx(String url, Process process, PortRange ports) implements AutoCloseable {
  private static final Path EXECUTABLE = Path.of("/usr/sbin/nginx");
  private static final String CONFIGURATION =
      """
      daemon off; master_process off; pid nginx.pid; events {}
      http {
        access_log off;
        client_body_temp_path body; proxy_temp_path proxy;
        fastcgi_temp_path fastcgi; scgi_temp_path scgi; uwsgi_temp_path uwsgi;
        server { listen 127.0.0.1:%d; location / { proxy_pass %s; } }
      }
      """;

  /** In CI a missing program fails the tests instead of skipping them. */
  static boolean isInstalled() {
    return Files.isExecutable(EXECUTABLE) || System.getenv("CI") != null;
  }

  static Nginx startProxy(String upstreamUrl, Path directory) throws IOException {
    PortRange ports = PortRange.reserveRange();
    int port = ports.getBasePort();
    Files.writeString(directory.resolve("nginx.conf"), CONFIGURATION.formatted(port, upstreamUrl));
    Process process =
        new ProcessBuilder(
                EXECUTABLE.toString(), "-p", directory + "/", "-c", "nginx.conf", "-e", "error.log")
            .start();
    // The file is written once the port is bound.
    Waits.waitUntil(
        "nginx", Duration.ofMinutes(1), () -> Files.exists(directory.resolve("nginx.pid")));
    return new Nginx("http://127.0.0.1:" + port, process, ports);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
