package dev.ridethrough.gateway.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection;
import java.time.Instant;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejectedCodecTest {
  @ParameterizedTest
  @CsvSource({
    "99, 1024, false",
    "100, 10, true",
    "101, 10, false",
    "255, 1024, true",
    "1000, 10, true",
    "1500, 10, false"
  })
  void detectsListingThatMayEndAtALimit(int entryCount, int textLength, boolean expected) {
    RejectedRecord entry =
        new RejectedRecord(
            Instant.EPOCH,
            "a",
            0L,
            0,
            null,
            Rejection.Reason.INVALID,
            "m",
            "x".repeat(textLength),
            false);

    assertThat(RejectedCodec.mayBeTruncated(Collections.nCopies(entryCount, entry)))
        .isEqualTo(expected);
  }
}
