package dev.ridethrough.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sizes a socket's read buffers adaptively, up to a cap that may change with each read. */
public final class CappedReadAllocator extends AdaptiveRecvByteBufAllocator {
  private static final int MIN_READ_BYTES = 2_048;

  private final IntSupplier capBytes;
  private final Supplier<@Nullable ByteBuf> targetSupplier;

  /** {@code targetSupplier} returns an empty direct buffer to read into, or null for a new one. */
  public CappedReadAllocator(
      int maxReadBytes, IntSupplier capBytes, Supplier<@Nullable ByteBuf> targetSupplier) {
    super(MIN_READ_BYTES, MIN_READ_BYTES, maxReadBytes);
    this.capBytes = capBytes;
    this.targetSupplier = targetSupplier;
  }

  @Override
  @SuppressWarnings("deprecation") // The overridden method returns the deprecated Handle.
  public Handle newHandle() {
    return new DelegatingHandle(super.newHandle()) {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        ByteBuf target = targetSupplier.get();
        return target != null ? target : allocator.ioBuffer(Math.min(guess(), capBytes.getAsInt()));
      }
    };
  }
}
