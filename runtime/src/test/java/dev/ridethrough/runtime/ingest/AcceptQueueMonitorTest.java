package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.runtime.http.NettyHttpServer;
import dev.ridethrough.runtime.http.NettyHttpServer.Limits;
import dev.ridethrough.runtime.http.Router;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AcceptQueueMonitorTest {
  private final Semaphore renewals = new Semaphore(0);
  private final NettyHttpServer server =
      new NettyHttpServer(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
          null,
          new Limits(1, 1),
          new Router());
  private final InetSocketAddress address = server.getAddress();

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void renewsProducersUntilServerAcceptsConnectionsAgain() throws Exception {
    Thread probe;
    try (Socket _ = new Socket(address.getAddress(), address.getPort())) {
      probe =
          Thread.ofPlatform()
              .start(new AcceptQueueMonitor(address, 20, renewals::release)::probeServer);
      assertThat(renewals.tryAcquire(3, 30, TimeUnit.SECONDS)).isTrue();
    }

    assertThat(probe.join(Duration.ofSeconds(20))).isTrue();
  }

  @Test
  void stopsRenewingProducersIfServerAcceptsNoConnectionForLong() throws Exception {
    var monitor = new AcceptQueueMonitor(address, 5, renewals::release);
    Thread probe;
    try (Socket _ = new Socket(address.getAddress(), address.getPort())) {
      probe =
          Thread.ofPlatform()
              .start(
                  () -> {
                    while (!Thread.currentThread().isInterrupted()) {
                      monitor.probeServer();
                    }
                  });
      assertThat(renewals.tryAcquire(AcceptQueueMonitor.MAX_RENEWAL_COUNT, 30, TimeUnit.SECONDS))
          .isTrue();

      assertThat(renewals.tryAcquire(200, TimeUnit.MILLISECONDS)).isFalse();
      probe.interrupt();
    }
    assertThat(probe.join(Duration.ofSeconds(20))).isTrue();
  }

  @Test
  void renewsNoProducerIfServerIsIdleOrStopped() {
    var monitor = new AcceptQueueMonitor(address, 20_000, renewals::release);

    monitor.probeServer();
    server.close();
    monitor.probeServer();

    assertThat(renewals.availablePermits()).isZero();
  }
}
