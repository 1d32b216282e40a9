package dev.ridethrough.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.helidon.common.buffers.DataReader;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadBufferChainTest {
  private final List<WeakReference<byte[]>> buffers = new ArrayList<>();
  private final DataReader reader = DataReader.create(this::createBuffer);

  @Test
  void releasesConsumedBuffersWhileFirstNodeIsReachable() {
    reader.read();
    ReadBufferChain chain = new ReadBufferChain(reader);
    reader.skip(4);
    System.gc();
    assertThat(buffers.get(1).get()).isNotNull();

    chain.unlinkConsumedBuffers();
    System.gc();

    assertThat(buffers.get(1).get()).isNull();
    assertThat(reader.readBytes(3)).containsExactly(5, 6, 7);
    Reference.reachabilityFence(chain);
  }

  @Test
  void keepsBuffersThatAreFetchedButUnread() {
    reader.read();
    ReadBufferChain chain = new ReadBufferChain(reader);
    reader.pullData();

    chain.unlinkConsumedBuffers();

    assertThat(reader.readBytes(3)).containsExactly(1, 2, 3);
  }

  private byte[] createBuffer() {
    byte[] buffer = {(byte) (2 * buffers.size()), (byte) (2 * buffers.size() + 1)};
    buffers.add(new WeakReference<>(buffer));
    return buffer;
  }
}
