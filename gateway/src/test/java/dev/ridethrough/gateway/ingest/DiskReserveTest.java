package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.gateway.batch.ProducerHeaders;
import org.junit.jupiter.api.Test;

/** Only a closed window frees disk space, so the producers that hold it may use the reserve. */
final class DiskReserveTest {
  @Test
  void servesEveryProducerThatHoldsTheOldestWindow() {
    IngestFixture fixture = new IngestFixture();
    fixture.postHistory(createHeaders("slowest", 0, 1), 1);
    fixture.postHistory(createHeaders("slow", 0, 2), 2);
    fixture.postHistory(createHeaders("fast", 0, 50), 50);
    fixture.cluster.getBroker().setUsableBytes(100L << 20);
    fixture.scheduler.runFor(2_000);
    fixture.postHistory(createHeaders("fast", 1, 51), 51);

    assertThatThrownBy(() -> fixture.postHistory(createHeaders("fast", 2, 52), 52))
        .hasMessageContaining("104857600 bytes of free disk space");
    assertThat(fixture.postHistory(createHeaders("slow", 1, 30), 3)).isEmpty();
    assertThat(fixture.postHistory(createHeaders("slowest", 1, 30), 3)).isEmpty();

    assertThat(fixture.runAndGetSealed(3_000)).isEqualTo(HISTORY_MILLIS + 30_000);
  }

  private static ProducerHeaders createHeaders(String id, long sequence, long watermarkSeconds) {
    return new ProducerHeaders(id, sequence, HISTORY_MILLIS + watermarkSeconds * 1_000);
  }
}
