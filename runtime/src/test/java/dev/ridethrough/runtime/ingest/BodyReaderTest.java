package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.runtime.http.ProblemException;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BodyReaderTest {
  private final MemoryBudget budget = new MemoryBudget(new MemoryPool(1 << 20), "bodies", 1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 65_536, 65_537, 300_000})
  void readsABodyOfKnownOrUnknownLength(int length) {
    byte[] body = new byte[length];
    new SplittableRandom(1).nextBytes(body);
    for (OptionalLong contentLength : List.of(OptionalLong.of(length), OptionalLong.empty())) {
      try (MemoryBudget.Reservation memory = budget.createReservation()) {
        assertThat(BodyReader.readBody(() -> new ByteArrayInputStream(body), contentLength, memory))
            .isEqualTo(body);
      }
    }
  }

  @Test
  void refusesWithoutOpeningTheBody() {
    budget.createReservation().resizeReservation(Long.MAX_VALUE / 2, Duration.ZERO);
    assertThat(findRefusalCode(500_000)).isEqualTo(429);
    assertThat(findRefusalCode(BodyReader.MAX_BODY_BYTES + 1L)).isEqualTo(413);
  }

  @Test
  void refusesAChunkedBodyPastTheLimit() {
    byte[] body = new byte[BodyReader.MAX_BODY_BYTES + 1];
    assertThatThrownBy(
            () ->
                BodyReader.readBody(
                    () -> new ByteArrayInputStream(body),
                    OptionalLong.empty(),
                    new MemoryBudget(new MemoryPool(1 << 30), "bodies", 1).createReservation()))
        .hasMessageContaining("exceeds 67108864 bytes");
  }

  @Test
  void refusesABodyThatThePoolCannotHold() {
    assertThat(findRefusalCode(1 << 20)).isEqualTo(413);
  }

  @Test
  void refusesAChunkedBodyThatThePoolCannotHold() {
    byte[] body = new byte[BodyReader.MAX_BODY_BYTES + 1];
    var input = new ByteArrayInputStream(body);

    ProblemException refusal =
        assertThrows(
            ProblemException.class,
            () ->
                BodyReader.readBody(() -> input, OptionalLong.empty(), budget.createReservation()));

    assertThat(refusal.getStatus().code()).isEqualTo(413);
    assertThat(body.length - input.available()).as("bytes read").isLessThanOrEqualTo(1 << 20);
  }

  private int findRefusalCode(long contentLength) {
    Supplier<InputStream> input =
        () -> {
          throw new AssertionError("the body was opened");
        };
    return assertThrows(
            ProblemException.class,
            () ->
                BodyReader.readBody(
                    input, OptionalLong.of(contentLength), budget.createReservation()))
        .getStatus()
        .code();
  }
}
