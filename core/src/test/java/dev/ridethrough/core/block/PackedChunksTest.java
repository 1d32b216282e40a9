package dev.ridethrough.core.block;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedChunksTest {
  @Test
  void preservesValuesOfEveryWidthWithUnsignedSignedAndDistantBases() {
    Random random = new Random(1);
    for (int bitWidth = 1; bitWidth <= Long.SIZE; bitWidth++) {
      long mask = -1L >>> -bitWidth;
      for (long base : new long[] {0, -1L << bitWidth - 1, Long.MIN_VALUE, Long.MAX_VALUE - mask}) {
        for (int count : new int[] {0, 1, 1024, 2051}) {
          long[] values = random.longs(count).map(value -> base + (value & mask)).toArray();
          ByteWriter writer = new ByteWriter().writeByte(0);

          PackedChunks.writeLongs(writer, values, count);

          ByteReader reader = new ByteReader(writer.toByteArray(), 1, writer.getLength() - 1);
          assertThat(PackedChunks.readLongs(reader, count)).isEqualTo(values);
          assertThat(reader.getRemainingBytes()).isZero();
        }
      }
    }
  }
}
