package dev.ridethrough.runtime.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.node.EventLoop;
import dev.ridethrough.runtime.security.Credentials;
import dev.ridethrough.runtime.security.CredentialsGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.DataOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NettyTransportTest {
  private static final String HOST = "127.0.0.1";
  private static final TransportLimits LIMITS =
      new TransportLimits(Duration.ofSeconds(30), Duration.ofMinutes(1), 8 << 20, 16 << 20);

  private final List<NettyTransport> transports = new ArrayList<>();
  private final Map<String, String> addressesByHost = new ConcurrentHashMap<>();

  private final class Peer implements Transport.Handler {
    final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<String> disconnects = new LinkedBlockingQueue<>();
    final NettyTransport transport;
    volatile String lastSenderAddress;

    Peer() {
      this(LIMITS, null, Runnable::run);
    }

    Peer(TransportLimits limits, Credentials credentials, Executor executor) {
      this(new Endpoint(HOST, 0), limits, credentials, executor);
    }

    Peer(Endpoint endpoint, TransportLimits limits, Credentials credentials, Executor executor) {
      transport =
          new NettyTransport(
              endpoint,
              endpoint,
              credentials,
              executor,
              createIoLoop(),
              limits,
              host -> InetAddress.getAllByName(addressesByHost.getOrDefault(host, host)));
      transport.setHandler(Channel.BACKUP, this);
      transports.add(transport);
    }

    void sendTo(Peer receiver, byte[] message) {
      transport.sendMessage(receiver.transport.getAddress(), Channel.BACKUP, message);
    }

    @Override
    public void handleMessage(String senderAddress, byte[] message) {
      lastSenderAddress = senderAddress;
      messages.add(message);
    }

    @Override
    public void handleDisconnect(String address) {
      disconnects.add(address);
    }
  }

  @AfterEach
  void closeTransports() {
    transports.forEach(NettyTransport::close);
  }

  @Test
  void deliversMessagesOfAnySizeInOrder() throws Exception {
    Peer sender = new Peer();
    Peer receiver = new Peer();
    List<byte[]> messages = new ArrayList<>();
    for (int length : new int[] {0, 1, 131_067, 131_068, 131_069, 0, 40 << 20}) {
      messages.add(createMessage(length));
      sender.sendTo(receiver, messages.getLast());
    }

    for (byte[] message : messages) {
      assertThat(receiver.messages.take()).isEqualTo(message);
    }
    assertThat(receiver.lastSenderAddress).isEqualTo(sender.transport.getAddress());
  }

  @ParameterizedTest
  @ValueSource(ints = {0x52_54_54_01, 0x52_54_54_02, 0x52_54_54_03, WireFormat.MAGIC + 1})
  void closesAConnectionOfAnotherProtocolVersion(int magic) throws Exception {
    int port = Endpoint.parseEndpoint(new Peer().transport.getAddress()).port();
    try (Socket socket = new Socket(HOST, port)) {
      socket.setSoTimeout(10_000);
      new DataOutputStream(socket.getOutputStream()).writeInt(magic);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void followsAHostWhoseOldAddressStillAnswers() throws Exception {
    Peer sender = new Peer();
    Peer other = new Peer();
    int port = Endpoint.parseEndpoint(other.transport.getAddress()).port();
    Peer receiver = new Peer(new Endpoint("127.0.0.2", port), LIMITS, null, Runnable::run);
    Runnable send =
        () -> sender.transport.sendMessage("peer.invalid:" + port, Channel.BACKUP, new byte[1]);
    addressesByHost.put("peer.invalid", HOST);
    send.run();
    other.messages.take();

    addressesByHost.put("peer.invalid", "127.0.0.2");
    for (int count = 0; count < 300 && receiver.messages.isEmpty(); count++) {
      send.run();
      Thread.sleep(100);
    }
    assertThat(receiver.messages).isNotEmpty();
  }

  @Test
  void concatenatesPartsWithoutConsumingThem() throws Exception {
    Peer sender = new Peer();
    Peer receiver = new Peer();
    byte[] message = createMessage(700_000);
    List<ByteBuffer> parts =
        List.of(
            ByteBuffer.wrap(message, 0, 3),
            ByteBuffer.allocate(0),
            ByteBuffer.wrap(message).slice(3, 400_000),
            ByteBuffer.wrap(message).position(400_003));

    for (Peer target : List.of(receiver, sender, receiver)) {
      sender.transport.sendParts(target.transport.getAddress(), Channel.BACKUP, parts);
      assertThat(target.messages.take()).isEqualTo(message);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesConnectionToTheLoopOfItsChannel(boolean usesTls, @TempDir Path directory)
      throws Exception {
    Credentials credentials = usesTls ? createCredentials(directory.resolve("own")) : null;
    Peer sender = new Peer(LIMITS, credentials, Runnable::run);
    Peer receiver = new Peer(LIMITS, credentials, Runnable::run);
    IoLoop secondLoop = createIoLoop();
    AtomicBoolean isOnSecondLoop = new AtomicBoolean();
    Executor executor =
        task -> {
          isOnSecondLoop.set(secondLoop.executor.inEventLoop());
          task.run();
        };
    receiver.transport.setHandler(Channel.BACKUP, receiver, executor, secondLoop);

    for (int round = 0; round < 3; round++) {
      IntStream.range(0, 50).forEach(index -> sender.sendTo(receiver, createMessage(index << 12)));
      for (int index = 0; index < 50; index++) {
        assertThat(receiver.messages.take()).isEqualTo(createMessage(index << 12));
      }
    }
    assertThat(isOnSecondLoop).isTrue();
    sender.transport.close();
    assertThat(receiver.disconnects.take()).isEqualTo(sender.transport.getAddress());
    secondLoop.close();
  }

  @Test
  void reportsNoDisconnectAfterItsOwnLoopWasBlocked() throws Exception {
    var limits =
        new TransportLimits(Duration.ofMillis(300), LIMITS.idleTimeout(), 1 << 20, 1 << 20);
    Peer sender = new Peer(limits, null, Runnable::run);
    Peer receiver =
        new Peer(
            LIMITS,
            null,
            task -> {
              task.run();
              LockSupport.parkNanos(SECONDS.toNanos(1));
            });

    sender.sendTo(receiver, new byte[1]);

    receiver.messages.take();
    assertThat(receiver.disconnects.poll(1_500, MILLISECONDS)).isNull();
  }

  @Test
  void deliversMessageToItself() throws Exception {
    Peer peer = new Peer();
    peer.sendTo(peer, new byte[] {7});
    assertThat(peer.messages.take()).containsExactly(7);
  }

  @Test
  void reportsClosedAndRefusedConnections() throws Exception {
    Peer first = new Peer();
    Peer second = new Peer();
    first.sendTo(second, new byte[1]);
    second.messages.take();

    first.transport.close();
    assertThat(second.disconnects.take()).isEqualTo(first.transport.getAddress());
    second.sendTo(first, new byte[1]);
    assertThat(second.disconnects.take()).isEqualTo(first.transport.getAddress());
  }

  @Test
  void closesIdleConnectionWithoutReportingDisconnect() throws Exception {
    var limits =
        new TransportLimits(LIMITS.stallTimeout(), Duration.ofMillis(200), 1 << 20, 1 << 20);
    Peer sender = new Peer(limits, null, Runnable::run);
    Peer receiver = new Peer();
    sender.sendTo(receiver, new byte[1]);
    receiver.messages.take();

    assertThat(receiver.disconnects.poll(1, SECONDS)).isNull();
    sender.sendTo(receiver, new byte[2]);
    assertThat(receiver.messages.take()).hasSize(2);
    assertThat(sender.disconnects).isEmpty();
  }

  @Test
  void dropsMessagesForBlockedAgentAndStillReachesOthers() throws Exception {
    BlockingQueue<Runnable> blockedTasks = new LinkedBlockingQueue<>();
    Peer blocked = new Peer(LIMITS, null, blockedTasks::add);
    Peer healthy = new Peer();
    Peer sender = new Peer();
    byte[] message = new byte[1 << 20];
    for (int index = 0; index < 500; index++) {
      sender.sendTo(blocked, message);
    }
    sender.sendTo(healthy, message);

    assertThat(healthy.messages.take()).hasSameSizeAs(message);
    assertThat(blockedTasks).hasSizeLessThanOrEqualTo(3);
    for (Runnable task = blockedTasks.take(); task != null; task = blockedTasks.poll(1, SECONDS)) {
      task.run();
    }
    assertThat(blocked.messages.size()).isBetween(8, 100);
  }

  @Test
  void closesConnectionToSilentPeer() throws Exception {
    var limits =
        new TransportLimits(Duration.ofMillis(300), LIMITS.idleTimeout(), 1 << 20, 1 << 20);
    Peer sender = new Peer(limits, null, Runnable::run);
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getByName(HOST))) {
      sender.transport.sendMessage(HOST + ":" + silent.getLocalPort(), Channel.BACKUP, new byte[9]);
      try (Socket connection = silent.accept()) {
        assertThat(connection.getInputStream().transferTo(OutputStream.nullOutputStream()))
            .isGreaterThan(9);
      }
    }
    assertThat(sender.disconnects).isEmpty();
  }

  @Test
  void keepsIdleConnectionWithoutKeepalivesUntilMessageIsUnanswered() throws Exception {
    var limits =
        new TransportLimits(Duration.ofMillis(600), LIMITS.idleTimeout(), 1 << 20, 1 << 20);
    Peer sender = new Peer(limits, null, Runnable::run);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName(HOST))) {
      String address = HOST + ":" + server.getLocalPort();
      sender.transport.sendMessage(address, Channel.BACKUP, new byte[9]);
      try (Socket connection = server.accept()) {
        InputStream input = connection.getInputStream();
        assertThat(input.read()).isNotNegative();
        connection.getOutputStream().write(0);
        connection.setSoTimeout(1_500);
        assertThatThrownBy(input::readAllBytes).isInstanceOf(SocketTimeoutException.class);

        connection.setSoTimeout(0);
        sender.transport.sendMessage(address, Channel.BACKUP, new byte[9]);
        assertThat(input.readAllBytes()).hasSize(9 + 2 * Integer.BYTES);
      }
    }
  }

  @Test
  void closesConnectionThatSpeaksAnotherProtocol() throws Exception {
    Peer receiver = new Peer();
    try (Socket socket = new Socket(HOST, getPort(receiver))) {
      socket.getOutputStream().write(createMessage(100));
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
    assertThat(receiver.messages).isEmpty();
    assertThat(receiver.disconnects).isEmpty();
  }

  @Test
  void acceptsOnlyPeersWithTheSameCredentials(@TempDir Path directory) throws Exception {
    Credentials credentials = createCredentials(directory.resolve("own"));
    Peer receiver = new Peer(LIMITS, credentials, Runnable::run);
    Peer foreign = new Peer(LIMITS, createCredentials(directory.resolve("other")), Runnable::run);
    for (Peer outsider : List.of(foreign, new Peer())) {
      outsider.sendTo(receiver, new byte[1]);
      assertThat(outsider.disconnects.take()).isEqualTo(receiver.transport.getAddress());
    }

    byte[] message = createMessage(3 << 20);
    new Peer(LIMITS, credentials, Runnable::run).sendTo(receiver, message);

    assertThat(receiver.messages.take()).isEqualTo(message);
    assertThat(receiver.messages.poll(100, MILLISECONDS)).isNull();
  }

  @Test
  void namesTheAlertOfASenderWhoseTlsHandshakeTimedOut(@TempDir Path directory) throws Exception {
    Credentials credentials = createCredentials(directory.resolve("own"));
    var limits =
        new TransportLimits(Duration.ofMillis(300), LIMITS.idleTimeout(), 1 << 20, 1 << 20);
    Peer sender = new Peer(limits, credentials, Runnable::run);
    ByteBuf sentBytes;
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getByName(HOST))) {
      sender.transport.sendMessage(HOST + ":" + silent.getLocalPort(), Channel.BACKUP, new byte[9]);
      try (Socket connection = silent.accept()) {
        sentBytes = Unpooled.wrappedBuffer(connection.getInputStream().readAllBytes());
      }
    }
    SSLEngine engine = credentials.getSslContext().createSSLEngine();
    engine.setUseClientMode(false);
    EmbeddedChannel receiver = new EmbeddedChannel(new SslHandler(engine));

    Throwable failure = catchThrowable(() -> receiver.writeInbound(sentBytes));

    assertThat(failure).hasMessageEndingWith("SSLProtocolException: Unexpected exception");
    assertThat(NettyTransport.describeFailure(failure)).contains("plaintext alert");
    assertThat(sender.disconnects).isEmpty();
  }

  @Test
  void namesOccupiedPort() {
    Endpoint occupied = new Endpoint(HOST, getPort(new Peer()));
    assertThatThrownBy(
            () -> new NettyTransport(occupied, occupied, null, Runnable::run, createIoLoop()))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(occupied.toString());
  }

  private static IoLoop createIoLoop() {
    return new EventLoop("test-loop").getIoLoop();
  }

  private static int getPort(Peer peer) {
    return Endpoint.parseEndpoint(peer.transport.getAddress()).port();
  }

  private static Credentials createCredentials(Path directory) throws Exception {
    CredentialsGenerator.createCredentials(directory, List.of());
    return Credentials.loadCredentials(directory);
  }

  private static byte[] createMessage(int length) {
    byte[] message = new byte[length];
    new Random(length).nextBytes(message);
    return message;
  }
}
