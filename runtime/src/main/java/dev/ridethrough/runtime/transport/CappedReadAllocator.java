package dev.ridethrough.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import java.util.function.IntSupplier;

/** Sizes a socket's read buffers adaptively, up to a cap that may change with each read. */
public final class CappedReadAllocator extends AdaptiveRecvByteBufAllocator {
  private static final int MIN_READ_BYTES = 2_048;

  private final IntSupplier capBytes;

  public CappedReadAllocator(int maxReadBytes, IntSupplier capBytes) {
    super(MIN_READ_BYTES, MIN_READ_BYTES, maxReadBytes);
    this.capBytes = capBytes;
  }

  @Override
  @SuppressWarnings("deprecation") // The overridden method returns the deprecated Handle.
  public Handle newHandle() {
    return new DelegatingHandle(super.newHandle()) {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return allocator.ioBuffer(Math.min(guess(), capBytes.getAsInt()));
      }
    };
  }
}
