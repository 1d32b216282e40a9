package dev.ridethrough.core.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.log.LogRecord;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** The stored form of the records of a checkpoint topic. */
final class ObjectChunkTest {
  private static final byte[] CONTENT = {1, 2, 3};
  private static final StoredObject OBJECT =
      new StoredObject(0, CONTENT.length, ObjectChunk.computeChecksum(CONTENT, 0, CONTENT.length));
  private static final String VERSION_1_SAMPLE =
      "011d80bc551ef230f1000000000000000001020358f919171d36220d";

  @Test
  void decodesChunkOfVersion1() {
    byte[] content = new byte[CONTENT.length];
    LogRecord record = new LogRecord(0, 0, HexFormat.of().parseHex(VERSION_1_SAMPLE));

    assertThat(ObjectChunk.copyChunk(record, OBJECT, content)).hasValue(0);
    assertThat(content).isEqualTo(CONTENT);
  }

  @Test
  void ignoresChunkWithAnyFlippedBit() {
    byte[] chunk = ObjectChunk.encodeChunk(OBJECT, CONTENT, 0);
    for (int bitIndex = 0; bitIndex < Byte.SIZE * chunk.length; bitIndex++) {
      byte[] damaged = chunk.clone();
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << bitIndex % Byte.SIZE);
      assertThat(ObjectChunk.copyChunk(new LogRecord(0, 0, damaged), OBJECT, new byte[3]))
          .isEmpty();
    }
  }

  /** A store may drop derived records at its start. */
  @Test
  void encodesNoDerivedRecord() {
    byte[] chunk = ObjectChunk.encodeChunk(OBJECT, CONTENT, 0);

    assertThat(InputRecordCodec.isDerived(chunk, 0, chunk.length)).isFalse();
  }
}
