package dev.ridethrough.runtime.ingest;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Detects connections that wait for this gateway's HTTP server to accept or read them. Their
 * producers are not known yet, so all timeouts must restart meanwhile.
 *
 * <p>A probe is an empty connection to the server's own port. It waits in the same accept queue as
 * those of producers, until the server reads its end and closes it.
 */
public final class AcceptQueueMonitor {
  private static final int INTERVAL_MILLIS = 750;

  /** After 2 minutes the gateway counts as unreachable, so that dead producers time out again. */
  static final int MAX_RENEWAL_COUNT = 160;

  private final InetSocketAddress address;
  private final int timeoutMillis;
  private final Runnable renewalOfAll;

  /** Since the server last closed a probe. */
  private int renewalCount;

  AcceptQueueMonitor(InetSocketAddress listenAddress, int timeoutMillis, Runnable renewalOfAll) {
    address =
        listenAddress.getAddress().isAnyLocalAddress()
            ? new InetSocketAddress(InetAddress.getLoopbackAddress(), listenAddress.getPort())
            : listenAddress;
    this.timeoutMillis = timeoutMillis;
    this.renewalOfAll = renewalOfAll;
  }

  /** Probes {@code listenAddress} until the process exits. {@code renewalOfAll} must not block. */
  public static void startMonitor(InetSocketAddress listenAddress, Runnable renewalOfAll) {
    var monitor = new AcceptQueueMonitor(listenAddress, INTERVAL_MILLIS, renewalOfAll);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("accept-queue-monitor").daemon().factory())
            .scheduleWithFixedDelay(
                monitor::probeServer, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Runs the renewal after each {@code timeoutMillis} for which one probe waits. */
  void probeServer() {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(address, timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      socket.shutdownOutput();
      while (!awaitClose(socket)) {
        renewProducers();
      }
      renewalCount = 0;
    } catch (SocketTimeoutException _) {
      // The kernel drops connection requests while the accept queue is full.
      renewProducers();
    } catch (IOException _) {
      // A refused or reset connection has not waited.
    }
  }

  private void renewProducers() {
    if (renewalCount < MAX_RENEWAL_COUNT) {
      renewalCount++;
      renewalOfAll.run();
    }
  }

  private static boolean awaitClose(Socket socket) throws IOException {
    try {
      socket.getInputStream().readAllBytes();
      return true;
    } catch (SocketTimeoutException _) {
      return false;
    }
  }
}
