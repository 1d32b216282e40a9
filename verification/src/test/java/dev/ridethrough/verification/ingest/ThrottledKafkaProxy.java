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
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * A slow link to one broker on loopback. All connections share the bandwidth of the responses, in
 * which the broker's advertised port is replaced by the proxy's.
 */
public final class ThrottledKafkaProxy implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int CHUNK_BYTES = 16_384;

  /** Holds the requests that end a transaction, once a message has been sent. */
  public final class CommitHold {
    private final CountDownLatch release = new CountDownLatch(1);
    private volatile boolean hasSeenMessage;
    private volatile boolean holdsCommit;

    public boolean holdsCommit() {
      return holdsCommit;
    }

    /** Lets later requests pass, and keeps those that it holds. */
    public void admitLaterCommits() {
      commitHold = null;
    }

    public void releaseCommits() {
      release.countDown();
    }

    private void handleRequest(short apiKey) throws InterruptedException {
      if (apiKey == ApiKeys.PRODUCE.id) {
        hasSeenMessage = true;
      } else if (hasSeenMessage && apiKey == ApiKeys.END_TXN.id) {
        holdsCommit = true;
        release.await();
      }
    }
  }

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Lock linkLock = new ReentrantLock(true);
  private final List<Future<?>> relays = new CopyOnWriteArrayList<>();
  private final ServerSocket listener;
  private final int brokerPort;
  private final boolean throttlesRequests;
  private final long bytesPerSecond;
  private volatile CommitHold commitHold;
  private volatile boolean acceptsConnections = true;
  private volatile Duration responseDelay = Duration.ZERO;

  public ThrottledKafkaProxy(int brokerPort, long bytesPerSecond) throws IOException {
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

  public String getAddress() {
    return HOST + ":" + listener.getLocalPort();
  }

  /** While {@code acceptsConnections} is false, each new connection is closed at once. */
  void setAcceptsConnections(boolean acceptsConnections) {
    this.acceptsConnections = acceptsConnections;
  }

  public CommitHold holdCommits() {
    CommitHold hold = new CommitHold();
    commitHold = hold;
    return hold;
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

  private Void relayRequests(Socket client, Socket broker)
      throws IOException, InterruptedException {
    DataInputStream input = new DataInputStream(client.getInputStream());
    while (true) {
      int requestBytes = input.readInt();
      ByteBuffer request = ByteBuffer.allocate(Integer.BYTES + requestBytes).putInt(requestBytes);
      input.readFully(request.array(), Integer.BYTES, requestBytes);
      if (commitHold instanceof CommitHold hold) {
        hold.handleRequest(request.getShort());
      }
      for (int offset = 0; offset < request.capacity(); offset += CHUNK_BYTES) {
        int byteCount = Math.min(CHUNK_BYTES, request.capacity() - offset);
        if (throttlesRequests) {
          waitForBandwidth(byteCount);
        }
        broker.getOutputStream().write(request.array(), offset, byteCount);
      }
    }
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
