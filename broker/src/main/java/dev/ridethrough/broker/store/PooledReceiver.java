package dev.ridethrough.broker.store;

import dev.ridethrough.core.node.Transport;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Lets the transport read messages into the buffers of a {@link BufferPool}. */
final class PooledReceiver implements Transport.Handler {
  private final BufferPool pool;
  private final BiConsumer<String, SharedBuffer> handler;
  private final IdentityHashMap<ByteBuffer, SharedBuffer> buffersByView = new IdentityHashMap<>();

  PooledReceiver(BufferPool pool, BiConsumer<String, SharedBuffer> handler) {
    this.pool = pool;
    this.handler = handler;
  }

  @Override
  public void handleMessage(String senderAddress, byte[] message) {
    handler.accept(senderAddress, SharedBuffer.wrapArray(message));
  }

  @Override
  public @Nullable ByteBuffer allocateMessage(int byteCount) {
    SharedBuffer buffer = pool.tryAllocateDirect(byteCount);
    if (buffer == null) {
      return null;
    }
    ByteBuffer view = buffer.sliceBytes(0, byteCount);
    buffersByView.put(view, buffer);
    return view;
  }

  @Override
  public void handleBuffer(String senderAddress, ByteBuffer message) {
    handler.accept(senderAddress, Objects.requireNonNull(buffersByView.get(message)));
    releaseMessage(message);
  }

  @Override
  public void releaseMessage(ByteBuffer message) {
    Objects.requireNonNull(buffersByView.remove(message)).releaseBuffer();
  }
}
