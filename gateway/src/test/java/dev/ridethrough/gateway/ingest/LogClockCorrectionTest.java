package dev.ridethrough.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogClockCorrectionTest {
  private static final long LOG_CLOCK_LAG_MILLIS = 600_000;

  @Test
  void closesAnIdleJobsWindowOnceTheClockOfTheLogIsCorrected() {
    IngestFixture fixture = new IngestFixture();
    long startMillis = fixture.scheduler.getEpochMillis();
    fixture.postRows(null, startMillis, startMillis, startMillis, startMillis);
    long sealedMillis = fixture.runAndGetSealed(30_000);
    fixture.cluster.getBroker().getClock().setSkewMillis(-LOG_CLOCK_LAG_MILLIS);
    fixture.scheduler.runFor(30_000);

    fixture.cluster.getBroker().getClock().setSkewMillis(0);

    assertThat(fixture.runAndGetSealed(2_000)).isGreaterThanOrEqualTo(sealedMillis + 30_000);
  }
}
