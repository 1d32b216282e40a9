package dev.ridethrough.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.JsonCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatePositionTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "999, 1", "1800000000000, 0", "1800000000999, 2147483647"})
  void decodesBothStoredForms(long timeMillis, int step) {
    LatePosition position = new LatePosition(timeMillis, step);
    byte[] bytes = position.writeTo(new ByteWriter()).toByteArray();
    byte[] json = JsonCodec.encodeValue(1, position);

    assertThat(LatePosition.readFrom(new ByteReader(bytes))).isEqualTo(position);
    assertThat(JsonCodec.decodeValue(1, json, LatePosition.class)).isEqualTo(position);
  }

  @Test
  void storesPositionWithoutStepAsItsTime() {
    LatePosition position = LatePosition.fromTime(1_000);

    assertThat(position.writeTo(new ByteWriter()).toByteArray())
        .isEqualTo(new ByteWriter().writeVarLong(1_000).toByteArray());
    assertThat(JsonCodec.encodeValue(1, position)).isEqualTo(JsonCodec.encodeValue(1, 1_000));
  }
}
