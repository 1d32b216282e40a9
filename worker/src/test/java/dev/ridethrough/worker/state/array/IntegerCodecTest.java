package dev.ridethrough.worker.state.array;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IntegerCodecTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void restoresValuesOfEveryWidthAndSign() {
    for (int trial = 0; trial < 2000; trial++) {
      int minShift = random.nextInt(Long.SIZE);
      long[] values =
          random
              .longs(random.nextInt(200))
              .map(value -> value >> random.nextInt(minShift, Long.SIZE))
              .toArray();
      assertThat(IntegerCodec.readLongs(new ByteReader(encodeLongs(values)), values.length))
          .isEqualTo(values);
    }
    long[] extremes = {Long.MIN_VALUE, Long.MAX_VALUE, 0, -1, 1};
    assertThat(IntegerCodec.readLongs(new ByteReader(encodeLongs(extremes)), extremes.length))
        .isEqualTo(extremes);
  }

  @Test
  void restoresIndexesOfEveryDensity() {
    for (int trial = 0; trial <= 100; trial++) {
      int percent = trial;
      int[] indexes = IntStream.range(0, 500).filter(_ -> random.nextInt(100) < percent).toArray();
      ByteWriter writer = new ByteWriter();
      IntegerCodec.writeIndexes(writer, indexes);
      assertThat(IntegerCodec.readIndexes(new ByteReader(writer.toByteArray()), 500))
          .isEqualTo(indexes);
    }
  }

  @Test
  void encodesZerosInConstantSpace() {
    assertThat(encodeLongs(new long[100_000])).hasSizeLessThan(8);
  }

  private static byte[] encodeLongs(long[] values) {
    ByteWriter writer = new ByteWriter();
    IntegerCodec.writeLongs(writer, values, values.length);
    return writer.toByteArray();
  }
}
