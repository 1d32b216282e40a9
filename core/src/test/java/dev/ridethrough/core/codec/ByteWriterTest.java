package dev.ridethrough.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteWriterTest {
  @Test
  void writesSelectedElementsOfEveryLength() {
    Random random = new Random(1);
    for (int elementBytes = 0; elementBytes <= 32; elementBytes++) {
      byte[] source = new byte[10 * elementBytes];
      random.nextBytes(source);
      int[] indexes = {9, 0, 4, 4, 7};
      ByteWriter expected = new ByteWriter().writeByte(1);
      for (int index : indexes) {
        expected.writeRawBytes(source, index * elementBytes, elementBytes);
      }

      ByteWriter actual = new ByteWriter(1).writeByte(1);
      actual.writeElements(source, elementBytes, indexes, indexes.length);

      assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
    }
  }
}
