package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BodyBufferPoolTest {
  private final BodyBufferPool pool = new BodyBufferPool(1 << 20);

  @Test
  void reusesOnlyReturnedBuffersAndUsesTheHeapBeyondItsCapacity() {
    ByteBuffer first = pool.takeBuffer(500_000);
    assertThat(pool.takeBuffer(500_000)).isNotSameAs(first).matches(ByteBuffer::isDirect);
    assertThat(pool.takeBuffer(500_000).array()).hasSize(500_000);

    pool.returnBuffer(first.position(7));

    ByteBuffer next = pool.takeBuffer(400_000);
    assertThat(next.remaining()).isEqualTo(400_000);
    assertThat(next.put(0, (byte) 42).isDirect()).isTrue();
    assertThat(first.get(0)).isEqualTo((byte) 42);
  }

  @Test
  void usesTheSameMemoryForBodiesOfAnySizeWithoutOverlap() {
    Random random = new Random(1);
    ByteBuffer whole = pool.takeBuffer(1 << 20);
    pool.returnBuffer(whole);
    long slabAddress = MemorySegment.ofBuffer(whole).address();
    List<ByteBuffer> buffers = new ArrayList<>();
    for (int step = 0; step < 1_000; step++) {
      ByteBuffer buffer = pool.takeBuffer(random.nextInt(40_000, 400_000));
      if (buffer.isDirect()) {
        MemorySegment memory = MemorySegment.ofBuffer(buffer);
        assertThat(memory.address() - slabAddress).isBetween(0L, (1 << 20) - memory.byteSize());
        assertThat(buffers)
            .noneMatch(
                other -> MemorySegment.ofBuffer(other).asOverlappingSlice(memory).isPresent());
        buffers.add(buffer);
      } else {
        pool.returnBuffer(buffers.remove(random.nextInt(buffers.size())));
      }
    }
  }

  @Test
  void replacesSmallBuffersOnceBodiesGrow() {
    pool.returnBuffer(pool.takeBuffer(100_000));

    assertThat(pool.takeBuffer(1_000_000).isDirect()).isTrue();
  }
}
