package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Transport;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.simulator.SlowLink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * Uses the handlers' buffers as the TCP transport does. It keeps the parts of each message for a
 * time, and fails if their memory changes meanwhile.
 */
record BufferedTransport(
    SimulatedProcess<?> process, Scheduler scheduler, Map<String, SlowLink> linksByAddress)
    implements Transport {
  private static final long RELEASE_DELAY_MILLIS = 30;

  @Override
  public void setHandler(Channel channel, Handler handler) {
    process.setHandler(
        channel,
        new Handler() {
          @Override
          public void handleMessage(String senderAddress, byte[] message) {
            ByteBuffer buffer = handler.allocateMessage(message.length);
            if (buffer == null) {
              handler.handleMessage(senderAddress, message);
            } else {
              handler.handleBuffer(senderAddress, buffer.put(buffer.position(), message));
            }
          }

          @Override
          public void handleDisconnect(String address) {
            handler.handleDisconnect(address);
          }
        });
  }

  @Override
  public void sendMessage(String address, Channel channel, byte[] message) {
    process.sendMessage(address, channel, message);
  }

  @Override
  public void sendParts(
      String address, Channel channel, List<ByteBuffer> parts, Runnable releaseListener) {
    SlowLink link = linksByAddress.get(address);
    if (link != null) {
      link.addMessage(
          process.getIdentity().address(),
          channel,
          parts.stream().mapToLong(ByteBuffer::remaining).sum(),
          () -> process.sendParts(address, channel, parts, releaseListener));
      return;
    }
    if (parts.stream().noneMatch(ByteBuffer::isDirect)) {
      process.sendParts(address, channel, parts, releaseListener);
      return;
    }
    List<Integer> checksums = computeChecksums(parts);
    Runnable verifiedRelease =
        () -> {
          assertThat(computeChecksums(parts)).isEqualTo(checksums);
          releaseListener.run();
        };
    process.sendParts(
        address,
        channel,
        parts,
        () -> scheduler.scheduleMillis(RELEASE_DELAY_MILLIS, verifiedRelease));
  }

  private static List<Integer> computeChecksums(List<ByteBuffer> parts) {
    return parts.stream().map(part -> Entry.computeChecksum(part.duplicate())).toList();
  }
}
