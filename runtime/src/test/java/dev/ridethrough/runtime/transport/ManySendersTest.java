package dev.ridethrough.runtime.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.node.EventLoop;
import dev.ridethrough.runtime.security.Credentials;
import dev.ridethrough.runtime.security.CredentialsGenerator;
import java.io.BufferedReader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The received bytes of a node are limited over all its connections. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManySendersTest {
  private static final Endpoint ANY_PORT = new Endpoint("127.0.0.1", 0);
  private static final int FAN_IN = 200;
  private static final int BUDGET_BYTES = 2 << 20;
  private static final TransportLimits LIMITS =
      new TransportLimits(
          Duration.ofMinutes(5), Duration.ofMinutes(5), 64 << 20, 2L * BUDGET_BYTES);

  private final List<AutoCloseable> resources = new ArrayList<>();
  private final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();

  /** A process that prints its address, and then a line for every {@link #FAN_IN} messages. */
  static final class ReceiverProcess {
    private ReceiverProcess() {}

    public static void main(String[] arguments) throws IOException {
      var transport = new NettyTransport(ANY_PORT, ANY_PORT, null, Runnable::run, createIoLoop());
      AtomicInteger messageCount = new AtomicInteger();
      transport.setHandler(
          Channel.MERGE,
          (_, _) -> {
            if (messageCount.incrementAndGet() % FAN_IN == 0) {
              System.out.println("received " + messageCount.get());
            }
          });
      System.out.println(transport.getAddress());
      System.in.readAllBytes();
    }
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void receivesLargeMessagesOfAllInputsOnASmallHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx72m",
                "-XX:MaxDirectMemorySize=16m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                ReceiverProcess.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    resources.add(process::destroyForcibly);
    BufferedReader output = process.inputReader();
    String address = output.readLine();
    byte[] message = new byte[2 << 20];
    List<DataOutputStream> streams = new ArrayList<>();
    for (int index = 0; index < FAN_IN; index++) {
      streams.add(openStream(address, Channel.MERGE));
    }

    // In the second round, the receiver's read buffers have grown to their maximum.
    for (int round = 1; round <= 2; round++) {
      for (DataOutputStream stream : streams) {
        Thread.startVirtualThread(() -> writeMessage(stream, message));
      }
      assertThat(output.readLine()).isEqualTo("received " + round * FAN_IN);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 500_000})
  void limitsTheBytesOfABlockedAgentAndStillReceivesOtherChannels(int messageBytes)
      throws Exception {
    NettyTransport receiver = createTransport(null);
    BlockingQueue<Runnable> blockedTasks = new LinkedBlockingQueue<>();
    receiver.setHandler(Channel.MERGE, (_, _) -> {}, blockedTasks::add);
    int senderCount = 40;
    int messageCount = 1_000_000 / messageBytes;
    byte[] message = new byte[messageBytes];
    for (int index = 0; index < senderCount; index++) {
      DataOutputStream stream = openStream(receiver.getAddress(), Channel.MERGE);
      Thread.startVirtualThread(
          () -> {
            for (int count = 0; count < messageCount; count++) {
              writeMessage(stream, message);
            }
          });
    }
    while (blockedTasks.size() * messageBytes < BUDGET_BYTES / 2) {
      Thread.sleep(10);
    }
    Thread.sleep(500);

    assertThat(blockedTasks.size() * messageBytes).isLessThanOrEqualTo(BUDGET_BYTES);
    for (Channel channel : List.of(Channel.HEARTBEAT, Channel.BACKUP)) {
      byte[] other = createMessage(channel == Channel.HEARTBEAT ? 100 : 2 * BUDGET_BYTES);
      receiver.setHandler(channel, (_, bytes) -> messages.add(bytes));
      writeMessage(openStream(receiver.getAddress(), channel), other);
      assertThat(messages.take()).isEqualTo(other);
    }
    for (int count = 0; count < senderCount * messageCount; count++) {
      blockedTasks.take().run();
    }
  }

  @Test
  void discardsTheIncompleteMessageOfASilentPeerOnlyIfAnotherWaits() throws Exception {
    NettyTransport receiver = createTransport(null);
    receiver.setHandler(Channel.MERGE, (_, bytes) -> messages.add(bytes));
    byte[] large = createMessage(2 * BUDGET_BYTES);
    byte[] other = createMessage(100_000);
    DataOutputStream silent = openStream(receiver.getAddress(), Channel.MERGE);
    silent.writeInt(large.length);
    assertThat(messages.poll(2_000, MILLISECONDS)).isNull();
    silent.write(large);
    assertThat(messages.take()).isEqualTo(large);

    silent.writeInt(large.length);
    silent.write(large, 0, 1_000);
    waitUntilRead(silent);
    writeMessage(openStream(receiver.getAddress(), Channel.MERGE), other);
    assertThat(messages.take()).isEqualTo(other);

    silent.write(large, 1_000, large.length - 1_000);
    writeMessage(silent, new byte[] {7});
    assertThat(messages.take()).containsExactly(7);
  }

  @Test
  void releasesTheBytesOfClosedConnections() throws Exception {
    NettyTransport receiver = createTransport(null);
    receiver.setHandler(Channel.MERGE, (_, bytes) -> messages.add(bytes));
    List<DataOutputStream> streams = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      streams.add(openStream(receiver.getAddress(), Channel.MERGE));
      streams.getLast().writeInt(BUDGET_BYTES);
    }
    waitUntilRead(streams.getLast());
    for (DataOutputStream stream : streams.reversed()) {
      stream.close();
    }

    byte[] message = createMessage(BUDGET_BYTES);
    writeMessage(openStream(receiver.getAddress(), Channel.MERGE), message);
    assertThat(messages.take()).isEqualTo(message);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheOrderOfWaitingConnectionsThatMoveToAnotherLoop(
      boolean usesTls, @TempDir Path directory) throws Exception {
    Credentials credentials = null;
    if (usesTls) {
      CredentialsGenerator.createCredentials(directory.resolve("own"), List.of());
      credentials = Credentials.loadCredentials(directory.resolve("own"));
    }
    NettyTransport receiver = createTransport(credentials);
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    IoLoop secondLoop = createIoLoop();
    resources.add(secondLoop::close);
    int[] lengths = {900_000, 0, 1, 70_000, 3_000_000, 0, 16_000, 17_000};
    int senderCount = 8;
    List<String> addresses = new ArrayList<>();
    int[] receivedCounts = new int[senderCount];
    receiver.setHandler(
        Channel.MERGE,
        (address, bytes) ->
            assertThat(bytes)
                .isEqualTo(createMessage(lengths[receivedCounts[addresses.indexOf(address)]++])),
        tasks::add,
        secondLoop);
    for (int index = 0; index < senderCount; index++) {
      NettyTransport sender = createTransport(credentials, 1L << 30);
      addresses.add(sender.getAddress());
      for (int length : lengths) {
        sender.sendMessage(receiver.getAddress(), Channel.MERGE, createMessage(length));
      }
    }

    for (int count = 0; count < senderCount * lengths.length; count++) {
      tasks.take().run();
    }
    assertThat(receivedCounts).containsOnly(lengths.length);
  }

  private NettyTransport createTransport(Credentials credentials) {
    return createTransport(credentials, LIMITS.totalQueueBytes());
  }

  private NettyTransport createTransport(Credentials credentials, long totalQueueBytes) {
    var limits =
        new TransportLimits(
            LIMITS.stallTimeout(),
            LIMITS.idleTimeout(),
            LIMITS.connectionQueueBytes(),
            totalQueueBytes);
    Executor executor = Runnable::run;
    var transport =
        new NettyTransport(
            ANY_PORT,
            ANY_PORT,
            credentials,
            executor,
            createIoLoop(),
            limits,
            InetAddress::getAllByName);
    resources.add(transport);
    return transport;
  }

  /** The sending side of a connection whose handshake has been written. */
  private static final class SenderStream extends DataOutputStream {
    final Socket socket;

    SenderStream(Socket socket) throws IOException {
      super(socket.getOutputStream());
      this.socket = socket;
    }
  }

  private DataOutputStream openStream(String address, Channel channel) throws IOException {
    Socket socket = new Socket(ANY_PORT.host(), Endpoint.parseEndpoint(address).port());
    resources.add(socket);
    socket.setTcpNoDelay(true);
    DataOutputStream stream = new SenderStream(socket);
    stream.writeInt(WireFormat.MAGIC);
    String senderAddress = ANY_PORT.withPort(socket.getLocalPort()).toString();
    writeMessage(stream, new WireFormat.Handshake(senderAddress, channel).encodeHandshake());
    return stream;
  }

  /** Waits for the next keepalive, which follows the receiver's read. */
  private static void waitUntilRead(DataOutputStream stream) throws IOException {
    var input = ((SenderStream) stream).socket.getInputStream();
    input.skipNBytes(input.available());
    assertThat(input.read()).isZero();
  }

  private static void writeMessage(DataOutputStream stream, byte[] message) {
    try {
      stream.writeInt(message.length);
      stream.write(message);
    } catch (IOException _) {
      // The test's assertion on the received messages reports the loss.
    }
  }

  private static IoLoop createIoLoop() {
    return new EventLoop("test-loop").getIoLoop();
  }

  private static byte[] createMessage(int length) {
    byte[] message = new byte[length];
    new Random(length).nextBytes(message);
    return message;
  }
}
