package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class BodyBufferPoolTest {
  private final BodyBufferPool pool = new BodyBufferPool(1 << 20);

  @Test
  void reusesOnlyReturnedBuffersAndUsesTheHeapBeyondItsCapacity() {
    ByteBuffer first = pool.takeBuffer(500_000);
    assertThat(pool.takeBuffer(500_000)).isNotSameAs(first).matches(ByteBuffer::isDirect);
    assertThat(pool.takeBuffer(500_000).array()).hasSize(500_000);

    pool.returnBuffer(first.position(7));

    assertThat(pool.takeBuffer(400_000)).isSameAs(first);
    assertThat(first.remaining()).isEqualTo(400_000);
  }

  @Test
  void replacesSmallBuffersOnceBodiesGrow() {
    pool.returnBuffer(pool.takeBuffer(100_000));

    assertThat(pool.takeBuffer(1_000_000).isDirect()).isTrue();
  }
}
