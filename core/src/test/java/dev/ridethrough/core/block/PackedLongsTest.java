package dev.ridethrough.core.block;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedLongsTest {
  @Test
  void preservesValuesOfEveryWidthAndCount() {
    Random random = new Random(1);
    for (int bitWidth = 1; bitWidth <= Long.SIZE; bitWidth++) {
      long mask = -1L >>> -bitWidth;
      for (int count = 1; count <= 130; count++) {
        long[] values = random.longs(count).map(value -> (value & mask) - 5).toArray();
        ByteWriter writer = new ByteWriter();

        PackedLongs.writeValues(writer, values.clone(), count);

        byte[] bytes = writer.writeLong(0).toByteArray();
        PackedLongs packed = PackedLongs.readFrom(new ByteReader(bytes), bytes, count);
        assertThat(IntStream.range(0, count).mapToLong(packed::getValue).toArray())
            .isEqualTo(values);
      }
    }
  }
}
