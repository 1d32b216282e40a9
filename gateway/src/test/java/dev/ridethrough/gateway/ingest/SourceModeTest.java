package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jobs that set {@code source.mode}. */
class SourceModeTest {
  @ParameterizedTest
  @CsvSource({"3600, false", "3600, true", "86400, false", "86400, true"})
  void closesNoWindowByWrongTimesInBackfill(long wrongSeconds, boolean isNamed) {
    IngestFixture fixture = createFixture("backfill");
    fixture.postHistory(isNamed ? createHeaders("a", 0) : null, 1, 2, 3, 4);
    for (int sequence = 1; sequence <= 3; sequence++) {
      fixture.postHistory(
          isNamed ? createHeaders("a", sequence) : null,
          LongStream.generate(() -> wrongSeconds).limit(100).toArray());
    }

    assertThat(fixture.runAndGetSealed(30_000)).isZero();
    assertThat(fixture.postHistory(isNamed ? createHeaders("a", 4) : null, 5, 6)).isEmpty();
    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.BACKFILL);
  }

  @Test
  void closesBackfillByDeclaredAndForcedWatermarks() {
    IngestFixture fixture = createFixture("backfill");
    fixture.postHistory(new ProducerHeaders("a", 0L, HISTORY_MILLIS + 20_000), 1, 41, 42, 43, 44);
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 20_000);
    assertThat(fixture.runAndGetSealed(30_000))
        .as("after the producer timeout")
        .isEqualTo(HISTORY_MILLIS + 20_000);

    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS + 50_000));

    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 50_000);
  }

  @Test
  void keepsHoldOfProducerWithWrongTimesWhileAnotherDeclaresLaterWatermark() {
    IngestFixture fixture = createFixture("backfill");
    for (int sequence = 0; sequence < 6; sequence++) {
      fixture.postHistory(createHeaders("undeclared", sequence), 3_600, 3_600, 3_600, 3_600);
      fixture.postHeartbeat("declared", HISTORY_MILLIS + 60_000);
      fixture.scheduler.runFor(5_000);
    }

    assertThat(fixture.postHistory(createHeaders("undeclared", 6), 1, 2)).isEmpty();
    assertThat(fixture.runAndGetSealed(12_000)).isEqualTo(HISTORY_MILLIS + 60_000);
  }

  @Test
  void turnsLiveOnceDeclaredWatermarkOfBackfillNearsTheClock() {
    IngestFixture fixture = createFixture("backfill");
    long nowMillis = fixture.scheduler.getEpochMillis();
    fixture.postHeartbeat("a", nowMillis - 30_000);

    assertThat(fixture.runAndGetSealed(25_000)).isGreaterThan(nowMillis);
    assertThat(fixture.getStatus(1).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  @Test
  void closesLiveWindowsByTheClockAlthoughEverySecondRecordIsOld() {
    IngestFixture fixture = createFixture("live");
    long endMillis = fixture.scheduler.getEpochMillis() / 10_000 * 10_000 + 20_000;
    while (fixture.scheduler.getEpochMillis() < endMillis + 700) {
      assertThat(fixture.postHistory(null, 1)).containsExactly(Rejection.Reason.LATE);
      assertThat(fixture.postRows(null, fixture.scheduler.getEpochMillis())).isEmpty();
      fixture.scheduler.runFor(100);
    }

    assertThat(fixture.runAndGetSealed(0)).isEqualTo(endMillis);
  }

  private static IngestFixture createFixture(String mode) {
    return new IngestFixture(1, IngestFixture.planJob("mode: " + mode, 10));
  }
}
