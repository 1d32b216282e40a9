package dev.ridethrough.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.node.EventLoop;
import dev.ridethrough.runtime.security.Credentials;
import dev.ridethrough.runtime.security.CredentialsGenerator;
import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DirectBuffersTest {
  private static final Endpoint ENDPOINT = new Endpoint("127.0.0.1", 0);

  private final List<NettyTransport> transports = new ArrayList<>();
  private final BlockingQueue<ByteBuffer> messages = new LinkedBlockingQueue<>();
  private final BlockingQueue<ByteBuffer> releasedMessages = new LinkedBlockingQueue<>();
  private final Semaphore releases = new Semaphore(0);

  /** Receives messages of an even length into direct buffers with a nonzero position. */
  private final class Receiver implements Transport.Handler {
    @Override
    public void handleMessage(String senderAddress, byte[] message) {
      messages.add(ByteBuffer.wrap(message));
    }

    @Override
    public ByteBuffer allocateMessage(int byteCount) {
      return byteCount % 2 == 1
          ? null
          : ByteBuffer.allocateDirect(byteCount + 10).position(3).limit(byteCount + 3);
    }

    @Override
    public void handleBuffer(String senderAddress, ByteBuffer message) {
      messages.add(message);
    }

    @Override
    public void releaseMessage(ByteBuffer message) {
      releasedMessages.add(message);
    }
  }

  @AfterEach
  void closeTransports() {
    transports.forEach(NettyTransport::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversPartsWhoseMemoryIsReusedAfterTheirRelease(boolean usesTls, @TempDir Path directory)
      throws Exception {
    Credentials credentials = null;
    if (usesTls) {
      CredentialsGenerator.createCredentials(directory.resolve("own"), List.of());
      credentials = Credentials.loadCredentials(directory.resolve("own"));
    }
    NettyTransport sender = createTransport(credentials);
    NettyTransport receiver = createTransport(credentials);
    Random random = new Random(1);
    for (int round = 0; round < 20; round++) {
      List<byte[]> expectedMessages = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        byte[] message = new byte[1 + random.nextInt(1 << 4 + random.nextInt(19))];
        random.nextBytes(message);
        expectedMessages.add(message);
        List<ByteBuffer> parts = splitMessage(message, random);
        Runnable releaseListener =
            () -> {
              parts.forEach(part -> part.put(new byte[part.remaining()]));
              releases.release();
            };
        sender.sendParts(receiver.getAddress(), Channel.BACKUP, parts, releaseListener);
      }
      for (byte[] expected : expectedMessages) {
        ByteBuffer actual = messages.take();
        assertThat(actual.mismatch(ByteBuffer.wrap(expected))).isEqualTo(-1);
        assertThat(actual.isDirect()).isEqualTo(expected.length % 2 == 0);
      }
      releases.acquire(expectedMessages.size());
    }
    assertThat(releases.availablePermits()).isZero();
    assertThat(releasedMessages).isEmpty();
  }

  @Test
  void releasesUnwrittenAndDroppedMessagesWhenThePeerCloses() throws Exception {
    NettyTransport sender = createTransport(null);
    List<ByteBuffer> parts = List.of(ByteBuffer.allocateDirect(8 << 20));
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      for (int index = 0; index < 40; index++) {
        sender.sendParts(
            "127.0.0.1:" + server.getLocalPort(), Channel.BACKUP, parts, releases::release);
      }
      try (Socket socket = server.accept()) {
        socket.getInputStream().readNBytes(1 << 20);
      }
    }
    releases.acquire(40);
    sender.close();
    assertThat(releases.availablePermits()).isZero();
  }

  @Test
  void returnsTheBufferOfAnIncompleteMessage() throws Exception {
    int port = Endpoint.parseEndpoint(createTransport(null).getAddress()).port();
    try (Socket socket = new Socket(ENDPOINT.host(), port)) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      byte[] handshake = new WireFormat.Handshake("127.0.0.1:1", Channel.BACKUP).encodeHandshake();
      output.writeInt(WireFormat.MAGIC);
      output.writeInt(handshake.length);
      output.write(handshake);
      output.writeInt(100_000);
      output.write(new byte[50_000]);
    }
    assertThat(releasedMessages.take().remaining()).isEqualTo(100_000);
    assertThat(messages).isEmpty();
  }

  private static List<ByteBuffer> splitMessage(byte[] message, Random random) {
    List<ByteBuffer> parts = new ArrayList<>();
    for (int start = 0; start < message.length; ) {
      int byteCount = random.nextInt(message.length - start + 1);
      ByteBuffer part =
          random.nextBoolean()
              ? ByteBuffer.allocateDirect(byteCount)
              : ByteBuffer.allocate(byteCount);
      parts.add(part.put(message, start, byteCount).flip());
      start += byteCount;
    }
    return parts;
  }

  private NettyTransport createTransport(Credentials credentials) {
    EventLoop loop = new EventLoop("test-loop");
    NettyTransport transport =
        new NettyTransport(
            ENDPOINT, ENDPOINT, credentials, Runnable::run, loop.getIoLoop(), 4L << 30);
    transport.setHandler(Channel.BACKUP, new Receiver());
    transports.add(transport);
    return transport;
  }
}
