package dev.ridethrough.worker.state.array;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PatchedChunkTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 9, 63, 64, 65, 961, 1023, 1024})
  void decodesConsecutiveChunksOfEveryBitWidthWithOutliers(int maxCount) {
    SplittableRandom random = new SplittableRandom(maxCount);
    for (int bitWidth = 0; bitWidth <= Long.SIZE; bitWidth++) {
      long[][] expectedChunks = {
        createValues(random, maxCount, bitWidth),
        createValues(random, random.nextInt(maxCount) + 1, bitWidth),
        createValues(random, maxCount, random.nextInt(Long.SIZE))
      };
      ByteWriter writer = new ByteWriter();
      PatchedChunk encoder = new PatchedChunk(maxCount);
      for (long[] values : expectedChunks) {
        System.arraycopy(values, 0, encoder.getValues(), 0, values.length);
        encoder.writeChunk(writer, values.length);
      }

      ByteReader reader = new ByteReader(writer.toByteArray());
      PatchedChunk decoder = new PatchedChunk(maxCount);
      for (long[] expected : expectedChunks) {
        int count = decoder.readChunk(reader);
        assertThat(Arrays.copyOf(decoder.getValues(), count))
            .as("bitWidth=%d", bitWidth)
            .isEqualTo(expected);
      }
      assertThat(reader.getRemainingBytes()).isZero();
    }
  }

  private static long[] createValues(SplittableRandom random, int count, int bitWidth) {
    long base = random.nextLong();
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      long difference = bitWidth == 0 ? 0 : random.nextLong() >>> Long.SIZE - bitWidth;
      values[index] = random.nextInt(32) == 0 ? random.nextLong() : base + difference;
    }
    return values;
  }
}
