package dev.ridethrough.verification.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ridethrough.verification.Waits;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A slow link to one broker on loopback. All connections share the bandwidth of the responses, in
 * which the broker's advertised port is replaced by the proxy's.
 */
final class ThrottledKafkaProxy implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int CHUNK_BYTES = 16_384;

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Lock linkLock = new ReentrantLock(true);
  private final List<Future<?>> relays = new CopyOnWriteArrayList<>();
  private final ServerSocket listener;
  private final int brokerPort;
  private final boolean throttlesRequests;
  private final long bytesPerSecond;
  private volatile boolean acceptsConnections = true;
  private volatile Duration responseDelay = Duration.ZERO;

  ThrottledKafkaProxy(int brokerPort, long bytesPerSecond) throws IOException {
    this(brokerPort, bytesPerSecond, false);
  }

  ThrottledKafkaProxy(int brokerPort, long bytesPerSecond, boolean throttlesRequests)
      throws IOException {
    this.throttlesRequests = throttlesRequests;
    this.listener = new ServerSocket(0, 0, InetAddress.ofLiteral(HOST));
    this.brokerPort = brokerPort;
    this.bytesPerSecond = bytesPerSecond;
    Future<?> _ = executor.submit(this::acceptConnections);
  }

  String getAddress() {
    return HOST + ":" + listener.getLocalPort();
  }

  /** While {@code acceptsConnections} is false, each new connection is closed at once. */
  void setAcceptsConnections(boolean acceptsConnections) {
    this.acceptsConnections = acceptsConnections;
  }

  void setResponseDelay(Duration responseDelay) {
    this.responseDelay = responseDelay;
  }

  /** Closes the open connections, and all later ones. */
  void disconnectClients() {
    acceptsConnections = false;
    relays.forEach(relay -> relay.cancel(true));
  }

  @Override
  public void close() throws IOException {
    executor.shutdownNow();
    listener.close();
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      if (acceptsConnections) {
        relays.add(executor.submit(() -> relayConnection(client)));
      } else {
        client.close();
      }
    }
  }

  private Void relayConnection(Socket client) throws IOException {
    try (client;
        Socket broker = new Socket(listener.getInetAddress(), brokerPort)) {
      Future<?> _ = executor.submit(() -> relayRequests(client, broker));
      DataInputStream input = new DataInputStream(broker.getInputStream());
      DataOutputStream output = new DataOutputStream(client.getOutputStream());
      while (true) {
        byte[] response =
            new String(input.readNBytes(input.readInt()), ISO_8859_1)
                .replace(encodeAddress(brokerPort), encodeAddress(listener.getLocalPort()))
                .getBytes(ISO_8859_1);
        if (responseDelay.isPositive()) {
          Waits.sleepFor(responseDelay);
        }
        output.writeInt(response.length);
        for (int offset = 0; offset < response.length; offset += CHUNK_BYTES) {
          int byteCount = Math.min(CHUNK_BYTES, response.length - offset);
          waitForBandwidth(byteCount);
          output.write(response, offset, byteCount);
        }
      }
    }
  }

  private Void relayRequests(Socket client, Socket broker) throws IOException {
    byte[] chunk = new byte[CHUNK_BYTES];
    for (int byteCount; (byteCount = client.getInputStream().read(chunk)) >= 0; ) {
      if (throttlesRequests) {
        waitForBandwidth(byteCount);
      }
      broker.getOutputStream().write(chunk, 0, byteCount);
    }
    return null;
  }

  private void waitForBandwidth(int byteCount) {
    linkLock.lock();
    try {
      Waits.sleepFor(Duration.ofSeconds(byteCount).dividedBy(bytesPerSecond));
    } finally {
      linkLock.unlock();
    }
  }

  /** In Kafka's protocol, a host name is followed by a 32-bit port. */
  private static String encodeAddress(int port) {
    return HOST + new String(ByteBuffer.allocate(4).putInt(port).array(), ISO_8859_1);
  }
}
